package purges_test

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// leaveOrder restarts a peer with an order on its disk, as the release before this one wrote them.
func leaveOrder(w *World, p *Peer, name string, until, accepted time.Time) {
	key := Must(posting.ParseKey(Must(p.Identities(w.Ctx))[0].Key))
	order := Must(cbor.Marshal(map[int]any{1: key, 2: name, 3: until.UnixMicro(), 4: accepted.UnixMicro()}))
	sum := sha256.Sum256(fmt.Appendf(nil, "%s %d %s", key, until.UnixMicro(), name))
	w.Kill(p)
	old := p.Disk.Open()
	err := old.Update(func(w store.Writer) error {
		return w.Put(store.Meta, []byte("purge/d"+base64.RawURLEncoding.EncodeToString(sum[:15])), order)
	})
	if err = errors.Join(err, old.Close()); err != nil {
		w.T.Fatal(err)
	}
	w.Start(p)
}

func TestAnOrderOfTheSecondReleaseRunsOnlyOnceConfirmed(t *testing.T) {
	InWorld(t, 6, 10, func(t *testing.T, w *World) {
		phone, until := w.Phone(), time.Now()
		since := w.Save(phone, api.Draft{Text: "tide", Time: time.Unix(1000, 0)})
		leaveOrder(w, phone, "", until, until.Add(2*time.Second))
		time.Sleep(time.Minute)
		w.ExpectShown("tide", since)
		held := Must(phone.Pending(w.Ctx))
		if len(held) != 1 || held[0].Waiting != api.ForConfirmation {
			t.Fatalf("pending: %+v", held)
		}
		w.Purge(phone, api.Purge{All: true, Until: held[0].Time})
		w.ExpectListed(phone)
		w.ExpectShown("tide")

		before := w.Save(phone, api.Draft{Text: "tide"})
		leaveOrder(w, phone, "", time.Now(), time.Now())
		time.Sleep(time.Minute)
		w.ExpectShown("tide", before)
		Must(phone.Confirm(w.Ctx, w.ExpectHeld(phone, api.ByOffline)[0].ID))
		w.Drain(phone)
		w.ExpectShown("tide")
	})
}

func TestANameThatNoImportCanHaveStopsNoPeer(t *testing.T) {
	InWorld(t, 6, 10, func(t *testing.T, w *World) {
		phone := w.Phone()
		post := w.Save(phone, api.Draft{Text: "tide", Import: "old"})
		if _, err := phone.DeletePosts(w.Ctx, api.Purge{Import: "old\x00"}); !errors.Is(err, api.ErrInvalid) {
			t.Fatal(err)
		}
		leaveOrder(w, phone, "old\x00", time.Now(), time.Now())
		time.Sleep(Due)
		w.ExpectListed(phone)
		w.ExpectShown("tide", post)
	})
}

func TestAPurgeThatHasEndedNeverRunsAgain(t *testing.T) {
	InWorld(t, 6, 10, func(t *testing.T, w *World) {
		phone := w.Phone()
		w.Save(phone, api.Draft{Text: "tide"})
		first := w.Purge(phone, api.Purge{All: true})
		since := w.Save(phone, api.Draft{Text: "tide", Time: time.Unix(1000, 0)})
		w.Restart(phone)
		if late := Must(phone.DeletePosts(w.Ctx, api.Purge{All: true, Until: first.Until})); late != first {
			t.Fatalf("a late repeat gave %+v after %+v", late, first)
		}
		time.Sleep(Due)
		w.ExpectShown("tide", since)

		// A date of the member's own choice is a new order each time.
		for i := range int64(2) {
			w.Save(phone, api.Draft{Text: "tide", Time: time.Unix(1001+i, 0)})
			w.Purge(phone, api.Purge{All: true, Until: time.Unix(2000, 0)})
			w.ExpectShown("tide")
		}
	})
}

