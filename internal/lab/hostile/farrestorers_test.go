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

func TestItTakesThreeMembersToFlagAShardFromAfar(t *testing.T) {
	withFarMembers(t, func(w *world, far []*device) {
		strangers := w.addCrowd(4)
		w.start()
		flags := func(callers ...*device) bool {
			for range 2 {
				for _, d := range callers {
					w.visit(d, wordShard(), wire.Bring{Restoring: true, Elsewhere: true})
				}
				if _, partial := w.search(w.reader, word); partial {
					return true
				}
				time.Sleep(2 * time.Second)
			}
			return false
		}
		if flags(append(strangers, far[:2]...)...) {
			w.Fatal("two members and some strangers flag it")
		}
		if !flags(far[2]) {
			w.Fatal("three members do not")
		}
		if w.visit(far[2], wordShard(), wire.Bring{Elsewhere: true}); flags() {
			w.Error("the flag outlasts the restoring")
		}
	})
}
