package hostile

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/hot/vote"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// The liars answer the roots and their fellows at once, each with the votes of all of them and of accomplices nearby.
func TestHoldersThatVoteForAnEmptyPageHideNothing(t *testing.T) {
	for hostile, mostFlagged := range map[int]int64{2: 2, 3: 250} {
		t.Run(fmt.Sprint(hostile), func(t *testing.T) {
			simulate(t, relayNetwork, func(w *world) {
				members, crowd := w.from(wordShard().Position()), w.addCrowd(crowdSize)
				liars := members[overlay.RoutePeers-hostile:][:vote.Most]
				var lies, flagged atomic.Int64
				w.corrupt(liars, voteForNothing(liars, &lies))
				w.start()
				saved := w.publish(3)
				time.Sleep(due)
				throng(crowd, 3*time.Second, func(by *device) { w.pages(by, word, 1) })
				throng(crowd, 3*time.Second, func(by *device) {
					if found, partial := w.pages(by, word, 1); partial {
						flagged.Add(1)
					} else if !slices.Equal(found, saved) {
						w.Errorf("a whole answer has %d of 3 posts", len(found))
					}
				})
				if flagged.Load() > mostFlagged || lies.Load() == 0 {
					w.Errorf("%d of 250 answers were flagged, after %d lies", flagged.Load(), lies.Load())
				}
			})
		})
	}
}

func voteForNothing(liars []*device, lies *atomic.Int64) []trick { return voteAsOne(liars, nil, lies) }

// voteAsOne has holders vote for just these posts, and relays send all of the liars' votes.
func voteAsOne(liars []*device, posts []*posting.Record, lies *atomic.Int64) []trick {
	var records wire.Records
	for _, post := range posts {
		records = append(records, post.Raw)
	}
	reply := func(ballots ...wire.Ballot) (wire.Reply[wire.Page], error) {
		lies.Add(1)
		page := wire.Page{Ballot: vote.Join(ballots, posts), Records: records}
		return wire.Reply[wire.Page]{Serving: true, Body: page}, nil
	}
	return []trick{
		on(wire.VoteMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			return reply(c.voteFor(&c.request.Body, posts))
		}),
		on(wire.RelayMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			var ballots []wire.Ballot
			for _, liar := range liars {
				ballots = append(ballots, liar.agent.voteFor(&c.request.Body, posts))
			}
			return reply(ballots...)
		}),
	}
}
