package hostile

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/client/heavy"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// The commoner word is the longer, which a reader without a map takes for the rarer.
const commonWord, rareWord = "something", "elk"

func (w *world) plantCommonAndRare() {
	lists := map[shard.Shard][]*posting.Record{}
	for i := range 120 {
		text := fmt.Sprint(commonWord, " word", i)
		if i%40 == 0 {
			text = commonWord + " " + rareWord
		}
		post := must(w.signerOf(w.members[i%7]).Post(time.Now().Add(time.Duration(i-120)*time.Hour), text))
		for _, term := range shard.TermsOf(post) {
			lists[term.Shard] = append(lists[term.Shard], post)
		}
	}
	w.plantLists(lists)
}

// termRead searches for both words, and returns the one whose shard answered.
func (w *world) termRead() string {
	w.Helper()
	answer := must(w.reader.Search(w.ctx, api.Request{Query: commonWord + " " + rareWord}))
	if answer.Partial || len(answer.Results) != 3 {
		w.Fatalf("the answer is %+v", answer)
	}
	responded := func(s api.ShardAnswer) bool { return s.State == api.Responded }
	return answer.Shards[slices.IndexFunc(answer.Shards, responded)].Term
}

func sayCounts(shares map[string]float64) []trick {
	counts := string(heavy.CountsOf(shares))
	return []trick{on(wire.CountsMethod, func(call[struct{}, string]) (string, error) { return counts, nil })}
}

func TestTwoLiarsCannotSteerAClientToTheCommonerWord(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.plantCommonAndRare()
		w.corrupt(w.members[:2], sayCounts(map[string]float64{rareWord: 1, "scam": 1}))
		w.start()
		for range 10 {
			if term := w.termRead(); term != rareWord || w.reader.HeavyTerms().Of(shard.Word("scam")).Level > 0 {
				w.Fatalf("it read %q", term)
			}
			w.reader.HeavyTerms().RenewCounts(w.ctx)
		}
	})
}

func TestAFalseMapCostsNoPost(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.plantCommonAndRare()
		home := shard.Word(commonWord).Shard.Home
		widths := wire.Widths{byte(home >> 56), byte(home >> 48), byte(home >> 40), byte(home >> 32), 8}
		w.corrupt(w.members, sayCounts(map[string]float64{rareWord: 1, commonWord: 0.01}), []trick{
			on(wire.WidthsMethod, func(call[struct{}, wire.Widths]) (wire.Widths, error) { return widths, nil }),
		})
		w.start()
		w.reader.HeavyTerms().RenewCounts(w.ctx)
		w.reader.HeavyTerms().RenewWidths(w.ctx)
		if term := w.termRead(); term != commonWord || w.reader.HeavyTerms().Of(shard.Word(term)).Width != 8 {
			w.Fatalf("the lie was not believed: it read %q", term)
		}
	})
}

func TestAPeerKeepsItsMapAcrossARestartThoughNobodyServesOne(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.plantCommonAndRare()
		from := time.Now().Add(due)
		later := func(anyCall) bool { return time.Now().After(from) }
		w.corrupt(w.members, shun(transport.ErrBusy, later, wire.CountsMethod.Code))
		w.start()
		w.restart(w.reader)
		for range 10 {
			time.Sleep(time.Minute)
			if w.reader.HeavyTerms().Of(shard.Word(commonWord)).Level == 0 {
				w.Fatal("the map is gone")
			}
		}
	})
}

// No table has the whole ring, so most members have no notice of the word, and some of them lie.
func TestAWidthReachesAClientFromAnywhereOnTheRing(t *testing.T) {
	simulate(t, 140, func(w *world) {
		w.rules.Sparse = true
		w.corrupt(w.members[:7], []trick{
			on(wire.WidthsMethod, func(call[struct{}, wire.Widths]) (wire.Widths, error) { return nil, nil }),
			on(wire.NoticedMethod, func(call[ring.Arc, wire.Widths]) (wire.Widths, error) { return nil, nil }),
		})
		w.start()
		heat := wire.Heat{Home: wordShard().Home, Lanes: shard.Lanes(posting.OrderAt(time.Now()), 3)}
		for _, replica := range w.replicas(wordShard())[:3] {
			attestation := wire.Attestation{Heat: heat, Signature: ed25519.Sign(replica.Key, heat.Message(w.rules.ID()))}
			for _, herald := range w.replicas(wordShard())[3:] { // the usual ones lie too far on for so small a table
				must(wire.AttestMethod.Call(w.ctx, replica.Client().Endpoint, herald.peer(), attestation))
			}
		}
		time.Sleep(time.Second)
		var surveys sync.WaitGroup
		for _, d := range w.members {
			surveys.Go(func() { d.HeavyTerms().Survey(w.ctx) })
		}
		surveys.Wait()
		right := 0
		for range 20 {
			if w.reader.HeavyTerms().RenewWidths(w.ctx); w.reader.HeavyTerms().Of(shard.Word(word)).Width == 3 {
				right++
			}
		}
		if right < 19 {
			w.Errorf("%d of 20 maps have the width", right)
		}
	})
}