func TestAPurgeCoversABurstThatIsNotYetDue(t *testing.T) {
	Long(t)
	InWorld(t, 6, 1000, func(_ *testing.T, w *World) {
		phone := w.Phone()
		burst := func(author api.Peer) {
			var posts sync.WaitGroup
			for i := range 200 {
				posts.Go(func() {
					time.Sleep(time.Duration(min(i, 90)) * time.Second / 45)
					Must(author.Publish(w.Ctx, api.Draft{Text: "tide"}))
				})
			}
			posts.Wait()
		}
		check := func(poster, purger api.Peer) {
			burst(poster)
			w.Purge(purger, api.Purge{All: true})
			time.Sleep(Due)
			w.ExpectShown("tide")
		}
		check(phone, phone)
		check(phone, w.LaptopOf(phone))
		check(App(phone), App(phone))
	})
}

func TestAPurgeStopsAPostThatIsStillBeingAdmitted(t *testing.T) {
	InWorld(t, 6, 10, func(_ *testing.T, w *World) {
		phone := w.Phone()
		w.Save(phone, api.Draft{Text: "calm", Import: "old"})
		for _, request := range []api.Purge{{All: true}, {Import: "old"}} {
			Offline(phone, true)
			var post sync.WaitGroup
			post.Go(func() { Must(phone.Publish(w.Ctx, api.Draft{Text: "tide", Import: "old"})) })
			time.Sleep(100 * time.Millisecond)
			Offline(phone, false)
			w.Purge(phone, request)
			post.Wait()
			w.Drain(phone)
			time.Sleep(Due)
			w.ExpectShown("tide")
		}
	})
}

func TestAPurgePublishesNothingAndDeletesWhatShowsFirst(t *testing.T) {
	InWorld(t, 6, 12, func(t *testing.T, w *World) {
		phone := w.Phone()
		w.Save(phone, api.Draft{Text: "saved"})
		Offline(phone, true)
		for range 2 {
			NextPeriod()
			for range 12 {
				w.Pend(phone, api.Draft{Text: "unsent"})
			}
		}
		Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
		if _, err := phone.Publish(w.Ctx, api.Draft{Text: "unsent"}); !errors.Is(err, api.ErrConflict) {
			t.Fatalf("a post that the held purge would take: %v", err)
		}
		w.Restart(phone)
		Offline(phone, false)
		time.Sleep(2 * time.Minute)
		w.ExpectShown("unsent")
		back := time.Now()
		confirmPurge(w, phone)
		w.Eventually("the purge has ended", func() bool {
			if w.ExpectShown("unsent"); time.Since(back) > Due {
				w.ExpectShown("saved")
			}
			return len(w.Listed(phone)) == 0
		})
	})
}

func TestAPostThatWasPendingElsewhereNeverAppearsAfterAPurge(t *testing.T) {
	InWorld(t, 6, 10, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		for _, devices := range [][2]api.Peer{{phone, laptop}, {App(phone), App(laptop)}} {
			Offline(phone, true)
			post := Must(devices[0].Publish(w.Ctx, api.Draft{Text: "regret"}))
			time.Sleep(time.Second)
			w.Purge(devices[1], api.Purge{All: true})
			Offline(phone, false)
			w.Eventually("the phone holds it", func() bool {
				w.ExpectShown("regret")
				return Must(phone.Receipt(w.Ctx, post.ID)).Held == api.ByPurge
			})
			w.Restart(phone)
			time.Sleep(time.Minute)
			w.ExpectShown("regret")
			Must(phone.Cancel(w.Ctx, post.ID))
			if state := Must(phone.Receipt(w.Ctx, post.ID)).State; state != api.Deleted {
				t.Fatalf("a cancelled post is %s", state)
			}
			if since := Must(devices[0].Publish(w.Ctx, api.Draft{Text: "archive", Time: time.Unix(1000, 0)})); since.State != api.Saved {
				t.Fatalf("an old post that is published since is %s", since.State)
			}
		}
	})
}

// The phone loses its link at every stage of a write, and is back only when the purge has ended.
func TestAPostThatWasOnItsWayElsewhereDoesNotOutliveAPurge(t *testing.T) {
	InWorld(t, 12, 1000, func(_ *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 10 * time.Millisecond {
			time.AfterFunc(delay, func() { Offline(phone, true) })
			Must(phone.Publish(w.Ctx, api.Draft{Text: "regret"}))
			time.Sleep(time.Second)
			w.Purge(laptop, api.Purge{All: true})
			w.ExpectShown("regret")
			Offline(phone, false)
			w.Eventually("nothing is pending", func() bool {
				w.ExpectShown("regret")
				for _, write := range Must(phone.Pending(w.Ctx)) {
					if write.Held == api.ByPurge {
						_, _ = phone.Cancel(w.Ctx, write.ID) // it may just have met its tombstone
					}
				}
				return len(w.Listed(phone)) == 0
			})
		}
	})
}

