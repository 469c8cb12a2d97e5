package writes_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// editors are three devices of one identity, each of which edits a field of its own.
type editors struct {
	*World
	rng     *rand.Rand
	devices [3]*Peer
	last    [3]string
}

func (e *editors) upTo(most time.Duration) time.Duration {
	return time.Duration(e.rng.Int64N(int64(most)))
}

func (e *editors) edit(i int, value string) {
	changes := [3]api.ProfileChange{{DisplayName: &value}, {Bio: &value}, {Payload: new([]byte(value))}}
	Must(e.devices[i].ChangeProfile(e.Ctx, changes[i]))
	e.last[i] = value
}

// editAtOnce has all edit within a moment. The device cutOff, if any, loses its link at some point of that.
func (e *editors) editAtOnce(value string, cutOff int) {
	var all sync.WaitGroup
	defer all.Wait()
	for i, device := range e.devices {
		delay, start := time.Millisecond+e.upTo(100*time.Millisecond), e.upTo(200*time.Millisecond)
		device.Host.SetLink(simnet.Link{Delay: delay})
		all.Go(func() {
			time.Sleep(start)
			e.edit(i, value)
		})
		if after := start + e.upTo(14*delay); i == cutOff {
			all.Go(func() {
				time.Sleep(after)
				Offline(device, true)
			})
		}
	}
}

// confirmAll lets the held edits go, one at a time.
func (e *editors) confirmAll() {
	e.Eventually("nothing is pending", func() bool {
		left := 0
		for _, device := range e.devices {
			for _, write := range Must(device.Pending(e.Ctx)) {
				if left++; write.Held == api.ByProfile {
					_, _ = device.Confirm(e.Ctx, write.ID) // it may just have ended
				}
			}
		}
		return left == 0
	})
}

func TestEachOfThreeDevicesEditsLastsOrIsHeld(t *testing.T) {
	for _, seed := range []uint64{0, 2, 4, 18, 25, 29} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withProfile(t, func(w *World, phone, laptop *Peer, key string) {
				e := &editors{World: w, rng: rand.New(rand.NewPCG(seed, 1))}
				e.devices = [3]*Peer{phone, laptop, w.LaptopOf(phone)}
				for round := range 12 {
					cutOff := e.rng.IntN(5)
					if round == 0 {
						cutOff = len(e.devices) // each must have seen the profile
					}
					if e.editAtOnce(fmt.Sprint("v", round), cutOff); cutOff < len(e.devices) {
						time.Sleep(e.upTo(Due))
						if e.rng.IntN(2) == 0 {
							e.edit(cutOff, fmt.Sprint("again", round))
						}
						if e.rng.IntN(3) == 0 {
							w.RestartOffline(e.devices[cutOff], 0)
						}
						Offline(e.devices[cutOff], false)
					}
					time.Sleep(Due)
					e.confirmAll()
					w.T.Log("round", round, "cut off", cutOff)
					w.ExpectProfile(key, fmt.Sprintf("heron/%s/%s/%s", e.last[0], e.last[1], e.last[2]))
				}
			})
		})
	}
}
