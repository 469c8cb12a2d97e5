package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// post is what clients were told of one post. Times that never came are Never.
type post struct {
	id, author, text string
	time             time.Time

	sent, saved             time.Duration
	deleteSent, deleteSaved time.Duration
	refused                 bool
	unwatched               bool                // its peer was away while it was pending
	placements              []history.Placement // from the receipt that said it was saved
}

// dueIn reports whether an answer between start and end must hold the post.
func (p *post) dueIn(start, end time.Duration) bool {
	return isDue(p.saved, start) && p.deleteSent > end
}

func (p *post) String() string {
	return fmt.Sprintf("post %q %.200q of %s, saved at %s", p.id, p.text, p.time.UTC().Format(time.RFC3339Nano), moment(p.saved))
}

type authoredText struct{ author, text string }

// ledger is every post that was ever sent.
type ledger struct {
	posts []post // oldest first
	byID  map[string]int32
	// nameless holds the publishes that got no id, and whether all of them were
	// refused. The others failed in a way that leaves their fate open.
	nameless map[authoredText]bool
	// ahead is the most by which a post's time was later than its sending.
	ahead   time.Duration
	members map[string]history.Member // by id
}

func newLedger(r *history.Record) *ledger {
	l := &ledger{nameless: map[authoredText]bool{}, members: map[string]history.Member{}}
	for _, m := range r.Members {
		l.members[m.ID] = m
	}
	l.list(r)
	for _, p := range r.Publishes {
		l.hear(p.Op, p.Receipt)
	}
	for _, p := range r.Polls {
		l.hear(p.Op, p.Receipt)
	}
	for _, d := range r.Deletes {
		if p := l.find(d.ID); p != nil {
			p.deleteSent = min(p.deleteSent, d.Start)
			if d.State == history.Saved && d.Own != history.Hostile {
				p.deleteSaved = min(p.deleteSaved, d.End)
			}
		}
	}
	return l
}

func (l *ledger) list(r *history.Record) {
	l.posts = make([]post, 0, len(r.PastPosts)+len(r.Publishes))
	add := func(id, author, text string, at time.Time, sent, saved time.Duration) {
		l.posts = append(l.posts, post{
			id: id, author: author, text: text, time: at,
			sent: sent, saved: saved, deleteSent: Never, deleteSaved: Never,
		})
		l.ahead = max(l.ahead, at.Sub(r.Run.Epoch)-max(sent, 0))
	}
	for _, p := range r.PastPosts {
		add(p.ID, p.Author, p.Text, p.Time, beforeRun, beforeRun)
	}
	for _, p := range r.Publishes {
		if p.Receipt.ID != "" {
			add(p.Receipt.ID, p.Author, p.Text, p.Receipt.Time, p.Start, Never)
			continue
		}
		key := authoredText{p.Author, p.Text}
		refused, seen := l.nameless[key]
		l.nameless[key] = (refused || !seen) && p.Receipt.State == history.Refused && p.Own != history.Hostile
	}
	slices.SortFunc(l.posts, func(a, b post) int {
		if order := a.time.Compare(b.time); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.sent, b.sent))
	})
	// A retry makes the same post, and so do machines that load the same one.
	l.posts = slices.CompactFunc(l.posts, func(a, b post) bool { return a.id == b.id })
	l.byID = make(map[string]int32, len(l.posts))
	for i := range l.posts {
		l.byID[l.posts[i].id] = int32(i)
	}
}

func (l *ledger) hear(op history.Op, receipt history.Receipt) {
	p := l.find(receipt.ID)
	if p == nil || op.Own == history.Hostile {
		return
	}
	p.unwatched = p.unwatched || op.Own == history.Away
	switch {
	case receipt.State == history.Saved && op.End < p.saved:
		p.saved, p.placements = op.End, receipt.Shards
	case receipt.State == history.Refused:
		p.refused = true
	}
}

func (l *ledger) find(id string) *post {
	if i, ok := l.byID[id]; ok {
		return &l.posts[i]
	}
	return nil
}

// before counts the posts older than t, which is also the place of the next one.
func (l *ledger) before(t time.Time) int32 {
	i, _ := slices.BinarySearchFunc(l.posts, t, func(p post, t time.Time) int { return p.time.Compare(t) })
	return int32(i)
}

// upTo counts the posts no newer than t.
func (l *ledger) upTo(t time.Time) int32 { return l.before(t.Add(time.Nanosecond)) }
