package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

// post is what clients were told of one post. Times that never came are Never.
type post struct {
	id, author, text string
	time             time.Time
	place            int32

	sent, saved             time.Duration
	deleteSent, deleteSaved time.Duration
	unwatched               bool                // its peer was away while it was pending
	placements              []history.Placement // from the receipt that said it was saved
	edits                   []*edit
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
	past        *workload.Past
	deletedPast map[int32]*post // by place
	posts       []post          // of the run, oldest first
	places      []int32         // of those
	byID        map[string]*post
	// nameless holds the publishes that got no id, and whether all of them were
	// refused. The others failed in a way that leaves their fate open.
	nameless map[authoredText]bool
	// ahead is the most by which a post's time was later than its sending.
	ahead   time.Duration
	members map[string]history.Member // by id
}

func newLedger(past *workload.Past, r *history.Record) *ledger {
	l := &ledger{
		past: past, deletedPast: map[int32]*post{}, byID: map[string]*post{},
		nameless: map[authoredText]bool{}, members: map[string]history.Member{},
	}
	for _, m := range r.Members {
		l.members[m.ID] = m
	}
	anew := signedAnew(r)
	l.list(r, anew)
	l.placePosts()
	for first, p := range anew {
		l.byID[first] = l.byID[p.Anew]
	}
	for _, p := range r.Publishes {
		l.hear(p.Op, p.Receipt)
	}
	for _, p := range r.Polls {
		l.hear(p.Op, p.Receipt)
	}
	for _, d := range r.Deletes {
		if p := l.findAny(d.ID); p != nil {
			if p.sent == beforeRun {
				l.byID[p.id], l.deletedPast[p.place] = p, p
			}
			p.deleteSent = min(p.deleteSent, d.Start)
			if d.State == history.Saved && d.Own != history.Hostile {
				p.deleteSaved = min(p.deleteSaved, d.End)
			}
		}
	}
	l.addEdits(r.Edits)
	return l
}

// signedAnew returns the polls that told of a new id, by the first ids. It leaves out those that would hide a loss:
// a post that was called saved keeps its id, and none takes that of another publish.
func signedAnew(r *history.Record) map[string]history.Poll {
	saved := map[string]bool{} // has every first id
	for _, p := range r.Publishes {
		saved[p.Receipt.ID] = saved[p.Receipt.ID] || p.Receipt.State == history.Saved
	}
	for _, p := range r.Polls {
		if p.Anew == "" && p.Receipt.State == history.Saved {
			saved[p.Receipt.ID] = true
		}
	}
	anew := map[string]history.Poll{}
	for _, p := range r.Polls {
		if _, taken := saved[p.Anew]; p.Anew != "" && !taken && !saved[p.Receipt.ID] {
			anew[p.Receipt.ID] = p
		}
	}
	return anew
}

// list gives each post its last id and time.
func (l *ledger) list(r *history.Record, anew map[string]history.Poll) {
	l.posts = make([]post, 0, len(r.Publishes))
	for _, p := range r.Publishes {
		if poll, changed := anew[p.Receipt.ID]; changed {
			p.Receipt.ID, p.Receipt.Time = poll.Anew, poll.Receipt.Time
		}
		if p.Receipt.ID != "" {
			l.posts = append(l.posts, post{
				id: p.Receipt.ID, author: p.Author, text: p.Text, time: p.Receipt.Time,
				sent: p.Start, saved: Never, deleteSent: Never, deleteSaved: Never,
			})
			l.ahead = max(l.ahead, p.Receipt.Time.Sub(r.Run.Epoch)-max(p.Start, 0))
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
	// A retry makes the same post.
	l.posts = slices.CompactFunc(l.posts, func(a, b post) bool { return a.id == b.id })
}

func (l *ledger) hear(op history.Op, receipt history.Receipt) {
	p := l.find(receipt.ID)
	if p == nil || op.Own == history.Hostile {
		return
	}
	p.unwatched = p.unwatched || op.Own == history.Away
	if receipt.State == history.Saved && op.End < p.saved {
		p.saved, p.placements = op.End, receipt.Shards
	}
}

// find returns a post that was sent or deleted in the run, or nil.
func (l *ledger) find(id string) *post { return l.byID[id] }
