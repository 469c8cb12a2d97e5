package writes_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// rivalEdits are two devices' offline edits of a post, a minute apart, which the phone's clock puts in reverse.
type rivalEdits struct {
	*World
	phone, laptop *Peer
	ahead         atomic.Int64
}

func editOnBoth(w *World, ahead time.Duration, laptopStartsOffline bool) *rivalEdits {
	r := &rivalEdits{World: w, phone: w.Phone()}
	r.laptop = w.LaptopOf(r.phone)
	post := w.Save(r.phone, api.Draft{Text: "ferry nine"})
	correct(w, r.laptop, post, "ferry ten", api.Saved)
	correct(w, r.phone, post, "ferry eleven", api.Saved)
	time.Sleep(time.Minute)
	if Offline(r.laptop, true); laptopStartsOffline {
		w.RestartOffline(r.laptop, 0)
	}
	r.ahead.Store(int64(ahead))
	r.restartPhone()
	first, second := r.phone, r.laptop
	if ahead < 0 {
		first, second = second, first
	}
	for _, text := range []string{"ferry early", "ferry earlier"} {
		correct(w, first, post, text, api.Pending)
	}
	time.Sleep(time.Minute)
	for _, text := range []string{"ferry one", "ferry two", "ferry later"} {
		correct(w, second, post, text, api.Pending)
	}
	return r
}

func (r *rivalEdits) restartPhone() {
	Offline(r.phone, true)
	r.Tune = func(cfg *node.Config) {
		cfg.ClientOnly, cfg.Wall = true, func() time.Time { return time.Now().Add(time.Duration(r.ahead.Load())) }
	}
	r.Restart(r.phone)
}

// arrive brings the devices online in turn, and returns the post's text and the phone's pending writes.
func (r *rivalEdits) arrive(phoneFirst bool) (string, []api.PendingWrite) {
	order := []*Peer{r.laptop, r.phone}
	if phoneFirst {
		order = []*Peer{r.phone, r.laptop}
	}
	for _, device := range order {
		Offline(device, false)
		time.Sleep(3 * time.Minute)
	}
	return Must(r.Peers[0].Search(r.Ctx, api.Request{Query: "ferry"})).Results[0].Text, Must(r.phone.Pending(r.Ctx))
}

func eachClockAndOrder(t *testing.T, test func(t *testing.T, w *World, ahead time.Duration, phoneFirst bool)) {
	for _, ahead := range []time.Duration{-time.Hour, 2 * time.Minute} {
		bothWays(t, fmt.Sprint(ahead, ",phoneFirst"), func(t *testing.T, w *World, phoneFirst bool) {
			test(t, w, ahead, phoneFirst)
		})
	}
}

func TestTheLaterEditOfAPostWinsWhateverTheClockAndOrder(t *testing.T) {
	for _, laptopStartsOffline := range []bool{false, true} {
		eachClockAndOrder(t, func(_ *testing.T, w *World, ahead time.Duration, phoneFirst bool) {
			r := editOnBoth(w, ahead, laptopStartsOffline)
			r.arrive(phoneFirst)
			w.ExpectListed(r.phone)
			w.ExpectListed(r.laptop)
			expectTexts(w, map[string]string{
				"ferry": "ferry later", "later": "ferry later", "early": "", "earlier": "", "one": "", "two": "", "eleven": "",
			})
		})
	}
}

func TestAnEditOfAPostThatCannotBeDatedIsHeld(t *testing.T) {
	eachClockAndOrder(t, func(t *testing.T, w *World, ahead time.Duration, phoneFirst bool) {
		r := editOnBoth(w, ahead, false)
		r.restartPhone()
		want := map[bool]string{true: "ferry earlier", false: "ferry later"}[ahead < 0] // the laptop's
		if text, pending := r.arrive(phoneFirst); text != want || len(pending) == 0 || pending[0].Held != api.ByVersion {
			t.Errorf("the post says %q, and pending are %+v", text, pending)
		}
	})
}

func TestAnEditOfAPostLosesNothingByAClockThatIsPutRight(t *testing.T) {
	eachClockAndOrder(t, func(t *testing.T, w *World, ahead time.Duration, phoneFirst bool) {
		r := editOnBoth(w, ahead, false)
		r.ahead.Store(0)
		text, pending := r.arrive(phoneFirst)
		if ahead < 0 { // a step forward looks like time that has passed
			Must(r.phone.Confirm(w.Ctx, pending[len(pending)-1].ID))
			text, pending = r.arrive(phoneFirst)
		}
		if text != "ferry later" || len(pending) > 0 {
			t.Errorf("the post says %q, and pending are %+v", text, pending)
		}
	})
}

// Nothing on the phone tells that its clock was wrong, so whichever device comes second must ask.
func TestAnEditLosesNothingByAClockThatARestartPutRight(t *testing.T) {
	eachClockAndOrder(t, func(t *testing.T, w *World, ahead time.Duration, phoneFirst bool) {
		r := editOnBoth(w, ahead, false)
		r.ahead.Store(0)
		r.restartPhone()
		r.arrive(phoneFirst)
		asked := map[bool]*Peer{true: r.laptop, false: r.phone}[phoneFirst]
		held := Must(asked.Pending(w.Ctx))
		if len(held) == 0 {
			t.Fatal("nothing is held")
		}
		last := map[string]string{held[0].Post: "ferry later"}
		byVersion := func(write api.PendingWrite) bool { return write.Held == api.ByVersion }
		w.Eventually("nothing is pending", func() bool { return answerHolds(w, asked, byVersion, last) == 0 })
		w.ExpectListed(r.phone)
		w.ExpectListed(r.laptop)
		time.Sleep(Due)
		expectTexts(w, map[string]string{"ferry": "ferry later", "early": "", "earlier": "", "one": "", "two": ""})
	})
}
