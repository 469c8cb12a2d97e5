package writes_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// editing is one profile that three devices edit with its secret, and an app through two more peers.
type editing struct {
	*World
	rng     *rand.Rand
	key     string
	peers   []*Peer
	signsAs func(*Peer) api.Peer
	// mu guards edits, which are those that were accepted since the last check.
	mu    sync.Mutex
	edits []*acceptedEdit
	names []string
}

// acceptedEdit has the values of the username, the display name and the bio. No two edits give a field the same one,
// except that a removal empties all.
type acceptedEdit struct {
	values [3]*string
	peer   *Peer
	// It was made between asked and ended, unless it was cancelled. Until the last check, ended is that of a saved one.
	asked, ended time.Time
	cancelled    bool
}

func (e *editing) upTo(most time.Duration) time.Duration {
	return time.Duration(e.rng.Int64N(int64(most)))
}

func (e *editing) someEdit(label string) *acceptedEdit {
	edit := &acceptedEdit{}
	if e.rng.IntN(8) == 0 {
		edit.values = [3]*string{new(""), new(""), new("")}
		return edit
	}
	first := e.rng.IntN(len(edit.values))
	for i, prefix := range []string{"user", "name", "bio"} {
		if i == first || e.rng.IntN(4) == 0 {
			edit.values[i] = new(prefix + label + "x")
		}
	}
	if edit.values[0] != nil {
		e.names = append(e.names, *edit.values[0])
	}
	return edit
}

func (a *acceptedEdit) removes() bool { return a.values[0] != nil && *a.values[0] == "" }

