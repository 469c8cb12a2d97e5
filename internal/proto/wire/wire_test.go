package wire_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// members is the size of the network that the sample messages are valid in.
const members = 4

var (
	rules = network.Rules{Rate: 30, Period: time.Minute}
	// epoch is when a synctest bubble begins.
	epoch  = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)
	author = posting.Signer{Network: rules.ID(), Secret: keyOf(100)}
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func keyOf(n int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(n)}, ed25519.SeedSize))
}

func peerOf(n int) peerid.Peer {
	return peerid.Peer{
		ID:   peerid.ID(keyOf(n)[ed25519.SeedSize:]),
		Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(1 + n)}), 7000),
	}
}

// exchange is a request and a reply that use every part of one method's messages.
type exchange struct {
	name           string
	code           uint8
	request, reply any
}

func exchangeOf[Req, Rep any](name string, m transport.Method[Req, Rep], request Req, reply Rep) exchange {
	return exchange{name, m.Code, request, reply}
}

func replicated[Req, Rep any](name string, m transport.Method[wire.Request[Req], wire.Reply[Rep]], request Req, reply Rep) exchange {
	set := lease.Set{peerOf(0), peerOf(1)}
	return exchangeOf(name, m, wire.Request[Req]{Named: set.Name(), Body: request}, wire.Reply[Rep]{Serving: true, Set: set, Body: reply})
}

func admissionOf(record *posting.Record, slot posting.Slot) wire.Admission {
	a := wire.Admission{Slot: slot, Checked: true}
	for n := range a.Needs() {
		a.Signers, a.Signatures = append(a.Signers, peerOf(n).ID), append(a.Signatures, ed25519.Sign(keyOf(n), a.Message(rules.ID(), record)))
	}
	return a
}

// items is a reconcile.Set.
type items []reconcile.Item

func (set items) Ascend(from, to reconcile.Key, f func(reconcile.Item) bool) error {
	for _, item := range set {
		if bytes.Compare(from[:], item.Key[:]) <= 0 && bytes.Compare(item.Key[:], to[:]) <= 0 && !f(item) {
			break
		}
	}
	return nil
}

