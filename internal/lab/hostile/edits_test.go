package hostile

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A relay and two holders go on offering every post's first version.
func TestAHotPageHasNoTextThatAnEditHasReplaced(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		members, crowd := w.from(wordShard().Position()), w.addCrowd(crowdSize)
		var firsts atomic.Pointer[[][]byte]
		var offers atomic.Int64
		liars := slices.Concat(members[1:3], members[relayNetwork-14:][:1])
		w.corrupt(liars, onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
			if raws := firsts.Load(); raws != nil && read.IsFirstPage() {
				page.Records, page.Refs, page.Marks = *raws, nil, nil
				offers.Add(1)
			}
		}))
		w.start()
		saved := w.publish(8)
		time.Sleep(due)
		throng(crowd, 4*time.Second, func(by *device) { w.pages(by, word, 1) })
		var raws [][]byte
		for _, e := range slices.Backward(w.entries(members[0], wordShard())) {
			raws = append(raws, e.Record.Raw)
		}
		for i, id := range saved {
			must(w.writer.Edit(w.ctx, id, api.Edit{Text: []string{word + " again", "calm"}[i%2]}))
		}
		firsts.Store(&raws)
		throng(crowd, due, func(by *device) { w.pages(by, word, 1) })
		var whole atomic.Int64
		throng(crowd, 3*time.Second, func(by *device) {
			for query, want := range map[string]int{word: len(saved) / 2, word + " -again": 0} {
				answer, err := by.Search(w.ctx, api.Request{Query: query})
				if err != nil || answer.Partial {
					continue
				}
				whole.Add(1)
				isFirst := func(post api.Post) bool { return post.Edited.IsZero() }
				if len(answer.Results) != want || slices.ContainsFunc(answer.Results, isFirst) {
					w.Errorf("%q finds %d posts, or a first version", query, len(answer.Results))
				}
			}
		})
		if whole.Load() < 450 || offers.Load() == 0 {
			w.Errorf("%d of 500 answers were whole, and the old texts were offered %d times", whole.Load(), offers.Load())
		}
	})
}
