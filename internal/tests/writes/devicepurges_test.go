package writes_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// fate is what the replies so far demand of a post, or of a key on the list of mutes.
type fate string

const (
	shown  fate = "shown"
	gone   fate = "gone"
	either fate = "shown or gone"
)

type fatedPost struct {
	device *Peer
	id     string
	fate   fate
}

// purger uses one identity on three devices, and by a key of its own on each.
type purger struct {
	*World
	devices []*Peer
	clocks  wrongClocks
	secret  ed25519.PrivateKey
	// posts are kept by their texts, which outlast their ids.
	posts map[string]*fatedPost
	texts []string
	muted map[*Peer][]string
	keys  map[string]fate
	// edits is set if the devices also edit the profile.
	edits *editing
}

func oneOf[T any](choices ...T) T { return choices[rand.IntN(len(choices))] }

func (m *purger) act(step int) {
	device := oneOf(m.devices...)
	writer := oneOf[api.Peer](device, device, Must(api.WithSigner(device, m.secret)))
	kind := oneOf("link", "link", "link", "restart", "post", "post", "post", "delete", "purge", "mute", "list", "withdraw")
	m.T.Log(time.Now().Format(time.TimeOnly), step, kind, "on", slices.Index(m.devices, device), "signer",
		writer != device)
	switch kind {
	case "link":
		quick := simnet.Link{Delay: 10 * time.Millisecond}
		device.Host.SetLink(oneOf(quick, quick, simnet.Link{Loss: 1}, simnet.Link{Delay: time.Second},
			simnet.Link{UpBitsPerSecond: 128_000, DownBitsPerSecond: 128_000, Queue: time.Second / 3}))
	case "restart":
		m.clocks.restart(m.World, device, oneOf(0, 30*time.Second, -time.Hour))
		Offline(device, rand.IntN(2) == 0)
	case "post":
		m.post(device, writer, fmt.Sprint("tide ", step))
	case "delete":
		m.deleteOne(writer)
	case "purge":
		m.purge(writer)
	case "mute":
		m.mute(device, step)
	case "list":
		m.mute(device, step)
		m.changeList(device, writer, true)
	case "withdraw":
		m.changeList(device, writer, false)
	}
	time.Sleep(Due)
}

func (m *purger) isPending(kinds ...api.WriteKind) bool {
	return slices.ContainsFunc(m.devices, func(device *Peer) bool {
		return slices.ContainsFunc(Must(device.Pending(m.Ctx)), func(write api.PendingWrite) bool {
			return slices.Contains(kinds, write.Kind)
		})
	})
}

// taken fails the test on any error but a wait for the network, or for a held purge.
func (m *purger) taken(err error) bool {
	m.T.Helper()
	if err != nil && !errors.Is(err, api.ErrUnavailable) && !strings.Contains(err.Error(), "a held purge") {
		m.T.Fatal(err)
	}
	return err == nil
}

func (m *purger) post(device *Peer, writer api.Peer, text string) {
	post := &fatedPost{device: device, fate: shown}
	if m.isPending(api.PurgeWrite) {
		post.fate = either
	}
	if receipt, err := writer.Publish(m.Ctx, api.Draft{Text: text}); m.taken(err) {
		post.id, m.posts[text], m.texts = receipt.ID, post, append(m.texts, text)
	}
}

func (m *purger) deleteOne(writer api.Peer) {
	if len(m.texts) == 0 {
		return
	}
	post := m.posts[oneOf(m.texts...)]
	if _, err := writer.Delete(m.Ctx, post.id, ""); !errors.Is(err, api.ErrNotFound) && m.taken(err) {
		post.fate = gone
	}
}

func (m *purger) purge(writer api.Peer) {
	result := either
	if _, err := writer.DeletePosts(m.Ctx, api.Purge{All: true}); m.taken(err) {
		result = gone
	}
	m.notePurge(result)
}

func (m *purger) notePurge(result fate) {
	for _, post := range m.posts {
		if post.fate != gone {
			post.fate = result
		}
	}
	m.delist(result)
}

func (m *purger) mute(device *Peer, step int) {
	key := fmt.Sprintf("%064x", step+1)
	Must(0, device.SetMuted(m.Ctx, key, true))
	m.muted[device], m.keys[key] = append(m.muted[device], key), gone
}

func (m *purger) delist(result fate) {
	for key, was := range m.keys {
		if was != gone {
			m.keys[key] = result
		}
	}
}

func (m *purger) changeList(device *Peer, writer api.Peer, public bool) {
	races := m.isPending(api.PostWrite, api.DeleteWrite, api.PurgeWrite)
	_, err := writer.PublishMutes(m.Ctx, "", public)
	result := map[bool]fate{true: shown, false: gone}[public]
	if !m.taken(err) || races {
		result = either
	}
	if !public {
		m.delist(result)
		return
	}
	for _, key := range m.muted[device] {
		m.keys[key] = result
	}
}

