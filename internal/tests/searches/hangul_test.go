package searches_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// A Korean keyboard builds each syllable from its letters, so these queries come between 박 and 박관우.
func TestKnownBugAKoreanNameIsMissedWhileASyllableIsHalfTyped(t *testing.T) {
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		Must(w.Peers[0].SetProfile(w.Ctx, api.ProfileDraft{Username: "member", DisplayName: "박관우"}))
		time.Sleep(Due)
		finds := func(query string) bool {
			return len(Must(w.Peers[1].People(w.Ctx, api.Request{Query: query})).Results) == 1
		}
		if !finds("박") || !finds("박관") {
			t.Fatal("whole syllables do not find the name")
		}
		knownbug.Always(t, func() error {
			for _, query := range []string{"박ㄱ", "박과", "박관ㅇ"} {
				if !finds(query) {
					return fmt.Errorf("%s does not find 박관우", query)
				}
			}
			return nil
		})
	})
}
