package wire_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func storedEntries(n int) (entries []shard.Entry) {
	home := shard.Word("storm").Shard
	h := shard.Handover{Range: shard.RangeAt(0, 1)}
	entries = append(entries, shard.Entry{Shard: home, Handover: h})
	for i := range n {
		post := must(author.Post(epoch, fmt.Sprint("the storm is expected to reach the coast by nightfall, says report number ", i)))
		entries = append(entries, shard.Entry{Shard: home, Record: post}, shard.Entry{Shard: home.Child(h, post.ID.Order()), Record: must(author.Tombstone(post.ID))})
	}
	return entries
}

func TestAbridgedEntriesArriveWholeAndSmaller(t *testing.T) {
	for _, n := range []int{1, 30} {
		var sent, got wire.Stock
		entries, stored := storedEntries(n), 0
		for _, e := range entries {
			key, value := e.Encode()
			sent, stored = append(sent, wire.Abridge(key, value)), stored+len(key)+len(value)
		}
		encoded := must(cbor.Marshal(sent))
		if err := cbor.Unmarshal(encoded, &got); err != nil || len(got) != len(entries) || len(encoded) >= stored {
			t.Fatalf("%d entries of %d bytes arrive as %d in %d bytes, %v", len(entries), stored, len(got), len(encoded), err)
		}
		for i, e := range entries {
			arrived := must(got[i].Entry())
			key, value := e.Encode()
			if gotKey, gotValue := arrived.Encode(); gotKey != key || !bytes.Equal(gotValue, value) {
				t.Fatalf("entry %d has changed on its way", i)
			}
		}
	}
}

func TestAStockInflatesToNoMoreThanAReplyHolds(t *testing.T) {
	bomb := wire.Stock{{Value: make([]byte, 2*wire.MaxFetchBytes)}}
	if cbor.Unmarshal(must(cbor.Marshal(bomb)), new(wire.Stock)) == nil {
		t.Error("took twice as much")
	}
}

func TestAStockCannotRepeatOneNamingWithoutEnd(t *testing.T) {
	run := []any{[]byte{1}, make([]byte, 1000), 1000}
	err := cbor.Unmarshal(must(cbor.Marshal([]any{[]any{run}, make(wire.Records, 1000)})), new(wire.Stock))
	if err == nil || !strings.Contains(err.Error(), "out of bounds") {
		t.Errorf("two kilobytes made a megabyte: %v", err)
	}
}

func FuzzStock(f *testing.F) {
	var seed wire.Stock
	for _, e := range storedEntries(30) {
		seed = append(seed, wire.Abridge(e.Encode()))
	}
	f.Add(must(cbor.Marshal(seed)))
	f.Add(must(cbor.Marshal(seed[:3])))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var stock wire.Stock
		_ = cbor.Unmarshal(encoded, &stock)
		for _, stocked := range stock {
			if e, err := stocked.Entry(); err == nil {
				if key := e.Key(); !bytes.Equal(key[:8], stocked.Key[:8]) {
					t.Fatalf("an entry at %x decodes as one at %x", stocked.Key[:8], key[:8])
				}
			}
		}
	})
}
