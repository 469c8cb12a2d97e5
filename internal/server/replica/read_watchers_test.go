package replica

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestWhatAHolderKeepsAndSendsForWatchersIsBounded(t *testing.T) {
	var ws watchers
	ask := func(ticket int, of *shard.Shard, now time.Duration) wire.WatchState {
		isHeld := func(ring.Position) bool { return true }
		from := peerid.Peer{Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(ticket >> 8), byte(ticket)}), 1)}
		_, state := ws.keep(from, wire.Watch{Ticket: uint64(ticket + 1), Shard: of}, nil, isHeld, now)
		return state
	}
	for ticket := range 2 * maxWatchers {
		ask(ticket, &shard.Shard{Home: ring.Position(ticket / (maxWatchersOfShard + 1) << 32)}, 0)
	}
	if len(ws.all) != maxWatchers {
		t.Errorf("it keeps %d watchers", len(ws.all))
	}
	const changes = 100
	var tips []addressedTip
	for range changes {
		tips = append(tips, ws.tipsFor(&shard.Entry{}, time.Second)...)
	}
	if len(tips) != maxWatchersOfShard*wire.MaxTips || !tips[len(tips)-1].Last {
		t.Errorf("one shard drew %d tips, the last of them %+v", len(tips), tips[len(tips)-1])
	}
	if renewed := ask(0, nil, 2*time.Second); renewed != wire.WatchKept {
		t.Errorf("a renewal gets %+v", renewed)
	}
	if left := ws.tipsFor(&shard.Entry{}, wire.WatchLife+time.Second); len(left) != 1 {
		t.Errorf("%d watchers are told, though one has renewed", len(left))
	}
	if late := ask(1, nil, wire.WatchLife+time.Second); late != wire.WatchForgotten {
		t.Errorf("a late renewal gets %+v", late)
	}
}

func TestOneHostLeavesWatchesForOthers(t *testing.T) {
	for _, shards := range []int{1, maxWatchers} {
		var ws watchers
		ask := func(host string, ticket int) wire.WatchState {
			from := peerid.Peer{Addr: netip.AddrPortFrom(netip.MustParseAddr(host), uint16(ticket))}
			request := wire.Watch{Ticket: uint64(ticket + 1), Shard: &shard.Shard{Home: ring.Position(ticket % shards << 32)}}
			_, state := ws.keep(from, request, nil, func(ring.Position) bool { return true }, 0)
			return state
		}
		for ticket := range maxWatchers {
			ask(fmt.Sprintf("2001:db8::%x", ticket), ticket)
		}
		if ask("2001:db8:1::1", maxWatchers) != wire.WatchKept {
			t.Errorf("one host has taken all the watches of %d shards", shards)
		}
	}
}
