package searches_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/keyset"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// listOp is one change of a list, as its member saw it.
type listOp struct {
	*api.MuteListChange
	device *Peer
	// landed is when the last of its writes was surely saved.
	began, returned, landed time.Time
	succeeded               bool
}

func (op *listOp) adds(key string) bool    { return slices.Contains(op.Muted, key) }
func (op *listOp) removes(key string) bool { return !op.Public || slices.Contains(op.Unmuted, key) }

// wardens are one identity on two peers that hold its secret, and in an app on two that do not.
type wardens struct {
	*World
	devices []*Peer
	secret  ed25519.PrivateKey
	keys    int
	ops     []*listOp
}

func (m *wardens) on(device *Peer) api.Peer {
	if slices.Index(m.devices, device) < 2 {
		return device.Node
	}
	return Must(api.WithSigner(device.Node, m.secret))
}

func anyOf[T any](choices ...T) T { return choices[rand.IntN(len(choices))] }

func (m *wardens) edit(warden api.Peer) {
	for range anyOf(0, 1, 2, keyset.PackSize+1) {
		Must(0, warden.SetMuted(m.Ctx, pest(m.keys), true))
		m.keys++
	}
	for range min(m.keys, anyOf(0, 1, 3)) {
		Must(0, warden.SetMuted(m.Ctx, pest(rand.IntN(m.keys)), rand.IntN(4) == 0))
	}
}

// cross has some devices change the list at about the same time, and a fault strike one of them meanwhile.
func (m *wardens) cross(mayWithdraw bool) {
	var changes sync.WaitGroup
	for _, i := range rand.Perm(len(m.devices))[:1+rand.IntN(3)] {
		warden := m.on(m.devices[i])
		m.edit(warden)
		op := &listOp{device: m.devices[i], began: time.Now()}
		op.MuteListChange = Must(warden.BeginMuteListChange(m.Ctx, "", !mayWithdraw || rand.IntN(6) > 0))
		m.ops = append(m.ops, op)
		changes.Go(func() { m.make(warden, op) })
		m.edit(warden) // these stay private until its next change
		time.Sleep(rand.N(time.Second))
	}
	switch device := anyOf(m.devices...); rand.IntN(4) {
	case 0:
		m.RestartOffline(device, anyOf(0, time.Hour, -time.Hour))
	case 1:
		Offline(device, true)
	}
	changes.Wait()
	for _, device := range m.devices {
		if rand.IntN(2) == 0 {
			device.Host.SetLink(simnet.Link{Delay: anyOf[time.Duration](10, 10, 150) * time.Millisecond})
		}
	}
	time.Sleep(anyOf(0, Due, time.Minute))
}

func (m *wardens) make(warden api.Peer, op *listOp) {
	receipt, err := warden.MakeMuteListChange(m.Ctx, op.MuteListChange)
	for limited := new(api.RateLimitError); errors.As(err, &limited) && rand.IntN(4) > 0; {
		time.Sleep(limited.RetryAfter)
		receipt, err = warden.MakeMuteListChange(m.Ctx, op.MuteListChange)
	}
	kinds := []error{nil, api.ErrUnavailable, api.ErrConflict, api.ErrInvalid, api.ErrStopped}
	isExpected := slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
	if !isExpected && !errors.As(err, new(*api.RateLimitError)) {
		m.T.Errorf("a change ends with %v", err)
	}
	if op.returned, op.succeeded = time.Now(), err == nil; receipt.State == api.Saved {
		op.landed = op.returned
	}
	m.T.Logf("%s to %s, device %d, public %t, %d muted, %d unmuted: %s %v", op.began.Format(time.TimeOnly),
		op.returned.Format(time.TimeOnly), slices.Index(m.devices, op.device), op.Public, len(op.Muted), len(op.Unmuted),
		receipt.State, err)
}

func (m *wardens) settle() {
	for _, device := range m.devices {
		Offline(device, false)
	}
	time.Sleep(3 * time.Minute) // some writes wait for the rate
	for _, device := range m.devices {
		m.Drain(device)
	}
	time.Sleep(Due)
	for _, op := range m.ops {
		if op.landed.IsZero() {
			op.landed = time.Now()
		}
	}
}

// fateOf says whether a key must be on the list, or must be off it. Changes that have crossed leave it open.
func (m *wardens) fateOf(key string) (on, off bool) {
	var adds, removes []*listOp
	for _, op := range m.ops {
		if op.adds(key) {
			adds = append(adds, op)
		} else if op.removes(key) {
			removes = append(removes, op)
		}
	}
	comesAfter := func(others []*listOp) func(*listOp) bool {
		return func(op *listOp) bool {
			return op.succeeded && !slices.ContainsFunc(others, func(other *listOp) bool {
				// A removal also covers the pending posts of its own device, and a withdrawal those of all.
				if other.adds(key) && (!op.Public || op.device == other.device) {
					return other.returned.After(op.began)
				}
				return other.landed.After(op.began)
			})
		}
	}
	return slices.ContainsFunc(adds, comesAfter(removes)), len(adds) == 0 || slices.ContainsFunc(removes, comesAfter(adds))
}

func (m *wardens) check() (judged int) {
	records := recordsOf(m.World, m.devices[0])
	members := records.Keys()
	for _, key := range pests(0, m.keys) {
		parsed := Must(posting.ParseKey(key))
		isAsked := slices.ContainsFunc(m.ops, func(op *listOp) bool { return op.adds(key) })
		if !isAsked && slices.ContainsFunc(records, func(r keyset.Record) bool { return slices.Contains(r.Keys(), parsed) }) {
			m.T.Fatalf("the private mute %s can be read", key)
		}
		if on, off := m.fateOf(key); on && !members[parsed] || off && members[parsed] {
			m.T.Fatalf("%s is listed: %t", key, members[parsed])
		} else if isAsked && (on || off) {
			judged++
		}
	}
	for _, device := range m.devices {
		list, err := device.FollowMutes(m.Ctx, pest(1<<20), Must(m.devices[0].Identities(m.Ctx))[0].Key, true)
		if len(list.Keys) != len(members) {
			m.T.Fatalf("a follower gets %d keys, and another %d: %v", len(list.Keys), len(members), err)
		}
	}
	return judged
}

func TestCrossingChangesOfAListLoseNoKeyAndLeakNone(t *testing.T) {
	InWorld(t, 6, 60, func(t *testing.T, w *World) {
		phone := w.Phone()
		seed := Must(base64.RawURLEncoding.DecodeString(strings.TrimPrefix(Must(phone.Secret(w.Ctx, "")), "murmur1-")))
		m := &wardens{
			World: w, devices: []*Peer{phone, w.LaptopOf(phone), w.Phone(), w.Phone()},
			secret: ed25519.NewKeyFromSeed(seed[:ed25519.SeedSize]),
		}
		judged := 0
		for round := range Size(4, 8) {
			for range 4 {
				m.cross(round%2 == 1)
			}
			m.settle()
			judged += m.check()
		}
		if t.Logf("%d fates are judged", judged); judged == 0 {
			t.Error("the changes have all crossed or failed")
		}
		Must(m.on(anyOf(m.devices...)).PublishMutes(w.Ctx, "", false))
		expectPublic(w, phone)
	})
}
