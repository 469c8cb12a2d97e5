package overlay

import (
	"testing"
	"time"
)

func TestGossipThatFeedsItselfSlowsDown(t *testing.T) {
	simulate(t, 1, func(w *world) {
		w.prepared(3, 0)
		o, to, all, calls := w.peers[0].Overlay, w.peers[1].peer(), lanes{}, 0
		var twiceMore func([]Fact)
		twiceMore = func([]Fact) {
			o.mu.Lock()
			defer o.mu.Unlock()
			calls++
			o.send(all, to, nil, twiceMore)
			o.send(all, to, nil, twiceMore)
		}
		twiceMore(nil)
		time.Sleep(time.Minute)
		o.mu.Lock()
		defer o.mu.Unlock()
		if least := int(time.Minute / lastLanePause); calls < least || calls > least+10 {
			t.Errorf("%d calls in a minute", calls)
		}
	})
}
