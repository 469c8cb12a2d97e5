package disks_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// Each disk fills at another post, so every replica lacks something that a fellow holds.
func TestKnownBugDisksThatFillTogetherFlagReads(t *testing.T) {
	InWorld(t, 8, 1000, func(t *testing.T, w *World) {
		storing, writer, words := w.Peers, w.AddOutsider(), Numbered("word", 20)
		time.Sleep(30 * time.Second)
		for i, p := range storing {
			p.Disk.SetFull(true)
			Must(writer.Publish(w.Ctx, api.Draft{Text: strings.Join(words[i:], " ")}))
		}
		time.Sleep(2 * time.Minute)
		knownbug.Sometimes(t, func() error {
			for _, word := range words {
				if Must(writer.Search(w.Ctx, api.Request{Query: word})).Partial {
					return errors.New("an answer is flagged, though every peer runs and can read")
				}
			}
			return nil
		})
	})
}
