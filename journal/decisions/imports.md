Partly replaced by [bug-import-unknown-fields](../bugs/imports/import-unknown-fields.md): the rule for unknown fields.

# Deciding what an import may publish

## The problem

A published post cannot be called back from its readers. The first importer looked for one column of each of three known names and ignored the
rest. So it published rows marked in a second column or under another name, Misskey's local notes, and Nostr's direct messages.

## Options

None of these was measured on members' files, of which we have none.

| Option | Outcome |
|---|---|
| More names on the list | Not built. The next name leaks in the same way. |
| Stop at every field that is not known | Not built. Nearly every real file has `likes` or `url`, and members would learn to wave all fields through. |
| **Stop at a field whose name or value may be about the audience** | Kept. A field with a bland name and a bland value, such as `tier: 2`, still passes. |

## What the files do not say

- glitch-soc's export addresses a local-only post to everyone. We first took the closing 👁 for a sure mark. Its tracker shows that an edit can
  remove it, and that it was deprecated in January 2026. So later and edited posts from such a server wait for the member's word.
- Tweets to a Circle look like any others. A warning used to be all, and now they wait too.
- A Twitter account that has been protected for over six months looks public. A retweet would prove that an account was once public, but holding back
  every tweet since the last retweet would hold back most of a quiet account. So the command asks at a terminal. At first a script got only a warning,
  which leaked by default. It now needs `--was-public`.

## Edits

A post's id comes from its text and time, so an edit made a second post. Putting the source's id in the post would have changed the id of every post
already imported. The importer instead reads what the author has at that very time, which also works from another device.