// settle brings every device online, and answers each question as a member would who remembers the order.
func (m *purger) settle() {
	for _, device := range m.devices {
		Offline(device, false)
	}
	var left []api.PendingWrite
	defer func() { m.T.Logf("pending: %+v", left) }()
	m.Eventually("nothing is pending", func() bool {
		left = nil
		for _, device := range m.devices {
			for _, write := range Must(device.Pending(m.Ctx)) {
				left = append(left, write)
				post := m.posts[write.Text]
				switch needsRepost := write.Held == api.ByPurge || m.clocks.holds(m.World, device, write); {
				case needsRepost && (post == nil || post.fate == gone):
					m.cancel(device, write)
				case write.Held == api.ByProfile:
					m.edits.answer(device, write)
				case write.Held == api.ByOffline:
					m.notePurge(either) // it takes the later posts too
					_, _ = device.Confirm(m.Ctx, write.ID)
				case needsRepost:
					_, _ = device.Confirm(m.Ctx, write.ID) // it may have ended since it was listed
				}
			}
		}
		return left == nil
	})
	time.Sleep(Due)
}

func (m *purger) cancel(device *Peer, write api.PendingWrite) {
	_, _ = device.Cancel(m.Ctx, write.ID) // as above
	for key := range slices.Chunk(write.Payload, ed25519.PublicKeySize) {
		if name := hex.EncodeToString(key); m.keys[name] == shown {
			m.keys[name] = either
		}
	}
}

func (m *purger) expect(what string, want fate, isShown bool) {
	m.T.Helper()
	if want != either && isShown != (want == shown) {
		m.T.Fatalf("%s should be %s", what, want)
	}
}

func (m *purger) expectFates() {
	query := fmt.Sprintf("from:%x OR (from:%[1]x %s)", m.secret[ed25519.SeedSize:], api.MuteListLabel)
	answer := Must(m.Peers[1].Search(m.Ctx, api.Request{Query: query, Limit: api.MaxLimit}))
	found := map[string]int{}
	for _, post := range answer.Results {
		if found[post.Text]++; post.Text != "" && (found[post.Text] > 1 || m.posts[post.Text] == nil) {
			m.T.Fatalf("%q shows twice, or was refused", post.Text)
		}
		for key := range slices.Chunk(post.Payload, ed25519.PublicKeySize) {
			found[hex.EncodeToString(key)]++
		}
	}
	for text, post := range m.posts {
		m.expect(text, post.fate, found[text] > 0)
		if state := Must(post.device.Receipt(m.Ctx, post.id)).State; state == api.Deleted && found[text] > 0 {
			m.T.Fatalf("%q shows, though its receipt says %s", text, state)
		}
	}
	for key, want := range m.keys {
		m.expect(key, want, found[key] > 0)
	}
}

func newPurger(w *World) *purger {
	phone := w.Phone()
	secret := strings.TrimPrefix(Must(phone.Secret(w.Ctx, "")), "murmur1-")
	return &purger{
		World: w, devices: []*Peer{phone, w.LaptopOf(phone), w.LaptopOf(phone)},
		secret: ed25519.NewKeyFromSeed(Must(base64.RawURLEncoding.DecodeString(secret))[:ed25519.SeedSize]),
		posts:  map[string]*fatedPost{}, muted: map[*Peer][]string{}, keys: map[string]fate{},
	}
}

func TestPurgesAndListsOfMutesStayTrueOnThreeDevicesAndByAKeyOfOnesOwn(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		m := newPurger(w)
		for step := range 60 {
			if m.act(step); step%12 == 11 {
				m.settle()
				m.expectFates()
			}
		}
	})
}

func TestEditsAmongPurgesDeletesAndMutesEndAlikeWithNothingLost(t *testing.T) {
	InWorld(t, 6, 1000, func(_ *testing.T, w *World) {
		m := newPurger(w)
		e := &editing{World: w, rng: rand.New(rand.NewPCG(rand.Uint64(), 0)), peers: m.devices}
		e.signsAs = func(p *Peer) api.Peer { return oneOf[api.Peer](p, p, Must(api.WithSigner(p, m.secret))) }
		e.key, m.edits = Must(m.devices[0].SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key, e
		shown := [3]string{"heron"}
		for step := range 48 {
			if step%2 == 0 {
				e.cross(fmt.Sprint(step))
			}
			if m.act(step); step%12 == 11 {
				m.settle()
				for _, device := range m.devices { // each must be able to read in 2 s
					device.Host.SetLink(simnet.Link{Delay: 10 * time.Millisecond})
				}
				e.settle()
				m.expectFates()
				before := shown
				shown = e.expectAlike()
				e.expectNothingLost(before, shown)
				e.edits = nil
			}
		}
	})
}
