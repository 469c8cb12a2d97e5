package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
)

func TestKnownBugACopyOfARunningPeerSaysThatItStores(t *testing.T) {
	inWorld(t, 6, 1000, func(t *testing.T, w *world) {
		original := w.peers[3]
		clone := &peer{host: must(w.net.Add(homeLink)), disk: original.disk.Snapshot()}
		w.peers = append(w.peers, clone)
		w.start(clone)
		time.Sleep(time.Minute)
		knownbug.Sometimes(t, func() error {
			for range 120 {
				if w.shows(original, api.Storing) && w.shows(clone, api.Storing) {
					return errors.New("two peers with one key both say that they store, and name no problem")
				}
				time.Sleep(time.Second)
			}
			return nil
		})
	})
}
