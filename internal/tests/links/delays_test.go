package links_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

const defaultUpload = 800_000

// setRoundTrip gives a device a link over which the other peers are that far away.
func setRoundTrip(p *Peer, roundTrip time.Duration) {
	p.Host.SetLink(simnet.Link{Delay: roundTrip/2 - HomeLink.Delay, Loss: HomeLink.Loss})
}

// timeToDrain returns how long a device's writes stay pending after some time, or a little over the limit.
func timeToDrain(w *World, p *Peer, since time.Time, limit time.Duration) time.Duration {
	for len(Must(p.Pending(w.Ctx))) > 0 && time.Since(since) <= limit {
		time.Sleep(100 * time.Millisecond)
	}
	return time.Since(since)
}

func isWhole(w *World, p *Peer, query string) bool {
	answer, err := p.Search(w.Ctx, api.Request{Query: query})
	if err == nil && !answer.Partial && len(answer.Results) == 0 {
		w.T.Errorf("a whole answer has no post with %q", query)
	}
	return err == nil && !answer.Partial && len(answer.Results) > 0
}

// addPhone returns a client that has joined over an ordinary link.
func addPhone(w *World) *Peer {
	phone := w.AddWriter(defaultUpload)
	awaitReady(w, phone)
	return phone
}

func awaitReady(w *World, p *Peer) {
	w.Eventually("the device is ready", func() bool { return Must(p.Status(w.Ctx)).Ready })
}

func expectPostAndDeleteSaved(t *testing.T, w *World, phone *Peer) {
	t.Helper()
	const limit = 30 * time.Second
	began := time.Now()
	post := Must(phone.Publish(w.Ctx, api.Draft{Text: strings.Join(Numbered("ferry", 12), " ")}))
	took := timeToDrain(w, phone, began, limit)
	if t.Log("post:", took); took > limit {
		t.Fatal("the post is still pending")
	}
	w.ExpectShown("ferry1", post)

	began = time.Now()
	Must(phone.Delete(w.Ctx, post.ID, ""))
	took = timeToDrain(w, phone, began, limit)
	if t.Log("delete:", took); took > limit {
		t.Fatal("the delete is still pending")
	}
	w.ExpectShown("ferry1")
}

func TestWritesAreSavedAfterAMoveToALongRoundTrip(t *testing.T) {
	for _, roundTrip := range []time.Duration{1400 * time.Millisecond, 2200 * time.Millisecond, 3 * time.Second} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			InWorld(t, 12, 1000, func(t *testing.T, w *World) {
				phone := addPhone(w)
				setRoundTrip(phone, roundTrip)
				expectPostAndDeleteSaved(t, w, phone)
			})
		})
	}
}

func TestASlowPostWhoseClaimOutlivesItsPeriodIsSavedInTime(t *testing.T) {
	InWorld(t, 8, 1000, func(t *testing.T, w *World) {
		phone := addPhone(w)
		setRoundTrip(phone, 3*time.Second)
		time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(58 * time.Second)))
		expectPostAndDeleteSaved(t, w, phone)
	})
}

func TestADeviceJoinsAndSavesOverALongRoundTrip(t *testing.T) {
	InWorld(t, 12, 1000, func(t *testing.T, w *World) {
		phone := w.AddWriter(defaultUpload)
		setRoundTrip(phone, 3*time.Second)
		awaitReady(w, phone)
		expectPostAndDeleteSaved(t, w, phone)
	})
}

func TestAnswersAreWholeFromAChangeOfLinkOn(t *testing.T) {
	InWorld(t, 12, 1000, func(t *testing.T, w *World) {
		w.PublishMany(25, 0, func(i int) api.Draft { return api.Draft{Text: fmt.Sprint("harbour ", i)} })
		phone := addPhone(w)
		for _, ms := range []time.Duration{30, 700, 60, 400, 700} {
			setRoundTrip(phone, ms*time.Millisecond)
			for i := range 10 {
				if !isWhole(w, phone, "harbour") {
					t.Errorf("search %d after a change to %d ms is not whole", i+1, ms)
				}
				time.Sleep(time.Second)
			}
		}
	})
}

func TestTheStatusNamesALinkThatIsTooSlow(t *testing.T) {
	InWorld(t, 8, 1000, func(_ *testing.T, w *World) {
		phone := addPhone(w)
		setRoundTrip(phone, 2*time.Second)
		_, _ = phone.Search(w.Ctx, api.Request{Query: "harbour"}) // only to time the link
		w.ComesToShow(10*time.Second, phone, api.Client, "slow_link")
		setRoundTrip(phone, 40*time.Millisecond)
		_, _ = phone.Search(w.Ctx, api.Request{Query: "harbour"})
		w.ComesToShow(10*time.Second, phone, api.Client)
	})
}
