package replica

import (
	"cmp"
	"encoding/hex"
	"errors"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
)

func peerOf(n int) peerid.Peer {
	return peerid.Peer{ID: peerid.ID{byte(n)}, Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(n)}), 7000)}
}

// walk lists the members from a position onwards, once round the ring.
func walk(members []overlay.Member, from ring.Position) []overlay.Member {
	return slices.SortedFunc(slices.Values(members), func(a, b overlay.Member) int { return cmp.Compare(a.Pos-from, b.Pos-from) })
}

func blank(s stretch) (lease.State, bool) {
	s.Proven = true
	return s.State, s.rank < window
}

func TestRedrawnTableFollowsTheViewAndForgetsNoSet(t *testing.T) {
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 1))
		everyone := make([]overlay.Member, 2+seed)
		probes := []ring.Position{0, math.MaxUint64}
		for n := range everyone {
			everyone[n] = overlay.Member{Peer: peerOf(n), Pos: ring.Position(rng.Uint64())}
			probes = append(probes, everyone[n].Pos, everyone[n].Pos+1)
		}
		self, old := everyone[0], &table{}
		for step := range 10 {
			// Peer 1 stays, so that there is a view even while we are no member.
			members := slices.DeleteFunc(slices.Clone(everyone), func(m overlay.Member) bool { return m != everyone[1] && rng.IntN(6) == 0 })
			view := &overlay.View{}
			for _, m := range walk(members, 0) {
				view.Members = append(view.Members, &m)
			}
			next := old.redraw(view, self.Pos, time.Hour, false, blank)
			for i, s := range next.stretches {
				if s.Lo > s.Hi || i > 0 && next.stretches[i-1].Hi >= s.Lo {
					t.Fatalf("seed %d step %d: stretch %d is out of order", seed, step, i)
				}
			}
			for _, p := range probes {
				var named lease.Set
				rank := 0
				for _, m := range walk(members, p) {
					if len(named) < ring.Voters {
						named = append(named, m.Peer)
					}
					if m.Pos-p < self.Pos-p {
						rank++
					}
				}
				before, got := old.at(p), next.at(p)
				if kept := rank < window || before != nil && rank < witnessRanks; kept != (got != nil) {
					t.Fatalf("seed %d step %d: at rank %d the stretch is %+v", seed, step, rank, got)
				}
				if rank < ring.Voters && !slices.ContainsFunc(next.stretches, func(s stretch) bool { return contains(s.span, p) }) {
					t.Fatalf("seed %d step %d: no vote at rank %d", seed, step, rank)
				}
				if got == nil {
					continue
				}
				if got.rank != rank || !slices.Equal(got.Named, named) || got.name != named.Name() {
					t.Fatalf("seed %d step %d: got %+v, want rank %d and %v", seed, step, got, rank, named)
				}
				if before != nil && slices.ContainsFunc(append(slices.Clone(before.Open), before.Named), func(s lease.Set) bool {
					return !s.Same(named) && !slices.ContainsFunc(got.Open, s.Same)
				}) {
					t.Fatalf("seed %d step %d: %+v has forgotten a set of %+v", seed, step, got, before)
				}
			}
			old = next
		}
	}
}

func putSavedTable(t *testing.T, encoded []byte) store.Store {
	st := simdisk.NewDisk().Open()
	t.Cleanup(func() { st.Close() })
	if err := st.Update(func(w store.Writer) error { return w.Put(store.Meta, []byte("replica/table"), encoded) }); err != nil {
		t.Fatal(err)
	}
	return st
}

// firstReleasesTable has one stretch, in doubt.
const firstReleasesTable = "" +
	"82f4818382050981582601000000000000000000000000000000000000000000000000000000000000000a000001581b" +
	"868181582602000000000000000000000000000000000000000000000000000000000000000a000002581b" +
	"8181582603000000000000000000000000000000000000000000000000000000000000000a000003581bf51863f5f5"

// A later release must still open that, and must not take its word that it is caught up.
func TestASavedTableComesBackUnproven(t *testing.T) {
	history := lease.History{Open: []lease.Set{{peerOf(2)}}, Owed: []lease.Set{{peerOf(3)}}, Rooted: true, DoubtUntil: 99, Proven: true, Active: true}
	history.Forced = history.Owed
	saved := &table{stretches: []stretch{{span: span{Lo: 5, Hi: 9}, State: lease.State{Named: lease.Set{peerOf(1)}, History: history, AsOf: time.Hour}}}}
	old, current := putSavedTable(t, must(hex.DecodeString(firstReleasesTable))), putSavedTable(t, nil)
	if err := saved.save(current, 7); err != nil {
		t.Fatal(err)
	}

	history.Proven, history.Active = false, false
	for st, provenIn := range map[store.Store]uint32{old: 0, current: 7} {
		history.ProvenIn = provenIn
		loaded, founded, err := loadTable(st, 0)
		if err != nil || founded || len(loaded.stretches) != 1 {
			t.Fatalf("loaded %+v, %v, %v", loaded, founded, err)
		}
		if s := loaded.stretches[0]; s.span != saved.stretches[0].span || !slices.Equal(s.Named, lease.Set{peerOf(1)}) || !s.Equal(&history) || s.Fresh(time.Hour) {
			t.Errorf("loaded %+v", s)
		}
	}
	if _, _, err := loadTable(putSavedTable(t, []byte("junk")), time.Hour); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("a damaged table: %v", err)
	}
}
