# The page: identities, threads and outages

## The problem

Tried as a new member would, the page failed in three places. It could not save an identity, and a first post on a
second device made another key without a word. **Thread** left out the first post, and **Replies** ended at a deleted reply.
With five of twelve peers down, it showed ids, ports and `murmur retire` under a green "connected", and a phone had no room left for a result.

## Taking an identity along

The API could already export and import a secret, so only the page changed. Its file is what `murmur identity export` prints.

| Choice | Why |
|---|---|
| The peer keeps a Murmur secret, and never sees a PEM key | A secret kept only in the tab would be gone after a reload. The prefix decides, so a pasted key of another kind is not sent. |
| The page tries each name that the peer has, then `default`, then `identity-2` | The peer takes a name only if it is free or has that very key. So nothing is replaced or added twice, and the page needs no cryptography to find the key. |
| A remark in the dialog, and no question before the first post | Most first posts are by new members, for whom a question is only a step more. The command says it afterwards, on standard error. |
| No QR code | It needs a library at both ends, and a camera. |
| No passphrase on the file | The peer's folder has the same secret in the clear, and a forgotten passphrase loses the identity. |

The first version saved through a `data:` address, which has the secret in it, and a browser lists the addresses of its downloads. It now uses a blob.

## Threads

| Option | Verdict |
|---|---|
| Reorder the list of results | It pages by date, twenty at a time, and holds new posts back at its top. A tree breaks both rules. |
| Ask for each post's replies | A search for each post, and it still ends at a deleted one. |
| A route that returns the tree | One request, but a new interface for what two requests side by side already give. |
| **One search for `root:`, the first post beside it, and the tree made in the page** | Chosen. |

Labels are only claims. So a circle of replies is cut, and at most eight missing parents are looked up. One is shown only if it
names this thread itself: otherwise a reply could make a stranger's post look like a part of it.

A deleted reply takes its labels along, so a page that never saw it hangs its line from the first post. Each reply would have to name all its ancestors to mend that.

From the change of address to the next frame, three times each. Eight real peers, Chromium and other tests shared two cores. Each reply has a random earlier post as its parent.

| Replies | Shown | Time |
|--:|--:|--:|
| 10 | all | 148 to 251 ms |
| 100 | all | 254 to 363 ms |
| 1,000 | the newest 300 | 623 to 1,053 ms |

That run showed a fault: the newest 300 came with 214 lines that stood in for earlier parents. Until all replies are read, such a reply now hangs from the first post and links to its parent.

## Outages

The status lists problems for an operator, each with a code. The page maps the codes that touch searching or posting to four plain lines, shows the gravest,
and folds all the rest away. Hiding the advice outside `murmur up` was the other option, but a member is usually their own peer's operator.

The header follows the status and not the answers, since one flagged answer is no outage. In one run with five of twelve peers killed,
the status named the loss after 8 to 12 s, and the header after 12 to 16 s. Until then only an answer's own line can tell.
