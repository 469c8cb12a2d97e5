package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// withFarMembers gives a test three members that no table near the word has. Those reach about 30 places each way.
func withFarMembers(t *testing.T, test func(w *world, far []*device)) {
	simulate(t, 136, func(w *world) {
		w.rules.Sparse, w.rules.Period = true, time.Minute
		test(w, w.from(wordShard().Position())[67:70])
	})
}

func TestWhatMembersRestoreFromBeyondTheTablesIsFlagged(t *testing.T) {
	withFarMembers(t, func(w *world, far []*device) {
		post := must(w.writersKey().Post(time.Now().Add(-time.Hour), word))
		w.plantFromOwnSide(far, shard.Entry{Shard: wordShard(), Record: post})
		w.start()
		w.expectFlagUntilFound(word, 1, 4*time.Minute)
	})
}

func TestItTakesThreeMembersToBringAPostFromAfar(t *testing.T) {
	withFarMembers(t, func(w *world, far []*device) {
		strangers, said := w.addCrowd(4), wire.Bring{Returning: true}
		w.plantUnadmitted(append(strangers, far...))
		w.start()
		if w.isHeeded(said, append(strangers, far[:2]...)...) {
			w.Fatal("two members and some strangers are heeded")
		}
		if !w.isHeeded(said, far[2]) {
			w.Fatal("three members are not")
		}
		w.expectFlagUntilFound(word, 1, time.Minute)
	})
}
