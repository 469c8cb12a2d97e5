package hostile

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// saveCutoff reports whether the author's replicas have admitted and stored it.
func (w *world) saveCutoff(a *agent, id posting.ID) bool {
	cutoff := must(a.signer.Tombstone(id))
	free := wire.Admission{Slot: posting.Slot{Period: a.period(), Number: wire.FreeSlot}, Checked: true}
	request := wire.Request[wire.Admit]{Body: wire.Admit{Period: a.period(), Record: cutoff.Raw}}
	for _, replica := range a.replicasOf(w.ctx, shard.Author(cutoff.Author, shard.Posts).Home)[:free.Needs()] {
		if reply, err := ask(w.ctx, a, wire.AdmitMethod, replica, request); err == nil && len(reply.Body.Signature) > 0 {
			free.Signers, free.Signatures = append(free.Signers, replica.ID), append(free.Signatures, reply.Body.Signature)
		}
	}
	return a.write(w.ctx, shard.Author(cutoff.Author, shard.Recalls), cutoff, free)
}

func TestAKeysCutoffsHaveAPace(t *testing.T) {
	simulate(t, 12, func(w *world) {
		a := w.startCheat(0)
		began, author, taken := time.Now(), a.signer.Key(), 0
		for i := range 150 {
			if w.saveCutoff(a, posting.NoteID(author, []byte{byte(i)})) {
				taken++
			}
		}
		if taken < network.DefaultRate || float64(taken) > network.DefaultRate*(1+time.Since(began).Minutes()) {
			w.Errorf("%d cutoffs were stored in %v", taken, time.Since(began))
		}
		for range 150 { // as anyone can
			w.saveCutoff(a, posting.EarlierCutoffID(author, 0, 1))
		}
		for number := range uint64(5) {
			if !w.saveCutoff(a, posting.EarlierCutoffID(author, 0, 2+number)) {
				w.Fatal("notes or repeats hold up a purge")
			}
		}
	})
}

// expectSpread is for a record that one slot should bring into none of 20 shards.
func (w *world) expectSpread(a *agent, record *posting.Record, nth func(int) shard.Shard) {
	admission := a.claim(w.ctx, record, wire.Admission{Slot: posting.Slot{Period: a.period()}}, a.gateReplicas(w.ctx))
	taken := 0
	for i := range 20 {
		if a.write(w.ctx, nth(i), record, admission) {
			taken++
		}
	}
	knownbug.Always(w.T, func() error {
		if taken > 0 {
			return fmt.Errorf("one slot stored it in %d shards where no reader looks for it", taken)
		}
		return nil
	})
}

func TestKnownBugOneSlotPutsAProfileUnderAnyNames(t *testing.T) {
	simulate(t, 12, func(w *world) {
		a := w.startCheat(0)
		w.expectSpread(a, must(a.signer.Profile(1, "heron", "", "")), func(i int) shard.Shard {
			terms := shard.TermsOf(must(a.signer.Profile(1, string(rune('i'+i%18))+fmt.Sprint(i, "name"), "", "")))
			return terms[len(terms)-1].Shard
		})
	})
}

func TestKnownBugOneSlotPutsAPostInAnyChildren(t *testing.T) {
	simulate(t, 12, func(w *world) {
		a := w.startCheat(0)
		post := a.post(time.Now(), word)
		w.expectSpread(a, post, func(i int) shard.Shard {
			depth, order := uint8(20+i), post.ID.Order()
			span := shard.Range{Start: order >> (64 - depth) << (64 - depth), Depth: depth}
			return wordShard().Child(shard.Handover{Range: span}, order)
		})
	})
}

// So a replica must keep a profile under a name that it lacks, though it holds no other version.
func TestARenameThatOvertakesItsOldVersionKeepsThatOut(t *testing.T) {
	simulate(t, 12, func(w *world) {
		a := w.startCheat(0)
		old, renamed := must(a.signer.Profile(1, "heron", "", "")), must(a.signer.Profile(2, "tern", "", ""))
		for i, version := range []*posting.Record{renamed, old} {
			slot := posting.Slot{Period: a.period(), Number: uint32(i)}
			admission := a.claim(w.ctx, version, wire.Admission{Slot: slot}, a.gateReplicas(w.ctx))
			for _, term := range shard.TermsOf(old)[1:] { // its names
				if !a.write(w.ctx, term.Shard, version, admission) {
					w.Fatalf("version %d was not taken", version.Version)
				}
			}
		}
		time.Sleep(due)
		if answer := must(w.reader.People(w.ctx, api.Request{Query: "heron"})); len(answer.Results) > 0 {
			w.Errorf("the old name is found, with partial %v", answer.Partial)
		}
	})
}
