package node_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
)

// Each disk fills at another post, so every replica lacks something that a fellow holds.
func TestKnownBugDisksThatFillTogetherFlagReads(t *testing.T) {
	inWorld(t, 8, 1000, func(t *testing.T, w *world) {
		storing, writer, words := w.peers, w.addOutsider(), numbered("word", 20)
		time.Sleep(30 * time.Second)
		for i, p := range storing {
			p.disk.SetFull(true)
			must(writer.Publish(w.ctx, api.Draft{Text: strings.Join(words[i:], " ")}))
		}
		time.Sleep(2 * time.Minute)
		knownbug.Sometimes(t, func() error {
			for _, word := range words {
				if must(writer.Search(w.ctx, api.Request{Query: word})).Partial {
					return errors.New("an answer is flagged, though every peer runs and can read")
				}
			}
			return nil
		})
	})
}
