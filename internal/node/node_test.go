package node_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/shard"
)

const due = 10 * time.Second

func inWorld(t *testing.T, size, rate int, test func(*testing.T, *world)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, newWorld(t, size, rate)) })
}

func TestPostsAreFoundAndDeletedFromAnotherDevice(t *testing.T) {
	inWorld(t, 20, 1000, func(t *testing.T, w *world) {
		phone, laptop := w.peers[3], w.peers[9]
		ferry := w.save(phone, api.Draft{Text: "Ferry cancelled #storm"})
		bridge := w.save(phone, api.Draft{Text: "The storm closed the bridge"})
		w.expect("storm", ferry, bridge)
		w.expect("#storm", ferry)
		w.expect("storm -ferry", bridge)

		key := must(laptop.CreateIdentity(w.ctx, "me", must(phone.Secret(w.ctx, "default")))).Key
		w.expect("from:"+key, ferry, bridge)
		if _, err := laptop.Delete(w.ctx, ferry.ID, ""); !errors.Is(err, api.ErrForbidden) {
			t.Fatalf("deleting another's post: %v", err)
		}
		for range 2 {
			if state := must(laptop.Delete(w.ctx, ferry.ID, "me")); state != api.Saved {
				t.Fatalf("delete is %s", state)
			}
		}
		time.Sleep(due)
		w.expect("storm", bridge)
		w.expect("ferry")
		if again := must(laptop.Publish(w.ctx, api.Draft{Text: "Ferry cancelled #storm", Time: ferry.Time, As: "me"})); again.State != api.Deleted {
			t.Fatalf("importing a deleted post gave %s", again.State)
		}
	})
}

func TestADeleteOutlivesItsDevice(t *testing.T) {
	inWorld(t, 20, 1000, func(_ *testing.T, w *world) {
		author := w.peers[5]
		post := w.save(author, api.Draft{Text: "alpha beta gamma delta epsilon"})
		go author.Delete(w.ctx, post.ID, "") //nolint:errcheck // the peer dies meanwhile
		key := must(author.Identities(w.ctx))[0].Key
		for len(w.findAll(w.peers[6], "from:"+key, 20)) > 0 {
			time.Sleep(time.Millisecond)
		}
		w.kill(author)
		time.Sleep(due)
		for _, s := range post.Shards {
			w.expect(s.Term)
		}
	})
}

func TestTheRateHoldsAcrossDevices(t *testing.T) {
	inWorld(t, 12, 6, func(t *testing.T, w *world) {
		time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(time.Minute)))
		secret := must(w.peers[0].Secret(w.ctx, "default"))
		var saved []api.Receipt
		var limited *api.RateLimitError
		for i := range 10 {
			device := w.peers[i%3]
			must(device.CreateIdentity(w.ctx, "me", secret))
			receipt, err := device.Publish(w.ctx, api.Draft{Text: fmt.Sprint("quota ", i), As: "me"})
			if err == nil {
				saved = append(saved, receipt)
			} else if !errors.As(err, &limited) {
				t.Fatal(err)
			}
		}
		if len(saved) != 6 {
			t.Fatalf("saved %d posts at a rate of 6", len(saved))
		}
		if again := must(w.peers[1].Publish(w.ctx, api.Draft{Text: "quota 0", Time: saved[0].Time, As: "me"})); again.ID != saved[0].ID {
			t.Fatal("publishing a post again made another")
		}
		if state := must(w.peers[2].Delete(w.ctx, saved[0].ID, "me")); state != api.Saved {
			t.Fatalf("a delete over the rate is %s", state)
		}
		time.Sleep(limited.RetryAfter)
		w.expect("quota", append(saved[1:], w.save(w.peers[1], api.Draft{Text: "quota renewed", As: "me"}))...)
	})
}

