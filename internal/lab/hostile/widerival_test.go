package hostile

import (
	"encoding/binary"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// besideAWideWord leaves the rarer of two words three replicas that answer. The map gives the other a width.
func (w *world) besideAWideWord(width uint8, more ...[]trick) api.Request {
	w.plantCommonAndRare()
	rare := shard.Word(rareWord).Shard
	widths := append(binary.BigEndian.AppendUint32(nil, uint32(shard.Word(commonWord).Shard.Home>>32)), width)
	w.corrupt(w.holdersOf(rare)[ring.Quorum:], ignoreReadsThat(func(read *wire.Read) bool { return read.Shard == rare }))
	w.corrupt(w.members, append(more, sayCounts(map[string]float64{rareWord: 0.01, commonWord: 1}),
		[]trick{on(wire.WidthsMethod, func(call[struct{}, wire.Widths]) (wire.Widths, error) { return widths, nil })})...)
	w.start()
	w.reader.HeavyTerms().RenewCounts(w.ctx)
	w.reader.HeavyTerms().RenewWidths(w.ctx)
	return api.Request{Query: rareWord + " " + commonWord}
}

// The common word's shards are silent, so a wait for them would last until the reader gives up.
func TestAPageOfThreeReplicasDoesNotWaitForAWordWithLanes(t *testing.T) {
	simulate(t, 12, func(w *world) {
		isCommon := func(read *wire.Read) bool { return read.Shard.Home == shard.Word(commonWord).Shard.Home }
		request := w.besideAWideWord(8, ignoreReadsThat(isCommon))
		answer := must(w.reader.Search(w.ctx, request))
		if !answer.Partial || len(answer.Results) != 3 || answer.TookMS > 1000 {
			w.Errorf("%d of 3 posts after %v ms (partial: %t)", len(answer.Results), answer.TookMS, answer.Partial)
		}
	})
}

func TestAnotherWordBringsWhatThreeReplicasHide(t *testing.T) {
	for name, width := range map[string]uint8{"at once": 0, "on the next page if it has lanes": 8} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 12, func(w *world) {
				request := w.besideAWideWord(width, onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
					if read.Shard == shard.Word(rareWord).Shard {
						*page = emptyPage(read)
					}
				}))
				answer := must(w.reader.Search(w.ctx, request))
				found := len(answer.Results)
				if width > 0 && answer.Next != nil {
					request.Cursor = *answer.Next
					found += len(must(w.reader.Search(w.ctx, request)).Results)
				}
				if !answer.Partial || found != 3 {
					w.Errorf("%d of 3 posts (partial: %t)", found, answer.Partial)
				}
			})
		})
	}
}
