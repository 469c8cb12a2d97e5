package node_test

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
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/store"
)

// purge follows a purge to its end, as a caller should.
func (w *world) purge(author api.Peer, request api.Purge) (receipt api.PurgeReceipt) {
	w.t.Helper()
	w.eventually("the purge is saved", func() bool {
		receipt = must(author.DeletePosts(w.ctx, request))
		request.Until = receipt.Until
		return receipt.State == api.Saved
	})
	return receipt
}

// expectShown checks that a storing peer finds these posts and no others. The devices may be offline.
func (w *world) expectShown(query string, posts ...api.Receipt) {
	w.t.Helper()
	found := w.findAll(w.peers[0], query, 50)
	if len(found) != len(posts) || slices.ContainsFunc(posts, func(p api.Receipt) bool { return !slices.Contains(found, p.ID) }) {
		w.t.Fatalf("%q finds %d posts, which are not the %d that it should", query, len(found), len(posts))
	}
}

// leaveOrder restarts a peer with an order on its disk, as the release before this one wrote them.
func (w *world) leaveOrder(p *peer, name string, until, accepted time.Time) {
	key := must(posting.ParseKey(must(p.Identities(w.ctx))[0].Key))
	order := must(cbor.Marshal(map[int]any{1: key, 2: name, 3: until.UnixMicro(), 4: accepted.UnixMicro()}))
	sum := sha256.Sum256(fmt.Appendf(nil, "%s %d %s", key, until.UnixMicro(), name))
	w.kill(p)
	old := p.disk.Open()
	err := old.Update(func(w store.Writer) error {
		return w.Put(store.Meta, []byte("purge/d"+base64.RawURLEncoding.EncodeToString(sum[:15])), order)
	})
	if err = errors.Join(err, old.Close()); err != nil {
		w.t.Fatal(err)
	}
	w.start(p)
}

func TestAnOrderFromBeforeAnUpgradeRunsOnlyIfItCannotHaveEnded(t *testing.T) {
	inWorld(t, 6, 10, func(t *testing.T, w *world) {
		phone, until := w.phone(), time.Now()
		since := w.save(phone, api.Draft{Text: "tide", Time: time.Unix(1000, 0)})
		w.leaveOrder(phone, "", until, until.Add(2*time.Second))
		time.Sleep(time.Minute)
		w.expectShown("tide", since)
		held := must(phone.Pending(w.ctx))
		if len(held) != 1 || held[0].Waiting != api.ForConfirmation {
			t.Fatalf("pending: %+v", held)
		}
		w.purge(phone, api.Purge{All: true, Until: held[0].Time})
		w.expectListed(phone)
		w.expectShown("tide")

		w.save(phone, api.Draft{Text: "tide"})
		w.leaveOrder(phone, "", time.Now(), time.Now())
		w.drain(phone)
		w.expectShown("tide")
	})
}

func TestANameThatNoImportCanHaveStopsNoPeer(t *testing.T) {
	inWorld(t, 6, 10, func(t *testing.T, w *world) {
		phone := w.phone()
		post := w.save(phone, api.Draft{Text: "tide", Import: "old"})
		if _, err := phone.DeletePosts(w.ctx, api.Purge{Import: "old\x00"}); !errors.Is(err, api.ErrInvalid) {
			t.Fatal(err)
		}
		w.leaveOrder(phone, "old\x00", time.Now(), time.Now())
		time.Sleep(due)
		w.expectListed(phone)
		w.expectShown("tide", post)
	})
}

