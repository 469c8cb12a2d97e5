package sets_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// drift is a cut that moves for days, while peers restart and join.
type drift struct {
	*Calendar
	dice  *rand.Rand
	sides [2][]*Peer
	heal  func()
	saved []string
}

func (d *drift) recut() {
	healed := d.heal
	d.heal = d.Part(d.sides[0], d.sides[1])
	healed()
}

func (d *drift) change() (what string) {
	i := d.dice.IntN(2)
	side := d.sides[i]
	d.dice.Shuffle(len(side), func(a, b int) { side[a], side[b] = side[b], side[a] })
	n := min(1+d.dice.IntN(3), len(side)-1)
	switch what = []string{"move", "move", "day", "day", "restart", "join"}[d.dice.IntN(6)]; what {
	case "move":
		d.sides[i], d.sides[1-i] = side[n:], slices.Concat(d.sides[1-i], side[:n])
		d.recut()
	case "day":
		time.Sleep(time.Minute)
		d.RunFor([]time.Duration{13 * time.Hour, 25 * time.Hour}[i])
	case "restart":
		for _, p := range side[:n] {
			d.Restart(p)
		}
	default:
		d.Tune = func(cfg *node.Config) {
			d.SetClock(cfg)
			cfg.Join = []netip.AddrPort{side[0].Host.Addr()}
		}
		for range n {
			d.sides[i] = append(slices.Clip(d.sides[i]), d.Add())
			d.recut()
		}
		d.Tune = d.SetClock
	}
	return fmt.Sprint(what, " ", n, " on side ", i)
}

// post has each side try to save a word, and every peer look for it.
func (d *drift) post(step int) {
	var words []string
	for i, side := range d.sides {
		word := fmt.Sprintf("step%dside%d", step, i)
		if receipt, _ := side[0].Publish(d.Ctx, api.Draft{Text: word}); receipt.State == api.Saved {
			words = append(words, word)
		}
	}
	d.saved = append(d.saved, words...)
	time.Sleep(Due)
	for _, word := range words {
		for n, p := range d.Peers {
			answer, err := p.Search(d.Ctx, api.Request{Query: word})
			if err == nil && !answer.Partial && len(answer.Results) == 0 {
				d.T.Fatalf("a whole answer of peer %d lacks %s", n, word)
			}
		}
	}
}

func (d *drift) describe() (sides string) {
	for _, side := range d.sides {
		for n, p := range d.Peers {
			if slices.Contains(side, p) {
				sides += fmt.Sprint(" ", n)
			}
		}
		sides += ";"
	}
	return sides
}

func TestACutThatDriftsForDaysHidesNoNewPost(t *testing.T) {
	Long(t)
	for seed := *firstSiege; seed < *firstSiege+*sieges; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			size := 5 + seed%9
			OverDays(t, size, uint64(seed), func(t *testing.T, c *Calendar) {
				d := &drift{Calendar: c, dice: rand.New(rand.NewPCG(uint64(seed), 2)), heal: func() {}}
				d.sides = [2][]*Peer{slices.Clone(c.Peers[:size/2+1]), slices.Clone(c.Peers[size/2+1:])}
				d.recut()
				for step := range 10 {
					t.Log(d.change(), d.describe())
					time.Sleep(time.Duration(d.dice.IntN(90)) * time.Second)
					d.post(step)
				}
				d.heal()
				time.Sleep(3 * time.Minute)
				for _, word := range d.saved {
					if answer := Must(c.Peers[0].Search(c.Ctx, api.Request{Query: word})); answer.Partial || len(answer.Results) == 0 {
						t.Errorf("after the heal %s has %d posts (partial: %t)", word, len(answer.Results), answer.Partial)
					}
				}
			})
		})
	}
}
