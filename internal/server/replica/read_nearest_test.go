package replica

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// peopleNamed returns a store with n profiles in the shard of "ad", and the first read of that search.
func peopleNamed(t testing.TB, n int, bio string) (store.Store, wire.Read) {
	entries := make([]shard.Entry, n)
	for i := range entries {
		seed := sha256.Sum256(fmt.Append(nil, i))
		signer := posting.Signer{Secret: ed25519.NewKeyFromSeed(seed[:])}
		entries[i] = shard.Entry{Shard: shard.Prefix("ad").Shard, Record: must(signer.Profile(1, fmt.Sprint("ada", i), "Countess of Lovelace", bio))}
	}
	filter := shard.Filter{Mode: shard.Resembling, Text: "ad"}
	return storeOf(t, entries), wire.Read{Shard: shard.Prefix("ad").Shard, Filter: filter, High: shard.Top(), Limit: 22}
}

// A reader takes a page with fewer than its limit to hold every match of its span.
func TestAPageOfPeopleLeavesSomeOutOnlyIfItIsFull(t *testing.T) {
	for _, bio := range []string{"", strings.Repeat("🌊", posting.MaxBioChars)} {
		st, read := peopleNamed(t, 60, bio)
		page := pageOf(t, st, read)
		read.Low, read.Proofs, read.Brief, read.Limit = page.Floor, true, true, 100
		listed, inSpan := len(page.Records), len(pageOf(t, st, read).Refs)
		if ranked := listed == 22 && inSpan == 60; ranked != (bio == "") || !ranked && listed != inSpan {
			t.Errorf("with bios of %d bytes the page lists %d of the %d in its span", len(bio), listed, inSpan)
		}
	}
}

func BenchmarkNearest(b *testing.B) {
	for _, n := range []int{20, 200, shard.SmallCapacity} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			st, read := peopleNamed(b, n, "Writes notes longer than the paper.")
			for b.Loop() {
				pageOf(b, st, read)
			}
		})
	}
}
