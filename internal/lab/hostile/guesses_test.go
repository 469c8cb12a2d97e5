package hostile

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// searchPastASilentHome silences the home of the rarer of two words, to which the map still gives some width.
func (w *world) searchPastASilentHome(width uint8) error {
	w.plantCommonAndRare()
	home := shard.Word(rareWord).Shard
	widths := append(binary.BigEndian.AppendUint32(nil, uint32(home.Home>>32)), width)
	w.corrupt(w.members, sayCounts(map[string]float64{rareWord: 0.01, commonWord: 1}),
		ignoreReadsThat(func(read *wire.Read) bool { return read.Shard == home }),
		[]trick{on(wire.WidthsMethod, func(call[struct{}, wire.Widths]) (wire.Widths, error) { return widths, nil })})
	w.start()
	w.reader.HeavyTerms().RenewCounts(w.ctx)
	w.reader.HeavyTerms().RenewWidths(w.ctx)
	answer := must(w.reader.Search(w.ctx, api.Request{Query: commonWord + " " + rareWord}))
	rare := answer.Shards[slices.IndexFunc(answer.Shards, func(s api.ShardAnswer) bool { return s.Term == rareWord })]
	if len(answer.Results) != 3 || rare.State != api.Missing {
		return fmt.Errorf("it has %d of 3 posts, and the silent shard is %q", len(answer.Results), rare.State)
	}
	return nil
}

func TestTheSecondWordStandsInForASilentHome(t *testing.T) {
	simulate(t, 12, func(w *world) { w.check(w.searchPastASilentHome(0)) })
}

func TestAGuessedLaneDoesNotAnswerForASilentHome(t *testing.T) {
	simulate(t, 12, func(w *world) { w.check(w.searchPastASilentHome(1)) })
}

// hideOneOfThreeEpochs puts a post into one of three epochs of lanes, which four holders deny and two show.
func (w *world) hideOneOfThreeEpochs(which int) error {
	var post *posting.Record
	for i := range 3 {
		lanes := shard.Lanes(posting.OrderAt(time.Now().Add(-time.Duration(i+1)*time.Hour)), 1)
		if w.plantOnHolders(shard.Entry{Shard: wordShard(), Handover: lanes}); i == which {
			post = w.postFor(lanes, 1, posting.FirstAt(lanes.Range.Start).Time())
			w.plantIn(wordShard().Children(lanes)[0], post)
		}
	}
	holders := w.holdersOf(wordShard())
	w.corrupt(holders[:4], onPagesOf(wordShard(), func(page *wire.Page) { page.Handovers = nil }))
	w.ignoreReadsAt(holders[6:])
	w.start()
	return w.silentlyWrong([]string{post.ID.String()})
}

func TestFourLiarsHideNoEpochsWhoseOldestHasAPost(t *testing.T) {
	simulate(t, 12, func(w *world) { w.check(w.hideOneOfThreeEpochs(2)) })
}

// A term that stops just after it has got the next epoch's width leaves that one empty.
func TestFourLiarsHideNoEpochBetweenTwoEmptyOnes(t *testing.T) {
	simulate(t, 12, func(w *world) { w.check(w.hideOneOfThreeEpochs(1)) })
}
