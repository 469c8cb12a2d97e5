package search

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestOnlyAFlareMakesATermGiveWayToACommonerOne(t *testing.T) {
	for _, c := range []struct {
		level    int
		crowd    uint16
		givesWay bool
	}{{0, 20, true}, {90, 20, false}, {90, hot.SwampedAbove, true}} {
		advised := func(level int, advice wire.Advice) *contender {
			term := &contender{level: level, scan: &scan{}, needed: func() {}, advice: make(chan wire.Advice, 1)}
			term.advice <- advice
			return term
		}
		first := advised(c.level, wire.Advice{Crowded: true, Crowd: c.crowd})
		all := []*contender{first, advised(110, wire.Advice{})}
		if putCrowdedSecond(t.Context(), all); (all[1] == first) != c.givesWay {
			t.Errorf("%+v is wrong", c)
		}
	}
}

func TestTwoContactsOutweighOneThatAdvisesRelays(t *testing.T) {
	h, home := &hints{}, shard.Word("storm").Shard.Home
	say := func(advice wire.Advice) termHints {
		h.note(home, overlay.Route{Note: wire.EncodeNote(advice)}, time.Now())
		return h.get(home)
	}
	cold := wire.Advice{Lanes: []shard.Handover{shard.Lanes(posting.OrderAt(noon), 4)}}
	say(wire.Advice{Relays: []peerid.Peer{{ID: peerIDs[1]}}, Reach: 1})
	if told := say(cold); !told.isRelayed() || told.lanes != nil {
		t.Error("one contact has had the lanes read")
	}
	next := h.next()
	if told := say(cold); told.isRelayed() || told.lanes == nil {
		t.Error("the lanes are still left to relays")
	}
	select {
	case <-next:
	default:
		t.Error("no scan is told")
	}
}
