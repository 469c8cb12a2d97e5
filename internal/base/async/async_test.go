package async

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestEveryWaitEndsWithItsContext(t *testing.T) {
	for name, wait := range map[string]func(context.Context) bool{
		"Sleep":   func(ctx context.Context) bool { return Sleep(ctx, time.Hour) },
		"Await":   func(ctx context.Context) bool { return Await(ctx, nil) },
		"Receive": func(ctx context.Context) bool { return Receive[bool](ctx, nil) },
		"Send":    func(ctx context.Context) bool { return Send(ctx, nil, 1) },
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			began := time.Now()
			if done := wait(ctx); done || time.Since(began) != time.Second {
				t.Errorf("%s reported %v after %v", name, done, time.Since(began))
			}
		})
	}
}

func TestASignalRaisedTwiceWakesOnce(t *testing.T) {
	s := NewSignal()
	s.Raise()
	s.Raise()
	if first, second := Ready(s), Ready(s); !first || second {
		t.Errorf("ready: %v, and then %v", first, second)
	}
}

func TestAClosingGroupWaitsForItsOwnAndTakesNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Group
		ctx, finished := g.Open(), false
		g.Go(func() {
			<-ctx.Done()
			time.Sleep(time.Second)
			if g.TryGo(func() {}) {
				t.Error("TryGo started a goroutine during Close")
			}
			g.Go(func() {
				time.Sleep(time.Second)
				finished = true
			})
		})
		if first, second := g.Close(), g.Close(); !first || second || !finished {
			t.Errorf("Close reported %v and then %v; finished: %v", first, second, finished)
		}
	})
}
