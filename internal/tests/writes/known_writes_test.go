package writes_test

import (
	"errors"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// An earlier release kept nothing of a cancelled post, and a delete is saved only once it has reached its post's terms.
func TestKnownBugTheDeleteOfAPostThatAnEarlierReleaseCancelledStaysPending(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		Offline(phone, true)
		post := w.Pend(phone, api.Draft{Text: "regret"})
		Must(phone.Cancel(w.Ctx, post.ID))
		w.Kill(phone)
		id, old := Must(posting.ParseID(post.ID)), phone.Disk.Open()
		receipt := Must(cbor.Marshal([]any{api.Cancelled, nil, nil}))
		Must(0, errors.Join(old.Update(func(tx store.Writer) error { return tx.Put(store.Receipts, id[:], receipt) }), old.Close()))
		w.Start(phone)
		Must(phone.Delete(w.Ctx, post.ID, ""))
		Offline(phone, false)
		time.Sleep(3 * time.Minute)
		knownbug.Always(t, func() error {
			if len(Must(phone.Pending(w.Ctx))) > 0 {
				return errors.New("the delete waits for a post that will never come")
			}
			return nil
		})
	})
}
