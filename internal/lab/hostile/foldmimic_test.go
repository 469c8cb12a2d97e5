package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func (w *world) signerOf(d *device) posting.Signer {
	return posting.Signer{Network: w.rules.ID(), Secret: d.Key}
}

func TestAStrangersTombstonesKeepNothingOutOfAFold(t *testing.T) {
	for name, deleted := range map[string]bool{"a post": false, "a tombstone": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 20, func(w *world) {
				lanes := shard.Handover{Range: sleepInto(30 * time.Second), LaneBits: 2}
				saved := w.plantLanes(time.Now().Add(-time.Second), []spell{{2, 10, 20 * time.Millisecond}})
				record := must(w.signerOf(w.writer).Post(time.Now(), word))
				lane, holders := wordShard().Child(lanes, record.ID.Order()), w.holdersOf(wordShard())
				if deleted {
					w.plant(holders, shard.Entry{Shard: wordShard(), Record: record})
					record = must(w.signerOf(w.writer).Tombstone(record.ID))
				} else {
					saved = append([]string{record.ID.String()}, saved...)
				}
				w.plant(w.holdersOf(lane), shard.Entry{Shard: lane, Record: record})
				w.plant(holders, shard.Entry{Shard: wordShard(), Record: mimic(w.signerOf(w.reader), record)})
				// A stranger would write them again as fast as the home drains them.
				w.corrupt(w.members, []trick{on(wire.MoveMethod, func(drainCall) (none wire.Reply[wire.Moved], _ error) {
					return none, transport.ErrBusy
				})})
				time.Sleep(time.Hour) // so that no contact names the lanes
				w.start()
				time.Sleep(foldedIn)
				w.expect(saved)
			})
		})
	}
}
