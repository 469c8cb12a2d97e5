package cuts_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAnEvenSplitHealsWithNoRetirement(t *testing.T) {
	for _, size := range []int{8, 14} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			InWorld(t, size, 1000, func(_ *testing.T, w *World) {
				posts := w.SavePosts(5)
				time.Sleep(30 * time.Second)
				heal := w.Part(w.Peers[:size/2], w.Peers[size/2:])
				time.Sleep(time.Minute)
				east, west := w.Pend(w.Peers[0], api.Draft{Text: "east"}), w.Pend(w.Peers[size-1], api.Draft{Text: "west"})
				time.Sleep(time.Minute)
				heal()
				comesBack(w, time.Minute, posts)
				w.Drain(w.Peers[0])
				w.Drain(w.Peers[size-1])
				w.Expect("east", east)
				w.Expect("west", west)
			})
		})
	}
}
