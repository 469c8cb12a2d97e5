package cuts_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// strangersTo returns the members whose keys are not on a client's disk.
func strangersTo(w *World, client *Peer) (strangers []*Peer) {
	st := client.Disk.Snapshot().Open()
	defer st.Close()
	Must(0, st.View(func(tx store.Reader) error {
		tables := tx.Get(store.Meta, []byte(metakey.OverlayTables))
		strangers = slices.DeleteFunc(slices.Clone(w.Peers[1:]), func(p *Peer) bool { // the first is its seed
			id := p.Contact().ID
			return bytes.Contains(tables, id[:])
		})
		return nil
	}))
	return strangers
}

func TestKnownBugAClientThatKnowsNobodyOnItsSideSavesNothing(t *testing.T) {
	Long(t)
	OverDays(t, 20, 0, func(t *testing.T, c *Calendar) {
		time.Sleep(2 * time.Minute)
		client := c.AddOutsider()
		time.Sleep(time.Minute)
		c.Tune = ClientOnly
		c.Restart(client) // so that it knows only those on its disk
		side := strangersTo(c.World, client)
		if len(side) < 3 {
			t.Fatalf("the client knows all but %d members", len(side))
		}
		side = side[:3]
		rest := slices.DeleteFunc(slices.Clone(c.Peers), func(p *Peer) bool { return slices.Contains(side, p) })
		c.Part(append(slices.Clone(side), client), rest)
		time.Sleep(2 * time.Minute)
		c.Retire(side, rest)
		time.Sleep(2 * time.Minute)
		c.Save(side[0], api.Draft{Text: "ferry"})
		knownbug.Always(t, func() error {
			post := Must(client.Publish(c.Ctx, api.Draft{Text: "storm"}))
			if time.Sleep(time.Minute); Must(client.Receipt(c.Ctx, post.ID)).State != api.Saved {
				return errors.New("the client's post is pending, though its side saves")
			}
			return nil
		})
	})
}
