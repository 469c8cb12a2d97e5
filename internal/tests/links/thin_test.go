package links_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// postAtOnce returns when each post is saved or pending.
func postAtOnce(w *World, p *Peer, posts, words int) {
	var posting sync.WaitGroup
	for _, prefix := range Numbered("post", posts) {
		posting.Go(func() { Must(p.Publish(w.Ctx, api.Draft{Text: strings.Join(Numbered(prefix+"word", words), " ")})) })
	}
	posting.Wait()
}

func TestABurstOfPostsOnAThinLinkIsSavedAndSparesSearches(t *testing.T) {
	for _, link := range []thinLink{
		{128, 300 * time.Millisecond, 90 * time.Second},
		{128, 2 * time.Second, 90 * time.Second},
		{512, 300 * time.Millisecond, 20 * time.Second},
	} {
		t.Run(fmt.Sprint(link.kbit, " kbit/s, queue ", link.queue), func(t *testing.T) {
			if _, flagged := link.saveABurst(t); flagged != nil {
				t.Error(flagged)
			}
		})
	}
}

// Searches are flagged meanwhile in up to one run of ten.
func TestABurstOfPostsOnAPoorLinkIsSaved(t *testing.T) {
	for _, link := range []thinLink{
		{64, 300 * time.Millisecond, 3 * time.Minute},
		{128, 50 * time.Millisecond, 90 * time.Second},
	} {
		t.Run(fmt.Sprint(link.kbit, " kbit/s, queue ", link.queue), func(t *testing.T) { t.Log(link.saveABurst(t)) })
	}
}

func TestKnownBugABurstOfPostsOnAPoorLinkFlagsSearches(t *testing.T) {
	knownbug.InOneOf(t, 12, func(t *testing.T) error {
		_, flagged := thinLink{48, 300 * time.Millisecond, 10 * time.Minute}.saveABurst(t)
		return flagged
	})
}

// thinLink is a phone's uplink, and the time in which it must save ten long posts.
type thinLink struct {
	kbit          int
	queue, within time.Duration
}

// saveABurst returns an error if the phone's searches are flagged meanwhile.
func (l thinLink) saveABurst(t *testing.T) (took time.Duration, err error) {
	InWorld(t, 8, 1000, func(t *testing.T, w *World) {
		phone := addPhone(w)
		w.Save(phone, api.Draft{Text: "hello"})
		phone.Host.SetLink(simnet.Link{Delay: 20 * time.Millisecond, UpBitsPerSecond: 1000 * l.kbit, Queue: l.queue})
		began, before := time.Now(), phone.Host.Sent()
		postAtOnce(w, phone, 10, 40)
		searches, flagged := 0, 0
		for ; len(Must(phone.Pending(w.Ctx))) > 0 && time.Since(began) <= l.within; searches++ {
			if !isWhole(w, phone, "hello") {
				flagged++
			}
			time.Sleep(time.Second)
		}
		took = time.Since(began)
		t.Logf("%v, %d kB", took, (phone.Host.Sent()-before)/1000)
		if took > l.within {
			t.Errorf("posts are pending after %v", l.within)
		}
		if flagged > 1 { // the first may meet the burst that showed the link's speed
			err = fmt.Errorf("%d of %d searches were flagged", flagged, searches)
		}
	})
	return took, err
}

func TestABurstOfPostsAddsLittleDelayToAnUplink(t *testing.T) {
	InWorld(t, 12, 1000, func(t *testing.T, w *World) {
		laptop := addPhone(w)
		laptop.Host.SetLink(simnet.Link{Delay: 20 * time.Millisecond, UpBitsPerSecond: 1_000_000, Queue: 2 * time.Second})
		var waits []time.Duration
		var posting sync.WaitGroup
		defer posting.Wait()
		posting.Go(func() { postAtOnce(w, laptop, 30, 14) })
		for len(waits) < 100 || len(Must(laptop.Pending(w.Ctx))) > 0 {
			time.Sleep(25 * time.Millisecond)
			waits = append(waits, laptop.Host.Backlog())
		}
		slices.Sort(waits)
		p95 := waits[len(waits)*95/100]
		t.Logf("%d samples: median %v, p95 %v, longest %v", len(waits), waits[len(waits)/2], p95, slices.Max(waits))
		if p95 > 150*time.Millisecond {
			t.Fail()
		}
	})
}

func TestTheLooksForDeletesOfAnImportDoNotFloodAnUplink(t *testing.T) {
	InWorld(t, 12, 1000, func(t *testing.T, w *World) {
		laptop := addPhone(w)
		laptop.Host.SetLink(simnet.Link{Delay: 20 * time.Millisecond, UpBitsPerSecond: 1_000_000, Queue: 2 * time.Second})
		var posting sync.WaitGroup
		defer posting.Wait()
		for i, text := range Numbered("post", 30) {
			draft := api.Draft{Text: text, Time: time.Now().Add(-time.Duration(1+i) * time.Hour), UnlessDeleted: true}
			posting.Go(func() { Must(laptop.Publish(w.Ctx, draft)) })
		}
		var longest time.Duration
		for range 200 {
			time.Sleep(25 * time.Millisecond)
			longest = max(longest, laptop.Host.Backlog())
		}
		if t.Log("longest delay:", longest); longest > 350*time.Millisecond {
			t.Error("that is more than the first window")
		}
	})
}

func TestAThrottledPhoneGetsWholeAnswers(t *testing.T) {
	InWorld(t, 12, 1000, func(t *testing.T, w *World) {
		w.PublishMany(25, 0, func(i int) api.Draft {
			return api.Draft{Text: "harbour " + strings.Repeat("lights ", 14) + MarksFor(i)}
		})
		phone := addPhone(w)
		phone.Host.SetLink(simnet.Link{
			Delay: 20 * time.Millisecond, UpBitsPerSecond: 64_000, DownBitsPerSecond: 64_000, Queue: 2 * time.Second,
		})
		flagged, before := 0, phone.Host.Received()
		for range 20 {
			time.Sleep(3 * time.Second)
			if !isWhole(w, phone, "harbour") {
				flagged++
			}
		}
		t.Logf("%d of 20 flagged, %d bytes received for each", flagged, (phone.Host.Received()-before)/20)
		if flagged > 1 {
			t.Fail()
		}
	})
}

func TestALinkBelowTheUploadLimitKeepsNoPostPending(t *testing.T) {
	InWorld(t, 8, 1000, func(t *testing.T, w *World) {
		phone := w.AddWriter(defaultUpload)
		w.Save(phone, api.Draft{Text: "hello"})
		phone.Host.SetLink(simnet.Link{Delay: 20 * time.Millisecond, UpBitsPerSecond: 128_000, Queue: 300 * time.Millisecond})
		postAtOnce(w, phone, 10, 40)
		time.Sleep(time.Minute)
		if left := len(Must(phone.Pending(w.Ctx))); left > 0 {
			t.Errorf("%d of 10 posts are pending after a minute", left)
		}
	})
}
