# A purge with a key of one's own deleted posts that were saved after it

**Found by** a tester, on processes and in a browser, with no fault.

**How it showed.** With a key file, the page's **Delete all your posts** also deleted a post that another device saved 4 s after the purge. `murmur delete --all --key` spared that one, but deleted a post that was backdated then.

**Cause.** Both signed a delete for whatever they listed after the purge.

- The page took its first listing for "what is there at the start". That listing is an export, and [since an earlier fix](../searches/export-lacks-just-saved-posts.md) an export waits until the key's last write is 10 s old. The purge was such a write.
- Both listed again after 10 s, by date alone. A date cannot tell a post that was backdated after the purge.

**Fix.** Both list once, before they submit the purge, and delete nothing else. The second listing had been needless since [the peer sees an app's purge through](purge-saved-before-children-and-for-apps.md).
The page asks only for the newest hundred, by a search, which also works after an accepted loss. It now waits until the purge is `saved`, and counts no follow as a post.

**A failed attempt.** Moving the export in front of the purge passed our test. But the purge then came up to 10 s after the click, and took the same post. The tester's script showed that. One page of a hundred then failed on a poor link, as an older test showed. So there the page takes the last minute's posts one at a time.

**Cost.** The page's purge does not begin while the posts cannot be listed, as with the command, and gives no count over a hundred. The count lacks a post that another device saved just before the purge. That post is still deleted.

**Tests.** `TestAPurgeWithAKeySparesALaterBackdatedPost`, and the step "a purge with a key file" of `TestOnRealPeers`.
