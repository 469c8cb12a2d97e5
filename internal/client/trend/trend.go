// Package trend decides which hashtags are busy now. It does no I/O.
//
// No peer sees every post, but those that reach its shards are a sample of all. So each keeps a Tally, a reader
// takes the Candidates from a few of those, and then believes only the Score of the signed posts that it finds.
package trend

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/text"
)

const (
	// Window is the age beyond which a post counts for nothing. Until then its weight halves with each halfLife.
	Window   = time.Hour
	halfLife = 20 * time.Minute
	// Listed is the length of a tally's list, and the number of candidates.
	Listed = 48

	tagsKept = 128
	// tagsPerPost keeps one post from pushing all others out of a tally.
	tagsPerPost = 4
)

func weight(age time.Duration) float64 {
	if age >= Window {
		return 0
	}
	return math.Exp2(-max(age, 0).Seconds() / halfLife.Seconds())
}

// Tally weighs the hashtags of the posts that a peer stores. The zero value is ready.
type Tally struct {
	mu   sync.Mutex
	tags *simplelru.LRU[string, heat]
}

type heat struct {
	weight float64
	at     time.Time
}

func (h heat) by(now time.Time) float64 { return h.weight * weight(now.Sub(h.at)) }

// Add counts a post's hashtags.
func (t *Tally) Add(post string, dated, now time.Time) {
	if now.Sub(dated) >= Window {
		return
	}
	tags := text.FoldedHashtags(post)
	for _, tag := range tags[:min(len(tags), tagsPerPost)] {
		t.raise(tag, weight(now.Sub(dated)), now)
	}
}

func (t *Tally) raise(tag string, by float64, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.tags == nil {
		t.tags, _ = simplelru.NewLRU[string, heat](tagsKept, nil) // fails only for a size below 1
	}
	before, _ := t.tags.Peek(tag)
	t.tags.Add(tag, heat{before.by(now) + by, now})
}

// Busiest lists the heaviest hashtags first.
func (t *Tally) Busiest(now time.Time) []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.tags == nil {
		return nil
	}
	weights := map[string]float64{}
	for _, tag := range t.tags.Keys() {
		if h, _ := t.tags.Peek(tag); h.by(now) > 0 {
			weights[tag] = h.by(now)
		}
	}
	return heaviest(weights)
}

func heaviest(weights map[string]float64) []string {
	tags := slices.SortedFunc(maps.Keys(weights), func(a, b string) int {
		return cmp.Or(cmp.Compare(weights[b], weights[a]), cmp.Compare(a, b))
	})
	return tags[:min(len(tags), Listed)]
}

// Candidates merges strangers' lists. A hashtag on more of them always goes first, so a liar fills only spare places.
func Candidates(lists [][]string) []string {
	votes := map[string]float64{}
	for _, list := range lists {
		list = list[:min(len(list), Listed)]
		for place, tag := range list {
			if slices.Index(list, tag) == place && text.IsFoldedHashtag(tag) {
				votes[tag] += float64(Listed*len(lists) - place)
			}
		}
	}
	return heaviest(votes)
}

// Score is how busy a hashtag is.
type Score struct {
	Posts, Authors int
	Weight         float64
}

// ScoreOf weighs a hashtag's posts, newest first. An author's nth counts for an nth, so many voices beat one loud one.
func ScoreOf(posts []posting.ID, now time.Time) (s Score) {
	byAuthor := map[posting.AuthorTag]int{}
	for _, post := range posts {
		if w := weight(now.Sub(post.Time())); w > 0 {
			byAuthor[post.Author()]++
			s.Posts, s.Weight = s.Posts+1, s.Weight+w/float64(byAuthor[post.Author()])
		}
	}
	s.Authors = len(byAuthor)
	return s
}