func TestProfilesAreFoundByNameAndFollowRenames(t *testing.T) {
	inWorld(t, 12, 100, func(t *testing.T, w *world) {
		names := func(query string) (found []string) {
			for request := (api.Request{Query: query, Limit: 1}); ; {
				answer := must(w.peers[11].People(w.ctx, request))
				for _, p := range answer.Results {
					found = append(found, p.Username)
				}
				if answer.Partial {
					t.Fatalf("%q is partial", query)
				}
				if answer.Next == nil {
					return found
				}
				request.Cursor = *answer.Next
			}
		}
		for i, name := range []string{"Heronwatcher_north", "heron", "hedge"} {
			must(w.peers[i].SetProfile(w.ctx, api.ProfileDraft{Username: name}))
		}
		if got := names("HERON"); !slices.Equal(got, []string{"heron", "Heronwatcher_north"}) || len(names("h")) != 3 || len(names("heronwatcher_n")) != 1 {
			t.Fatalf("found %v", got)
		}
		renamed := must(w.peers[1].SetProfile(w.ctx, api.ProfileDraft{Username: "egret"}))
		time.Sleep(due)
		if got := names("heron"); len(got) != 1 || must(w.peers[7].Profile(w.ctx, renamed.Key)).Results[0].Version != renamed.Version {
			t.Fatalf("after a rename found %v", got)
		}
	})
}

func TestOfRenamesAtOnceOnlyTheLatestNameIsFound(t *testing.T) {
	inWorld(t, 20, 100, func(t *testing.T, w *world) {
		for round := range 8 {
			devices, as := w.peers[:8], fmt.Sprint("me", round)
			secret := must(w.peers[19].Secret(w.ctx, must(w.peers[19].CreateIdentity(w.ctx, as, "")).Name))
			name := func(device int) string { return fmt.Sprintf("heron%d_%d", round, device) }
			var renames sync.WaitGroup
			for i, device := range devices {
				must(device.CreateIdentity(w.ctx, as, secret))
				renames.Go(func() {
					time.Sleep(time.Duration(i*round) * 5 * time.Millisecond)
					must(device.SetProfile(w.ctx, api.ProfileDraft{As: as, Username: name(i)}))
				})
			}
			renames.Wait()
			// Each name is sought at once, since under load the author's replicas may clear it late,
			// and by a peer that has seen none of the others.
			found := 0
			for i := range devices {
				found += len(must(w.peers[len(devices)+i].People(w.ctx, api.Request{Query: name(i)})).Results)
			}
			if found != 1 {
				t.Errorf("round %d: found under %d names", round, found)
			}
		}
	})
}

func TestPostsSurviveLosingTwoReplicasAgainAndAgainAndARestartOfAll(t *testing.T) {
	inWorld(t, 20, 1000, func(_ *testing.T, w *world) {
		var posts []api.Receipt
		for round := range 4 {
			posts = append(posts, w.save(w.anyUp(), api.Draft{Text: fmt.Sprint("harbour ", round)}))
			for _, p := range w.replicasOf(posts[round], "harbour")[:2] {
				w.kill(p)
			}
			for range 30 {
				time.Sleep(time.Second)
				w.expect("harbour", posts...)
			}
		}
		running := slices.DeleteFunc(slices.Clone(w.peers), func(p *peer) bool { return !p.up })
		for _, p := range running {
			w.kill(p)
		}
		for _, p := range running {
			w.start(p)
		}
		w.settle()
		w.expect("harbour", posts...)
	})
}

func TestLosingThreeReplicasFlagsAnswersUntilTheyReturn(t *testing.T) {
	inWorld(t, 30, 1000, func(t *testing.T, w *world) {
		before := w.save(w.anyUp(), api.Draft{Text: "lighthouse before"})
		lost := w.replicasOf(before, "lighthouse")[:3]
		for _, p := range lost {
			w.kill(p)
		}
		after := w.save(w.anyUp(), api.Draft{Text: "lighthouse after"})
		time.Sleep(time.Minute)
		if answer := must(w.anyUp().Search(w.ctx, api.Request{Query: "lighthouse"})); !answer.Partial || len(answer.Results) != 2 {
			t.Fatalf("partial %v with %d results", answer.Partial, len(answer.Results))
		}
		for _, p := range lost {
			w.start(p)
		}
		w.settle()
		time.Sleep(due)
		w.expect("lighthouse", before, after)
	})
}

// publishMany saves posts from all peers at a steady rate.
func (w *world) publishMany(n int, gap time.Duration, draft func(i int) api.Draft) []api.Receipt {
	receipts := make([]api.Receipt, n)
	var posting sync.WaitGroup
	for i := range n {
		p := w.anyUp()
		posting.Go(func() { receipts[i] = w.save(p, draft(i)) })
		time.Sleep(gap)
	}
	posting.Wait()
	return receipts
}

