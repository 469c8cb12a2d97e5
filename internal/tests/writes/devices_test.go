package writes_test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// member uses one identity on three devices, and remembers the replies.
type member struct {
	*World
	devices []*Peer
	clocks  wrongClocks
	key     string
	posts   []*madePost
	changes []madeChange
}

type madePost struct {
	device     *Peer
	id, parent string
	deleted    bool
}

type madeChange struct {
	api.ProfileChange
	// pendingID is empty for one that was saved at once.
	pendingID string
}

func (m *member) act(value string) {
	device := m.devices[rand.IntN(len(m.devices))]
	switch rand.IntN(10) {
	case 0:
		Offline(device, true)
	case 1, 2:
		Offline(device, false)
	case 3:
		m.restart(device)
	case 4:
		m.change(device, api.ProfileDraft{Username: cmp.Or(value, "heron")}.Change())
	case 5:
		m.change(device, api.ProfileChange{Bio: &value})
	case 6:
		m.change(device, api.ProfileChange{Remove: true})
	case 7, 8:
		m.post(device)
	default:
		m.deleteOne(device)
	}
	time.Sleep(5 * time.Second)
}

// restart keeps clear of a known bug. The fast clock is not far ahead, since a delete of a first id waits for its date.
func (m *member) restart(device *Peer) {
	m.clocks.restart(m.World, device, []time.Duration{0, 30 * time.Second, -time.Hour}[rand.IntN(3)])
}

func (m *member) change(device *Peer, change api.ProfileChange) {
	before := Must(device.Pending(m.Ctx))
	_, err := device.ChangeProfile(m.Ctx, change)
	if errors.Is(err, api.ErrInvalid) || errors.Is(err, api.ErrUnavailable) { // an edit found no profile
		return
	}
	made := madeChange{ProfileChange: Must(change, err)}
	for _, write := range Must(device.Pending(m.Ctx)) {
		isOld := slices.ContainsFunc(before, func(old api.PendingWrite) bool { return old.ID == write.ID })
		if write.Kind == api.ProfileWrite && !isOld {
			made.pendingID = write.ID
		}
	}
	m.changes = append(m.changes, made)
}

// post replies to the device's last post, by the id of its first receipt.
func (m *member) post(device *Peer) {
	made, draft := &madePost{device: device}, api.Draft{Text: "tide"}
	for _, earlier := range m.posts {
		if earlier.device == device {
			made.parent, draft.Labels = earlier.id, []string{"reply:" + earlier.id}
		}
	}
	made.id = Must(device.Publish(m.Ctx, draft)).ID
	m.posts = append(m.posts, made)
}

func (m *member) deleteOne(device *Peer) {
	if len(m.posts) > 0 {
		post := m.posts[rand.IntN(len(m.posts))]
		_, err := device.Delete(m.Ctx, post.id, "")
		post.deleted = post.deleted || err == nil
	}
}

// wrongClocks knows which writes have been pending on a device while its clock was slow.
type wrongClocks struct {
	slow []*Peer
	met  []string
}

func (c *wrongClocks) restart(w *World, device *Peer, ahead time.Duration) {
	if slices.Contains(c.slow, device) {
		for _, write := range Must(device.Pending(w.Ctx)) {
			c.met = append(c.met, write.ID)
		}
	}
	if c.slow = slices.DeleteFunc(c.slow, func(p *Peer) bool { return p == device }); ahead < 0 {
		c.slow = append(c.slow, device)
	}
	w.RestartOffline(device, ahead)
}

// holds tells a post that is held for a slow clock from one that goes on at its date. It fails the test if there was
// no such clock.
func (c *wrongClocks) holds(w *World, device *Peer, write api.PendingWrite) bool {
	isBehind := write.Held == api.ByClock && write.Time.Before(time.Now())
	if isBehind && !slices.Contains(c.slow, device) && !slices.Contains(c.met, write.ID) {
		w.T.Fatalf("a post is held, and no clock was slow: %+v", write)
	}
	return isBehind
}

// settle brings every device online, cancels the changes that are held, and confirms the posts of a slow clock.
func (m *member) settle() {
	for _, device := range m.devices {
		Offline(device, false)
	}
	m.Eventually("nothing is pending", func() bool {
		left := 0
		for _, device := range m.devices {
			for _, write := range Must(device.Pending(m.Ctx)) {
				if m.clocks.holds(m.World, device, write) {
					_, _ = device.Confirm(m.Ctx, write.ID) // it may have ended since it was listed
				}
				if left++; write.Held != api.ByProfile {
					continue
				}
				if _, err := device.Cancel(m.Ctx, write.ID); err == nil {
					m.changes = slices.DeleteFunc(m.changes, func(c madeChange) bool { return c.pendingID == write.ID })
				}
			}
		}
		return left == 0
	})
	time.Sleep(Due)
}

// expectLastChange checks that no earlier change has undone it.
func (m *member) expectLastChange() {
	if len(m.changes) == 0 {
		return
	}
	switch last := m.changes[len(m.changes)-1]; {
	case last.Remove:
		m.ExpectProfile(m.key, "")
	case last.Username != nil:
		m.ExpectProfile(m.key, *last.Username+"///")
	default:
		for _, shown := range Must(m.Peers[1].Profile(m.Ctx, m.key)).Results {
			if shown.Bio != *last.Bio {
				m.T.Fatalf("the bio is %q, want %q", shown.Bio, *last.Bio)
			}
		}
	}
}

func (m *member) expectPosts() {
	var kept []api.Receipt
	for _, post := range m.posts {
		if post.deleted {
			continue
		}
		receipt := Must(post.device.Receipt(m.Ctx, post.id))
		if kept = append(kept, receipt); post.parent != "" {
			m.ExpectShown("reply:"+Must(post.device.Receipt(m.Ctx, post.parent)).ID, receipt)
		}
	}
	m.ExpectShown("tide", kept...)
}

func TestRepliesStayTrueOnThreeDevicesWithOutagesAndWrongClocks(t *testing.T) {
	useThreeDevices(t, func(step int) string { return fmt.Sprint("v", step) })
}

func TestRepliesStayTrueOnThreeDevicesWhenValuesRepeat(t *testing.T) {
	useThreeDevices(t, func(step int) string { return []string{"", "wader"}[step%2] })
}

func useThreeDevices(t *testing.T, valueAt func(step int) string) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		m := &member{World: w, devices: []*Peer{phone, w.LaptopOf(phone), w.LaptopOf(phone)}}
		m.key = Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key
		for step := range 100 {
			if m.act(valueAt(step)); step%20 == 19 {
				m.settle()
				m.expectLastChange()
				m.expectPosts()
			}
		}
	})
}
