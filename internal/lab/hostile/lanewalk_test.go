package hostile

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

// plantRivalLanes gives the word 4, 16 and then 64 lanes, and deletes every tenth post.
// It returns the ids of the others.
func (w *world) plantRivalLanes() (ids []string) {
	var rivals []shard.Handover
	for _, width := range []uint8{4, 16, 64} {
		rivals = append(rivals, lanesOfAnHourAgo(width))
		w.plantOnHolders(shard.Entry{Shard: wordShard(), Handover: rivals[len(rivals)-1]})
	}
	began := posting.FirstAt(rivals[0].Range.Start).Time()
	for i := range 1500 {
		post := must(w.writersKey().Post(began.Add(time.Duration(i)*12*time.Millisecond), word))
		lane := wordShard().Child(rivals[min(i/250, 2)], post.ID.Order())
		if w.plantOnHolders(shard.Entry{Shard: lane, Record: post}); i%10 != 5 {
			ids = append(ids, post.ID.String())
			continue
		}
		w.coalition.graves.Add(post.ID, graveOf(lane, post))
		tombstone := must(w.writersKey().Tombstone(post.ID))
		w.plantOnHolders(shard.Entry{Shard: wordShard().Child(rivals[2], post.ID.Order()), Record: tombstone})
	}
	return ids
}

// pageThroughLanes reads long pages with no pause, beside two replicas that show deleted posts.
// None may show one, and it returns an error if any is flagged.
func (w *world) pageThroughLanes(reader *device) error {
	w.corrupt(w.replicas(wordShard())[1:3], resurrect())
	saved := w.plantRivalLanes()
	reader.host.SetLink(simnet.Link{Delay: 30 * time.Millisecond})
	w.start()
	for range 20 {
		w.search(reader, "other") // it learns its round trip
	}
	time.Sleep(due)
	var found []string
	request, flagged := api.Request{Query: word, Limit: api.MaxLimit}, 0
	for range 60 {
		answer := must(reader.Search(w.ctx, request))
		for _, post := range answer.Results {
			found = append(found, post.ID)
		}
		if answer.Partial {
			flagged++
		}
		if answer.Next == nil {
			break
		}
		request.Cursor = *answer.Next
	}
	if !slices.Equal(slices.Sorted(slices.Values(found)), slices.Sorted(slices.Values(saved))) {
		w.Errorf("the pages have %d posts, not the %d that are saved", len(found), len(saved))
	}
	if flagged > 0 {
		return fmt.Errorf("%d pages are flagged", flagged)
	}
	return nil
}

func TestAMemberPagesThroughManyLanesWithNoFlag(t *testing.T) {
	simulate(t, 36, func(w *world) { w.check(w.pageThroughLanes(w.from(wordShard().Home)[20])) })
}

// It also has to look up each lane.
func TestAClientPagesThroughManyLanesWithNoFlag(t *testing.T) {
	simulate(t, 36, func(w *world) { w.check(w.pageThroughLanes(w.reader)) })
}
