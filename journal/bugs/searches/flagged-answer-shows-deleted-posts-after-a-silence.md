# After a silence, a flagged answer for a common word showed deleted posts

**Fixed. Found by** the audit of [a storm on 100,000 peers](../../measurements/climbing-to-full-size.md#100000-peers-after-the-full-sizes-fixes), at b52e44fc with seed 9741.

**How it showed.** "the" had been silent for 56 s, and every fault had healed. In the audit's first seconds 14 of its answers were flagged and lacked its newest post. One of them also showed six deleted posts.
The five that the report kept were saved in the traffic's last second, and their tombstones 0.6 to 8 s later.
That answer had five replies from relays, and pages from two honest holders of the home. It read no lane.

**Cause.** A reader with no proven page showed any post that two relays had sent. But relays are no independent witnesses.
A root whose poll brings too few votes passes on the longest page that any one holder has sent, and a relay passes on what any one parent has. So the whole tree repeats one liar.
One of this home's holders was a `resurrect` peer, and so was one of its relays. Those add the newest deleted posts to every page, which also makes theirs the longest. The run does not say which of the two it was.

An honest holder can be the source too, by reading: if a request ends before its new vote does, it answers with its last page, however old.

**Wrong guess:** a relay's own last page from the end of the traffic. A relay serves none that it fetched over 9.5 s ago. And a page of that time would have had one deleted post in twenty, not six.

**Fix.** Of a page without proof a reader takes only posts of the last 6.5 s, whose deletes cannot be due. It judges that by its contacts' time if its own lags. It takes no profile, which one relay used to be enough for.
Pages with votes, holders' pages and a gateway's kept pages already had a limit on their age.

**Test.** `TestRelaysPassOnNoDeletedPostOfOneHolder`. Before, 247 of 250 answers showed the deleted post.

**Cost.** A flagged answer from a tree that has no proof is now empty if the term is quiet, unless holders answer too.
