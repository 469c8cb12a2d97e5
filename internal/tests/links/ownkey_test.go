package links_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAnAppsPurgeEndsOnAPoorLink(t *testing.T) {
	for name, link := range map[string]simnet.Link{
		"thin":  {Delay: time.Second / 20, UpBitsPerSecond: 128_000, DownBitsPerSecond: 128_000, Queue: time.Second / 3},
		"0.4 s": {Delay: 200 * time.Millisecond},
		"0.7 s": {Delay: 350 * time.Millisecond},
		"2 s":   {Delay: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, 6, 10000, func(t *testing.T, w *World) {
				phone := addPhone(w)
				for i := range 20 {
					Must(App(w.Peers[1]).Publish(w.Ctx, api.Draft{Text: "storm " + strings.Repeat("𝄞", 480) + MarksFor(i)}))
				}
				phone.Host.SetLink(link)
				for _, text := range Numbered("hello", 3) {
					Must(phone.Publish(w.Ctx, api.Draft{Text: text}))
					w.Drain(phone)
				}
				if _, err := App(phone).DeletePosts(w.Ctx, api.Purge{All: true}); err != nil {
					t.Fatal(err)
				}
				withinTenMinutes(t, "the deletes are saved", func() bool { return len(Must(phone.Pending(w.Ctx))) == 0 })
				time.Sleep(Due)
				if left := w.FindAll(w.Peers[1], "storm", api.DefaultLimit); len(left) > 0 {
					t.Errorf("%d posts are left", len(left))
				}
			})
		})
	}
}

func TestAStallIsNotTakenForAThinLink(t *testing.T) {
	InWorld(t, 5, 100, func(t *testing.T, w *World) {
		member, then := w.Peers[1], time.Now().Add(-time.Hour)
		w.Save(member, api.Draft{Text: "calm", Time: then})
		for _, p := range w.Peers[2:5] {
			Offline(p, true)
		}
		// Only a page with posts can be too long, and then one more read tells.
		for _, c := range []struct{ after, within time.Duration }{{time.Minute, 2 * time.Second}, {0, 3 * time.Second}} {
			began := time.Now()
			_, err := member.Publish(w.Ctx, api.Draft{Text: "storm", Time: then.Add(c.after), UnlessDeleted: true})
			if took := time.Since(began); !errors.Is(err, api.ErrUnavailable) || took > c.within {
				t.Errorf("after %v: %v", took, err)
			}
		}
	})
}
