package heavy

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/disk/store"
)

const (
	// MaxTerms and maxCountsBytes bound a list of counts.
	MaxTerms, maxCountsBytes = 4096, 48 << 10
	// sampledPosts gives the last of those terms ten occurrences or more.
	// A member has one or two large shards, whose posts would outweigh all others and share a subject or a language.
	sampledPosts, sampledPerShard = 1 << 15, 256

	// leastAuthors must have used a term. A list outlives deletes, so it must not have one person's words.
	leastAuthors = 3

	// A term that is in every post has the top level, and each halving of that share is levelsPerHalving less.
	// Levels are printable characters.
	lowestLevel, topLevel, levelsPerHalving = '!', '~', 4
	// lineBytes is what a line takes besides its term.
	lineBytes = 3
)

// Counts lists the commonest terms in alphabetical order. Each line is a newline, the term, a tab and its level,
// which is the logarithm of its share of all posts. The text is searched as it is, so it costs a phone no index.
type Counts string

// Level says how common a term is. It is 0 for one that is not listed, and so rarer than all that are.
func (c Counts) Level(term string) int {
	if _, rest, found := strings.Cut(string(c), "\n"+term+"\t"); found && rest != "" {
		return int(rest[0])
	}
	return 0
}

// CountsOf lists the commonest terms, given the share of posts that each is in.
func CountsOf(shares map[string]float64) Counts {
	levels := make(map[string]byte, len(shares))
	for term, share := range shares {
		levels[term] = byte(min(max(math.Round(topLevel+levelsPerHalving*math.Log2(share)), lowestLevel), topLevel))
	}
	return listed(levels)
}

func listed(levels map[string]byte) Counts {
	terms := slices.SortedFunc(maps.Keys(levels), func(a, b string) int {
		return cmp.Or(cmp.Compare(levels[b], levels[a]), cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
	})
	n, size := 0, 0
	for ; n < min(len(terms), MaxTerms) && size+len(terms[n])+lineBytes <= maxCountsBytes; n++ {
		size += len(terms[n]) + lineBytes
	}
	slices.Sort(terms[:n])
	lines := make([]byte, 0, size)
	for _, term := range terms[:n] {
		lines = append(append(append(lines, '\n'), term...), '\t', levels[term])
	}
	return Counts(lines)
}

// levels reads a list that may be a stranger's, and leaves out the lines that are malformed.
func (c Counts) levels() map[string]byte {
	levels := map[string]byte{}
	for line := range strings.SplitSeq(string(c), "\n") {
		term, level, _ := strings.Cut(line, "\t")
		isLevel := len(level) == 1 && lowestLevel <= level[0] && level[0] <= topLevel
		if isLevel && term != "" && len(term) <= text.MaxTermBytes {
			levels[term] = level[0]
		}
	}
	return levels
}

// agreedCounts gives each term its median level.
func agreedCounts(lists []Counts) Counts {
	all := make([]map[string]byte, len(lists))
	for i, list := range lists {
		all[i] = list.levels()
	}
	return listed(medians(all))
}

// medians returns each key's median, where a list that lacks it says 0, and leaves out those that come to 0.
// So a minority of the lists can neither add a key, nor take a value outside the range of the others'.
func medians[K comparable](lists []map[K]byte) map[K]byte {
	agreed, said := map[K]byte{}, make([]byte, len(lists))
	for _, list := range lists {
		for key := range list {
			for i := range lists {
				said[i] = lists[i][key]
			}
			slices.Sort(said)
			if median := said[(len(said)-1)/2]; median > 0 {
				agreed[key] = median
			}
		}
	}
	return agreed
}

// countStored counts the terms of a sample of a store's posts. It leaves out the term of the shard in which a post
// lies, since every post there has that.
func countStored(tx store.Reader) Counts {
	shares, authors, posts := map[string]float64{}, map[string][]posting.AuthorTag{}, 0
	for e := range newestOfEachShard(tx) {
		if e.PostTerms() == nil {
			continue
		}
		for _, term := range e.PostTerms()[1:] { // the first is its author
			if term.Shard.Home == e.Shard.Home {
				continue
			}
			shares[term.Name]++
			if by, author := authors[term.Name], e.Record.ID.Author(); len(by) < leastAuthors && !slices.Contains(by, author) {
				authors[term.Name] = append(by, author)
			}
		}
		if posts++; posts == sampledPosts {
			break
		}
	}
	for term := range shares {
		if shares[term] /= float64(posts); len(authors[term]) < leastAuthors {
			delete(shares, term)
		}
	}
	return CountsOf(shares)
}

func newestOfEachShard(tx store.Reader) iter.Seq[*shard.Entry] {
	return func(yield func(*shard.Entry) bool) {
		for top, more := []byte(nil), true; more; {
			var current ring.Position
			taken := 0
			more = false
			tx.Descend(store.Postings, nil, top, func(key, value []byte) bool {
				if at, _ := shard.SplitKey(key); at != current {
					current, taken = at, 0
				}
				if taken++; taken > sampledPerShard { // this bound is below all of the shard's keys
					top, more = binary.BigEndian.AppendUint64(nil, uint64(current)), true
					return false
				}
				e, err := shard.Decode(key, value)
				return err != nil || yield(&e)
			})
		}
	}
}
