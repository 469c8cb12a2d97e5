package publish

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/client/meter"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A stray is a record that its terms show, and that its author's shard has lost. Nothing leads to it, so the only way
// to find it is to ask every range of the ring. journal/decisions/strays.md has the cost and the other options.

// arcsAtOnce is the number of arcs that are gone through side by side, and of such rounds that a peer has under way.
const arcsAtOnce = 16

// seekBytes is what a round takes of the upload.
const seekBytes = lookupBytes + admitBytes

// Strays returns an author's posts up to an ID that lie anywhere on the ring. It waits for every range, or ctx's end.
func (p *Publisher) Strays(ctx context.Context, author posting.Key, upTo posting.ID) ([]*posting.Record, error) {
	return p.seek(ctx, wire.Seek{Author: author, High: upTo})
}

func (p *Publisher) seek(ctx context.Context, seek wire.Seek) (records []*posting.Record, err error) {
	ctx = p.withPayer(ctx, seek.Author)
	done, err := p.TakeTurn(ctx, "seek "+seek.Author.String())
	if err != nil {
		return nil, err
	}
	defer done()
	var mu sync.Mutex
	seen := map[posting.Sum]bool{}
	note := func(raw []byte) {
		record, err := p.Verifier.Open(raw)
		mu.Lock()
		defer mu.Unlock()
		if err == nil && record.Author == seek.Author && seek.Wants(record.ID, record.Kind) && !seen[record.Sum] {
			records, seen[record.Sum] = append(records, record), true
		}
	}
	var arcs sync.WaitGroup
	for arc := range arcsAtOnce {
		arcs.Go(func() { p.seekInArc(ctx, seek, arc, note) })
	}
	arcs.Wait()
	return records, ctx.Err()
}

func (p *Publisher) seekInArc(ctx context.Context, seek wire.Seek, arc int, note func([]byte)) {
	const length = math.MaxUint64/arcsAtOnce + 1
	first := ring.Position(arc) * length
	last := shard.KeyAt(first+length-1, shard.Top())
	seek.From = shard.KeyAt(first, posting.ID{})
	for pause := firstPause; ; {
		done, err := p.TakeTurn(ctx, fmt.Sprint("seek in arc ", arc)) // so that all authors' searches share the rounds
		if err != nil {
			return
		}
		through := p.seekOnce(ctx, seek, note)
		done()
		switch {
		case compareKeys(through, last) >= 0:
			return
		case compareKeys(through, seek.From) >= 0 && through != shard.Key{}:
			seek.From, pause = keyAfter(through), firstPause
		case !async.Sleep(ctx, pause):
			return
		default:
			pause = min(2*pause, longestWatch)
		}
	}
}

// seekOnce returns the key up to which a quorum have shown all that they hold, or zero. A record proves itself.
func (p *Publisher) seekOnce(ctx context.Context, seek wire.Seek, note func([]byte)) (through shard.Key) {
	if !p.awaitTurn(ctx, time.Now(), seekBytes) {
		return through
	}
	at, _ := shard.SplitKey(seek.From[:])
	round := quorum.Begin(meter.Read(ctx), p.Client, at, unhurried, quorum.Call(p.Client, wire.SeekMethod, seek))
	defer round.Close()
	for round.Next() {
		var reached []shard.Key
		for _, a := range round.Answers() {
			reached = append(reached, a.Body.Through)
		}
		if len(reached) < ring.Quorum {
			continue
		}
		slices.SortFunc(reached, compareKeys)
		if through = reached[len(reached)-ring.Quorum]; !round.AwaitsMore() {
			break
		}
	}
	for _, a := range round.Heard() {
		for _, raw := range a.Body.Records {
			note(raw)
		}
	}
	return through
}

func compareKeys(a, b shard.Key) int { return slices.Compare(a[:], b[:]) }

// keyAfter passes over the hand-overs, which follow a shard's records.
func keyAfter(key shard.Key) shard.Key {
	at, id := shard.SplitKey(key[:])
	if id.Compare(shard.Top()) >= 0 {
		return shard.KeyAt(at+1, posting.ID{})
	}
	return shard.KeyAt(at, id.Next())
}
