package writes_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestKnownBugAnEditLeavesAPostWithThePersonWhomItNoLongerNames(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone, anne := w.Phone(), w.Phone()
		key := Must(anne.SetProfile(w.Ctx, api.ProfileDraft{Username: "anne"})).Key
		post := w.Save(phone, api.Draft{Text: "lunch, @anne?", Labels: []string{"to:" + key}})
		correct(w, phone, post, "lunch, @annie?", api.Saved)
		time.Sleep(Due)
		knownbug.Always(t, func() error {
			if len(w.FindAll(anne, "to:me", 1)) > 0 {
				return errors.New("the post is still addressed to her")
			}
			return nil
		})
	})
}

func TestKnownBugADeviceKeepsATextThatWasDeletedElsewhereUntilItsRecheck(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		post := w.Save(phone, api.Draft{Text: "my regret"})
		time.Sleep(2 * time.Minute)
		Must(laptop.Delete(w.Ctx, post.ID, ""))
		time.Sleep(2 * time.Minute)
		knownbug.Always(t, func() error {
			return phone.Disk.Snapshot().Open().View(func(tx store.Reader) error {
				for _, receipt := range store.Under(tx, store.Receipts, nil) {
					if bytes.Contains(receipt, []byte("regret")) {
						return errors.New("the phone still has the text")
					}
				}
				return nil
			})
		})
	})
}
