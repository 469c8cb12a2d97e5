package overlay

import (
	"context"
	"math"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/dht/standing"
)

// Linger returns once the network can bear this peer's stop, or will not be helped by waiting.
// It reports whether the peer may leave with a range's very last copy, from a network that is not being stopped.
func (o *Overlay) Linger(ctx context.Context, duties func(context.Context) standing.Duties) (takesLastCopy bool) {
	since, deadline := o.clock.Now().UnixMilli(), time.Now().Add(standing.StopPatience)
	announced := map[standing.Verdict]bool{}
	lastCopies, fewest := false, math.MaxInt
	// Once it has begun to wait, one round of late answers does not end that.
	for last := standing.InVain; time.Now().Before(deadline); {
		verdict := standing.InVain
		if f := o.beginFarewell(since, duties(ctx), standing.CutOff); f != nil {
			f.HasHeld = announced[standing.Holding]
			if f.Size() < fewest { // many that stop together are dropped in several steps
				fewest, deadline = f.Size(), time.Now().Add(standing.StopPatience)
			}
			verdict = o.takeFarewell(ctx, f)
			lastCopies, takesLastCopy = f.HasLastCopies(), f.HasOnlyCopy()
		}
		if verdict == standing.Spared {
			return false
		}
		// Nor does a wait for copies end while the others find their levels again after a cut.
		mayBeCut := lastCopies && (announced[standing.Holding] || announced[standing.Stranded]) && !o.mostAreStopping()
		if verdict == standing.InVain && last == standing.InVain && !mayBeCut {
			break
		}
		if reason := reasonsToRunOn[verdict]; reason != "" && !announced[verdict] {
			o.log.Info(reason)
		}
		last, announced[verdict] = verdict, true
		pause := o.patience()
		if verdict == standing.Holding || verdict == standing.Stranded {
			pause, deadline = briskRound, time.Now().Add(standing.StopPatience)
		}
		if !async.Sleep(ctx, pause) {
			break
		}
	}
	if lastCopies {
		o.log.Warn("this peer may have one of the last copies of some posts, so keep its folder and start it again")
	}
	return takesLastCopy && !o.mostAreStopping()
}

var reasonsToRunOn = map[standing.Verdict]string{
	standing.Needed:  "other peers have just stopped, so this one runs on until the rest can spare it",
	standing.Holding: "this peer has one of the last copies of some posts, so it runs on until others have copied them",
	standing.Stranded: "this peer is cut off with one of the last copies of some posts, " +
		"so it runs on until others can copy them; if you end it, keep its folder",
}

// SetFull says whether this peer lacks room for more entries, so that no stopping peer waits for it to copy.
func (o *Overlay) SetFull(full bool) { o.footing.full.Store(full) }

func (o *Overlay) mostAreStopping() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.baseline().MostAreStopping(o.now())
}

// beginFarewell returns nil unless the peer has at least some level. One that has resigned may still have last copies.
func (o *Overlay) beginFarewell(since int64, duties standing.Duties, least standing.Level) *standing.Farewell {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.wasMember() || o.level() < least {
		return nil
	}
	return o.baseline().BeginFarewell(since, duties, o.now(), o.rng)
}

// takeFarewell asks for votes until the peer is spared, or all have had their time.
func (o *Overlay) takeFarewell(ctx context.Context, f *standing.Farewell) standing.Verdict {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies, awaited := async.NewInbox[reply](), 0
	collect := func(ctx context.Context) {
		for ; awaited > 0 && !f.Decided(); awaited-- {
			select {
			case <-replies.Ready():
				if r := replies.Take(); r.err == nil {
					f.Hear(r.from, r.Vote)
				}
			case <-ctx.Done():
				return
			}
		}
	}
	for wave := f.Next(); len(wave) > 0; wave = f.Next() {
		for _, p := range wave {
			awaited += btoi(o.tasks.TryGo(func() {
				rep, err := ask(ctx, o.router, DigestMethod, p, Digest{Ballot: &Ballot{Farewell: true}}, o.patience())
				replies.Put(reply{p, rep, err})
			}))
		}
		pass, end := context.WithTimeout(ctx, o.grace())
		collect(pass)
		if end(); f.Decided() {
			return standing.Spared
		}
	}
	collect(ctx)
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.baseline().Judge(f, o.now())
}
