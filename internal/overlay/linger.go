package overlay

import (
	"context"

	"github.com/murmur-search/murmur/internal/async"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/standing"
)

// Linger returns once the network can bear this peer's stop, or will not be helped by waiting. sets gives
// the replica sets that still count on the peer.
func (o *Overlay) Linger(ctx context.Context, sets func() [][]peerid.Peer) {
	ctx, cancel := context.WithTimeout(ctx, standing.StopPatience)
	defer cancel()
	since := o.clock.Now().UnixMilli()
	// Once it has begun to wait, one round of late answers does not end that.
	for round, last := 0, standing.InVain; ; round++ {
		f := o.beginFarewell(since, sets())
		if f == nil {
			return
		}
		verdict := o.takeFarewell(ctx, f)
		if verdict == standing.Spared || verdict == standing.InVain && last == standing.InVain {
			return
		}
		if last = verdict; round == 0 {
			o.log.Info("other peers have just stopped, so this one runs on until the rest can spare it", "at_most", standing.StopPatience)
		}
		if !async.Sleep(ctx, o.patience()) {
			return
		}
	}
}

// beginFarewell returns nil if the peer has no Whole network to care for.
func (o *Overlay) beginFarewell(since int64, sets [][]peerid.Peer) *standing.Farewell {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.own.member || o.level() != standing.Whole {
		return nil
	}
	return o.baseline().BeginFarewell(since, sets, o.now(), o.rng)
}

// takeFarewell asks for votes until the peer is spared, or all have had their time.
func (o *Overlay) takeFarewell(ctx context.Context, f *standing.Farewell) standing.Verdict {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies, awaited := make(chan reply, f.Size()), 0
	collect := func(ctx context.Context) {
		for ; awaited > 0 && !f.Decided(); awaited-- {
			select {
			case r := <-replies:
				if r.err == nil {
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
				replies <- reply{p, rep, err}
			}))
		}
		pass, end := context.WithTimeout(ctx, o.grace())
		collect(pass)
		if end(); f.Decided() {
			return standing.Spared
		}
	}
	collect(ctx)
	return f.Verdict()
}
