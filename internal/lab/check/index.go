package check

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/murmur-search/murmur/internal/lab/check/match"
)

// query is a parsed query with the posts that could be due in it.
type query struct {
	*match.Query
	// lists has, for each of its keys, ORs and set of authors, the places in the ledger
	// of the posts with that, in order. If exact, a post on all of them surely has its words.
	lists [][]int32
	names []string // each list's first key
	exact bool
}

// indexQueries indexes the ledger under just the keys that were searched for. A
// query that does not parse maps to nil.
func indexQueries(l *ledger, texts []string) map[string]*query {
	queries := map[string]*query{}
	keysOf := map[*query][][]string{}
	numbers := map[string]int32{}
	for _, text := range texts {
		if _, done := queries[text]; done {
			continue
		}
		queries[text] = nil
		parsed, err := match.Parse(text)
		if err != nil {
			continue
		}
		keys, exact := parsed.Keys()
		groups, exactly := parsed.EitherKeys()
		groups = slices.AppendSeq(groups, slices.Chunk(keys, 1))
		if len(parsed.From) > 0 {
			var authors []string
			for _, author := range parsed.From {
				authors = append(authors, authorKey(author))
			}
			groups = append(groups, authors)
		}
		q := &query{Query: parsed, exact: exact && exactly}
		queries[text], keysOf[q] = q, groups
		for _, key := range slices.Concat(groups...) {
			if _, ok := numbers[key]; !ok {
				numbers[key] = int32(len(numbers))
			}
		}
	}

	lists := l.listsOf(numbers)
	for q, groups := range keysOf {
		for _, group := range groups {
			list := lists[numbers[group[0]]]
			if len(group) > 1 {
				list = nil
				for _, key := range group {
					list = append(list, lists[numbers[key]]...)
				}
				slices.Sort(list)
				list = slices.Compact(list)
			}
			q.lists, q.names = append(q.lists, list), append(q.names, group[0])
		}
	}
	return queries
}

// listsOf returns the places of the posts with each key, under the key's number.
func (l *ledger) listsOf(numbers map[string]int32) [][]int32 {
	listed := holders(numbers, len(l.posts), func(i int) []string { return l.posts[i].keys() })
	texts := holders(numbers, len(l.past.Texts), func(i int) []string { return match.Keys(l.past.Texts[i]) })
	lists := make([][]int32, len(numbers))
	parallel(len(lists), func(n int) {
		length, at := l.past.With(texts[n])
		lists[n] = l.interleave(listed[n], length, at)
	})
	if l.past.Posts > 0 && slices.ContainsFunc(slices.Collect(maps.Keys(numbers)), func(key string) bool { return strings.HasPrefix(key, authorKey("")) }) {
		parallel(l.past.Authors, func(author int) {
			if n, asked := numbers[authorKey(l.past.Signer(author).Key().String())]; asked {
				posts := l.past.By(author)
				lists[n] = l.interleave(listed[n], len(posts), func(i int) int32 { return posts[i] })
			}
		})
	}
	return lists
}

// holders returns, under each key's number, the rising numbers of the things that have it.
func holders(numbers map[string]int32, things int, keysOf func(i int) []string) [][]int32 {
	held := make([][]int32, things)
	parallel(things, func(i int) {
		for _, key := range keysOf(i) {
			if n, ok := numbers[key]; ok {
				held[i] = append(held[i], n)
			}
		}
	})
	lists := make([][]int32, len(numbers))
	for thing, keys := range held {
		for _, n := range keys {
			lists[n] = append(lists[n], int32(thing))
		}
	}
	return lists
}

// authorKey holds a space, which no word does.
func authorKey(author string) string { return "from " + author }

// keys are those of all of a post's texts, and its author's.
func (p *post) keys() []string {
	keys := append(match.Keys(p.text), authorKey(p.author))
	for _, e := range p.edits {
		keys = append(keys, match.Keys(e.text)...)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// verdict is q.Match with a shortcut for a post of the ledger. An edited post must come with the place -1.
func (q *query) verdict(place int32, text string) match.Verdict {
	if q.exact && place >= 0 && !slices.ContainsFunc(q.lists, func(list []int32) bool {
		_, found := slices.BinarySearch(list, place)
		return !found
	}) {
		return match.Yes
	}
	return q.Match(text)
}

// window is part of a query's lists, the rarest term's first.
type window [][]int32

// within narrows to the places from low up to, and not including, high.
func (w window) within(low, high int32) window {
	narrow := make(window, len(w))
	for i, list := range w {
		from, _ := slices.BinarySearch(list, low)
		to, _ := slices.BinarySearch(list, max(low, high))
		narrow[i] = list[from:to]
	}
	slices.SortStableFunc(narrow, func(a, b []int32) int { return cmp.Compare(len(a), len(b)) })
	return narrow
}

// newestFirst yields the places on all the lists, each after how many of the
// rarest term's postings have been read to reach it.
func (w window) newestFirst() iter.Seq2[int, int32] {
	return func(yield func(int, int32) bool) {
		others := slices.Clone(w[1:])
	next:
		for i, place := range slices.Backward(w[0]) {
			for n := range others {
				others[n] = dropAbove(others[n], place)
				if last := len(others[n]) - 1; last < 0 {
					return
				} else if others[n][last] != place {
					continue next
				}
			}
			if !yield(len(w[0])-i, place) {
				return
			}
		}
	}
}

// dropAbove gallops, since the place sought is nearly always close to the end.
func dropAbove(list []int32, place int32) []int32 {
	step := 1
	for step < len(list) && list[len(list)-step] > place {
		step *= 2
	}
	from := max(0, len(list)-step)
	kept, _ := slices.BinarySearch(list[from:], place+1)
	return list[:from+kept]
}
