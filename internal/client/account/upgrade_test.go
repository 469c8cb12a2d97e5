package account

import (
	"errors"
	"testing"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
)

func TestAnOldOrderWithoutADateSparesThePostsMadeAfterTheUpgrade(t *testing.T) {
	undated := purgeOrder{Stage: running, Until: endless, Doubt: &olderMoment{Floor: int64(minute(10))}}
	// The fourth release has upgraded this one, and left its Own endless.
	held := purgeOrder{Restored: true, Accepted: int64(minute(20)), Until: minute(10), Own: endless, Spares: endless}
	for _, old := range []purgeOrder{undated, held} {
		disk, post := simdisk.NewDisk().Open(), posting.EarlierCutoffID(old.Author, minute(15), 0)
		err := disk.Update(func(w store.Writer) error {
			if err := errors.Join(old.put(w), w.Put(store.Receipts, post[:], nil), MarkCopied(w)); err != nil {
				return err
			}
			orders, err := ordersIn(w)
			confirmed := givenAnew(40)(orders[0].resumed())
			if got := describe(confirmed); orders[0].Stage != offline || got != "own xx... others xx..." {
				t.Errorf("once confirmed it takes %s", got)
			}
			return err
		})
		if err := errors.Join(err, disk.Close()); err != nil {
			t.Fatal(err)
		}
	}
}

// A store of version 2 or 3 does not say whether an order has reached anybody.
func TestAnOrderOfTheSecondOrThirdReleaseIsHeld(t *testing.T) {
	second := purgeOrder{Until: minute(10), Accepted: int64(minute(10))}
	third := second
	third.Stage, third.Stamped = running, true
	for _, old := range []purgeOrder{second, third} {
		order := old.upgraded(0).resumed()
		if order.Stage != offline || order.Limit != old.Until {
			t.Errorf("%+v becomes %+v", old, order)
		}
	}
}
