package publish

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

var (
	noon     = time.Date(2026, 1, 2, 12, 0, 0, 0, time.UTC)
	alice    = posting.Signer{Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	slot     = posting.Slot{Period: 9, Number: 2}
	post     = must(alice.Post(noon, "storm"))
	deletion = must(alice.Tombstone(post.ID))
	claim    = must(alice.Claim(slot, post.Sum))
	five     = lease.Set{{ID: peerid.ID{1}}, {ID: peerid.ID{2}}, {ID: peerid.ID{3}}, {ID: peerid.ID{4}}, {ID: peerid.ID{5}}}
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func rulingsOf(verdicts ...wire.Verdict) (answers []ruling) {
	for i, verdict := range verdicts {
		answers = append(answers, ruling{From: five[i].ID, Set: five, Body: wire.Ruling{Verdict: verdict, Signature: []byte{byte(i)}}})
	}
	return answers
}

func TestWhatRulingsComeTo(t *testing.T) {
	const signed, checked, free = wire.Signed, wire.SignedChecked, wire.SignedFree
	betweenSets := rulingsOf(checked, checked, checked)
	betweenSets[0].Set = five[:4]
	bothKinds := rulingsOf(checked, checked, signed, signed)
	bothKinds[0].Body.Plain, bothKinds[1].Body.Plain = []byte{0}, []byte{1}
	shown := rulingsOf(free, wire.Unknown, wire.Unknown, wire.Unknown)
	shown[0].Body.Other = post.Raw
	for name, c := range map[string]struct {
		record, claim *posting.Record
		answers       []ruling
		want          string
	}{
		"four signatures":                     {post, claim, rulingsOf(signed, wire.Taken, signed, signed, signed), "admitted"},
		"three signatures":                    {post, claim, rulingsOf(signed, signed, signed), "open"},
		"three checked signatures":            {post, claim, rulingsOf(checked, checked, checked), "admitted"},
		"signatures of two kinds":             {post, claim, rulingsOf(checked, checked, signed, signed), "open"},
		"checked ones with their plain ones":  {post, claim, bothKinds, "admitted"},
		"signers of two sets":                 {post, claim, betweenSets, "open"},
		"a slot that is taken":                {post, claim, rulingsOf(wire.Full, wire.Full, wire.Taken), "taken"},
		"a full period":                       {post, claim, rulingsOf(wire.Full, wire.Full, wire.Full), "refused"},
		"two replicas that refuse":            {post, claim, rulingsOf(wire.Full, wire.Unknown, signed), "open"},
		"a delete of a post just shown":       {deletion, nil, shown, "open"},
		"a delete on one replica's word":      {deletion, nil, rulingsOf(free, wire.Unknown, wire.Unknown, wire.Unknown), "refused"},
		"no slot left on this device":         {post, nil, rulingsOf(wire.Unknown, wire.Doubtful, wire.Doubtful), "in doubt"},
		"a delete":                            {deletion, nil, rulingsOf(free, free, free), "admitted"},
		"a delete of an invented post":        {deletion, nil, rulingsOf(wire.Unknown, wire.Unknown, wire.Unknown), "refused"},
		"a delete, with replicas lost":        {deletion, nil, rulingsOf(wire.Unknown, wire.Doubtful, wire.Doubtful), "in doubt"},
		"a recall":                            {deletion, nil, rulingsOf(wire.Recalled, free, wire.Recalled, wire.Recalled), "recalled"},
		"one replica's word for a recall":     {deletion, nil, rulingsOf(wire.Recalled, free, free, free), "admitted"},
		"one replica's word against a recall": {deletion, nil, rulingsOf(free, wire.Recalled, wire.Recalled), "open"},
	} {
		got := "open"
		switch r, decided := decide(c.answers, c.record, slot.Period, c.claim); {
		case decided && r.recalled:
			got = "recalled"
		case decided && errors.Is(r.err, errInDoubt):
			got = "in doubt"
		case decided && r.admission != nil && len(r.admission.Signatures) == r.admission.Needs():
			got = "admitted"
		case decided && r.taken:
			got = "taken"
		case decided && (errors.Is(r.err, errNoSuchPost) || errors.Is(r.err, errFull)):
			got = "refused"
		case decided:
			got = "something else"
		}
		if got != c.want {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}

// provenRulings returns rulings on post and claim, each with its proof, by a replica that has Alice's key.
func provenRulings() []wire.Ruling {
	rival := must(alice.Claim(slot, posting.Sum{1})).Raw
	rulings := []wire.Ruling{{Verdict: wire.Taken, Other: rival}, {Verdict: wire.Full, Other: rival}, {Verdict: wire.Superseded, Other: deletion.Raw}}
	for _, verdict := range []wire.Verdict{wire.Signed, wire.SignedChecked, wire.SignedFree} {
		message := wire.AdmissionFor(verdict, slot.Period, claim).Message(alice.Network, post)
		rulings = append(rulings, wire.Ruling{Verdict: verdict, Signature: ed25519.Sign(alice.Secret, message)})
	}
	return rulings
}

func believed(r wire.Ruling) bool {
	verifier := &posting.Verifier{Now: func() time.Time { return noon }, Signature: network.Verify}
	return r.Proven(verifier, peerid.ID(alice.Key()), &wire.Admit{Period: slot.Period}, post, claim)
}

func TestARulingNeedsItsOwnProof(t *testing.T) {
	for _, r := range provenRulings() {
		if believed(wire.Ruling{Verdict: r.Verdict}) {
			t.Errorf("verdict %d is believed without a proof", r.Verdict)
		}
		for _, proof := range provenRulings() {
			fits := slices.Equal(proof.Other, r.Other) && slices.Equal(proof.Signature, r.Signature)
			if believed(wire.Ruling{Verdict: r.Verdict, Signature: proof.Signature, Other: proof.Other}) != fits {
				t.Errorf("verdict %d with the proof of verdict %d: want %v", r.Verdict, proof.Verdict, fits)
			}
		}
	}
}

func TestACheckedRulingNeedsTheProofOfItsPlainOne(t *testing.T) {
	proven := provenRulings()
	plain, checked := proven[3], proven[4]
	if checked.Plain = plain.Signature; !believed(checked) {
		t.Error("a true plain signature is not believed")
	}
	if checked.Plain = checked.Signature; believed(checked) {
		t.Error("a false plain signature is believed")
	}
}

// FuzzRuling lets one replica say anything, beside two that have signed.
func FuzzRuling(f *testing.F) {
	for _, r := range provenRulings() {
		f.Add(must(cbor.Marshal(r)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		answers := rulingsOf(wire.Unknown, wire.SignedChecked, wire.SignedChecked)
		if cbor.Unmarshal(encoded, &answers[0].Body) != nil || !believed(answers[0].Body) {
			return
		}
		r, _ := decide(answers, post, slot.Period, claim)
		if r.err != nil && (!r.superseded() || r.met[0].Sum != deletion.Sum) {
			t.Fatalf("one replica's word came to %+v", r)
		}
	})
}

func TestAWriterFollowsOnlyHandoversThatAQuorumHolds(t *testing.T) {
	held, invented := shard.Handover{Range: shard.RangeAt(0, 20)}, shard.Handover{Range: shard.RangeAt(0, 10)}
	var answers []written
	for _, shown := range [][]shard.Handover{{invented, invented, invented}, {invented, held}, {held}, {held}} {
		answers = append(answers, written{Body: wire.Written{Outcome: wire.Redirected, Handovers: shown}})
	}
	if got := redirects(answers); !slices.Equal(got, []shard.Handover{held}) {
		t.Errorf("got %+v", got)
	}
}

func TestOnlyOneRivalAtAQuorumMakesASlotLost(t *testing.T) {
	full := func(rival string) ruling { return ruling{Body: wire.Ruling{Verdict: wire.Full, Other: []byte(rival)}} }
	again := full("x")
	again.Repeat = true
	signed := ruling{Body: wire.Ruling{Verdict: wire.Signed}}
	for name, c := range map[string]struct {
		answers []ruling
		lost    bool
	}{
		"one replica missed the holder":      {[]ruling{signed, full("x"), full("x"), full("x")}, true},
		"each replica took another racer":    {[]ruling{signed, full("x"), full("y"), full("x"), full("z")}, false},
		"one may have signed the first time": {[]ruling{again, full("x"), full("x")}, false},
	} {
		if lostSlot(c.answers) != c.lost {
			t.Errorf("%s: lost is %v", name, !c.lost)
		}
	}
}
