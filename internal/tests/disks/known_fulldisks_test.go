package disks_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// Near its limit each disk refuses another post, so every replica lacks something that a fellow holds.
func TestKnownBugDisksThatFillTogetherFlagReads(t *testing.T) {
	knownbug.InOneOf(t, 8, func(t *testing.T) (bug error) {
		InWorld(t, 5, 1000, func(_ *testing.T, w *World) {
			storing, writer, words := w.Peers, w.AddOutsider(), Numbered("word", 20)
			time.Sleep(30 * time.Second)
			for i, p := range storing {
				p.Disk.SetFull(true)
				Must(writer.Publish(w.Ctx, api.Draft{Text: strings.Join(words[i:], " ")}))
				p.Disk.SetFull(false)
			}
			for _, p := range storing {
				p.Disk.SetFull(true)
			}
			time.Sleep(2 * time.Minute)
			flagged := func(word string) bool { return Must(writer.Search(w.Ctx, api.Request{Query: word})).Partial }
			if slices.ContainsFunc(words, flagged) {
				bug = errors.New("an answer is flagged, though every peer runs and can read")
			}
			for _, p := range storing {
				p.Disk.SetFull(false)
			}
			w.Eventually("room ends the flags", func() bool { return !slices.ContainsFunc(words, flagged) })
		})
		return bug
	})
}
