package hostile

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

// Contacts start the read, so the reader's own link is crossed once each way. Time is virtual.
func TestASearchForPeopleTakesOneRoundTripOfASlowLink(t *testing.T) {
	simulate(t, 30, func(w *world) {
		const delay = 150 * time.Millisecond
		for i := range 2 * api.DefaultLimit {
			signer := posting.Signer{Network: w.rules.ID(), Secret: ed25519.NewKeyFromSeed(fmt.Appendf(nil, "name%28d", i))}
			profile := must(signer.Profile(1, "anna", "Some Body", ""))
			for _, term := range shard.TermsOf(profile) {
				w.plant(w.from(term.Shard.Position())[:7], shard.Entry{Shard: term.Shard, Record: profile})
			}
		}
		w.reader.host.SetLink(simnet.Link{Delay: delay})
		w.start()
		for range 20 {
			w.search(w.reader, word) // it learns its round trip
		}
		began := time.Now()
		answer := must(w.reader.People(w.ctx, api.Request{Query: "anna"}))
		if took := time.Since(began); answer.Partial || len(answer.Results) != api.DefaultLimit || took >= 4*delay {
			w.Fatalf("%d people took %v, partial %t", len(answer.Results), took, answer.Partial)
		}
	})
}
