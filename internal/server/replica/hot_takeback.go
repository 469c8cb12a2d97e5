package replica

import (
	"errors"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// takeBackPause follows each full page, and leaves most of the senders' upload to readers.
const takeBackPause = 250 * time.Millisecond

var errUnread = errors.New("a shard has given no whole page")

// takeBack copies to a shard all that fits it from another, which its readers do not reach, and from its children.
// gained is told how many posts or profiles of each page were new.
func (k *handoverKeeper) takeBack(into, from shard.Shard, gained func(records int)) error {
	for high, more := into.Newest(shard.Top()); more; {
		if high, more = from.Newest(high); !more {
			break
		}
		records, floor, ok := k.r.RecordsIn(k.r.ctx, from, high)
		if !ok {
			return errUnread
		}
		var entries []shard.Entry
		for _, record := range records {
			if e := (shard.Entry{Shard: into, Record: record}); e.Check() == nil {
				entries = append(entries, e)
			}
		}
		fresh := quorum.Count(entries, func(e shard.Entry) bool {
			return e.Record.Kind != posting.Tombstone && !k.r.holds(e.Key())
		})
		if err := k.r.keep(entries, false); err != nil {
			return err
		}
		gained(fresh)
		if high, more = floor.Previous(); more {
			async.Sleep(k.r.ctx, takeBackPause)
			high, more = into.Newest(high)
		}
	}
	return nil
}
