package world

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

// Save publishes a post and waits until it is saved.
func (w *World) Save(p *Peer, draft api.Draft) api.Receipt {
	w.T.Helper()
	receipt := Must(p.Publish(w.Ctx, draft))
	w.Eventually(fmt.Sprintf("%q is saved", draft.Text), func() bool {
		receipt = Must(p.Receipt(w.Ctx, receipt.ID))
		return receipt.State == api.Saved
	})
	return receipt
}

// PublishMany saves posts from all peers at a steady rate.
func (w *World) PublishMany(n int, gap time.Duration, draft func(i int) api.Draft) []api.Receipt {
	receipts := make([]api.Receipt, n)
	var posting sync.WaitGroup
	for i := range n {
		p := w.AnyUp()
		posting.Go(func() { receipts[i] = w.Save(p, draft(i)) })
		time.Sleep(gap)
	}
	posting.Wait()
	return receipts
}

// Drain waits until a peer has no pending write.
func (w *World) Drain(p *Peer) {
	w.T.Helper()
	var left []api.PendingWrite
	defer func() {
		if len(left) > 0 {
			w.T.Logf("%d writes are pending, first %+v", len(left), left[0])
		}
	}()
	w.Eventually("nothing is pending", func() bool {
		left = Must(p.Pending(w.Ctx))
		return len(left) == 0
	})
}

// Pend publishes a post that must stay pending.
func (w *World) Pend(p api.Peer, draft api.Draft) api.Receipt {
	w.T.Helper()
	receipt, err := p.Publish(w.Ctx, draft)
	if receipt.State != api.Pending {
		w.T.Fatalf("%q is %q, not pending: %v", draft.Text, receipt.State, err)
	}
	return receipt
}

// Listed gives each pending write as one line.
func (w *World) Listed(p *Peer) (lines []string) {
	for _, write := range Must(p.Pending(w.Ctx)) {
		if write.Profile != nil {
			write.Text = write.Profile.Username + "/" + write.Profile.Bio
		}
		lines = append(lines, fmt.Sprint(write.Kind, " ", write.Text))
	}
	return lines
}

// SavePosts saves n posts that NeverWrong looks for.
func (w *World) SavePosts(n int) (posts []api.Receipt) {
	for range n {
		posts = append(posts, w.Save(w.AnyUp(), api.Draft{Text: fmt.Sprint("storm word", w.Rand.Uint32())}))
	}
	time.Sleep(Due)
	return posts
}

// SaveAllOverTheRing saves a post with many words, and returns a check that each finds it with no flag.
func (w *World) SaveAllOverTheRing() (expectWhole func(reader *Peer)) {
	words := Numbered("word", 40)
	w.Save(w.Peers[0], api.Draft{Text: strings.Join(words, " ")})
	time.Sleep(30 * time.Second)
	return func(reader *Peer) {
		w.T.Helper()
		for _, word := range words {
			if answer := Must(reader.Search(w.Ctx, api.Request{Query: word})); answer.Partial || len(answer.Results) != 1 {
				w.T.Fatalf("%s finds %d posts, partial %t", word, len(answer.Results), answer.Partial)
			}
		}
	}
}

// Numbered returns n words with one prefix.
func Numbered(prefix string, n int) (words []string) {
	for i := range n {
		words = append(words, fmt.Sprint(prefix, i))
	}
	return words
}

// SaveAll publishes so many backdated posts at once, and returns how long they took to be saved, or ten minutes.
func (w *World) SaveAll(p *Peer, posts int, text string) time.Duration {
	start := time.Now()
	var publishing sync.WaitGroup
	for i := range posts {
		publishing.Go(func() {
			id := Must(p.Publish(w.Ctx, api.Draft{Text: fmt.Sprint(text, " ", i), Time: start.Add(-time.Hour)})).ID
			for Must(p.Receipt(w.Ctx, id)).State != api.Saved && time.Since(start) < 10*time.Minute {
				time.Sleep(time.Second)
			}
		})
	}
	publishing.Wait()
	return time.Since(start)
}

// PendAll publishes posts some time apart, and returns when the last has had its reply.
func (w *World) PendAll(p *Peer, texts []string, gap time.Duration) {
	var publishing sync.WaitGroup
	for _, text := range texts {
		publishing.Go(func() { Must(p.Publish(w.Ctx, api.Draft{Text: text})) })
		time.Sleep(gap)
	}
	publishing.Wait()
}

// Purge follows a purge to its end, as a caller should.
func (w *World) Purge(author api.Peer, request api.Purge) (receipt api.PurgeReceipt) {
	w.T.Helper()
	w.Eventually("the purge is saved", func() bool {
		receipt = Must(author.DeletePosts(w.Ctx, request))
		request.Until = receipt.Until
		return receipt.State == api.Saved
	})
	return receipt
}

// TiedAt drafts posts that share one time.
func TiedAt(at time.Time) func(int) api.Draft {
	return func(i int) api.Draft { return api.Draft{Text: "talk" + MarksFor(i), Time: at} }
}

// MarksFor spells a number in punctuation, which makes posts differ without giving them more terms.
func MarksFor(i int) (marks string) {
	for ; i > 0; i /= 4 {
		marks += string(".,!?"[i%4])
	}
	return marks
}

// PublishAround saves posts from peers that are not among the spared, which a test may then kill.
func (w *World) PublishAround(spared []*Peer, n int, gap time.Duration, draft func(i int) api.Draft) []api.Receipt {
	writers := slices.DeleteFunc(slices.Clone(w.Peers), func(p *Peer) bool { return slices.Contains(spared, p) })
	receipts := make([]api.Receipt, n)
	var posting sync.WaitGroup
	for i := range n {
		posting.Go(func() { receipts[i] = w.Save(writers[i%len(writers)], draft(i)) })
		time.Sleep(gap)
	}
	posting.Wait()
	return receipts
}

// ExpectHeld waits until all of a peer's pending writes wait for their member, and checks why they do.
func (w *World) ExpectHeld(p *Peer, want ...api.Hold) (held []api.PendingWrite) {
	w.T.Helper()
	w.Eventually("only held writes are pending", func() bool {
		held = Must(p.Pending(w.Ctx))
		return !slices.ContainsFunc(held, func(one api.PendingWrite) bool { return one.Waiting != api.ForConfirmation })
	})
	if !slices.EqualFunc(held, want, func(one api.PendingWrite, why api.Hold) bool { return one.Held == why }) {
		w.T.Fatalf("held are %+v, want %q", held, want)
	}
	return held
}
