package cli

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A household uses one identity on three devices. A thing is a post, named by its first word, or a key to follow.
// Its value is the post's text, the word "followed", or "" if it is gone.
type household struct {
	mover
	devices []*world.Peer
	// cutOff loses its link as it next asks for an admission.
	cutOff atomic.Pointer[world.Peer]
	// mayBe has the values of each thing's last saved request, and of all later ones.
	mayBe map[string][]string
	// deleted are the posts of which a delete has been asked for. That is final whenever it arrives.
	deleted map[string]bool
	// owed has the value of each thing's last request while that is pending, and nothing has been cancelled since.
	owed  map[string]string
	files []string
}

func (h *household) note(thing, value string, state api.State, err error) {
	h.w.T.Logf("%.8s = %q: %s %v", thing, value, state, err)
	delete(h.owed, thing)
	if state == api.Saved && err == nil {
		h.mayBe[thing] = nil
	} else if h.mayBe[thing] == nil {
		h.mayBe[thing] = []string{""}
	}
	if h.mayBe[thing] = append(h.mayBe[thing], value); state == api.Pending && err == nil {
		h.owed[thing] = value
	}
}

func pick[T any](among []T) (one T) {
	if len(among) > 0 {
		one = among[rand.IntN(len(among))]
	}
	return one
}

func nameOf(text string) string { return strings.Fields(text)[0] }

func (h *household) posts() []api.Post {
	return world.Must(h.w.Peers[1].Search(h.w.Ctx, api.Request{Query: "from:" + h.key, Limit: 100})).Results
}

func (h *household) act(step int) {
	ctx, device, post := h.w.Ctx, pick(h.devices), pick(h.posts())
	act := rand.IntN(16)
	if act >= 6 && rand.IntN(3) == 0 {
		h.cutOff.Store(device)
	}
	h.w.T.Logf("step %d: device %d does %d", step, slices.Index(h.devices, device), act)
	switch {
	case act < 3:
		world.Offline(device, false)
	case act == 3:
		h.w.RestartOffline(device, pick([]time.Duration{0, 30 * time.Second, -time.Hour}))
	case act == 4:
		h.cancelOne(device)
	case act == 5:
		h.files = append(h.files, mover{h.w, h.w.Peers[1], h.key}.export())
	case act == 6 && len(h.files) > 0:
		h.importFor(10*time.Second, device, pick(h.files))
	case act < 11:
		key, value := posting.Key{byte(1 + rand.IntN(2))}.String(), pick([]string{"", "followed"})
		receipt, err := device.SetFollowed(ctx, h.key, key, value != "")
		h.note(key, value, receipt.State, err)
	case act < 13 || post.ID == "":
		text := fmt.Sprint("post", step)
		receipt, err := device.Publish(ctx, api.Draft{Text: text, As: h.key})
		h.note(text, text, receipt.State, err)
	case act < 15:
		text := fmt.Sprint(nameOf(post.Text), " edit", step)
		state, err := device.Edit(ctx, post.ID, api.Edit{Text: text, As: h.key})
		h.note(nameOf(text), text, state, err)
	default:
		state, err := device.Delete(ctx, post.ID, h.key)
		h.note(nameOf(post.Text), "", state, err)
		h.deleted[nameOf(post.Text)] = true
	}
	h.cutOff.Store(nil)
	time.Sleep(5 * time.Second)
}

func (h *household) cancelOne(device *world.Peer) {
	write := pick(world.Must(device.Pending(h.w.Ctx)))
	if write.ID == "" {
		return
	}
	_, err := device.Cancel(h.w.Ctx, write.ID)
	h.w.T.Logf("cancels %s %q %v: %v", write.Kind, write.Text, write.Labels, err)
	clear(h.owed)
}

// importFor is stopped if it takes too long. No import may change anything, since the network has lost nothing.
func (h *household) importFor(patience time.Duration, device *world.Peer, file string) {
	if world.Must(os.Stat(file)).Size() == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(h.w.Ctx, patience)
	defer cancel()
	im := newImporter(device, h.key, "again")
	world.Must(0, im.noteWaiting(ctx))
	if err := im.run(ctx, world.Must(importFlags{}.survey(ctx, file, h.w.T.Output()))); ctx.Err() == nil {
		world.Must(0, err)
	}
}

// settle brings every device online, confirms the posts that are held, and gives up the edits.
func (h *household) settle() {
	for _, device := range h.devices {
		world.Offline(device, false)
	}
	time.Sleep(time.Minute)
	h.w.Eventually("nothing is pending", func() bool {
		left := 0
		for _, device := range h.devices {
			for _, write := range world.Must(device.Pending(h.w.Ctx)) {
				if left++; write.Held != "" && write.Kind == api.EditWrite {
					_, _ = device.Cancel(h.w.Ctx, write.ID) // it may have ended since it was listed
					delete(h.owed, nameOf(write.Text))
				} else if write.Held != "" {
					_, _ = device.Confirm(h.w.Ctx, write.ID)
				}
			}
		}
		return left == 0
	})
	time.Sleep(time.Minute)
}

func (h *household) check(stream *world.Stream) {
	values, ids := map[string]string{}, []string{}
	for _, post := range h.posts() {
		if values[nameOf(post.Text)] != "" {
			h.w.T.Fatalf("%q is there twice", post.Text)
		}
		values[nameOf(post.Text)], ids = post.Text, append(ids, post.ID)
	}
	for _, key := range world.Must(h.w.Peers[1].Follows(h.w.Ctx, h.key)).Keys {
		values[key] = "followed"
	}
	for _, thing := range slices.Sorted(maps.Keys(h.mayBe)) {
		value, want := values[thing], h.mayBe[thing]
		if owed, isOwed := h.owed[thing]; isOwed {
			want = []string{owed}
		}
		if !slices.Contains(want, value) && (value != "" || !h.deleted[thing]) {
			h.w.T.Fatalf("%.8s is %q, want one of %q", thing, value, want)
		}
	}
	stream.Mu.Lock()
	defer stream.Mu.Unlock()
	slices.Sort(ids)
	if len(stream.Skips) == 0 && !slices.Equal(slices.Sorted(slices.Values(stream.Shown)), ids) {
		h.w.T.Fatalf("the stream has %q, and a search %q", stream.Shown, ids)
	}
}

func TestNothingThatIsSavedIsLostOnThreeDevices(t *testing.T) {
	world.InWorld(t, 6, 1000, func(_ *testing.T, w *world.World) {
		h := &household{mayBe: map[string][]string{}, deleted: map[string]bool{}, owed: map[string]string{}}
		w.InterceptAll(func(code uint8, _ string, from peerid.ID, _ any, next func() (any, error)) (any, error) {
			if device := h.cutOff.Load(); device != nil && code == wire.AdmitMethod.Code && from == device.Contact().ID {
				world.Offline(device, true)
				return nil, transport.ErrSilent
			}
			return next()
		})
		h.mover = mover{w: w, peer: w.Phone()}.as("first")
		h.devices = []*world.Peer{h.peer, h.onAnotherDevice().peer, h.onAnotherDevice().peer}
		stream := w.Watch(w.Peers[2], "from:"+h.key)
		for step := range 120 {
			if h.act(step); step%20 == 19 {
				h.settle()
				h.check(stream)
			}
		}
	})
}