func TestAPurgeThatHasEndedNeverRunsAgain(t *testing.T) {
	inWorld(t, 6, 10, func(t *testing.T, w *world) {
		phone := w.phone()
		w.save(phone, api.Draft{Text: "tide"})
		first := w.purge(phone, api.Purge{All: true})
		since := w.save(phone, api.Draft{Text: "tide", Time: time.Unix(1000, 0)})
		w.restart(phone)
		if late := must(phone.DeletePosts(w.ctx, api.Purge{All: true, Until: first.Until})); late != first {
			t.Fatalf("a late repeat gave %+v after %+v", late, first)
		}
		time.Sleep(due)
		w.expectShown("tide", since)

		// A date of the member's own choice is a new order each time.
		for i := range int64(2) {
			w.save(phone, api.Draft{Text: "tide", Time: time.Unix(1001+i, 0)})
			w.purge(phone, api.Purge{All: true, Until: time.Unix(2000, 0)})
			w.expectShown("tide")
		}
	})
}

func TestAPurgeCoversABurstThatIsNotYetDue(t *testing.T) {
	inWorld(t, 6, 1000, func(_ *testing.T, w *world) {
		phone := w.phone()
		burst := func(author api.Peer) {
			var posts sync.WaitGroup
			for i := range 200 {
				posts.Go(func() {
					time.Sleep(time.Duration(min(i, 90)) * time.Second / 45)
					must(author.Publish(w.ctx, api.Draft{Text: "tide"}))
				})
			}
			posts.Wait()
		}
		check := func(poster, purger api.Peer) {
			burst(poster)
			w.purge(purger, api.Purge{All: true})
			time.Sleep(due)
			w.expectShown("tide")
		}
		check(phone, phone)
		check(phone, w.laptopOf(phone))
		check(app(phone), app(phone))
	})
}

func TestAPurgeStopsAPostThatIsStillBeingAdmitted(t *testing.T) {
	inWorld(t, 6, 10, func(_ *testing.T, w *world) {
		phone := w.phone()
		w.save(phone, api.Draft{Text: "calm", Import: "old"})
		for _, request := range []api.Purge{{All: true}, {Import: "old"}} {
			offline(phone, true)
			var post sync.WaitGroup
			post.Go(func() { must(phone.Publish(w.ctx, api.Draft{Text: "tide", Import: "old"})) })
			time.Sleep(100 * time.Millisecond)
			offline(phone, false)
			w.purge(phone, request)
			post.Wait()
			w.drain(phone)
			time.Sleep(due)
			w.expectShown("tide")
		}
	})
}

func TestAPurgePublishesNothingAndDeletesWhatShowsFirst(t *testing.T) {
	inWorld(t, 6, 12, func(t *testing.T, w *world) {
		phone := w.phone()
		w.save(phone, api.Draft{Text: "saved"})
		offline(phone, true)
		for range 2 {
			nextPeriod()
			for range 12 {
				w.pend(phone, api.Draft{Text: "unsent"})
			}
		}
		must(phone.DeletePosts(w.ctx, api.Purge{All: true}))
		if _, err := phone.Publish(w.ctx, api.Draft{Text: "unsent", Time: time.Unix(1000, 0)}); !errors.Is(err, api.ErrUnavailable) {
			t.Fatalf("a post of a date that is being purged: %v", err)
		}
		w.restart(phone)
		offline(phone, false)
		back := time.Now()
		w.eventually("the purge has ended", func() bool {
			if w.expectShown("unsent"); time.Since(back) > due {
				w.expectShown("saved")
			}
			return len(w.listed(phone)) == 0
		})
	})
}

func TestAPostThatWasPendingElsewhereNeverAppearsAfterAPurge(t *testing.T) {
	inWorld(t, 6, 10, func(t *testing.T, w *world) {
		phone := w.phone()
		laptop := w.laptopOf(phone)
		for _, devices := range [][2]api.Peer{{phone, laptop}, {app(phone), app(laptop)}} {
			offline(phone, true)
			post := must(devices[0].Publish(w.ctx, api.Draft{Text: "regret"}))
			time.Sleep(time.Second)
			w.purge(devices[1], api.Purge{All: true})
			offline(phone, false)
			w.eventually("the phone gives it up", func() bool {
				w.expectShown("regret")
				return must(phone.Receipt(w.ctx, post.ID)).State == api.Deleted
			})
			if since := must(devices[0].Publish(w.ctx, api.Draft{Text: "archive", Time: time.Unix(1000, 0)})); since.State != api.Saved {
				t.Fatalf("an old post that is published since is %s", since.State)
			}
		}
	})
}

