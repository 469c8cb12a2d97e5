package publish

import (
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
)

func TestAnEarlierReleasesPendingPartOfAListIsHeldUntilItIsConfirmed(t *testing.T) {
	signer := alice.AsBeforeFormatFour().WithLabels([]string{posting.MutesLabel}).WithPayload(make([]byte, 32))
	held, _, err := decodeTask(must(cbor.Marshal(map[int]any{1: must(signer.Post(noon, "")).Raw})))
	if err != nil || held.Caution.hold() != api.ByCopy {
		t.Fatalf("it is held by %q: %v", held.Caution.hold(), err)
	}
	disk, key := simdisk.NewDisk().Open(), []byte("key")
	defer disk.Close()
	held.Caution = held.Caution.confirmed(0, false)
	must(0, disk.Update(func(w store.Writer) error { return held.put(w, key) }))
	if again, _, err := decodeTask(must(store.Get(disk, store.Outbox, key))); err != nil || again.Caution.hold() != "" {
		t.Errorf("once confirmed it is held by %q: %v", again.Caution.hold(), err)
	}
}
