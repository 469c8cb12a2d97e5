package keyset

import (
	"math/rand/v2"
	"testing"

	"github.com/murmur-search/murmur/internal/data/posting"
)

func renewal(keys []posting.Key) *Change { return Update(label, keys, nil).Renewing(keys) }

func TestARenewalOutlivesAPendingRemoval(t *testing.T) {
	for _, size := range []int{1, PackSize} {
		for steps := range 100 {
			n := newNetwork()
			phone, laptop := &device{network: n, change: Update(label, nil, keysFrom(0, 1))}, &device{network: n}
			laptop.finish(t, Update(label, keysFrom(0, size), nil))
			for i := range steps { // what the phone writes last stays in its outbox
				for _, w := range phone.outbox[:len(phone.outbox)*min(1, (steps-i)/3)] {
					n.land(w)
					phone.outbox = phone.outbox[1:]
				}
				_, _ = phone.advance()
			}
			laptop.finish(t, renewal(keysFrom(0, 1)))
			for _, w := range phone.outbox {
				n.land(w)
			}
			if got := len(laptop.view().Keys()); got != size {
				t.Fatalf("after %d steps of the removal, %d of %d keys are left", steps, got, size)
			}
		}
	}
}

func TestRenewalsLeaveEachKeyInOneOrTwoRecords(t *testing.T) {
	const size = 5 * PackSize
	random, d := rand.New(rand.NewPCG(1, 0)), &device{network: newNetwork()}
	d.finish(t, renewal(keysFrom(0, size)))
	for range 200 {
		first := random.IntN(size)
		d.finish(t, renewal(keysFrom(first, first+1+random.IntN(size-first))))
		records := map[posting.Key]int{}
		for _, r := range d.view() {
			for _, key := range r.Keys() {
				records[key]++
			}
		}
		for _, key := range keysFrom(0, size) {
			if records[key] < 1 || records[key] > 2 {
				t.Fatalf("key %x is in %d records", key[:2], records[key])
			}
		}
	}
}

func TestEachPendingRenewalPostsOnceAndDeletesNothing(t *testing.T) {
	d := &device{network: newNetwork()}
	d.finish(t, renewal(keysFrom(0, 1)))
	for range 3 {
		d.change = renewal(keysFrom(0, 1))
		for ended := false; !ended; {
			ended, _ = d.advance()
		}
	}
	for _, w := range d.outbox {
		if len(d.outbox) != 3 || w.post == nil {
			t.Fatalf("the outbox has %v", d.outbox)
		}
	}
	if len(d.outbox) == 0 {
		t.Error("the outbox is empty")
	}
}

func TestARemovalAfterARenewalBeatsASleepersUnpacking(t *testing.T) {
	n, keys := newNetwork(), keysFrom(0, PackSize)
	phone, laptop := &device{network: n, change: Update(label, nil, keys[:1])}, &device{network: n}
	laptop.finish(t, Update(label, keys, nil))
	_, _ = phone.advance() // it reads the pack, and sleeps
	laptop.finish(t, renewal(keys))
	laptop.finish(t, Update(label, nil, keys[1:2]))
	for len(phone.planned.Posts) > 0 {
		_, _ = phone.advance()
	}
	if phone.finish(t, phone.change); phone.view().Keys()[keys[1]] {
		t.Error("the key is back")
	}
}