// The phone loses its link at every stage of a write, and is back only when the purge has ended.
func TestAPostThatWasOnItsWayElsewhereDoesNotOutliveAPurge(t *testing.T) {
	inWorld(t, 12, 1000, func(_ *testing.T, w *world) {
		phone := w.phone()
		laptop := w.laptopOf(phone)
		for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 10 * time.Millisecond {
			time.AfterFunc(delay, func() { offline(phone, true) })
			must(phone.Publish(w.ctx, api.Draft{Text: "regret"}))
			time.Sleep(time.Second)
			w.purge(laptop, api.Purge{All: true})
			w.expectShown("regret")
			offline(phone, false)
			w.eventually("nothing is pending", func() bool {
				w.expectShown("regret")
				return len(w.listed(phone)) == 0
			})
		}
	})
}

func TestAPurgeTakesNothingOfTheRate(t *testing.T) {
	inWorld(t, 6, 1, func(t *testing.T, w *world) {
		phone := w.phone()
		laptop := w.laptopOf(phone)
		nextPeriod()
		began := time.Now()
		w.save(phone, api.Draft{Text: "tide"})
		if w.purge(laptop, api.Purge{All: true}); time.Since(began) > 2*api.PurgeSettles {
			t.Fatalf("it took %v", time.Since(began))
		}
	})
}

func TestAnIdentityThatIsLeavingCanWriteNothing(t *testing.T) {
	inWorld(t, 6, 10, func(t *testing.T, w *world) {
		phone := w.phone()
		key := must(phone.SetProfile(w.ctx, api.ProfileDraft{Username: "heron"})).Key
		w.save(phone, api.Draft{Text: "tide", Time: time.Now().Add(time.Second)})
		left := w.purge(phone, api.Purge{All: true, Leave: true})
		w.restart(phone)
		_, post := phone.Publish(w.ctx, api.Draft{Text: "tide"})
		_, profile := phone.ChangeProfile(w.ctx, api.ProfileChange{Bio: new("back")})
		if !errors.Is(post, api.ErrConflict) || !errors.Is(profile, api.ErrConflict) {
			t.Fatalf("a post: %v; a profile: %v", post, profile)
		}
		w.expectShown("tide")

		must(phone.Cancel(w.ctx, must(phone.Pending(w.ctx))[0].ID))
		w.save(phone, api.Draft{Text: "tide"})
		if _, err := phone.DeletePosts(w.ctx, api.Purge{All: true, Leave: true, Until: left.Until}); !errors.Is(err, api.ErrConflict) {
			t.Fatalf("a repeat after the cancel: %v", err)
		}

		// A delete whose post never comes does not hold it up.
		offline(phone, true)
		must(phone.Delete(w.ctx, must(posting.Signer{For: &posting.Principal{Key: must(posting.ParseKey(key))}, Secret: make([]byte, 64)}.Post(time.Now(), "never")).ID.String(), ""))
		offline(phone, false)
		w.purge(phone, api.Purge{All: true, Leave: true})
		must(phone.RemoveProfile(w.ctx, ""))
		if err := phone.RemoveIdentity(w.ctx, api.DefaultIdentity); err != nil {
			t.Fatal(err)
		}
		if _, err := phone.Publish(w.ctx, api.Draft{Text: "tide", As: key}); !errors.Is(err, api.ErrNotFound) {
			t.Fatalf("a job that goes on as the key: %v", err)
		}
		w.expectListed(phone)
		w.expectShown("tide")
	})
}

