package cli

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

// uplink sends posts one after the other, and each is saved a round trip later.
type uplink struct {
	importTarget       // only Publish is called
	perPost, roundTrip time.Duration
	// stuck is how long the post p0 stays pending.
	stuck time.Duration

	mu      sync.Mutex
	idleAt  time.Time
	savedAt map[string]time.Time
	// longestQueue is the most that a post of the member's own would have had to wait.
	longestQueue time.Duration
}

func (u *uplink) Publish(_ context.Context, draft api.Draft) (api.Receipt, error) {
	const patience = 2 * time.Second
	wait := time.Until(u.enqueue(draft.Text))
	time.Sleep(min(wait, patience))
	if wait > patience {
		return api.Receipt{State: api.Pending}, nil
	}
	return api.Receipt{State: api.Saved}, nil
}

func (u *uplink) enqueue(text string) time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.savedAt[text].IsZero() {
		queue := max(time.Until(u.idleAt), 0) + u.perPost
		u.idleAt, u.longestQueue = time.Now().Add(queue), max(u.longestQueue, queue)
		if u.savedAt[text] = u.idleAt.Add(u.roundTrip); text == "p0" {
			u.savedAt[text] = u.savedAt[text].Add(u.stuck)
		}
	}
	return u.savedAt[text]
}

func TestImportFillsAnUplinkButNotItsQueue(t *testing.T) {
	const posts = 600
	for name, link := range map[string]*uplink{
		"narrow":           {perPost: 500 * time.Millisecond, roundTrip: 100 * time.Millisecond},
		"wide and distant": {perPost: 20 * time.Millisecond, roundTrip: 400 * time.Millisecond},
		"one post stuck":   {perPost: 500 * time.Millisecond, roundTrip: 100 * time.Millisecond, stuck: 4 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			link.savedAt = map[string]time.Time{}
			start := time.Now()
			state, err := importNumberedPosts(t, posts, link)
			if err != nil || state.saved != posts {
				t.Fatalf("%s: %+v, %v", name, state, err)
			}
			if took, least := time.Since(start), posts*link.perPost; took > least*5/4 || link.longestQueue > 2*promptSave {
				t.Errorf("%s: took %v where %v would do, with a queue of %v", name, took, least, link.longestQueue)
			}
		})
	}
}
