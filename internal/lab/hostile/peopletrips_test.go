package hostile

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

// searchForNamesakes fails unless the reader's own link is crossed once each way. Time is virtual.
func (w *world) searchForNamesakes(knowsFollows bool) error {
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
	if knowsFollows {
		must(w.reader.Follows(w.ctx, ""))
	}
	began := time.Now()
	answer := must(w.reader.People(w.ctx, api.Request{Query: "anna"}))
	if answer.Partial || len(answer.Results) != api.DefaultLimit {
		w.Fatalf("found %d people, partial %t", len(answer.Results), answer.Partial)
	}
	if took := time.Since(began); took >= 4*delay {
		return fmt.Errorf("the search took %v", took)
	}
	return nil
}

func TestASearchForPeopleTakesOneRoundTripOfASlowLink(t *testing.T) {
	simulate(t, 30, func(w *world) { w.check(w.searchForNamesakes(true)) })
}

func TestKnownBugTheFirstSearchAmongNamesakesTakesTwoRoundTrips(t *testing.T) {
	knownbug.Always(t, func() (bug error) {
		simulate(t, 30, func(w *world) { bug = w.searchForNamesakes(false) })
		return bug
	})
}