func exchanges() []exchange {
	post, home := must(author.AsBeforeFormatFour().Post(epoch, "A storm")), shard.Word("storm").Shard
	tombstone, slot := must(author.Tombstone(post.ID)), posting.Slot{Period: wire.PeriodAt(epoch, rules.Period), Number: 3}
	admission, ref := admissionOf(post, slot), wire.RefOf(post.ID, post.Sum)
	lanes := shard.Lanes(post.ID.Order(), 4)
	key, value := (&shard.Entry{Shard: home, Record: post}).Encode()
	tag, span, cursor := shard.Tag(key, post.Sum), wire.Span{Lo: 5, Hi: 1 << 63}, wire.Cursor{Run: 7, Seq: 9}
	read := wire.Read{Shard: home, Filter: shard.Filter{Mode: shard.Query, Text: "storm"}, High: shard.Top(), Limit: 22, Have: []wire.Ref{ref}, Proofs: true, Role: wire.AsRelay}
	page := wire.Page{
		Records: [][]byte{tombstone.Raw}, Refs: []wire.Ref{ref}, Marks: []wire.Mark{wire.MarkOf(post.ID)}, Handovers: []shard.Handover{lanes},
		Floor: post.ID, Scanned: 2, AgeMS: 1500, Responders: []peerid.ID{peerOf(2).ID},
	}
	history := lease.History{Open: []lease.Set{{peerOf(2)}}, Owed: []lease.Set{{peerOf(3)}}, Rooted: true, DoubtUntil: epoch.Unix(), Active: true, ProvenIn: 3}
	lineage := lease.Lineage{{Run: 5, Count: 1}, {Run: 3, Count: 8}}

	var compare reconcile.Request
	var compared reconcile.Reply
	_ = reconcile.NewIndex(items{}).Missing(context.Background(), shard.Key{}, shard.KeyAt(home.Home, shard.Top()),
		func(_ context.Context, request reconcile.Request) (reconcile.Reply, error) {
			request.Salt = 31
			compare, compared = request, must(reconcile.NewIndex(items{{Key: key, Sum: post.Sum}}).Answer(request))
			return compared, io.EOF // one exchange is enough
		}, nil)

	return []exchange{
		replicated("read", wire.ReadMethod, read, page),
		replicated("relay", wire.RelayMethod, read, wire.Page{Records: [][]byte{post.Raw}, Partial: true}),
		replicated("admit", wire.AdmitMethod,
			wire.Admit{Record: post.Unsigned(), Period: slot.Period, Claim: must(author.Claim(slot, post.Sum)).Raw, Check: true, Former: &admission},
			wire.Ruling{Verdict: wire.SignedChecked, Signature: admission.Signatures[0], Other: post.Raw, Vacant: 4}),
		replicated("write", wire.WriteMethod,
			wire.Write{Shard: home, Record: post.Raw, Pass: admission.Pass()},
			wire.Written{Outcome: wire.Redirected, Handovers: []shard.Handover{lanes}}),
		replicated("offer", wire.OfferMethod,
			wire.Offer{Shard: home, Record: ref, Hinted: true},
			wire.Written{Outcome: wire.Wanted}),
		replicated("owes", wire.OwesMethod, wire.Owes{At: home.Home, Loser: post.Sum}, true),
		exchangeOf("cleared", wire.ClearedMethod, wire.Cleared{Winner: post.Sum, Losers: []posting.Sum{post.Sum}}, struct{}{}),
		replicated("move", wire.MoveMethod,
			wire.Move{Parent: home, Shard: home.Child(lanes, post.ID.Order()), Offer: []wire.Ref{ref}, Records: [][]byte{post.Raw}},
			wire.Moved{Lacks: []uint16{0}}),
		exchangeOf("poll", wire.PollMethod,
			wire.Poll{Cursor: cursor, Seen: 11, Disk: lineage, Recall: true},
			wire.Polled{Cursor: cursor, Changes: []uint64{tag}, Changed: []wire.Span{span}, Digest: 13, Stretches: []wire.Stretch{{Span: span, Named: 17, History: history}},
				Memory: &lease.Memory{Own: lineage, Fellows: []lease.Heard{{Peer: 15, Last: lineage[1], Fell: 2}}}}),
		exchangeOf("compare", wire.CompareMethod, compare, compared),
		exchangeOf("fetch", wire.FetchMethod,
			wire.Fetch{Tags: []uint64{tag}, Keys: []shard.Key{key}, From: key[:4], To: key[:]},
			wire.Fetched{Entries: []wire.Stocked{{Key: key, Value: value}}, Forgotten: true}),
	}
}

var (
	errand = wire.Errand{Query: 19, Write: 31}
	advice = wire.Advice{
		Relays: []peerid.Peer{peerOf(1)}, Reach: 2,
		Outline: &wire.Outline{Since: 3, Vacant: 5, AgeMS: 7}, Lanes: []shard.Handover{shard.Lanes(1<<50, 4)},
	}
)

// These bytes are what released peers send. A new field leaves them as they are, because it is left out while zero.
func TestMessagesStayAsTheyAre(t *testing.T) {
	var got strings.Builder
	pin := func(name string, message any) {
		encoded, decoded := must(cbor.Marshal(message)), reflect.New(reflect.TypeOf(message))
		if err := cbor.Unmarshal(encoded, decoded.Interface()); err != nil || !reflect.DeepEqual(decoded.Elem().Interface(), message) {
			t.Errorf("%s decodes as %+v, %v", name, decoded, err)
		}
		fmt.Fprintf(&got, "%s\n%s\n\n", name, must(cbor.Diagnose(encoded)))
	}
	for _, e := range exchanges() {
		pin(fmt.Sprint(e.code, " ", e.name), e.request)
		pin(fmt.Sprint(e.code, " ", e.name, " reply"), e.reply)
	}
	pin("errand", errand)
	pin("advice", advice)
	pin("verdicts", []wire.Verdict{
		wire.Unknown, wire.Signed, wire.SignedChecked, wire.SignedFree, wire.Taken, wire.Full, wire.Superseded, wire.WrongPeriod, wire.Doubtful, wire.Vacant,
	})
	pin("outcomes", []wire.Outcome{wire.NotAdmitted, wire.Stored, wire.Redirected, wire.Unconfirmed})
	if got.String() != string(must(os.ReadFile("testdata/messages.txt"))) {
		t.Errorf("the messages differ from testdata/messages.txt:\n%s", &got)
	}
}

