package links_test

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// onPoorLinks runs a test on links on which a post can be saved, but no long page arrives within a search's time.
func onPoorLinks(t *testing.T, test func(t *testing.T, w *World, phone *Peer)) {
	t.Helper()
	for name, link := range map[string]simnet.Link{
		"thin": {Delay: 50 * time.Millisecond, UpBitsPerSecond: 128_000, DownBitsPerSecond: 128_000, Queue: time.Second / 3},
		"far":  {Delay: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, 8, 10000, func(t *testing.T, w *World) {
				phone := addPhone(w)
				Must(phone.CreateIdentity(w.Ctx, api.DefaultIdentity, Must(w.Peers[0].Secret(w.Ctx, ""))))
				phone.Host.SetLink(link)
				for _, text := range Numbered("hello", 3) {
					Must(phone.Publish(w.Ctx, api.Draft{Text: text}))
					w.Drain(phone)
				}
				began, before := time.Now(), phone.Host.Received()
				test(t, w, phone)
				t.Logf("%v, %d kB received", time.Since(began), (phone.Host.Received()-before)/1000)
			})
		})
	}
}

func saveLongestPosts(w *World, n int) []api.Receipt {
	return w.PublishAround(w.Peers[1:], n, 20*time.Millisecond, func(i int) api.Draft {
		return api.Draft{Text: "storm " + strings.Repeat("𝄞", 480) + MarksFor(i)}
	})
}

func withinTenMinutes(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Second) {
		if time.Since(began) > 10*time.Minute {
			t.Fatal("never came to pass:", what)
		}
	}
}

func TestALiveSearchCatchesUpOnAPoorLink(t *testing.T) {
	onPoorLinks(t, func(t *testing.T, w *World, phone *Peer) {
		s := w.Watch(phone, "storm")
		isCurrentWith := func(posts int) func() bool {
			return func() bool {
				s.Mu.Lock()
				defer s.Mu.Unlock()
				return len(s.Shown) == posts && len(s.Said) > 0 && s.Said[len(s.Said)-1] == "current"
			}
		}
		withinTenMinutes(t, "it has opened", isCurrentWith(0))
		heal := w.Part([]*Peer{phone}, w.Peers[:8])
		posts := saveLongestPosts(w, 60)
		time.Sleep(time.Minute)
		heal()
		withinTenMinutes(t, "it has caught up", isCurrentWith(len(posts)))
		Must(w.Peers[0].Delete(w.Ctx, posts[0].ID, ""))
		withinTenMinutes(t, "it has reported a delete", isCurrentWith(len(posts)-1))
	})
}

func TestAPurgeEndsOnAPoorLink(t *testing.T) {
	onPoorLinks(t, func(t *testing.T, w *World, phone *Peer) {
		saveLongestPosts(w, 20)
		time.Sleep(Due)
		request := api.Purge{All: true}
		withinTenMinutes(t, "the purge is saved", func() bool {
			receipt := Must(phone.DeletePosts(w.Ctx, request))
			request.Until = receipt.Until
			return receipt.State == api.Saved
		})
		time.Sleep(Due)
		if left := w.FindAll(w.Peers[1], "storm", api.DefaultLimit); len(left) > 0 {
			t.Errorf("%d posts are left", len(left))
		}
	})
}

func TestAnExportEndsOnAPoorLink(t *testing.T) {
	onPoorLinks(t, func(t *testing.T, w *World, phone *Peer) {
		saveLongestPosts(w, 20)
		time.Sleep(Due)
		if n, err := api.Export(w.Ctx, phone, "", io.Discard); n != 23 || err != nil {
			t.Errorf("it exported %d posts: %v", n, err)
		}
	})
}

func TestAnEditAndAnImportAreSavedOnAPoorLink(t *testing.T) {
	onPoorLinks(t, func(t *testing.T, w *World, phone *Peer) {
		key := Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "ana", Bio: "ashore"})).Key
		w.Drain(phone)
		Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("at sea")}))
		w.Drain(phone)
		if bio := Must(w.Peers[1].Profile(w.Ctx, key)).Results[0].Bio; bio != "at sea" {
			t.Errorf("the bio is %q", bio)
		}
		imported := api.Draft{Text: "old", Time: time.Now().Add(-time.Hour), UnlessDeleted: true}
		if _, err := phone.Publish(w.Ctx, imported); err != nil {
			t.Error(err)
		}
		w.Drain(phone)
	})
}

func TestKnownBugANewDeviceOnAFarLinkRefusesAnEdit(t *testing.T) {
	InWorld(t, 8, 1000, func(t *testing.T, w *World) {
		Must(w.Peers[0].SetProfile(w.Ctx, api.ProfileDraft{Username: "ana"}))
		laptop := w.LaptopOf(w.Peers[0])
		laptop.Host.SetLink(simnet.Link{Delay: time.Second})
		knownbug.Always(t, func() error {
			_, err := laptop.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("at sea")})
			return err
		})
	})
}

func TestANewDeviceOnAFarLinkTakesAnEditThatIsRepeated(t *testing.T) {
	InWorld(t, 8, 1000, func(_ *testing.T, w *World) {
		key := Must(w.Peers[0].SetProfile(w.Ctx, api.ProfileDraft{Username: "ana"})).Key
		laptop := w.LaptopOf(w.Peers[0])
		laptop.Host.SetLink(simnet.Link{Delay: time.Second})
		w.Eventually("the edit is taken", func() bool {
			_, err := laptop.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("at sea")})
			return err == nil
		})
		w.Drain(laptop)
		w.ExpectProfile(key, "ana//at sea/")
	})
}
