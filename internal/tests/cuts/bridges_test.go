package cuts_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// ledger knows when each word's posts were saved.
type ledger struct {
	mu      sync.Mutex
	savedAt map[string]map[string]time.Time
	checked int
}

func (l *ledger) post(w *World, p *Peer, word string, until time.Time) {
	receipt, err := p.Publish(w.Ctx, api.Draft{Text: word})
	for ; err == nil && receipt.State == api.Pending && time.Now().Before(until); time.Sleep(time.Second / 2) {
		receipt, err = p.Receipt(w.Ctx, receipt.ID)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if receipt.State == api.Saved {
		l.savedAt[word][receipt.ID] = time.Now()
	}
}

func (l *ledger) check(w *World, p *Peer, word string) {
	began := time.Now()
	answer := Must(p.Search(w.Ctx, api.Request{Query: word, Limit: api.MaxLimit}))
	if answer.Partial {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for id, at := range l.savedAt[word] {
		l.checked++
		if began.Sub(at) >= Due && !slices.ContainsFunc(answer.Results, func(p api.Post) bool { return p.ID == id }) {
			w.T.Errorf("a whole answer for %s lacks a post that was saved %v before", word, began.Sub(at))
		}
	}
}

// One to three members reach both sides of a cut. Then they lose one side each, and at last the cut heals.
func TestNoWholeAnswerLacksAPostAcrossANarrowBridge(t *testing.T) {
	Long(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, 0, 1000)
		w.Rand = rand.New(rand.NewPCG(rand.Uint64(), 0))
		w.Grow(7 + w.Rand.IntN(14))
		users, members := append(slices.Clone(w.Peers), w.AddOutsider()), slices.Clone(w.Peers)
		time.Sleep(30 * time.Second)
		w.Rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		bridge := members[:1+w.Rand.IntN(3)]
		rest := members[len(bridge):]
		few := 2 + w.Rand.IntN(len(rest)/2-1)
		sides := [][]*Peer{rest[:few], rest[few:]}
		t.Logf("%d members bridge %d and %d", len(bridge), few, len(rest)-few)

		words, l := Numbered("word", 12), &ledger{savedAt: map[string]map[string]time.Time{}}
		for _, word := range words {
			l.savedAt[word] = map[string]time.Time{}
		}
		end := time.Now().Add(3 * time.Minute)
		var work sync.WaitGroup
		use := func(seconds int) {
			for range seconds {
				author, word := users[w.Rand.IntN(len(users))], words[w.Rand.IntN(len(words))]
				work.Go(func() { l.post(w, author, word, end) })
				for _, reader := range users {
					word := words[w.Rand.IntN(len(words))]
					work.Go(func() { l.check(w, reader, word) })
				}
				time.Sleep(time.Second)
			}
		}
		heals := []func(){w.Part(sides[0], sides[1])}
		use(20 + w.Rand.IntN(60))
		for i := range bridge {
			heals = append(heals, w.Part(bridge[i:i+1], sides[w.Rand.IntN(2)]))
			use(w.Rand.IntN(20))
		}
		for _, heal := range slices.Backward(heals) {
			heal()
			use(w.Rand.IntN(10))
		}
		use(int(time.Until(end).Seconds()))
		work.Wait()
		if l.checked == 0 {
			t.Error("no whole answer had a post to show")
		}
	})
}