func TestAPurgeTakesNothingOfTheRate(t *testing.T) {
	InWorld(t, 6, 1, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		NextPeriod()
		began := time.Now()
		w.Save(phone, api.Draft{Text: "tide"})
		if w.Purge(laptop, api.Purge{All: true}); time.Since(began) > 2*api.PurgeSettles {
			t.Fatalf("it took %v", time.Since(began))
		}
	})
}

func TestAnIdentityThatIsLeavingCanWriteNothing(t *testing.T) {
	InWorld(t, 6, 10, func(t *testing.T, w *World) {
		phone := w.Phone()
		key := Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key
		w.Save(phone, api.Draft{Text: "tide", Time: time.Now().Add(time.Second)})
		left := w.Purge(phone, api.Purge{All: true, Leave: true})
		w.Restart(phone)
		_, post := phone.Publish(w.Ctx, api.Draft{Text: "tide"})
		_, profile := phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("back")})
		if !errors.Is(post, api.ErrConflict) || !errors.Is(profile, api.ErrConflict) {
			t.Fatalf("a post: %v; a profile: %v", post, profile)
		}
		w.ExpectShown("tide")

		Must(phone.Cancel(w.Ctx, Must(phone.Pending(w.Ctx))[0].ID))
		w.Save(phone, api.Draft{Text: "tide"})
		if _, err := phone.DeletePosts(w.Ctx, api.Purge{All: true, Leave: true, Until: left.Until}); !errors.Is(err, api.ErrConflict) {
			t.Fatalf("a repeat after the cancel: %v", err)
		}

		// A delete whose post never comes does not hold it up.
		Offline(phone, true)
		Must(phone.Delete(w.Ctx, Must(posting.Signer{For: &posting.Principal{Key: Must(posting.ParseKey(key))}, Secret: make([]byte, 64)}.Post(time.Now(), "never")).ID.String(), ""))
		Offline(phone, false)
		w.Purge(phone, api.Purge{All: true, Leave: true})
		Must(phone.RemoveProfile(w.Ctx, ""))
		if err := phone.RemoveIdentity(w.Ctx, api.DefaultIdentity); err != nil {
			t.Fatal(err)
		}
		if _, err := phone.Publish(w.Ctx, api.Draft{Text: "tide", As: key}); !errors.Is(err, api.ErrNotFound) {
			t.Fatalf("a job that goes on as the key: %v", err)
		}
		w.ExpectListed(phone)
		w.ExpectShown("tide")
	})
}

func TestAnIdentityIsNotRemovedUnderARequest(t *testing.T) {
	InWorld(t, 6, 10, func(t *testing.T, w *World) {
		phone := w.Phone()
		Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"}))
		Offline(phone, true)
		var removal sync.WaitGroup
		removal.Go(func() { Must(phone.RemoveProfile(w.Ctx, "")) })
		time.Sleep(100 * time.Millisecond)
		if err := phone.RemoveIdentity(w.Ctx, api.DefaultIdentity); !errors.Is(err, api.ErrConflict) {
			t.Errorf("removing the identity: %v", err)
		}
		removal.Wait()
	})
}

// purgeStory is a record of random requests by two devices of one identity.
type purgeStory struct {
	*World
	devices []*Peer
	posts   []storyPost
	purges  []*storyPurge
}

type storyPost struct {
	api.Receipt
	device   *Peer
	name     string
	accepted time.Time
}

type storyPurge struct {
	api.Purge
	device *Peer
	// ordered is before the first request, and over after the reply that said that it was saved or cancelled.
	ordered, over time.Time
	saved         bool
}

func (s *purgeStory) ask(p *storyPurge) {
	receipt, err := p.device.DeletePosts(s.Ctx, p.Purge)
	switch {
	case errors.Is(err, api.ErrConflict) || errors.Is(err, api.ErrNotFound):
	case err != nil:
		s.T.Fatal(err)
	default:
		p.Until, p.saved = receipt.Until, receipt.State == api.Saved
	}
	if p.over.IsZero() && (p.saved || err != nil) {
		p.over = time.Now()
	}
}

