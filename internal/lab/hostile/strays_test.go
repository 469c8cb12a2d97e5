package hostile

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A storm that passes with these tricks shows something only if their records get in.

func TestTheStormsMimicsReachTheHomeOfALane(t *testing.T) {
	simulate(t, 20, func(w *world) {
		lanes := shard.Lanes(sleepInto(time.Second).Start, 4)
		post := must(w.signerOf(w.writer).Post(time.Now(), word))
		lane, liar := wordShard().Child(lanes, post.ID.Order()), w.from(wordShard().Position())[10]
		w.plant(w.holdersOf(wordShard()), shard.Entry{Shard: wordShard(), Handover: lanes})
		w.plantIn(lane, post)
		w.corrupt([]*device{liar}, mimicPosts())
		w.start()
		liar.agent.targets.Add(lane, struct{}{})
		time.Sleep(due)
		isMimic := func(e shard.Entry) bool {
			return e.Record != nil && e.Record.Kind == posting.Tombstone &&
				wire.RefToPost(e.Record.ID) == wire.RefToPost(post.ID)
		}
		if !slices.ContainsFunc(w.entries(w.replicas(wordShard())[0], wordShard()), isMimic) {
			w.Error("the home has no tombstone with the post's reference")
		}
		w.expect([]string{post.ID.String()})
	})
}

func TestTheStormsProfilesReachFalseHomesAndTheShardsOfCards(t *testing.T) {
	simulate(t, 20, func(w *world) {
		post := must(w.signerOf(w.writer).Post(time.Now().Add(-time.Hour), word))
		child, atChild := w.plantChild(wordShard(), post.ID, shard.People)
		w.plantIn(child, post)
		w.corrupt(w.members[:1], fillWithProfiles(falseHome), fillWithProfiles(cardShard))
		w.start()
		w.members[0].agent.targets.Add(child, struct{}{})
		time.Sleep(due)
		cards := shard.CardOf(post.Author.Tag()).Shard
		for name, s := range map[string]shard.Shard{"the false home": atChild, "the card's shard": cards} {
			isProfile := func(e shard.Entry) bool { return e.Record != nil && e.Record.Kind == posting.Profile }
			if n := quorum.Count(w.entries(honestOf(w.replicas(s))[0], s), isProfile); n < int(due/strayPause)/2 {
				w.Errorf("%s has only %d profiles", name, n)
			}
		}
		w.expect([]string{post.ID.String()})
	})
}

func TestAFlooderWorksForEachIdentity(t *testing.T) {
	simulate(t, 20, func(w *world) {
		const keyTime, lasts = time.Second, 10 * time.Second
		dumped := shard.CardOf(w.signerOf(w.writer).Key().Tag()).Shard
		fill := fillWithProfiles(func(_ context.Context, a *agent) (shard.Shard, bool) {
			a.captive.KeyTime = keyTime
			return dumped, true
		})
		w.corrupt(w.members[:1], fill)
		start := time.Now()
		w.start()
		time.Sleep(lasts)
		made := len(w.entries(honestOf(w.replicas(dumped))[0], dumped))
		if most := int(time.Since(start) / keyTime); made == 0 || made > most {
			w.Errorf("%d profiles arrived, and there was time for %d", made, most)
		}
	})
}
