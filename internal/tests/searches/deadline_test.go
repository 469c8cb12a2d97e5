package searches_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/dht/standing"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestASearchThatGetsNowhereLeavesRoomForLateTimers(t *testing.T) {
	InWorld(t, 30, 1000, func(t *testing.T, w *World) {
		post := w.Save(w.AnyUp(), api.Draft{Text: "lighthouse"})
		for _, p := range w.ReplicasOf(post, "lighthouse") {
			w.Kill(p)
		}
		start := time.Now()
		answer := Must(w.AnyUp().Search(w.Ctx, api.Request{Query: "lighthouse"}))
		if took := time.Since(start); !answer.Partial || took > 1300*time.Millisecond {
			t.Fatalf("partial %v after %v of virtual time", answer.Partial, took)
		}
	})
}

func TestSearchesEndSoonerInASplitNetwork(t *testing.T) {
	InWorld(t, 20, 1000, func(t *testing.T, w *World) {
		time.Sleep(standing.Term)
		if err := searchAfterNineOfTwentyDie(w); err != nil {
			t.Error(err)
		}
	})
}

// Seconds after the founding, baselines have 15 to 20 members.
func TestElevenSurvivorsOfAYoungTwentyFindTheirMajority(t *testing.T) {
	InWorld(t, 20, 1000, func(t *testing.T, w *World) {
		if err := searchAfterNineOfTwentyDie(w); err != nil {
			t.Error(err)
		}
	})
}

// searchAfterNineOfTwentyDie returns an error if the reader never finds its majority.
func searchAfterNineOfTwentyDie(w *World) error {
	for _, p := range w.Peers[11:] {
		w.Kill(p)
	}
	reader := w.Peers[0]
	for began := time.Now(); reader.Client().Overlay.Standing().Level != standing.Split; {
		if time.Since(began) > 2*time.Minute {
			return errors.New("the reader never finds the network split")
		}
		time.Sleep(200 * time.Millisecond)
	}
	for _, p := range w.Peers[1:] {
		w.Kill(p)
	}
	start := time.Now()
	answer := Must(reader.Search(w.Ctx, api.Request{Query: "lighthouse"}))
	if took := time.Since(start); !answer.Partial || took > 1200*time.Millisecond {
		w.T.Fatalf("partial %v after %v of virtual time", answer.Partial, took)
	}
	return nil
}
