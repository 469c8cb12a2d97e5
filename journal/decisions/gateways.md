# Gateways

**The problem.** A browser could not connect: the API needs a token that also reads every secret, and refuses other origins.

## Keeping the host out of reach

The first plan was a list of harmless routes on the host's own peer. Reading what those routes touch ended it:

| Harmless route | What it shows or spends of the host's |
|---|---|
| a search | its mutes, by what is missing, and with `as=default` its key |
| people | whom it has looked at, since those go first |
| `prepare` of a profile | its pending edits, on which the message is built |
| a write | room in its outbox of 1,024, and its disk |

Each could be patched, and each later feature would need a patch too. So the gateway has a second, client-only peer with a folder of its own, which has none of those things. The list of routes stays as a second fence.
The cost is one more peer's memory and upload budget. That peer takes the rules and the secret from the host and not from a hello, so a start offline does not wait.

## Checking words in JavaScript

| Option | Size | Verdict |
|---|--:|---|
| `internal/text` as WebAssembly | not built; Go's runtime alone is over a megabyte | exact, but not small |
| A port | about 3,000 lines, and Unicode 15.0 frozen | a second copy that must never differ |
| Have the gateway send the terms | none | the gateway would mark its own work |
| **A looser test, which every true match passes** | 180 lines | chosen |

A looser test can be checked in one direction against the real one. The first version kept 13 of the package's own cases and random queries from matching, and 3 of 56,770 real matches:
commas within a word, emoji side by side, a stray `)`, and the Arabic article, which merges with a preposition. The present one keeps none, and rejects 99.7% of random other posts.
A mismatch only drops the result and sets `partial`, since the module may be the one that is wrong. A bad signature throws.

The page's own signing trusts the peer with any bytes that start with `murmur`. For a gateway that is too much: it could ask for a purge, or for a profile version of 2^53 - 1 that nothing can follow. The module parses what it signs.
