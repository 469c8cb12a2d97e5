package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/hot/handover"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Once a term has cooled, each holder of its home has the lanes closed, copies their newest records, and tells
// readers so. What a holder knows of that is only in memory: it can always ask the lanes again.

const (
	// maxFoldedLanes bounds the lanes that a holder goes through in search of the newest records.
	maxFoldedLanes = 2048
	// foldCallBytes is what a call to the replicas of one lane takes, with its lookup.
	foldCallBytes = 1200
	foldsAtOnce   = 32
	foldEvery     = 4 * time.Second
)

var (
	errStillHot     = errors.New("the term is still hot")
	errLanesUnheard = errors.New("most lanes have not answered")
	errWithheld     = errors.New("a lane's replica does not send what it lists")
)

// fold takes one step towards a home's having its lanes' newest records.
func (k *handoverKeeper) fold(home shard.Shard) (again time.Duration) {
	if st := k.r.table.Load().at(home.Position()); st == nil {
		return 0
	} else if !st.held() {
		return foldEvery
	}
	k.uploading <- struct{}{}
	defer func() { <-k.uploading }()
	began := time.Now()
	err := k.count(home)
	done := k.copyTails(home) && err == nil
	k.folds.with(home.Home, func(h *homeFolds) {
		if done || errors.Is(err, errStillHot) || h.coolSince.IsZero() {
			h.coolSince = time.Now()
		}
		again = max(foldEvery, time.Since(h.coolSince)/8) // a lane may be lost for good
		if h.awaitsSettling(began) {
			again = foldEvery / 4
		}
	})
	if done {
		return 0
	}
	return max(again-time.Since(began), time.Millisecond)
}

// count takes a census of the newest lanes that have no fold or an old one, and begins theirs if the term is cool.
func (k *handoverKeeper) count(home shard.Shard) error {
	now, held := k.r.Clock.Now(), k.handoversOf(home)
	k.folds.with(home.Home, func(h *homeFolds) {
		held = slices.DeleteFunc(held, func(lanes shard.Handover) bool {
			return !hasLanes(lanes) || lanes.Range.Last() < h.floor || h.of[lanes].isWithin(foldLasts/2, now)
		})
	})
	var young bool
	k.heat.withAny(home.Home, func(w *handover.Heat) { young = w.IsYoung(now) })
	if young || slices.ContainsFunc(held, func(lanes shard.Handover) bool { return !handover.MayClose(lanes, now) }) {
		return errStillHot
	}
	// One lane of those in use mostly shows that the term is hot.
	census, present := &handover.Census{Limits: k.limits}, handover.LanesAt(held, posting.OrderAt(now))
	if lanes := home.Children(present); hasLanes(present) {
		if err := k.countLanes(census, lanes[k.r.Rand.IntN(len(lanes)):][:1]); err != nil {
			return err
		}
	}
	census, n := &handover.Census{Limits: k.limits}, 0
	for left := maxFoldedLanes; n < len(held) && left > 0 && held[n].Range.Last() >= census.Cut(); n++ {
		if err := k.countLanes(census, home.Children(held[n])); err != nil {
			return err
		}
		left -= 1 << held[n].LaneBits
	}
	k.folds.with(home.Home, func(h *homeFolds) {
		for _, lanes := range held[:n] {
			if from := census.From(lanes); from <= lanes.Range.Last() {
				closed := min(from, cmp.Or(h.of[lanes], &fold{closed: from}).closed)
				h.of[lanes] = newFold(lanes, from, closed, now)
			}
		}
		if h.floor = max(h.floor, census.Cut()); n < len(held) {
			h.floor = max(h.floor, held[n].Range.Last()+1)
		}
	})
	return nil
}