func TestAReplicaWithAFullDiskResignsAndReturns(t *testing.T) {
	inWorld(t, 10, 1000, func(_ *testing.T, w *world) {
		first := w.save(w.peers[0], api.Draft{Text: "granary one"})
		full := w.replicasOf(first, "granary")[2]
		author := w.peers[(slices.Index(w.peers, full)+1)%len(w.peers)]
		full.disk.SetFull(true)
		second := w.save(author, api.Draft{Text: "granary two"})
		time.Sleep(20 * time.Second)
		third := w.save(author, api.Draft{Text: "granary three"})
		if slices.Contains(w.replicasOf(third, "granary"), full) {
			w.t.Fatal("a peer that cannot store is still a replica")
		}
		if problems := must(full.Status(w.ctx)).Problems; len(problems) != 1 || problems[0].Code != "disk_full" {
			w.t.Errorf("its problems are %+v", problems)
		}
		full.disk.SetFull(false)
		w.settle()
		time.Sleep(due)
		fourth := w.save(author, api.Draft{Text: "granary four"})
		if !slices.Contains(w.replicasOf(fourth, "granary"), full) {
			w.t.Fatal("the peer has room again, and has not taken its place back")
		}
		time.Sleep(due)
		w.expect("granary", first, second, third, fourth)
	})
}

func TestALongListIsHandedOverAndStaysWhole(t *testing.T) {
	inWorld(t, 10, 10000, func(t *testing.T, w *world) {
		start := time.Now()
		posts := w.publishMany(shard.Capacity+500, 10*time.Millisecond, func(i int) api.Draft {
			return api.Draft{Text: "tide", Time: start.Add(-time.Duration(i) * time.Hour)}
		})
		time.Sleep(due)
		w.expect("tide", posts...)
		time.Sleep(2 * time.Minute)

		backdated := w.save(w.anyUp(), api.Draft{Text: "tide", Time: posts[len(posts)-1].Time.Add(time.Minute)})
		newest := w.save(w.anyUp(), api.Draft{Text: "tide"})
		if slices.Equal(backdated.Shards[0].Replicas, newest.Shards[0].Replicas) {
			t.Fatal("the oldest range is still at home")
		}
		oldest := posts[len(posts)-1]
		for _, p := range w.peers {
			if _, err := p.Receipt(w.ctx, oldest.ID); err == nil {
				must(p.Delete(w.ctx, oldest.ID, ""))
			}
		}
		w.grow(10)
		time.Sleep(due)
		w.expect("tide", append(posts[:len(posts)-1], backdated, newest)...)
	})
}

func TestAHotTermSpreadsOverLanesAndCools(t *testing.T) {
	inWorld(t, 40, 10000, func(t *testing.T, w *world) {
		posts := w.publishMany(1500, 4*time.Millisecond, func(int) api.Draft { return api.Draft{Text: "quake"} })
		sets := map[string]bool{}
		for _, post := range posts {
			sets[fmt.Sprint(post.Shards[0].Replicas)] = true
		}
		if len(sets) < 4 {
			t.Fatalf("250 posts a second went to %d replica sets", len(sets))
		}
		time.Sleep(due)
		w.expect("quake", posts...)
		time.Sleep(3 * time.Minute)
		late := w.save(w.anyUp(), api.Draft{Text: "quake"})
		if !slices.Equal(late.Shards[0].Replicas, posts[0].Shards[0].Replicas) {
			t.Fatal("the term did not go home")
		}
		w.expect("quake", append(posts, late)...)
	})
}

func TestAFullDiskShowsTheProfileThatItHasShownBefore(t *testing.T) {
	inWorld(t, 12, 100, func(t *testing.T, w *world) {
		author, reader := w.peers[1], w.peers[7]
		first := must(author.SetProfile(w.ctx, api.ProfileDraft{Username: "heron"}))
		time.Sleep(due)
		must(reader.Profile(w.ctx, first.Key))
		reader.disk.SetFull(true)
		must(author.SetProfile(w.ctx, api.ProfileDraft{Username: "heron", Bio: "a version that takes more room"}))
		time.Sleep(due)
		if answer := must(reader.Profile(w.ctx, first.Key)); !answer.Partial || len(answer.Results) != 1 || answer.Results[0].Version != first.Version {
			t.Fatalf("got %+v", answer)
		}
	})
}
