package hostile

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

func TestCoalitionsOnTwoMachinesConspire(t *testing.T) {
	here, there := New(), New()
	hear := there.Conspire(fleet.Abroad{})
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	here.Conspire(fleet.Abroad{
		Accomplices: []fleet.Accomplice{{Machine: 1, Key: key, Addr: simnet.PrivateAddr(1), Storing: true}},
		Tell:        func(_ int, message []byte) { hear(message) },
	})

	victim, set := peerid.ID{1}, here.accomplices(7, 1)
	if len(set) != 1 {
		t.Fatalf("a false route names %v, and not the accomplice on the other machine", set)
	}
	post := must(here.member(set[0].ID).signer.Post(time.Now(), "deleted since"))
	here.lures.Add(lureKey{victim, 7}, lure{set: set, until: time.Now().Add(lureLasts)})
	here.graves.ContainsOrAdd(post.ID, shard.Entry{Record: post})
	here.cheats.ContainsOrAdd(9, struct{}{})

	if played, _ := there.lures.Get(lureKey{victim, 7}); !slices.Equal(played.set, set) {
		t.Errorf("the accomplice plays the set %v, want %v", played.set, set)
	}
	if !there.graves.Contains(post.ID) || !slices.Equal(there.cheats.Keys(), here.cheats.Keys()) {
		t.Errorf("it knows the graves %v and the cheats %v", there.graves.Keys(), there.cheats.Keys())
	}
}
