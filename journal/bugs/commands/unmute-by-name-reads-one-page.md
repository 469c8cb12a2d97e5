# `unmute @name` saw only one page of namesakes

**Found by** a tester, in the fix that [looks for a name on the list](unfollow-by-name-misses-and-says-saved.md). No release had it.

**How it showed.** Thirty people were called @bob. With the last one muted, `unmute @bob` said that nobody on the list had that name. With the first and the last muted, it unmuted the first.

**Cause.** One page was enough while any two bearers were an error. The fix filtered that page by the list.

**Fix.** If bearers fill the first page, the command reads the search to its end, and fails at a `partial` page. To stop at the first other name would not do: past the ranked people, the rest come by key, with bearers among them. `unfollow` and `mute-list unfollow` share the code.

**Cost.** For so common a name, one request for each 100 people who match it.

**Test.** `TestANameOnAListIsSoughtAmongAllItsBearers`.
