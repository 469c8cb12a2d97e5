# Terms for unspaced scripts, and keeping them the same on every peer

## The problem

A posting is the whole post, so a post costs its length times its terms. Chinese and Thai have no spaces to
cut at, and the usual answer, overlapping character pairs, gives one Thai post in a hundred 168 terms or
more. Pairs also cannot answer a one-character query, and half of the words in Chinese posts are one
character long.

A replica runs the whole query on each posting that it reads. So a term need not be a word. It only has to
be in every matching post, and rare enough to keep the scan short.

## Options, measured

The sample is 200,000 public posts, of which 8,016 hold Thai (from Wisesight Sentiment) and 1,102 hold Han
characters (nearly all from Weibo NER). The queries are 3,000 words a script, drawn from those posts as ICU
78's dictionary segmenter cuts them. The rival schemes and the measuring program are
`internal/text/compare_schemes.go` in commit d1a3c89.

*Stored* is text bytes times terms, for one copy. *Longest list* is the share of the script's posts under
its commonest term. *Findable* is the share of words that have terms and whose own post is under all of them.
*Read* is the length of a findable word's shortest list, divided by its matches.

| Thai | terms: mean / p99 | stored, KB a post | longest list | findable | read: p50 / p90 / p99 |
|---|--:|--:|--:|--:|--:|
| characters | 21.3 / 53 | 5.1 | 75% | 100% | 16.6 / 258 / 2,115 |
| pairs | 38.4 / 168 | 12.1 | 31% | 98.8% | 1.7 / 15 / 104 |
| characters and pairs | 58.1 / 211 | 16.7 | 75% | 100% | 1.7 / 15 / 104 |
| triples | 38.9 / 192 | 13.0 | 18% | 80.4% | 1.0 / 2 / 11 |
| **syllables** | 20.7 / 77 | 6.1 | 66% | 99.9% | 1.3 / 19 / 218 |

| Chinese | terms: mean / p99 | stored, KB a post | longest list | findable | read: p50 / p90 / p99 |
|---|--:|--:|--:|--:|--:|
| **characters** (the same as syllables) | 33.3 / 89 | 6.9 | 56% | 100% | 1.0 / 12 / 51 |
| pairs | 34.6 / 102 | 7.5 | 20% | 48.4% | 1.0 / 1 / 2 |
| characters and pairs | 65.4 / 185 | 13.9 | 56% | 100% | 1.0 / 1 / 1 |
| triples | 31.4 / 97 | 6.8 | 20% | 2.3% | 1.0 / 1 / 1 |

A "syllable" here is a letter with the marks and vowels that cannot be parted from it, which takes three
short lists of characters and no dictionary. A dictionary segmenter was not built: the dictionary would
become part of the protocol, and a query can be cut differently from the same words inside a sentence.

## The choice

One term a syllable. Among the schemes that answer every query, characters with pairs is the only one that
scans less, and it stores 2.7 times as much for Thai and twice as much for Chinese. Over the whole sample a
post has 13.9 terms on average, 43 at p99 and 107 at most, emoji and links included.

The price is longer scans for a rare word made of common characters. The sample is small, which caps the
ratio, so expect a longer tail at full size. The 3 Thai words in 3,000 that are not findable are pieces that
ICU cut in the middle of a syllable.

Japanese and Korean are not measured, for lack of posts. Korean has thousands of syllables and should behave
like Chinese. Katakana has about eighty letters, like Thai characters, whose row shows what that does to a
scan; so katakana also gets pairs. That is an estimate. Words written only in hiragana will scan long.

## The same terms from every toolchain

Go 1.26 and x/text carry Unicode 15.0, and under Go 1.27 x/text switches to 17.0 by a build tag. So pinning
the module's version pins nothing, and a digest test alone would not stop someone's `go install` from
building a peer that disagrees.

Character classes, which Unicode may change, come from a generated table of 231 lines. Normalisation and
lower-casing stay with the libraries, but see only characters that 15.0 has, for which Unicode promises
stability. A test pins a digest of the terms of every assigned character. It passes under Go 1.26.8 and 1.27.5.

## Wrong guesses

- Folding `、` and `，` to a comma turned `7、8号` into the number `7,8`, and hid `8号`. Running the lab's
  independent matcher against this one, on 2.3 million words of the sample, found it.
- Binding every following Thai vowel to its syllable hid words that writers draw out (`ค่าาา`). That was
  half of the words that were not findable. A repeated vowel now starts a new term.
- The buffer for folding escaped to the heap through the non-ASCII path, so every match allocated 512 bytes.
  With that path on its own buffer, ASCII posts match with no allocation.

## Other spellings: in the match, the query or the post

Members type `dont`, `1200` and `قطار`, and mean `don't`, `1,200` and `القطار` too. Changing the folding would have moved stored posts to
shards that nobody reads, so every old term stays, and a seeded test holds the new rules against the old.

| Where a rule acts | Costs | Covers stored posts | Used for |
|---|---|---|---|
| The match alone | nothing | yes | tickers, `C++`, hosts, mentions: all that only narrow |
| The query, as a choice of shards | a read for each spelling | yes | contractions, separators, kana, the Arabic article and final letters |
| The post, as a second reading | a write for each added term | no | what no query can list |

On the 200,000 sample posts, second readings add 0.8% to the terms, in 8.8% of the posts. Of 632,755 words drawn from those posts,
4.5% have no single shard as a query, which adds 6% to the shards that one-word searches read. The measuring code was not kept.

The query is preferred, as it covers stored posts. It was not built for the rest, by this count: all the Arabic prefixes would be 9 spellings
of every Arabic word, and twice that with a final letter; a hidden possessive would add a read of a common word's long list to every query
that ends in s; and `ﷺ` would add two reads to every Arabic word. Indexing the article too would have cost 0.6% more terms and spared
many of those 6%, but left stored Arabic posts as hard to find as before.

Exclusions were first meant to use every spelling. That would hide posts that a query finds today, so they go by the letter.
