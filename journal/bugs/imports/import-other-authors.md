# Imports published other people's posts

Found by an earlier model-run check, and named in the project's own documents.

**How it showed.** Replies in a file of Nostr events or Mastodon statuses went out as the member's own. A stranger's deletion dropped the member's note.

**Cause.** Nothing read a record's author.

**Fix.** A file that names several authors stops, lists them with a post each, and takes `--author`. A Nostr deletion holds only for its own key.
Records that are left out count too: if all the member's posts are private, the one author left is someone else. Taking the most frequent author was rejected for the same reason.

**Left.** A file of one other person's posts cannot be told from one's own.

**Tests.** `TestAFileWithSeveralAuthorsAsksWhose`, `TestOnlyItsAuthorWithdrawsANostrNote`.
