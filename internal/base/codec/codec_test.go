package codec

import (
	"bytes"
	"encoding/hex"
	"math"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
)

type pair struct {
	_    struct{} `cbor:",toarray"`
	Key  [4]byte
	Less int8
}

type lenient struct {
	Amount uint8 `cbor:"1,keyasint"`
	Unit   uint8 `cbor:"2,keyasint"`
}

func (l lenient) IsZero() bool { return l.Amount == 0 }

// sample has every shape.
type sample struct {
	Yes     bool              `cbor:"1,keyasint,omitzero"`
	Count   uint32            `cbor:"30,keyasint,omitzero"`
	Offset  int64             `cbor:"3,keyasint,omitzero"`
	Text    string            `cbor:"4,keyasint,omitzero"`
	Bytes   []byte            `cbor:"5,keyasint"`
	Pairs   []pair            `cbor:"6,keyasint,omitzero"`
	Two     [2]uint64         `cbor:"7,keyasint,omitzero"`
	Next    *sample           `cbor:"8,keyasint,omitzero"`
	Addr    netip.AddrPort    `cbor:"9,keyasint,omitzero"`
	Raw     cbor.RawMessage   `cbor:"10,keyasint,omitzero"`
	Lenient lenient           `cbor:"11,keyasint,omitzero"`
	Map     map[string]uint16 `cbor:"12,keyasint,omitzero"`
	Named   struct{ A int }   `cbor:"13,keyasint,omitzero"`
	When    time.Time         `cbor:"14,keyasint,omitzero"`
	Local   int               `cbor:"-"`
}

var samples = []sample{
	{},
	{Bytes: []byte{}, Pairs: []pair{}, Next: &sample{}, Offset: math.MinInt64, Count: 23},
	{Offset: math.MaxInt64, Count: 256, Two: [2]uint64{24, math.MaxUint16 + 1}},
	{
		Yes: true, Count: math.MaxUint32, Offset: -25, Text: "Zürich", Bytes: make([]byte, 300), Pairs: []pair{{Key: [4]byte{1, 2, 3, 4}, Less: -128}, {Less: 127}},
		Two: [2]uint64{0, math.MaxUint64}, Next: &sample{Yes: true}, Addr: netip.MustParseAddrPort("10.0.0.1:7000"), Raw: cbor.RawMessage{0x81, 0x01},
		Lenient: lenient{Amount: 1}, Map: map[string]uint16{"a": 1}, Named: struct{ A int }{2}, When: time.Unix(1e9, 1).UTC(),
	},
}

func TestValuesHaveTheLibrarysBytesAndComeBackWhole(t *testing.T) {
	for i, s := range samples {
		want := must(foreignEncoding.Marshal(s))
		for _, v := range []any{s, &s, new(any(s))} {
			if got, err := Marshal(v); err != nil || !bytes.Equal(got, want) {
				t.Errorf("sample %d as %T: got %x, %v; want %x", i, v, got, err, want)
			}
		}
		var back sample
		err := Unmarshal(want, &back)
		if clear(want); err != nil || !reflect.DeepEqual(back, s) {
			t.Errorf("sample %d comes back as %+v, %v", i, back, err)
		}
	}
	if got := must(Marshal(sample{Lenient: lenient{Unit: 1}, Local: 1})); !bytes.Equal(got, must(Marshal(sample{}))) {
		t.Errorf("fields that should be left out gave %x", got)
	}
}

func TestUnknownFieldsAreSkipped(t *testing.T) {
	var got sample
	if err := Unmarshal(must(hex.DecodeString("a31863a10182f9000040"+"01f5"+"1864626869")), &got); err != nil || !got.Yes {
		t.Errorf("got %+v, %v", got, err)
	}
}

var malformed = map[string]string{
	"nothing":               "",
	"bytes after the end":   "a000",
	"a field twice":         "a201f501f5",
	"a key that is no int":  "a16161f5",
	"a huge key":            "a11b800000000000000000",
	"the wrong type":        "a10101",
	"an overflow":           "a1181e1b0000000100000000",
	"a negative count":      "a1181e20",
	"too negative":          "a1033b8000000000000000",
	"bad UTF-8":             "a10461ff",
	"a short key":           "a10681824301020300",
	"a long key":            "a106818245010203040500",
	"a short tuple":         "a10681814401020304",
	"a huge list":           "a1069b7fffffffffffffff",
	"a huge string":         "a1055bffffffffffffffff",
	"too many elements":     "a106994001" + strings.Repeat("f6", maxElements+1),
	"no fixed length":       "a1069fff",
	"a tag":                 "a103c101",
	"a bad address":         "a1094101",
	"deep nesting":          strings.Repeat("a108", maxDepth) + "a0",
	"deep nesting, skipped": "a11863" + strings.Repeat("81", maxDepth) + "00",
}

func TestMalformedInputIsRefused(t *testing.T) {
	for name, input := range malformed {
		if err := Unmarshal(must(hex.DecodeString(input)), new(sample)); err == nil {
			t.Errorf("%s is accepted", name)
		}
	}
	whole := must(Marshal(samples[len(samples)-1]))
	for cut := range whole {
		if Unmarshal(whole[:cut], new(sample)) == nil {
			t.Errorf("the first %d bytes are accepted", cut)
		}
	}
}

// Whatever is accepted means the same to the library.
func FuzzAgainstTheLibrary(f *testing.F) {
	for _, s := range samples {
		f.Add(must(Marshal(s)))
	}
	for _, input := range malformed {
		f.Add(must(hex.DecodeString(input)))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var ours, theirs sample
		if Unmarshal(input, &ours) != nil {
			return
		}
		if err := cbor.Unmarshal(input, &theirs); err != nil || !reflect.DeepEqual(ours, theirs) {
			t.Fatalf("got %+v, and the library %+v, %v", ours, theirs, err)
		}
		ours.Map, ours.Next, ours.When = nil, nil, time.Time{} // a map has no order, and not every time can be written
		if got, want := must(Marshal(ours)), must(foreignEncoding.Marshal(ours)); !bytes.Equal(got, want) {
			t.Fatalf("wrote %x, and the library %x", got, want)
		}
	})
}

func BenchmarkRoundTrip(b *testing.B) {
	s := sample{Yes: true, Count: 7, Bytes: make([]byte, 100), Pairs: make([]pair, 7), Next: &sample{Offset: 1 << 40}}
	b.Run("codec", func(b *testing.B) {
		for b.Loop() {
			_ = Unmarshal(must(Marshal(&s)), new(sample))
		}
	})
	b.Run("library", func(b *testing.B) {
		for b.Loop() {
			_ = foreignDecoding.Unmarshal(must(foreignEncoding.Marshal(&s)), new(sample))
		}
	})
}

func TestAMessageTakesMemoryInProportionToItsSize(t *testing.T) {
	type large struct {
		Bytes [700]byte `cbor:"1,keyasint,omitzero"`
	}
	for _, oneByte := range []string{"f6", "a0"} { // null, and a struct with no field set
		list := must(hex.DecodeString("994000" + strings.Repeat(oneByte, maxElements)))
		var values []large
		if err := Unmarshal(list, &values); err == nil || len(values) > 0 {
			t.Errorf("%d bytes of %s make %d large values: %v", len(list), oneByte, len(values), err)
		}
	}
	var pointers []*large
	if err := Unmarshal(must(hex.DecodeString("994000"+strings.Repeat("a0", maxElements))), &pointers); err == nil {
		t.Error("a list of pointers to large values is accepted")
	}
}
