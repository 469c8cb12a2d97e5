package overlay

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/long"
)

// timeAmongVisitors has members with wrong clocks come and go, and returns the first error in the time of those who stay.
// Nobody tells their clocks who has left, and doubt is no excuse.
func (w *world) timeAmongVisitors(members int, clientWrongBy time.Duration) error {
	stayers, client := w.grow(members, false), w.device(true)
	client.skew.Store(int64(clientWrongBy))
	client.config = func(c *Config) { c.ClientOnly = true }
	stayers = append(stayers, client.start())
	time.Sleep(20 * time.Second)
	var wrong error
	watch := func(lasts time.Duration) {
		for end := time.Now().Add(lasts); wrong == nil && time.Now().Before(end); time.Sleep(time.Second / 4) {
			for i, p := range stayers {
				if off := time.Since(p.clock.Now()).Abs(); off > time.Second {
					wrong = fmt.Errorf("peer %d is %v off, and confirmed is %t", i, off, p.clock.Confirmed())
				}
			}
		}
	}
	for i := 0; i < 20 && wrong == nil; i++ {
		visitor := w.device(false)
		visitor.skew.Store(int64(-time.Duration(1+i) * 10 * time.Minute))
		visitor.start()
		time.Sleep(20 * time.Second)
		_, _ = client.ping(context.Background(), visitor.peer(), time.Second)
		visitor.Resign()
		watch(2 * time.Second)
		visitor.kill()
		watch(30 * time.Second)
	}
	return wrong
}

func TestThreeMembersAndAClientKeepTheTimeAmongVisitors(t *testing.T) {
	long.Test(t)
	for _, wrongBy := range []time.Duration{0, time.Hour} {
		t.Run(fmt.Sprint(wrongBy), func(t *testing.T) {
			simulate(t, 16, func(w *world) {
				if err := w.timeAmongVisitors(3, wrongBy); err != nil {
					w.t.Error(err)
				}
			})
		})
	}
}

func TestTwoMembersKeepTheTimeAmongVisitors(t *testing.T) {
	simulate(t, 16, func(w *world) {
		if err := w.timeAmongVisitors(2, 0); err != nil {
			w.t.Error(err)
		}
	})
}
