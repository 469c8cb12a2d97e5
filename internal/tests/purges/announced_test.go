package purges_test

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/keyset"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// saveEbbs gives a purge enough to delete that it can be stopped before it reaches anything older.
func saveEbbs(w *World, by *Peer) {
	for range 40 {
		w.Save(by, api.Draft{Text: "ebb"})
	}
}

// mutedPack is an identity with two devices, whose public list of mutes is one pack.
type mutedPack struct {
	*World
	phone, laptop *Peer
}

func packedKey(i int) string { return fmt.Sprintf("%064x", i+1) }

// withMutedPack runs a test after the phone has begun a purge and cancelled it, or has not.
func withMutedPack(t *testing.T, purges bool, test func(mutedPack)) {
	InWorld(t, 6, 1000, func(t *testing.T, w *World) {
		m := mutedPack{World: w, phone: w.Phone()}
		m.laptop = w.LaptopOf(m.phone)
		for i := range keyset.PackSize {
			Must(0, errors.Join(m.phone.SetMuted(w.Ctx, packedKey(i), true), m.laptop.SetMuted(w.Ctx, packedKey(i), true)))
		}
		Must(m.phone.PublishMutes(w.Ctx, "", true))
		if saveEbbs(w, m.phone); purges {
			Must(m.phone.Cancel(w.Ctx, awaitFirstDelete(w, m.phone)))
		}
		if time.Sleep(time.Minute); m.readable() != keyset.PackSize {
			t.Fatal("the purge has reached the list")
		}
		test(m)
	})
}

// readable counts the keys that a stranger finds in the list's records.
func (m mutedPack) readable() (keys int) {
	owner := Must(m.phone.Identities(m.Ctx))[0].Key
	for _, record := range Must(api.ReadSet(m.Ctx, m.Peers[1].Search, owner, api.MuteListLabel, 1000)) {
		keys += len(record.Keys())
	}
	return keys
}

func (m mutedPack) unmuteOn(by *Peer) error {
	Must(0, by.SetMuted(m.Ctx, packedKey(0), false))
	receipt, err := by.PublishMutes(m.Ctx, "", true)
	if time.Sleep(time.Minute); err == nil && m.readable() != keyset.PackSize-1 {
		return fmt.Errorf("the unmute is %s, and the list's records have %d keys", receipt.State, m.readable())
	}
	return err
}

var changesOfAPack = map[string]func(mutedPack) error{
	"an unmute":                   func(m mutedPack) error { return m.unmuteOn(m.phone) },
	"an unmute on another device": func(m mutedPack) error { return m.unmuteOn(m.laptop) },
}

func TestAListOfMutesCanBeChangedWhereNoPurgeHasBegun(t *testing.T) {
	for name, change := range changesOfAPack {
		t.Run(name, func(t *testing.T) { withMutedPack(t, false, func(m mutedPack) { Must(0, change(m)) }) })
	}
}

func TestAListOfMutesCanBeChangedAfterACancelledPurge(t *testing.T) {
	for name, change := range changesOfAPack {
		t.Run(name, func(t *testing.T) {
			withMutedPack(t, true, func(m mutedPack) { Must(0, change(m)) })
		})
	}
}

// importWhileAPurgeIsOffline has a phone begin a purge while some of its shard's replicas are away, and lose its link.
// The replicas return, and a laptop imports a post before the phone does.
func importWhileAPurgeIsOffline(w *World, away int) error {
	members := slices.Clone(w.Peers)
	phone := w.Phone()
	laptop := w.LaptopOf(phone)
	sortFromHomeOf(Must(posting.ParseKey(Must(phone.Identities(w.Ctx))[0].Key)), members)
	saveEbbs(w, phone)
	time.Sleep(time.Minute)
	heal := w.CutOff(members[:away])
	time.Sleep(2 * time.Minute)
	awaitFirstDelete(w, phone)
	Offline(phone, true)
	heal()
	time.Sleep(2 * time.Minute)
	w.Save(laptop, api.Draft{Text: "tide", Time: time.Unix(1000, 0)})
	Offline(phone, false)
	if time.Sleep(2 * time.Minute); len(w.FindAll(laptop, "tide", 1)) == 0 {
		return errors.New("a purge has deleted a post that was saved minutes after it began")
	}
	return nil
}