func (e *editing) make(edit *acceptedEdit) {
	change := api.ProfileChange{Username: edit.values[0], DisplayName: edit.values[1], Bio: edit.values[2]}
	if edit.removes() {
		change = api.ProfileChange{Remove: true}
	}
	edit.asked = time.Now()
	receipt, err := e.signsAs(edit.peer).ChangeProfile(e.Ctx, change)
	if errors.Is(err, api.ErrInvalid) || errors.Is(err, api.ErrUnavailable) || errors.Is(err, api.ErrOvertaken) {
		return // it found no profile, or the app's peer lacks the time
	}
	if Must(receipt, err).State == api.Saved {
		edit.ended = time.Now()
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.edits = append(e.edits, edit)
}

// cross has some peers edit within a moment, of which some lose their links at some point.
func (e *editing) cross(label string) {
	var all sync.WaitGroup
	for i, peer := range e.peers {
		delay, start := time.Millisecond+e.upTo(60*time.Millisecond), e.upTo(200*time.Millisecond)
		peer.Host.SetLink(simnet.Link{Delay: delay})
		if e.rng.IntN(2) == 0 {
			continue
		}
		edit := e.someEdit(fmt.Sprint(label, "p", i))
		edit.peer = peer
		all.Go(func() { time.Sleep(start); e.make(edit) })
		if after := start + e.upTo(14*delay); e.rng.IntN(3) == 0 {
			all.Go(func() { time.Sleep(after); Offline(peer, true) })
		}
	}
	all.Wait()
}

func (e *editing) disturb() {
	switch peer := e.peers[e.rng.IntN(len(e.peers))]; e.rng.IntN(5) {
	case 0:
		e.RestartOffline(peer, []time.Duration{0, 30 * time.Second, time.Hour, -time.Hour}[e.rng.IntN(4)])
	case 1:
		e.Tune = func(*node.Config) {}
		e.Restart(e.Peers[1+e.rng.IntN(5)])
	default:
		Offline(peer, false)
	}
	time.Sleep(e.upTo(Due))
}

// settle brings all online, and confirms or cancels what is held.
func (e *editing) settle() {
	for _, peer := range e.peers {
		Offline(peer, false)
	}
	var left []api.PendingWrite
	defer func() {
		for _, write := range left {
			e.T.Logf("pending: %+v %+v", write, write.Profile)
		}
	}()
	e.Eventually("nothing is pending", func() bool {
		left = nil
		for _, peer := range e.peers {
			for _, write := range slices.Backward(Must(peer.Pending(e.Ctx))) {
				if left = append(left, write); write.Held == api.ByProfile {
					e.answer(peer, write)
				}
			}
		}
		return len(left) == 0
	})
	for _, edit := range e.edits {
		if edit.ended.IsZero() {
			edit.ended = time.Now()
		}
	}
	time.Sleep(Due)
}

func (e *editing) answer(peer *Peer, held api.PendingWrite) {
	if e.rng.IntN(2) == 0 {
		if _, err := peer.Confirm(e.Ctx, held.ID); err == nil {
			return
		}
	}
	if _, err := peer.Cancel(e.Ctx, held.ID); err != nil && !strings.Contains(err.Error(), "had gone out") {
		return // it has just ended, or a later one carries it
	}
	values := [3]string{held.Profile.Username, held.Profile.DisplayName, held.Profile.Bio}
	for _, edit := range e.edits {
		for i, field := range []string{"username", "display_name", "bio"} {
			isIt := edit.peer == peer && edit.values[i] != nil && *edit.values[i] == values[i]
			edit.cancelled = edit.cancelled || isIt && slices.Contains(held.Sets, field)
		}
	}
}

// expectNothingLost wants each field to have the value of an edit that no other has surely come after.
// An edit that was cancelled counts against none, and a removal empties what has crossed it.
func (e *editing) expectNothingLost(before, shown [3]string) {
	for i, value := range shown {
		isLast := func(since time.Time) bool {
			return !slices.ContainsFunc(e.edits, func(a *acceptedEdit) bool {
				return a.values[i] != nil && !a.cancelled && a.asked.After(since)
			})
		}
		gives := func(a *acceptedEdit) bool { return a.values[i] != nil && *a.values[i] == value && isLast(a.ended) }
		isKept, isRemoved := value == before[i] && isLast(time.Time{}), shown[0] == "" && i > 0
		if !slices.ContainsFunc(e.edits, gives) && !isKept && !isRemoved {
			e.T.Fatalf("field %d is %q, and was %q", i, value, before[i])
		}
	}
}

// expectAlike returns the profile that every peer shows, and that is found under its username alone.
func (e *editing) expectAlike() (shown [3]string) {
	for i, peer := range e.Peers {
		var got [3]string
		for _, p := range Must(peer.Profile(e.Ctx, e.key)).Results {
			got = [3]string{p.Username, p.DisplayName, p.Bio}
		}
		if i > 0 && got != shown {
			e.T.Fatalf("peer %d shows %q, and others %q", i, got, shown)
		}
		shown = got
	}
	reader := e.Phone() // which has seen no version
	defer e.Kill(reader)
	for _, name := range append(e.names, "heron") {
		var want, got [][3]string
		for _, p := range Must(reader.People(e.Ctx, api.Request{Query: name})).Results {
			got = append(got, [3]string{p.Username, p.DisplayName, p.Bio})
		}
		if name == shown[0] {
			want = append(want, shown)
		}
		if !slices.Equal(got, want) {
			e.T.Fatalf("%s finds %q, want %q", name, got, want)
		}
	}
	e.Peers = e.Peers[:len(e.Peers)-1]
	return shown
}

func TestDevicesAndAnAppEndAlikeWithNoEditLost(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			InWorld(t, 6, 1000, func(t *testing.T, w *World) {
				key := newOwnKey()
				e := &editing{World: w, rng: rand.New(rand.NewPCG(seed, rand.Uint64())), key: key.hex}
				for range 5 {
					e.peers = append(e.peers, w.Phone())
				}
				for _, device := range e.peers[:3] {
					Must(device.CreateIdentity(w.Ctx, api.DefaultIdentity, node.SecretOf(key.PrivateKey)))
				}
				e.signsAs = func(p *Peer) api.Peer {
					if slices.Index(e.peers, p) < 3 {
						return p
					}
					return Must(api.WithSigner(p, key.PrivateKey))
				}
				Must(e.peers[0].SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"}))
				shown := [3]string{"heron"}
				for round := range 8 {
					for step := range 1 + e.rng.IntN(3) {
						e.cross(fmt.Sprint(round, "s", step))
						e.disturb()
					}
					e.settle()
					before := shown
					shown = e.expectAlike()
					t.Logf("round %d: %q", round, shown)
					e.expectNothingLost(before, shown)
					e.edits = nil
				}
			})
		})
	}
}
