package hostile

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
)

// ordeal posts, deletes and searches, and counts what the lab's checker would hold against the answers.
type ordeal struct {
	*world
	query   string
	readers []*device

	mu    sync.Mutex
	posts []*fate
	// back and gaps count whole answers, and lost and pending what is amiss in the audit.
	answers, flagged, back, gaps, lost, pending int
	waits                                       []time.Duration
	slowestWrite, auditsWrite                   time.Duration
	over                                        bool
}

// fate is what a post's writer has heard of it. A time that has not come is zero.
type fate struct {
	id                                    string
	dated, saved, deleteSent, deleteSaved time.Time
}

func isDue(saved, by time.Time) bool { return !saved.IsZero() && by.Sub(saved) >= due }

func (o *ordeal) note(change func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	change()
}

// await follows a write until it is saved, or the audit has found it pending.
func (o *ordeal) await(began time.Time, at *time.Time, saved func() bool) bool {
	for over := false; !saved(); time.Sleep(time.Second / 2) {
		if o.note(func() { over = o.over }); over {
			o.note(func() { o.pending++ })
			return false
		}
	}
	o.note(func() { *at, o.slowestWrite = time.Now(), max(o.slowestWrite, time.Since(began)) })
	return true
}

// identityOn has the reader post as the writer. It has met none of the replicas, like most writers of a large network.
func (o *ordeal) identityOn(d *device) string {
	if d != o.reader {
		return ""
	}
	return must(d.CreateIdentity(o.ctx, "shared", node.SecretOf(o.writer.Key))).Name
}

func (o *ordeal) write(by *device, deletes bool) {
	began := time.Now()
	receipt := must(by.Publish(o.ctx, api.Draft{Text: word, As: o.identityOn(by)}))
	post := &fate{id: receipt.ID, dated: receipt.Time}
	o.note(func() { o.posts = append(o.posts, post) })
	saved := func() bool {
		receipt := must(by.Receipt(o.ctx, post.id))
		if receipt.Held != "" {
			_, _ = by.Confirm(o.ctx, post.id) // as the lab's members do, or else at the next look
		}
		return receipt.State == api.Saved
	}
	if !o.await(began, &post.saved, saved) || !deletes {
		return
	}
	time.Sleep(2 * time.Second)
	o.note(func() { post.deleteSent = time.Now() })
	o.await(time.Now(), &post.deleteSaved, func() bool {
		state, _ := by.Delete(o.ctx, post.id, "") // a failure leaves it pending
		return state == api.Saved
	})
}

func (o *ordeal) read(turn int, auditing bool) {
	began := time.Now()
	answer := must(o.readers[turn%len(o.readers)].Search(o.ctx, api.Request{Query: o.query}))
	o.mu.Lock()
	defer o.mu.Unlock()
	var back, lacks bool
	for _, post := range o.posts {
		shown := slices.ContainsFunc(answer.Results, func(p api.Post) bool { return p.ID == post.id })
		spanned := len(answer.Results) < api.DefaultLimit || post.dated.After(answer.Results[api.DefaultLimit-1].Time)
		back = back || shown && isDue(post.deleteSaved, began)
		lacks = lacks || !shown && spanned && isDue(post.saved, began) && post.deleteSent.IsZero()
	}
	count := func(n *int, amiss bool) {
		if amiss {
			*n++
		}
	}
	o.answers, o.waits = o.answers+1, append(o.waits, time.Since(began))
	count(&o.flagged, answer.Partial)
	count(&o.back, back && (auditing || !answer.Partial))
	count(&o.gaps, lacks && !answer.Partial)
	count(&o.lost, lacks && answer.Partial && auditing)
}

// audit gives a new post and all earlier writes as long as the lab does.
func (o *ordeal) audit() {
	var last sync.WaitGroup
	began := time.Now()
	last.Go(func() {
		o.write(o.reader, false)
		o.auditsWrite = time.Since(began)
	})
	time.Sleep(due + 3*time.Second)
	paced(20, time.Second/10, func(i int) { o.read(i, true) })
	o.note(func() { o.over = true })
	last.Wait()
}

func (o *ordeal) fatal() bool { return o.back+o.lost+o.pending > 0 }

func (o *ordeal) String() string {
	slices.Sort(o.waits)
	return fmt.Sprintf("back=%d lost=%d pending=%d gaps=%d flagged=%d/%d waits=%d/%dms slowest=%.0fs audit=%.0fs",
		o.back, o.lost, o.pending, o.gaps, o.flagged, o.answers, o.waits[len(o.waits)/2].Milliseconds(),
		o.waits[len(o.waits)*9/10].Milliseconds(), o.slowestWrite.Seconds(), o.auditsWrite.Seconds())
}