func (s *purgeStory) step(rng *rand.Rand) {
	device, name := s.devices[rng.IntN(2)], []string{"", "old"}[rng.IntN(2)]
	switch roll := rng.IntN(20); {
	case roll < 8:
		draft := api.Draft{Text: "tide", Import: name}
		if rng.IntN(2) == 0 {
			draft.Time = time.Unix(int64(1000+len(s.posts)), 0)
		}
		if receipt, err := device.Publish(s.Ctx, draft); err == nil {
			s.posts = append(s.posts, storyPost{receipt, device, name, time.Now()})
		} else if !errors.Is(err, api.ErrUnavailable) && !errors.Is(err, api.ErrConflict) {
			s.T.Fatal(err)
		}
	case roll < 9:
		p := &storyPurge{Purge: api.Purge{All: name == "", Import: name}, device: device, ordered: time.Now()}
		if s.ask(p); !p.Until.IsZero() {
			s.purges = append(s.purges, p)
		}
	case roll < 13 && len(s.purges) > 0:
		s.ask(s.purges[max(len(s.purges)-1-rng.IntN(3), 0)])
	case roll < 14:
		for _, write := range Must(device.Pending(s.Ctx)) {
			if write.Kind == api.PurgeWrite {
				_, _ = device.Cancel(s.Ctx, write.ID) // it may just have ended
			}
		}
	case roll < 16:
		s.Restart(device)
	default:
		Offline(device, rng.IntN(3) == 0)
	}
	time.Sleep(time.Duration(rng.Int64N(int64(4 * time.Second))))
}

// answer settles a device's held writes as a member would who knows what came first. It returns how many were pending.
func (s *purgeStory) answer(device *Peer) int {
	pending := Must(device.Pending(s.Ctx))
	for _, write := range pending {
		if write.Waiting != api.ForConfirmation {
			continue
		}
		decide := device.Confirm
		if write.Held == api.ByOffline || s.precedes(write.ID, func(p *storyPurge) bool { return p.device != device }) {
			decide = device.Cancel
		}
		_, _ = decide(s.Ctx, write.ID) // it may just have ended
	}
	return len(pending)
}

// precedes reports whether a post was made before one of some purges of all.
func (s *purgeStory) precedes(id string, which func(*storyPurge) bool) bool {
	post := s.posts[slices.IndexFunc(s.posts, func(p storyPost) bool { return p.ID == id })]
	return slices.ContainsFunc(s.purges, func(p *storyPurge) bool {
		return p.All && which(p) && !post.accepted.After(p.ordered)
	})
}

// verdict says whether a post must be gone, and whether it may be.
func (s *purgeStory) verdict(post storyPost) (must, may bool) {
	for _, p := range s.purges {
		// A request takes the place of a held one, whose until it keeps as its name.
		isBefore := post.Time.Before(p.Until) || post.Time.Before(p.ordered)
		if isBefore && (p.All || post.name == p.Import && post.device == p.device) {
			must = must || p.saved && post.accepted.Before(p.ordered)
			may = may || post.accepted.Before(p.over.Add(2*time.Second))
		}
	}
	return must, may
}

func TestRandomPurgesDeleteWhatTheySayAndNothingElse(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			InWorld(t, 6, 1000, func(t *testing.T, w *World) {
				phone, rng := w.Phone(), rand.New(rand.NewPCG(seed, 0))
				s := &purgeStory{World: w, devices: []*Peer{phone, w.LaptopOf(phone)}}
				for range 100 {
					s.step(rng)
				}
				for _, device := range s.devices {
					Offline(device, false)
					w.Restart(device)
				}
				w.Eventually("nothing is pending", func() bool { return s.answer(phone)+s.answer(s.devices[1]) == 0 })
				for _, p := range s.purges {
					s.ask(p)
				}
				time.Sleep(Due)
				shown := w.FindAll(w.Peers[0], "tide", 50)
				for _, post := range s.posts {
					must, may := s.verdict(post)
					if gone := !slices.Contains(shown, Must(post.device.Receipt(w.Ctx, post.ID)).ID); gone && !may || must && !gone {
						t.Errorf("the post accepted at %v is gone: %v", post.accepted, gone)
					}
				}
			})
		})
	}
}
