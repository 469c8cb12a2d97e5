# Reaching relays in one round trip

**Problem.** Once contacts [started reads at holders](reads-ahead.md), relayed searches were the ones that still crossed their reader's link four times. In an event they are 39% of all.

Figures are p50 / p99 in ms, from single runs in virtual time.

    murmur-lab run crowd --peers 500 --for 21s --seed 1 --set upload=800 --set nightfall=off --set warmup=15s --set lead-in=0s --set settle=3s --set 'surges=…'

| Design | One tag: 500 searches, 60 posts a second | kB | Two tags: 50 and 20 each | kB |
|---|--:|--:|--:|--:|
| As it was | 151 / 397 | 21.4 | 148 / 357 | 52.8 |
| Contacts start the read at two relays; requests to one's own contacts show their tokens | 148 / 397 | 18.7 | 137 / 297 | 58.2 |
| **And rumours** | 89 / 345 | 16.1 | 117 / 295 | 52.5 |

**Why both.** Each fails where the other works. These are estimates for 400,000 peers.

- The tag's letters would take 600 kbit/s of each of its 1,340 contacts, and their tables do not reach most of its relays. That is why the second row gains it nothing.
- A common word has some 50 relays, and a reader's contacts lie 224 members apart. A rumour would have to name peers, and one that was out of date would aim a flare at them.

**Rejected on paper.**

- Gossip from peer to peer. A lie would reach everybody, and entries would need ages. First-hand word is enough: 3% of members search for the tag each second, so after 10 s about four lookups in five bring it.
- Rumours on pings. They would serve only an idle client's first search.
- Each contact draws its own two relays. That is up to ten pages a search. They draw by the ticket instead.
