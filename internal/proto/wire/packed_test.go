package wire_test

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func pageOf(posts int) (page wire.Page, plainBytes int) {
	for _, e := range storedEntries(posts)[1:] {
		page.Records, page.Refs = append(page.Records, e.Record.Raw), append(page.Refs, wire.RefOf(e.Record.ID, e.Record.Sum))
		plainBytes += len(e.Record.Raw) + len(wire.Ref{})
	}
	return page, plainBytes
}

func TestAPageArrivesWholeAndSmaller(t *testing.T) {
	page, plainBytes := pageOf(20)
	// References need not fall, and a record need not be one.
	page.Refs = append(page.Refs, wire.RefOf(posting.LastAt(1<<64-1), posting.Sum{1}), wire.Ref{})
	page.Records = append(page.Records, []byte{7})
	var got wire.Page
	encoded := must(cbor.Marshal(page))
	if err := cbor.Unmarshal(encoded, &got); err != nil || !reflect.DeepEqual(got, page) || len(encoded) > plainBytes*9/10 {
		t.Errorf("%d bytes travel as %d and arrive as %v, %v", plainBytes, len(encoded), got, err)
	}
}

func TestRecordsUnpackToNoMoreThanAMessageHolds(t *testing.T) {
	for name, records := range map[string]wire.Records{
		"long": slices.Repeat(wire.Records{bytes.Repeat([]byte("ab"), 2000)}, 20),
		"many": make(wire.Records, 10_000),
	} {
		if encoded := must(cbor.Marshal(records)); cbor.Unmarshal(encoded, new(wire.Records)) == nil {
			t.Errorf("%s: took all of %d bytes", name, len(encoded))
		}
	}
}

func FuzzPage(f *testing.F) {
	for _, posts := range []int{1, 10} {
		page, _ := pageOf(posts)
		f.Add(must(cbor.Marshal(page)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var page, again wire.Page
		if cbor.Unmarshal(encoded, &page) != nil {
			return
		}
		err := cbor.Unmarshal(must(cbor.Marshal(page)), &again)
		if err != nil || !slices.EqualFunc(page.Records, again.Records, bytes.Equal) || !slices.Equal(page.Refs, again.Refs) {
			t.Errorf("%v came back as %v, %v", page, again, err)
		}
	})
}
