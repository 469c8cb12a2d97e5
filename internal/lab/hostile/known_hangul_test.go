package hostile

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// An earlier release gave a name only the terms of its whole syllables.
func TestKnownBugAPartOfASyllableMissesAProfileOfAnEarlierRelease(t *testing.T) {
	simulate(t, 8, func(w *world) {
		profile := must(w.writersKey().Profile(1, "park", "박관우", ""))
		for _, term := range []shard.Term{shard.Prefix("박"), shard.Prefix("박관"), shard.Prefix("박관우")} {
			w.plantOnHolders(shard.Entry{Shard: term.Shard, Record: profile})
		}
		w.plantOnHolders(shard.Entry{Shard: shard.TermsOf(profile)[0].Shard, Record: profile})
		w.start()
		misses := func(query string) bool {
			answer := must(w.reader.People(w.ctx, api.Request{Query: query}))
			return len(answer.Results) == 0 && !answer.Partial
		}
		if time.Sleep(time.Minute); misses("박") {
			w.Fatal("a whole syllable misses it")
		}
		knownbug.Always(w.T, func() error {
			if misses("ㅂ") || misses("바") {
				return errors.New("a whole answer lacks the profile")
			}
			return nil
		})
	})
}