// countLanes does without a minority of them: among dozens, some set is always re-forming. A census only chooses
// where lanes close, so what it misses is copied all the same.
func (k *handoverKeeper) countLanes(census *handover.Census, lanes []shard.Shard) error {
	var mu sync.Mutex
	heard := 0
	err := k.eachLane(lanes, func(lane shard.Shard) error {
		var answers [][]wire.Turn
		for _, a := range k.askLane(lane, quorum.Call(k.r.Client, wire.FoldMethod, wire.Fold{Shard: lane})) {
			answers = append(answers, a.Body.Turns)
		}
		if len(answers) < ring.Quorum {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		heard++
		if census.Add(lane.Lanes(), answers); !census.IsCool(k.r.Clock.Now()) {
			return errStillHot
		}
		return nil
	})
	if err == nil && 2*heard <= len(lanes) {
		return errLanesUnheard
	}
	return err
}

// askLane returns the answers of all replicas that are not late, since liars are the quickest.
func (k *handoverKeeper) askLane(lane shard.Shard, ask quorum.Ask[wire.Tail]) []quorum.Answer[wire.Tail] {
	round := quorum.Begin(k.r.ctx, k.r.Client, lane.Position(), overlay.RouteOptions{Class: transport.Publish}, ask)
	defer round.Close()
	for round.Next() {
		if len(round.Answers()) >= ring.Quorum && !round.AwaitsMore() {
			break
		}
	}
	return round.Answers()
}

// eachLane calls f for lanes until it fails. A round begins only once there is upload for it, or it would spend its
// time in our own queue. They take the drains' share, since no reader waits for those.
func (k *handoverKeeper) eachLane(lanes []shard.Shard, f func(shard.Shard) error) error {
	calls, ctx := errgroup.WithContext(k.r.ctx)
	calls.SetLimit(foldsAtOnce)
	var pause time.Duration
	if budget := k.r.Endpoint.Budget(); budget > 0 {
		pause = time.Duration(8 * foldCallBytes / drainShare / float64(budget) * float64(time.Second))
	}
	for _, lane := range lanes {
		due := time.Now().Add(pause)
		if !k.r.Endpoint.AwaitPosting(ctx, foldCallBytes) || !async.Sleep(ctx, time.Until(due)) {
			break
		}
		calls.Go(func() error { return f(lane) })
	}
	return cmp.Or(calls.Wait(), k.r.ctx.Err())
}

// copyTails goes once through the lanes that are worth asking, and reports whether none is left.
func (k *handoverKeeper) copyTails(home shard.Shard) (done bool) {
	due, _ := k.folds.lanesLeft(home)
	// All holders keep to one order, so that a lane hears from three of them soon after the first.
	slices.SortFunc(due, func(a, b shard.Shard) int { return cmp.Compare(a.Position(), b.Position()) })
	_ = k.eachLane(due, func(lane shard.Shard) error { // which fails only as the peer stops
		var asked uint64
		k.folds.each(home, []shard.Handover{lane.Lanes()}, func(_ shard.Handover, one *fold) { asked = one.asked })
		from, settlesIn := settlement(k.copyTail(lane, asked))
		k.folds.each(home, []shard.Handover{lane.Lanes()}, func(_ shard.Handover, one *fold) {
			one.note(lane.Lane, from, settlesIn)
		})
		return nil
	})
	_, left := k.folds.lanesLeft(home)
	return left == 0
}

// settlement returns the order from which a quorum of a lane has listed all that it will ever save.
// If that is 0, it returns how soon a quorum that is closed will have.
func settlement(answers []quorum.Answer[wire.Tail]) (from uint64, settlesIn time.Duration) {
	closed := slices.DeleteFunc(answers, func(a quorum.Answer[wire.Tail]) bool { return a.Body.From == 0 })
	if len(closed) < ring.Quorum {
		return 0, 0
	}
	slices.SortFunc(closed, func(a, b quorum.Answer[wire.Tail]) int {
		return cmp.Or(cmp.Compare(a.Body.SettlesInMS, b.Body.SettlesInMS), cmp.Compare(a.Body.From, b.Body.From))
	})
	last := closed[ring.Quorum-1].Body
	if last.SettlesInMS > 0 {
		return 0, min(time.Duration(last.SettlesInMS)*time.Millisecond, closureSettles)
	}
	return last.From, 0
}

// copyTail has a lane closed. It returns the answers of the replicas that list nothing which the home lacks by then.
func (k *handoverKeeper) copyTail(lane shard.Shard, asked uint64) []quorum.Answer[wire.Tail] {
	// Replicas send records one at a time, so that each comes once.
	sending := make(chan struct{}, 1)
	return k.askLane(lane, func(ctx context.Context, to quorum.Target) (wire.Reply[wire.Tail], error) {
		answer, err := quorum.Call(k.r.Client, wire.FoldMethod, wire.Fold{Shard: lane, From: asked})(ctx, to)
		if err == nil && answer.Body.From != 0 {
			k.dropping <- struct{}{}
			k.folds.noteClosed(lane, answer.Body.From)
			<-k.dropping
		}
		if err != nil || len(k.lackedOf(lane, answer.Body.Refs)) == 0 {
			return answer, err
		}
		select {
		case sending <- struct{}{}:
			defer func() { <-sending }()
		case <-time.After(k.r.fellowPatience()): // the sender may be a liar
		}
		return answer, k.copyFrom(ctx, to, wire.Fold{Shard: lane, From: asked}, answer.Body.Refs)
	})
}

// copyFrom stores at the home those of a replica's records that it lacks. Only a whole record shows that a tombstone
// here is its own, so a deleted post is fetched too.
func (k *handoverKeeper) copyFrom(ctx context.Context, from quorum.Target, fold wire.Fold, refs wire.Refs) error {
	for fold.Wanted = k.lackedOf(fold.Shard, refs); len(fold.Wanted) > 0; {
		answer, err := quorum.Call(k.r.Client, wire.FoldMethod, fold)(ctx, from)
		if err != nil || len(answer.Body.Records) == 0 {
			return cmp.Or(err, errWithheld)
		}
		unsent := slices.Clone(fold.Wanted)
		for _, raw := range answer.Body.Records {
			record, err := posting.Parse(raw)
			if err != nil || !fold.Shard.Holds(record.ID) || !slices.Contains(unsent, wire.RefOf(record.ID, record.Sum)) {
				return shard.ErrMisplaced
			}
			unsent = slices.DeleteFunc(unsent, func(ref wire.Ref) bool { return ref == wire.RefOf(record.ID, record.Sum) })
		}
		if err := k.keepRecords(shard.Shard{Home: fold.Shard.Home}, answer.Body.Records); err != nil {
			return err
		}
		fold.Wanted = k.lackedOf(fold.Shard, unsent)
	}
	return nil
}

// lackedOf returns those of a lane's records that its home does not have.
func (k *handoverKeeper) lackedOf(lane shard.Shard, refs wire.Refs) (lacked wire.Refs) {
	lacks, err := store.Read(k.r.Store, func(tx store.Reader) []uint16 { return lacking(tx, lane.Home, refs) })
	if err != nil {
		return refs
	}
	for _, i := range lacks {
		lacked = append(lacked, refs[i])
	}
	return lacked
}
