package hostile

import (
	"fmt"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

func TestKnownBugAWordsHoldersCannotAnswerThreeHundredQueriesASecond(t *testing.T) {
	simulate(t, 2*relayNetwork, func(w *world) {
		const asked = 300
		crowd, saved := w.addCrowd(2*crowdSize), w.plantUsualPosts()
		w.start()
		knownbug.Always(w.T, func() error {
			if whole := w.swamp(crowd, asked, saved); whole < asked*9/10 {
				return fmt.Errorf("%d answers of %d a second are whole", whole, asked)
			}
			return nil
		})
	})
}
