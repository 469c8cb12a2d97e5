package links_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// silences returns the gaps of over a minute between a device's packets, in some time.
func silences(p *Peer, during time.Duration) (gaps []time.Duration) {
	sent, at := p.Host.Sent(), time.Now()
	for range during / time.Second {
		if time.Sleep(time.Second); p.Host.Sent() == sent {
			continue
		}
		if gap := time.Since(at); gap > time.Minute {
			gaps = append(gaps, gap)
		}
		sent, at = p.Host.Sent(), time.Now()
	}
	return gaps
}

func addBehindNAT(w *World) *Peer {
	p := w.Add()
	SetNAT(p, true)
	w.ComesToShow(time.Minute, p, api.Client, "not_reachable")
	return p
}

func TestAnIdleClientIsSilentAndQuickWhenOpened(t *testing.T) {
	Long(t)
	for name, add := range map[string]func(*World) *Peer{"client-only": addPhone, "unreachable": addBehindNAT} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, 10, 1000, func(t *testing.T, w *World) {
				w.Save(w.AnyUp(), api.Draft{Text: "harbour"})
				phone := add(w)
				gaps := silences(phone, 13*time.Minute)
				if len(gaps) != 2 || min(gaps[0], gaps[1]) < 5*time.Minute {
					t.Errorf("it was silent for %v", gaps)
				}
				opened := time.Now()
				if whole := isWhole(w, phone, "harbour"); !whole || time.Since(opened) > 200*time.Millisecond {
					t.Errorf("its first search took %v; whole: %v", time.Since(opened), whole)
				}
			})
		})
	}
}
