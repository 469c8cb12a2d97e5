package hostile

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// withThreeDroppers saves some posts, and then has three replicas acknowledge and drop whatever follows.
// Their pages thus agree, are not empty, and come first.
func withThreeDroppers(t *testing.T, more []trick, test func(w *world, earlier []string, honest []*device)) {
	simulate(t, 12, func(w *world) {
		replicas, turned := w.replicas(wordShard()), time.Now().Add(due+time.Second)
		hide := concealment{apply: func(_ *wire.Read, page *wire.Page) {
			omit(page, func(ref wire.Ref) bool { return ref.Order() > posting.OrderAt(turned) })
		}}
		w.corrupt(replicas[:3], from(turned, dropWrites(), falseSummaries(), withholdPages(hide), more))
		for _, d := range replicas[:3] {
			d.host.SetLink(simnet.Link{Delay: honestDelay / 2})
		}
		w.start()
		earlier := w.publish(1)
		time.Sleep(2 * due)
		test(w, earlier, replicas[3:])
	})
}

// from holds tricks back until some time.
func from(start time.Time, tricks ...[]trick) (later []trick) {
	for _, t := range slices.Concat(tricks...) {
		later = append(later, on(transport.Method[any, any]{Code: t.code}, func(c anyCall) (any, error) {
			if time.Now().Before(start) {
				return c.honest()
			}
			return t.serve(c.ctx, c.agent, c.from, c.request, c.honest)
		}))
	}
	return later
}

func TestWhatThreeReplicasDropIsFoundThoughTheOthersMissedIt(t *testing.T) {
	withThreeDroppers(t, nil, func(w *world, earlier []string, honest []*device) {
		heal := w.net.Cut(addresses(w.writer), addresses(honest...))
		saved := w.publish(3)
		time.Sleep(due / 2)
		heal()
		time.Sleep(due / 2)
		w.expect(append(saved, earlier...))
	})
}

func TestWhatThreeReplicasDropIsFoundThoughTheyDenyTheOthersLeases(t *testing.T) {
	withThreeDroppers(t, shun(transport.ErrSilent, fromHonest, wire.PollMethod.Code), func(w *world, earlier []string, _ []*device) {
		saved := append(w.publish(3), earlier...)
		time.Sleep(due)
		if found, _ := w.search(w.reader, word); !slices.Equal(found, saved) {
			w.Fatalf("found %d of %d posts", len(found), len(saved))
		}
	})
}

func TestAThriftyWriteReachesAnHonestReplica(t *testing.T) {
	withThreeDroppers(t, nil, func(w *world, saved []string, _ []*device) {
		long := word
		for i := range 40 {
			long += fmt.Sprintf(" filler%d", i)
		}
		for range 15 {
			receipt, err := w.writer.Publish(w.ctx, api.Draft{Text: long})
			w.check(err)
			saved = slices.Insert(saved, 0, receipt.ID)
		}
		time.Sleep(2 * due)
		w.expect(saved)
	})
}

// They hide the posts only from strangers, and sign for any post that a summons brings.
func TestReplicasThatHideWhatTheyAcknowledgeHideNothing(t *testing.T) {
	simulate(t, 56, func(w *world) {
		hide := on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			reply, err := c.honest()
			if !c.Overlay.Neighbours(c.from) {
				reply.Body = emptyPage(&c.request.Body)
			}
			return reply, err
		})
		droppers := w.replicas(wordShard())[:3]
		w.corrupt(droppers, dropWrites(), falseSummaries(), []trick{hide}, obstruct())
		w.start()
		var saved []string
		for range 12 {
			saved = append(w.publish(1), saved...)
			time.Sleep(due)
			if found, partial := w.search(w.reader, word); partial || !slices.Equal(found, saved) {
				w.Fatalf("found %d of %d posts (partial: %t)", len(found), len(saved), partial)
			}
		}
		if banned := w.banned(); len(honestOf(banned)) > 0 {
			w.Fatal("an honest member is banned")
		}
	})
}