func TestAnIdentityIsNotRemovedUnderARequest(t *testing.T) {
	inWorld(t, 6, 10, func(t *testing.T, w *world) {
		phone := w.phone()
		must(phone.SetProfile(w.ctx, api.ProfileDraft{Username: "heron"}))
		offline(phone, true)
		var removal sync.WaitGroup
		removal.Go(func() { must(phone.RemoveProfile(w.ctx, "")) })
		time.Sleep(100 * time.Millisecond)
		if err := phone.RemoveIdentity(w.ctx, api.DefaultIdentity); !errors.Is(err, api.ErrConflict) {
			t.Errorf("removing the identity: %v", err)
		}
		removal.Wait()
	})
}

// purgeStory is a record of random requests by two devices of one identity.
type purgeStory struct {
	*world
	devices []*peer
	posts   []storyPost
	purges  []*storyPurge
}

type storyPost struct {
	api.Receipt
	device   *peer
	name     string
	accepted time.Time
}

type storyPurge struct {
	api.Purge
	device *peer
	// ordered is before the first request, and over after the reply that said that it was saved or cancelled.
	ordered, over time.Time
	saved         bool
}

func (s *purgeStory) ask(p *storyPurge) {
	receipt, err := p.device.DeletePosts(s.ctx, p.Purge)
	switch {
	case errors.Is(err, api.ErrConflict) || errors.Is(err, api.ErrNotFound):
	case err != nil:
		s.t.Fatal(err)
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
		if receipt, err := device.Publish(s.ctx, draft); err == nil {
			s.posts = append(s.posts, storyPost{receipt, device, name, time.Now()})
		} else if !errors.Is(err, api.ErrUnavailable) {
			s.t.Fatal(err)
		}
	case roll < 9:
		p := &storyPurge{Purge: api.Purge{All: name == "", Import: name}, device: device, ordered: time.Now()}
		if s.ask(p); !p.Until.IsZero() {
			s.purges = append(s.purges, p)
		}
	case roll < 13 && len(s.purges) > 0:
		s.ask(s.purges[max(len(s.purges)-1-rng.IntN(3), 0)])
	case roll < 14:
		for _, write := range must(device.Pending(s.ctx)) {
			if write.Kind == api.PurgeWrite {
				_, _ = device.Cancel(s.ctx, write.ID) // it may just have ended
			}
		}
	case roll < 16:
		s.restart(device)
	default:
		offline(device, rng.IntN(3) == 0)
	}
	time.Sleep(time.Duration(rng.Int64N(int64(4 * time.Second))))
}

// verdict says whether a post must be gone, and whether it may be.
func (s *purgeStory) verdict(post storyPost) (must, may bool) {
	for _, p := range s.purges {
		if post.Time.Before(p.Until) && (p.All || post.name == p.Import && post.device == p.device) {
			must = must || p.saved && post.accepted.Before(p.ordered)
			may = may || post.accepted.Before(p.over.Add(2*time.Second))
		}
	}
	return must, may
}

func TestRandomPurgesDeleteWhatTheySayAndNothingElse(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, 6, 1000, func(t *testing.T, w *world) {
				phone, rng := w.phone(), rand.New(rand.NewPCG(seed, 0))
				s := &purgeStory{world: w, devices: []*peer{phone, w.laptopOf(phone)}}
				for range 100 {
					s.step(rng)
				}
				for _, device := range s.devices {
					offline(device, false)
					w.restart(device)
				}
				for _, device := range s.devices {
					w.drain(device)
				}
				for _, p := range s.purges {
					s.ask(p)
				}
				time.Sleep(due)
				shown := w.findAll(w.peers[0], "tide", 50)
				for _, post := range s.posts {
					must, may := s.verdict(post)
					if gone := !slices.Contains(shown, post.ID); gone && !may || must && !gone {
						t.Errorf("the post accepted at %v is gone: %v", post.accepted, gone)
					}
				}
			})
		})
	}
}
