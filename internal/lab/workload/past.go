package workload

import (
	"context"
	"crypto/ed25519"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/lab/history"
)

// Past computes the posts and profiles that a history.Past stands for. Any post, and the list of any
// term or author, can be had without making the others. It is safe for concurrent use.
//
// Posts are numbered from the oldest. They take the texts in turn, so a term's list follows from the
// texts that hold it. Multiplying a post's number by stride deals the posts out to the authors.
type Past struct {
	history.Past
	source
	stride, inverse int
	keys            []authorKey
	byText          [][]int32 // the posts that have each, if there is an Order
}

// authorKey is made when it is first needed.
type authorKey struct {
	once   sync.Once
	secret [ed25519.PrivateKeySize]byte
}

// PastPost is a post from before the run.
type PastPost struct {
	Author int
	Time   time.Time // in whole milliseconds
	Text   string
}

// NewPast makes nothing yet.
func NewPast(described history.Past) *Past {
	p := &Past{Past: described, source: source{described.Seed, described.Initial}}
	p.keys = make([]authorKey, described.Authors)
	if described.Order != nil {
		p.byText = make([][]int32, len(p.Texts))
		for n, text := range p.Order {
			p.byText[text] = append(p.byText[text], int32(n))
		}
	}
	// The golden ratio spreads each author's posts evenly over the year.
	for p.stride = int(float64(p.Posts) / math.Phi); p.Posts > 1; p.stride++ {
		if inverse := new(big.Int).ModInverse(big.NewInt(int64(p.stride)), big.NewInt(int64(p.Posts))); inverse != nil {
			p.inverse = int(inverse.Int64())
			break
		}
	}
	return p
}

// Post makes the n-th post.
func (p *Past) Post(n int) PastPost {
	dealt := n * p.stride % p.Posts
	author := sort.Search(p.Authors, func(author int) bool { return p.dealtBefore(author+1) > dealt })
	return PastPost{Author: author, Time: p.Time(n), Text: p.Text(n)}
}

// Text is the n-th post's.
func (p *Past) Text(n int) string {
	if p.Order != nil {
		return p.Texts[p.Order[n]]
	}
	return p.Texts[n%len(p.Texts)]
}

// Time is the n-th post's. Each has a span of the year to itself, so no two have the same.
func (p *Past) Time(n int) time.Time {
	span := (year - pastMargin).Milliseconds() / int64(p.Posts)
	jitter := int64(mix(p.Seed^mix(uint64(n))) % uint64(span))
	return time.UnixMilli(p.Until.UnixMilli() - int64(p.Posts-n)*span + jitter).UTC()
}

// Before counts the posts older than t, which is also the number of the next one.
func (p *Past) Before(t time.Time) int {
	return sort.Search(p.Posts, func(n int) bool { return !p.Time(n).Before(t) })
}

// dealtBefore counts the posts of the authors before this one. The root makes a few far busier than the rest.
func (p *Past) dealtBefore(author int) int {
	return int(math.Ceil(float64(p.Posts) * math.Sqrt(float64(author)/float64(p.Authors))))
}

// CountBy is the length of By(author).
func (p *Past) CountBy(author int) int { return p.dealtBefore(author+1) - p.dealtBefore(author) }

// By lists an author's posts, oldest first.
func (p *Past) By(author int) []int32 {
	first, posts := p.dealtBefore(author), make([]int32, p.CountBy(author))
	for i := range posts {
		posts[i] = int32((first + i) * p.inverse % p.Posts)
	}
	slices.Sort(posts)
	return posts
}

// With lists the posts that have any of these texts, whose numbers must rise. It gives the length of
// the list and the i-th of them, oldest first.
func (p *Past) With(texts []int32) (length int, at func(i int) int32) {
	if len(texts) == 0 {
		return 0, nil
	}
	if p.Order != nil {
		var posts []int32
		for _, text := range texts {
			posts = append(posts, p.byText[text]...)
		}
		slices.Sort(posts)
		return len(posts), func(i int) int32 { return posts[i] }
	}
	inLastRound, _ := slices.BinarySearch(texts, int32(p.Posts%len(p.Texts)))
	return p.Posts/len(p.Texts)*len(texts) + inLastRound, func(i int) int32 {
		return int32(i/len(texts)*len(p.Texts)) + texts[i%len(texts)]
	}
}

// Signer has an author's key. Any author may be asked for, also one with no past.
func (p *Past) Signer(author int) posting.Signer {
	key := &authorKey{}
	if author < len(p.keys) {
		key = &p.keys[author]
	}
	key.once.Do(func() {
		// Neither the context nor the generator can fail.
		secret, _ := network.NewKey(context.Background(), rand.NewChaCha8(p.Author(author).KeySeed), p.Work)
		copy(key.secret[:], secret)
	})
	return posting.Signer{Network: p.Network, Secret: slices.Clone(key.secret[:])}
}

// SignPost makes the record of the n-th post.
func (p *Past) SignPost(n int) (*posting.Record, error) {
	post := p.Post(n)
	return p.Signer(post.Author).Post(post.Time, post.Text)
}

// SignProfile makes the record of an author's profile.
func (p *Past) SignProfile(author int) (*posting.Record, error) {
	profile := p.Author(author).Profile
	return p.Signer(author).Profile(p.Version, profile.Username, profile.DisplayName, profile.Bio)
}

// Find gives the number and record of the post with this id. The record is nil unless it is of the past.
func (p *Past) Find(id string) (n int, record *posting.Record) {
	parsed, err := posting.ParseID(id)
	if n = p.Before(parsed.Time()); err != nil || n == p.Posts || !p.Time(n).Equal(parsed.Time()) {
		return 0, nil
	}
	if record, err = p.SignPost(n); err != nil || record.ID != parsed {
		return 0, nil
	}
	return n, record
}
