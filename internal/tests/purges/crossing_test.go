package purges_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// A crossing is a seeded story in which three devices and an app write as one key, among wrong clocks, cuts and
// restarts. Each kind of write is a strand of it, with its own record of what was asked.
type crossing struct {
	*World
	rng     *rand.Rand
	members []*Peer
	// The last device is the app's gateway, and lacks the secret.
	devices []*Peer
	strands []strand
	heal    func()
}

type strand interface {
	// act makes one random request of a device, through its author.
	act(device *Peer, author api.Peer)
	// answer confirms or cancels a held write if it is of this kind, as a member would who remembers what came first.
	answer(device *Peer, held api.PendingWrite)
	// check compares what a reader sees with the record, once nothing is pending.
	check(reader *Peer)
}

func newCrossing(w *World, seed uint64) *crossing {
	c := &crossing{World: w, rng: rand.New(rand.NewPCG(seed, w.Rand.Uint64())), members: slices.Clone(w.Peers)}
	for i := range 4 {
		if c.devices = append(c.devices, w.Phone()); i < 3 {
			Must(c.devices[i].CreateIdentity(w.Ctx, api.DefaultIdentity, node.SecretOf(AppSecret)))
		}
	}
	c.strands = []strand{&postStrand{crossing: c}}
	return c
}

func pick[T any](c *crossing, among ...T) T { return among[c.rng.IntN(len(among))] }

func (c *crossing) authorOn(device *Peer) api.Peer {
	if device == c.devices[len(c.devices)-1] {
		return App(device)
	}
	return device
}

// taken fails the test on an error that does not say that nothing was done.
func (c *crossing) taken(err error) bool {
	refusals := []error{api.ErrUnavailable, api.ErrConflict, api.ErrNotFound, api.ErrInvalid}
	if err != nil && !slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) }) {
		c.T.Fatal(err)
	}
	return err == nil
}

func (c *crossing) step() {
	switch device, roll := pick(c, c.devices...), c.rng.IntN(20); {
	case roll < 12:
		pick(c, c.strands...).act(device, c.authorOn(device))
	case roll < 15:
		Offline(device, c.rng.IntN(3) == 0)
	case roll < 17:
		c.RestartOffline(device, pick(c, 0, 5*time.Second, 2*time.Minute, -time.Minute, -time.Hour))
		Offline(device, c.rng.IntN(2) == 0)
	case roll < 18:
		c.Tune = nil
		c.Restart(pick(c, c.members...))
	default:
		c.cutOrHeal()
	}
	time.Sleep(time.Duration(c.rng.Int64N(int64(4 * time.Second))))
}

// cutOrHeal parts two members and a device from the rest, or ends such a cut.
func (c *crossing) cutOrHeal() {
	if c.heal != nil {
		c.heal()
		c.heal = nil
		return
	}
	side := slices.Compact([]*Peer{pick(c, c.members...), pick(c, c.members...), pick(c, c.devices...)})
	rest := slices.DeleteFunc(slices.Concat(c.members, c.devices), func(p *Peer) bool { return slices.Contains(side, p) })
	c.heal = c.Part(side, rest)
}

// settle ends every fault, answers every question, and has each peer check what it sees.
func (c *crossing) settle() {
	if c.heal != nil {
		c.cutOrHeal()
	}
	for _, device := range c.devices {
		Offline(device, false)
	}
	for deadline := time.Now().Add(10 * time.Minute); ; time.Sleep(5 * time.Second) {
		var left []api.PendingWrite
		for _, device := range c.devices {
			for _, write := range Must(device.Pending(c.Ctx)) {
				if left = append(left, write); write.Waiting == api.ForConfirmation {
					for _, s := range c.strands {
						s.answer(device, write)
					}
				}
			}
		}
		if len(left) == 0 {
			break
		} else if time.Now().After(deadline) {
			c.T.Fatalf("still pending: %+v", left)
		}
	}
	time.Sleep(2 * Due)
	for _, reader := range slices.Concat(c.members[:2], c.devices) {
		for _, s := range c.strands {
			s.check(reader)
		}
	}
}

func TestCrossingWritesOfDevicesAndAnAppEndAlikeWithNothingLost(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			InWorld(t, 7, 1000, func(_ *testing.T, w *World) {
				c := newCrossing(w, seed)
				for range 3 {
					for range 40 {
						c.step()
					}
					c.settle()
				}
			})
		})
	}
}
