package search

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/wire"
)

// A hostile replica is no suspect, since honest contacts name it too.
func TestOneContactsRelaysStayOneVoiceForALaterPage(t *testing.T) {
	peers := peersIn("1,2,3,4,5")
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 1))
		var suspects []peerid.ID
		for _, i := range rng.Perm(len(peers))[:rng.IntN(len(peers)+1)] {
			suspects = append(suspects, peers[i].ID)
		}
		kept := asOneVoice(recommended(peers[0].ID, wire.AsRelay, peers[rng.IntN(2):]), suspects)
		if slices.ContainsFunc(kept, func(r recommendation) bool { return r.sponsor != kept[0].sponsor }) {
			t.Fatalf("seed %d: one contact's relays have several sponsors, so they make a quorum", seed)
		}
	}
}
