package localnet

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/network"
)

// An event is sized so that a laptop carries it next to twenty peers and a browser.
const (
	eventLength            = 30 * time.Second
	eventPostsPerSecond    = 4
	eventSearchesPerSecond = 200
	// eventInFlight bounds the requests that wait on frozen peers.
	eventInFlight = 256
)

// Event is a burst of posts and searches for one hashtag, through all running peers.
type Event struct {
	Tag  string    `json:"tag"`
	Ends time.Time `json:"ends"`
}

type event struct {
	Event
	number int
	stop   context.CancelFunc
	done   chan struct{}
}

// StartEvent begins an event with a new hashtag, or returns the one that is under way.
func (n *Network) StartEvent() Event {
	n.mu.Lock()
	defer n.mu.Unlock()
	e := &event{number: 1, done: make(chan struct{})}
	if n.event != nil {
		if n.event.underWay() {
			return n.event.Event
		}
		e.number = n.event.number + 1
	}
	e.Event = Event{Tag: fmt.Sprintf("#comet%d", e.number), Ends: time.Now().Add(eventLength).UTC()}
	var ctx context.Context
	ctx, e.stop = context.WithDeadline(context.Background(), e.Ends)
	n.event = e
	go func() {
		defer close(e.done)
		defer e.stop()
		n.runEvent(ctx, e.Tag)
	}()
	return e.Event
}

func (e *event) underWay() bool {
	return !async.Ready(e.done)
}

func (n *Network) currentEvent() *Event {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.event == nil || !n.event.underWay() {
		return nil
	}
	return &n.event.Event
}

func (n *Network) stopEvent() {
	n.mu.Lock()
	e := n.event
	n.mu.Unlock()
	if e != nil {
		e.stop()
		<-e.done
	}
}

// runEvent ignores failures: peers are being killed on purpose, and the page shows the outcome.
func (n *Network) runEvent(ctx context.Context, tag string) {
	var requests sync.WaitGroup
	defer requests.Wait()
	slots := make(chan struct{}, eventInFlight)
	ticker := time.NewTicker(time.Second / eventSearchesPerSecond)
	defer ticker.Stop()
	for tick := 0; ; tick++ {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		peer := n.Peers[rand.IntN(len(n.Peers))]
		if peer.State() != Running || len(slots) == cap(slots) {
			continue
		}
		slots <- struct{}{}
		requests.Go(func() {
			defer func() { <-slots }()
			if tick%(eventSearchesPerSecond/eventPostsPerSecond) == 0 {
				_ = witness(ctx, peer.Client(), sighting(tag))
			}
			_, _ = peer.Client().Search(ctx, api.Request{Query: tag})
		})
	}
}

// witness posts with a key that is then forgotten, so that an event leaves no identity on the member's peer.
func witness(ctx context.Context, peer api.Peer, text string) error {
	status, err := peer.Status(ctx)
	if err != nil {
		return err
	}
	key, err := network.NewKey(ctx, cryptorand.Reader, status.Work)
	if err != nil {
		return err
	}
	author, err := api.WithSigner(peer, key)
	if err == nil {
		_, err = author.Publish(ctx, api.Draft{Text: text})
	}
	return err
}

func sighting(tag string) string {
	pick := func(choices ...string) string { return choices[rand.IntN(len(choices))] }
	return fmt.Sprintf("%s %s. %s %s",
		pick("A green streak", "A long bright tail", "Two flashes", "Something huge and silent", "A slow white arc"),
		pick("over the harbour", "above the station", "behind the hills", "right over our roof", "low in the east"),
		pick("Everyone is outside.", "Go and look now!", "The dog saw it first.", "My photo is all blur.", "Still visible."),
		tag)
}
