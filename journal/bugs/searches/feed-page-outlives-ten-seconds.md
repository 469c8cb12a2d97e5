# A feed's later page showed a post 11 s after its delete

**Found by** a tester, by reading `authorpages.go`, and shown on processes.

**How it showed.** Three of nine peers were cut off for 2.7 s, and saved deletes. A reader beyond the cut got the first page of 16 authors, which was rightly whole. Its second page, 11 s after the deletes, was whole too and had all 24 deleted posts.

**Cause.** What a page has read of each author is kept for the next pages, for 9.5 s from the read. But a read is complete only as of its holders' leases, or of a new post that it has excused, and the scan's note of that time was dropped. The two ages added up to 17 s. Trends kept their pages for 10 s from the read, and lists of follows for 5 s. Those two also went by a clock that stops while a device is suspended.

**Fix.** Every finding carries the time as of which it is complete, which for a union is the earliest of its parts'. Kept pages, the pages of trends and copies of lists are all dated by it, and judged by the age that relays' pages have always had.

**Cost.** A kept page now lasts for 5 to 9.5 s while leases are renewed as usual, and less if it has excused a new post. So a slow reader's next page reads its authors again sooner, and a peer that is asked for trends all the time reads their pages up to about three times as often.

**Tests.** `TestALaterPageOfAFeedIsNoOlderThanItsHoldersLeasesLetItBe` has the cut. `TestWhatIsKeptOfOldPagesLastsOnlyForTheRestOfTheirTenSeconds` has trends and follows.