func TestAnAdmissionIsForOneRecordSlotAndNetwork(t *testing.T) {
	post, other, slot := must(author.Post(epoch, "storm")), must(author.Post(epoch, "calm")), posting.Slot{Period: 1, Number: 2}
	seen := map[string]bool{}
	for i, message := range [][]byte{
		(&wire.Admission{Slot: slot}).Message(rules.ID(), post),
		(&wire.Admission{Slot: slot}).Message(rules.ID(), other),
		(&wire.Admission{Slot: slot}).Message([16]byte{}, post),
		(&wire.Admission{Slot: slot, Checked: true}).Message(rules.ID(), post),
		(&wire.Admission{Slot: posting.Slot{Period: 2, Number: 2}}).Message(rules.ID(), post),
		(&wire.Admission{Slot: posting.Slot{Period: 1, Number: 1}}).Message(rules.ID(), post),
	} {
		if seen[string(message)] {
			t.Errorf("message %d repeats an earlier one", i)
		}
		seen[string(message)] = true
	}
}

func TestAPeriodEndsWhereTheNextBegins(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		at, period := epoch.Add(time.Duration(rng.Int64N(1<<61))), network.MinPeriod+time.Duration(rng.Int64N(int64(network.MaxPeriod)))
		number := wire.PeriodAt(at, period)
		if end := wire.PeriodEnd(number, period); !end.After(at) || wire.PeriodAt(end.Add(-1), period) != number || wire.PeriodAt(end, period) != number+1 {
			t.Fatalf("the period of %v around %v ends at %v", period, at, end)
		}
	}
}

func FuzzNotes(f *testing.F) {
	f.Add(wire.EncodeNote(errand))
	f.Add(wire.EncodeNote(advice))
	f.Fuzz(func(t *testing.T, note []byte) {
		survivesEncoding(t, wire.DecodeNote[wire.Errand](note))
		survivesEncoding(t, wire.DecodeNote[wire.Advice](note))
	})
}

func survivesEncoding[T wire.Note](t *testing.T, note T) {
	if encoded := wire.EncodeNote(note); !bytes.Equal(wire.EncodeNote(wire.DecodeNote[T](encoded)), encoded) {
		t.Errorf("%+v changes on its way", note)
	}
}

func TestThatAPostIsHeldIsNoRulingWhenItIsAskedAnew(t *testing.T) {
	post, verifier := must(author.Post(epoch, "storm")), &posting.Verifier{Network: rules.ID(), Signature: network.Verify, Now: time.Now}
	for _, anew := range []bool{false, true} {
		ruling := wire.Ruling{Verdict: wire.Held, Other: post.Raw}
		if proven := ruling.Proven(verifier, peerid.ID{}, &wire.Admit{Anew: anew}, post, nil); proven == anew {
			t.Errorf("asked anew: %t, proven: %t", anew, proven)
		}
	}
}

func TestAPassNeedsEachOfItsSignatures(t *testing.T) {
	post, slot := must(author.Post(epoch, "storm")), posting.Slot{Period: 1, Number: 2}
	admission, verifier := admissionOf(post, slot), &posting.Verifier{Network: rules.ID(), Signature: network.Verify}
	admits := func(spoil func(*wire.Pass)) bool {
		pass := admission.Pass()
		spoil(&pass)
		return pass.Admits(post, admission.Signers, verifier)
	}
	if !admits(func(*wire.Pass) {}) {
		t.Fatal("a good pass is turned down")
	}
	for name, spoil := range map[string]func(*wire.Pass){
		"another slot":     func(p *wire.Pass) { p.Slot.Number++ },
		"another kind":     func(p *wire.Pass) { p.Checked = false },
		"a stranger":       func(p *wire.Pass) { p.Signers[1]++ },
		"a signer too few": func(p *wire.Pass) { p.Signers, p.Signatures = p.Signers[1:], p.Signatures[ed25519.SignatureSize:] },
		"a short one":      func(p *wire.Pass) { p.Signatures = p.Signatures[:len(p.Signatures)-1] },
		"a bad last one":   func(p *wire.Pass) { p.Signatures[2*ed25519.SignatureSize]++ },
		"one signer twice": func(p *wire.Pass) {
			p.Signers[0] = p.Signers[1]
			copy(p.Signatures, admission.Signatures[1])
		},
	} {
		if admits(spoil) {
			t.Errorf("a pass with %s is taken", name)
		}
	}
}
