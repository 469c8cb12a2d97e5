# One holder could crash every peer that searched

**Found by** a tester, on processes, within an hour of 48cc73bc, which brought it. No release has it. Beside one member that declined reads with a page of posts, 7 of 7 peers died within six searches.

**Cause.** A reader checks only the pages of holders that serve, and passed the others on as they came. Abridged references were expanded from every reply, on the assumption that it had been checked. By reading, an honest page that came just as its search ended could do the same.

**Fix.** Of a reply that declines or comes too late, `scan.asker` keeps only the flag. So no later step can see an unchecked page.

**Test.** `TestAPageThatComesWithADeclineIsIgnored`, which panicked before.
