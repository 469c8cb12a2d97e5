package hostile

import (
	"testing"
	"time"
)

// One holder brings a deleted post, and its accomplices send empty pages. They all answer before the honest.
func withQuietAccomplices(t *testing.T, accomplices int, test func(w *world, kept []string)) {
	simulate(t, 12, func(w *world) {
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[:1], resurrect())
		w.corrupt(replicas[1:][:accomplices], withholdPages(concealments()[0]))
		w.start()
		saved := w.publish(3)
		w.delete(saved[0])
		time.Sleep(due)
		test(w, saved[1:])
	})
}

func TestEmptyPagesBringNoDeletedPostBack(t *testing.T) {
	withQuietAccomplices(t, 3, (*world).expect)
}

func TestADeletedPostThatOneOfThreePagesListsIsFlagged(t *testing.T) {
	withQuietAccomplices(t, 2, func(w *world, kept []string) {
		w.cutReaderFromHonestHolders()
		w.check(w.silentlyWrong(kept))
	})
}