func TestAPurgeThatBeganWithTwoReplicasAwaySparesALaterImport(t *testing.T) {
	Long(t)
	InWorld(t, 12, 100, func(_ *testing.T, w *World) { Must(0, importWhileAPurgeIsOffline(w, 2)) })
}

func TestAPurgeThatBeganUnderAFlagSparesALaterImport(t *testing.T) {
	Long(t)
	InWorld(t, 12, 100, func(_ *testing.T, w *World) { Must(0, importWhileAPurgeIsOffline(w, 3)) })
}

// importTwice has a draft pending on an offline laptop while a phone imports it too.
func importTwice(w *World, purges bool) error {
	phone := w.Phone()
	laptop, draft := w.LaptopOf(phone), api.Draft{Text: "tide", Time: time.Unix(1000, 0)}
	Offline(laptop, true)
	w.Pend(laptop, draft)
	if saveEbbs(w, phone); purges {
		Must(phone.Cancel(w.Ctx, awaitFirstDelete(w, phone)))
	}
	w.Save(phone, draft)
	Offline(laptop, false)
	w.Drain(laptop)
	if time.Sleep(Due); len(w.FindAll(laptop, "tide", 5)) != 1 {
		return errors.New("one draft has made two posts")
	}
	return nil
}

func TestADraftThatIsPendingOnOneDeviceAndImportedOnAnotherMakesOnePost(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) { Must(0, importTwice(w, false)) })
}

// The phone signs it in the cancelled purge's epoch, and the laptop has signed it in none.
func TestACancelledPurgeDoublesNoDraftThatIsPendingElsewhere(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) { Must(0, importTwice(w, true)) })
}

// importAnAppsDraftTwice has one gateway prepare both, and returns another, which is offline and has the first pending.
func importAnAppsDraftTwice(w *World) (second *Peer, pending string) {
	phone, first, second := w.Phone(), w.Phone(), w.Phone()
	Must(phone.CreateIdentity(w.Ctx, api.DefaultIdentity, node.SecretOf(AppSecret)))
	Must(App(second).Publish(w.Ctx, api.Draft{Text: "ebb"})) // for its permit
	draft := api.Draft{Text: "tide", Time: time.Unix(1000, 0)}
	prepared := Must(first.Prepare(w.Ctx, api.Write{Key: hex.EncodeToString(AppKey), Post: &draft}))
	for _, message := range prepared.Messages {
		prepared.Signatures = append(prepared.Signatures, ed25519.Sign(AppSecret, message))
	}
	Offline(second, true)
	pending = Must(second.Submit(w.Ctx, prepared)).Post.ID
	saveEbbs(w, phone)
	Must(phone.Cancel(w.Ctx, awaitFirstDelete(w, phone)))
	Must(App(first).Publish(w.Ctx, draft))
	return second, pending
}

func TestACancelledPurgeDoublesNoAppsDraftThatIsPendingElsewhere(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		second, _ := importAnAppsDraftTwice(w)
		Offline(second, false)
		if time.Sleep(time.Minute); len(w.FindAll(w.Peers[0], "tide", 5)) != 1 {
			t.Error("one draft has made two posts")
		}
	})
}

func TestKnownBugTheDeleteOfAnAppsPendingDraftMissesItsTwin(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		second, pending := importAnAppsDraftTwice(w)
		Must(App(second).Delete(w.Ctx, pending, ""))
		Offline(second, false)
		w.Drain(second)
		knownbug.Always(t, func() error {
			if time.Sleep(Due); len(w.FindAll(second, "tide", 5)) > 0 {
				return errors.New("the delete is saved, and the same draft shows")
			}
			return nil
		})
	})
}
