package posting

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/text"
)

var (
	testNetwork = [16]byte([]byte("murmur test net."))
	noon        = time.Date(2026, 1, 2, 12, 0, 0, 0, time.UTC)
	alice, bob  = signerOf(1), signerOf(2)
)

func signerOf(seed byte) Signer {
	return Signer{Network: testNetwork, Secret: ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// samples returns one record of each kind.
func samples() []*Record {
	post := must(alice.AsBeforeFormatFour().Post(noon, "A #storm over Zürich"))
	return []*Record{
		post,
		must(alice.Tombstone(post.ID)),
		must(alice.UsernameOnly().Profile(7, "Alice", "Alice A.", "Watches clouds.")),
		must(alice.Claim(Slot{Period: 29455920, Number: 3}, post.Sum)),
	}
}

// Stores and other peers hold these bytes. A change needs a new format number, and a reader for both.
func TestFormatOneStaysAsItIs(t *testing.T) {
	var got strings.Builder
	for _, r := range samples() {
		fmt.Fprintf(&got, "kind   %#x\nid     %s\nsum    %x\nsigned %x\nrecord %x\n\n", r.Kind, r.ID, r.Sum, r.Signed(testNetwork), r.Raw)
	}
	pinned := string(must(os.ReadFile("testdata/records.txt")))
	if got.String() != pinned {
		t.Fatalf("the records differ from testdata/records.txt:\n%s", &got)
	}
	for i, rest := range strings.Split(pinned, "record ")[1:] {
		r, err := verifierAt(noon).Open(must(hex.DecodeString(strings.Fields(rest)[0])))
		if err != nil || !reflect.DeepEqual(r, samples()[i]) {
			t.Errorf("record %d opens as %+v, %v", i, r, err)
		}
	}
}

func TestAnyEd25519LibraryCanCheckAResult(t *testing.T) {
	for _, r := range samples() {
		signed := r.Signed(testNetwork)
		if !ed25519.Verify(r.Author[:], signed, r.Signature()) {
			t.Errorf("kind %#x: the standard library refuses the signature", r.Kind)
		}
		if !bytes.Contains(signed, []byte(r.Text)) || !bytes.Contains(signed, []byte(r.Username)) {
			t.Errorf("kind %#x: the signed bytes lack the text or username", r.Kind)
		}
	}
}

func TestTheSameDraftIsTheSamePost(t *testing.T) {
	post := must(alice.Post(noon, "storm"))
	if again := must(alice.Post(noon.Local().Add(time.Nanosecond), "storm")); !bytes.Equal(again.Raw, post.Raw) {
		t.Error("signing a draft again gave another post")
	}
	if other := must(alice.Post(noon, "calm")); other.ID == post.ID {
		t.Error("two posts of one moment share an ID")
	}
	salt := func(r *Record) []byte { return r.Raw[headerSize+2+8:][:8] }
	if bytes.Equal(salt(must(bob.Post(noon, "storm"))), salt(post)) {
		t.Error("anyone can compute the salt")
	}
}

func TestFieldsMayReachTheirLimitsAndNoFurther(t *testing.T) {
	wide := func(n int) string { return strings.Repeat("𠀀", n) }
	for name, sign := range map[string]func(over int) (*Record, error){
		"text":         func(over int) (*Record, error) { return alice.Post(noon, wide(text.MaxPostChars+over)) },
		"username":     func(over int) (*Record, error) { return alice.Profile(1, wide(text.MaxUsernameChars+over), "", "") },
		"display name": func(over int) (*Record, error) { return alice.Profile(1, "a", wide(MaxDisplayNameChars+over), "") },
		"bio":          func(over int) (*Record, error) { return alice.Profile(1, "a", "", wide(MaxBioChars+over)) },
		"version":      func(over int) (*Record, error) { return alice.Profile(MaxVersion+uint64(over), "a", "", "") },
	} {
		if _, err := sign(0); err != nil {
			t.Errorf("%s at its limit: %v", name, err)
		}
		if _, err := sign(1); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s past its limit: %v", name, err)
		}
	}
}

func TestWellSignedNonsenseIsMalformed(t *testing.T) {
	post := must(alice.AsBeforeFormatFour().Post(noon, "storm"))
	stamp := string(post.Raw[headerSize:][:16])
	for name, c := range map[string]struct {
		kind Kind
		body string
	}{
		"blank post":            {Post, stamp + " \n"},
		"invalid UTF-8":         {Post, stamp + "storm\xff"},
		"negative time":         {Post, "\x80" + stamp[1:] + "storm"},
		"later format":          {Post + 0x20, stamp + "storm"},
		"overlong tombstone":    {Tombstone, string(post.ID[:]) + "x"},
		"overlong claim":        {Claim, strings.Repeat("x", 29)},
		"field past the end":    {Profile, "\x00\x00\x00\x00\x00\x00\x00\x01\x00\x09alice"},
		"a bio with no name":    {Profile, "\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x00bio"},
		"a card that is signed": {Card, ""},
	} {
		if _, err := alice.sign(c.kind, nil, []byte(c.body)); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestVersionsMergeAlikeInAnyOrder(t *testing.T) {
	post := must(alice.Post(noon, "storm"))
	tombstone := must(alice.Tombstone(post.ID))
	rivals := []*Record{must(alice.Profile(3, "ann", "", "")), must(alice.Profile(3, "amy", "", ""))}
	higherSum := slices.MaxFunc(rivals, func(a, b *Record) int { return bytes.Compare(a.Sum[:], b.Sum[:]) })
	records := append(rivals, post, tombstone, must(alice.Profile(1, "al", "", "")), must(alice.Profile(2, "ali", "", "")))
	want := map[ID]*Record{post.ID: tombstone, ID(alice.Key()): higherSum}

	rng := rand.New(rand.NewPCG(1, 1))
	for round := range 500 {
		arrivals := slices.Clone(records)
		for range rng.IntN(10) {
			arrivals = append(arrivals, records[rng.IntN(len(records))])
		}
		rng.Shuffle(len(arrivals), reflect.Swapper(arrivals))
		held := map[ID]*Record{}
		for _, r := range arrivals {
			if held[r.ID] == nil || r.Supersedes(held[r.ID]) {
				held[r.ID] = r
			}
		}
		if !reflect.DeepEqual(held, want) {
			t.Fatalf("round %d ended with %v", round, held)
		}
	}
	for _, r := range records {
		if r.Supersedes(must(Parse(r.Unsigned()))) {
			t.Errorf("a record of kind %#x supersedes itself under another signature", r.Kind)
		}
	}
}

func TestIDsOrderByTimeAndBindTheAuthor(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	for range 200 {
		at := time.UnixMicro(rng.Int64N(noon.UnixMicro()))
		earlier, later := must(alice.Post(at, "storm")).ID, must(bob.Post(at.Add(time.Microsecond), "storm")).ID
		if earlier.Compare(later) >= 0 || !earlier.Time().Equal(at) || !earlier.By(alice.Key()) || earlier.By(bob.Key()) {
			t.Fatalf("at %v: IDs %v and %v", at, earlier, later)
		}
		if s := earlier.String(); s[0] == '-' || must(ParseID(s)) != earlier {
			t.Fatalf("%q does not serve as a command's argument", s)
		}
	}
}

func TestIDsStepAcrossOrders(t *testing.T) {
	for _, order := range []uint64{0, 0xff, 0xffff, OrderAt(noon), math.MaxUint64 - 1} {
		if below, ok := FirstAt(order + 1).Previous(); !ok || below != LastAt(order) || below.Next() != FirstAt(order+1) {
			t.Errorf("order %d does not touch the next", order)
		}
	}
	if _, ok := (ID{}).Previous(); ok {
		t.Error("there is an ID below zero")
	}
}

func TestClaimsOnOneSlotLieTogether(t *testing.T) {
	slot, sum := Slot{Period: 9, Number: 255}, Sum(bytes.Repeat([]byte{0xff}, len(Sum{})))
	claim := must(alice.Claim(slot, sum))
	if gotSlot, gotSum := claim.ID.Slot(), claim.ID.Claimant(); gotSlot != slot || gotSum != sum {
		t.Errorf("the claim reads as %v, %x", gotSlot, gotSum)
	}
	if claim.ID.Compare(SlotID(Slot{Period: 9, Number: 256}, Sum{})) >= 0 {
		t.Error("a claim sorts among those of the next slot")
	}
}

func FuzzParse(f *testing.F) {
	genuine := slices.Concat(samples(), formatTwoSamples(), formatFourPosts())
	for _, r := range genuine {
		f.Add(r.Raw)
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		r, err := Parse(raw)
		if err != nil {
			if !errors.Is(err, ErrMalformed) {
				t.Fatalf("unexpected kind of error: %v", err)
			}
			return
		}
		if !bytes.Equal(r.Raw, raw) || (r.Kind == Post || r.Kind == Tombstone) && !r.ID.By(r.Author) {
			t.Fatalf("parsed as %+v", r)
		}
		if verifierAt(noon).Verify(r) == nil && !slices.ContainsFunc(genuine, func(g *Record) bool { return bytes.Equal(g.Raw, raw) }) {
			t.Fatalf("accepted %+v, which nobody signed", r)
		}
	})
}

func FuzzParseIDAndKey(f *testing.F) {
	f.Add(samples()[0].ID.String())
	f.Add(alice.Key().String())
	f.Fuzz(func(t *testing.T, s string) {
		// Base64 skips line ends, and hex has two cases.
		if id, err := ParseID(s); err == nil && id.String() != strings.NewReplacer("\r", "", "\n", "").Replace(s) {
			t.Errorf("%q is a second spelling of %v", s, id)
		}
		if key, err := ParseKey(s); err == nil && key.String() != strings.ToLower(s) {
			t.Errorf("%q is a second spelling of %v", s, key)
		}
	})
}
