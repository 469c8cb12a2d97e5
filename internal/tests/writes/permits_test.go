package writes_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const permitRate = 8

// hoarder is a peer that keeps an app's writes, to spend its slots with them later.
type hoarder struct {
	api.Peer
	kept []api.Prepared
}

func (h *hoarder) Submit(_ context.Context, signed api.Prepared) (api.Outcome, error) {
	h.kept = append(h.kept, signed)
	return api.Outcome{Post: &api.Receipt{}}, nil
}

func appOn(peer api.Peer) api.Peer {
	return Must(api.WithSigner(peer, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))))
}

// afterAnOldPermitsBurst runs a test in the period in which a permit of a month ago has taken all that it can.
func afterAnOldPermitsBurst(t *testing.T, test func(t *testing.T, w *World)) {
	afterOldWrites(t, permitRate, test)
}

// afterOldWrites is the same for any number of writes. The peer takes one period's worth in each.
func afterOldWrites(t *testing.T, writes int, test func(t *testing.T, w *World)) {
	InWorld(t, 0, permitRate, func(t *testing.T, w *World) {
		c := &Calendar{World: w}
		w.Tune = c.SetClock
		w.Grow(5)
		old := &hoarder{Peer: w.Peers[0]}
		for i := range writes {
			Must(appOn(old).Publish(w.Ctx, api.Draft{Text: fmt.Sprint("ferry ", i)}))
		}
		c.SuspendFor(30 * 24 * time.Hour)
		w.Settle()
		time.Sleep(5 * time.Minute)
		period := w.Peers[0].Rules().Period
		time.Sleep(time.Until(wire.PeriodEnd(wire.PeriodAt(time.Now(), period), period)) + time.Second)
		for _, signed := range old.kept[:permitRate] {
			Must(old.Peer.Submit(w.Ctx, signed))
		}
		for i, signed := range old.kept[permitRate:] {
			later := time.AfterFunc(time.Duration(i/permitRate+1)*period, func() { _, _ = old.Peer.Submit(w.Ctx, signed) })
			defer later.Stop()
		}
		test(t, w)
	})
}

func TestALapsedPermitKeepsNoPostOutAndStrandsNone(t *testing.T) {
	afterAnOldPermitsBurst(t, func(t *testing.T, w *World) {
		for i := range permitRate / 2 {
			if receipt, err := appOn(w.Peers[1]).Publish(w.Ctx, api.Draft{Text: "tide"}); receipt.State != api.Saved {
				t.Fatalf("the app's post %d elsewhere is %q: %v", i, receipt.State, err)
			}
		}
		time.Sleep(3 * time.Minute)
		if found := Must(w.Peers[2].Search(w.Ctx, api.Request{Query: "ferry"})).Results; len(found) != permitRate {
			t.Errorf("%d of the old writes are saved", len(found))
		}
	})
}

func TestAnAppThatWritesAgainRenewsItsPermitAndKeepsItsIDs(t *testing.T) {
	afterAnOldPermitsBurst(t, func(t *testing.T, w *World) {
		time.Sleep(3 * time.Minute)
		app := appOn(w.Peers[0])
		first := Must(app.Search(w.Ctx, api.Request{Query: "ferry"})).Results[0]
		for i := range permitRate {
			if receipt, err := app.Publish(w.Ctx, api.Draft{Text: "tide"}); receipt.State != api.Saved {
				t.Fatalf("post %d is %q: %v", i, receipt.State, err)
			}
		}
		if again := Must(app.Publish(w.Ctx, api.Draft{Text: first.Text, Time: first.Time})); again.ID != first.ID {
			t.Error("the same draft has made another post")
		}
	})
}

func TestWritesThatWaitUnderALapsedPermitLeaveTheOtherSlotsFree(t *testing.T) {
	afterAnOldPermitsBurst(t, func(t *testing.T, w *World) {
		w.Kill(w.Peers[0])
		w.Start(w.Peers[0])
		time.Sleep(25 * time.Second)
		Must(appOn(w.Peers[0]).Publish(w.Ctx, api.Draft{Text: "ferry"}))
		time.Sleep(15 * time.Second)
		if found := Must(w.Peers[2].Search(w.Ctx, api.Request{Query: "ferry"})).Results; len(found) != permitRate {
			t.Errorf("with a new permit, %d posts are saved in the period", len(found))
		}
	})
}

// The holder of the old permit has writes enough to claim slots in every period.
func TestALapsedPermitTakesNoSlotFromAnAuthorWhoIsWriting(t *testing.T) {
	afterOldWrites(t, 4*permitRate, func(t *testing.T, w *World) {
		app, period := appOn(w.Peers[1]), w.Peers[0].Rules().Period
		Must(app.Publish(w.Ctx, api.Draft{Text: "tide"}))
		for range 2 {
			time.Sleep(time.Until(wire.PeriodEnd(wire.PeriodAt(time.Now(), period), period)) + period/2)
			for i := range permitRate {
				if receipt, err := app.Publish(w.Ctx, api.Draft{Text: "tide"}); receipt.State != api.Saved {
					t.Fatalf("the app's post %d is %q: %v", i, receipt.State, err)
				}
			}
		}
	})
}
