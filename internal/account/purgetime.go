package account

import (
	"context"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

var errTimeLags = api.Errorf(api.ErrUnavailable, "the peer's time is behind the network's, so it would spare the latest posts; try again")

// checkPurgeTime refuses a purge that this peer would date too early. A virtual machine that has just resumed is sure of
// a time that lags, and the purge could not be dated anew: a stop just after it reads the same as one just before.
func (a *Account) checkPurgeTime(ctx context.Context, author posting.Key, request api.Purge) error {
	datedHere := request.Until.IsZero() || request.Until.After(a.clock.Now())
	if request.Leave || !datedHere || !a.clock.Confirmed() { // the others rest on no clock, or are dated later
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, purgePatience/2)
	defer cancel()
	home := shard.Author(author, shard.Posts)
	read := wire.Read{Shard: home, TimeMS: a.clock.Now().UnixMilli()}
	round := quorum.Begin(ctx, a.client, home.Home, overlay.RouteOptions{Class: transport.Search}, quorum.Call(a.client, wire.ReadMethod, read))
	defer round.Close()
	for round.Next() {
		answers := round.Answers()
		switch lagging := quorum.Count(answers, func(a quorum.Answer[wire.Page]) bool { return a.Body.ReaderLags }); {
		case lagging >= ring.Quorum:
			return errTimeLags
		case len(answers)-lagging >= ring.Quorum:
			return nil
		}
	}
	return nil // a purge is taken offline too
}
