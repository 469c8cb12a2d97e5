package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/store"
)

func TestKnownBugAPostMadeOfflineKeepsAWrongClocksDate(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		phone := w.phone()
		w.save(phone, api.Draft{Text: "storm"})
		w.restartOffline(phone, time.Hour)
		post := w.pend(phone, api.Draft{Text: "storm again"})
		offline(phone, false)
		time.Sleep(3 * time.Minute)
		knownbug.Always(t, func() error {
			if len(must(phone.Pending(w.ctx))) > 0 {
				return fmt.Errorf("a post is dated %v ahead, and still pending", time.Until(post.Time).Round(time.Minute))
			}
			return nil
		})
	})
}

// An earlier release kept nothing of a cancelled post, and a delete is saved only once it has reached its post's terms.
func TestKnownBugTheDeleteOfAPostThatAnEarlierReleaseCancelledStaysPending(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		phone := w.phone()
		offline(phone, true)
		post := w.pend(phone, api.Draft{Text: "regret"})
		must(phone.Cancel(w.ctx, post.ID))
		w.kill(phone)
		id, old := must(posting.ParseID(post.ID)), phone.disk.Open()
		receipt := must(cbor.Marshal([]any{api.Cancelled, nil, nil}))
		must(0, errors.Join(old.Update(func(tx store.Writer) error { return tx.Put(store.Receipts, id[:], receipt) }), old.Close()))
		w.start(phone)
		must(phone.Delete(w.ctx, post.ID, ""))
		offline(phone, false)
		time.Sleep(3 * time.Minute)
		knownbug.Always(t, func() error {
			if len(must(phone.Pending(w.ctx))) > 0 {
				return errors.New("the delete waits for a post that will never come")
			}
			return nil
		})
	})
}
