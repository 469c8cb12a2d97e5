package writes_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestPostsAreFoundAndDeletedFromAnotherDevice(t *testing.T) {
	InWorld(t, 20, 1000, func(t *testing.T, w *World) {
		phone, laptop := w.Peers[3], w.Peers[9]
		ferry := w.Save(phone, api.Draft{Text: "Ferry cancelled #storm"})
		bridge := w.Save(phone, api.Draft{Text: "The storm closed the bridge"})
		w.Expect("storm", ferry, bridge)
		w.Expect("#storm", ferry)
		w.Expect("storm -ferry", bridge)

		key := Must(laptop.CreateIdentity(w.Ctx, "me", Must(phone.Secret(w.Ctx, "default")))).Key
		w.Expect("from:"+key, ferry, bridge)
		if _, err := laptop.Delete(w.Ctx, ferry.ID, ""); !errors.Is(err, api.ErrForbidden) {
			t.Fatalf("deleting another's post: %v", err)
		}
		for range 2 {
			if state := Must(laptop.Delete(w.Ctx, ferry.ID, "me")); state != api.Saved {
				t.Fatalf("delete is %s", state)
			}
		}
		time.Sleep(Due)
		w.Expect("storm", bridge)
		w.Expect("ferry")
		if again := Must(laptop.Publish(w.Ctx, api.Draft{Text: "Ferry cancelled #storm", Time: ferry.Time, As: "me"})); again.State != api.Deleted {
			t.Fatalf("importing a deleted post gave %s", again.State)
		}
	})
}

func TestADeleteOutlivesItsDevice(t *testing.T) {
	InWorld(t, 20, 1000, func(_ *testing.T, w *World) {
		author := w.Peers[5]
		post := w.Save(author, api.Draft{Text: "alpha beta gamma delta epsilon"})
		go author.Delete(w.Ctx, post.ID, "") //nolint:errcheck // the peer dies meanwhile
		key := Must(author.Identities(w.Ctx))[0].Key
		for len(w.FindAll(w.Peers[6], "from:"+key, 20)) > 0 {
			time.Sleep(time.Millisecond)
		}
		w.Kill(author)
		time.Sleep(Due)
		for _, s := range post.Shards {
			w.Expect(s.Term)
		}
	})
}

func TestTheRateHoldsAcrossDevices(t *testing.T) {
	InWorld(t, 12, 6, func(t *testing.T, w *World) {
		time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(time.Minute)))
		secret := Must(w.Peers[0].Secret(w.Ctx, "default"))
		var saved []api.Receipt
		var limited *api.RateLimitError
		for i := range 10 {
			device := w.Peers[i%3]
			Must(device.CreateIdentity(w.Ctx, "me", secret))
			receipt, err := device.Publish(w.Ctx, api.Draft{Text: fmt.Sprint("quota ", i), As: "me"})
			if err == nil {
				saved = append(saved, receipt)
			} else if !errors.As(err, &limited) {
				t.Fatal(err)
			}
		}
		if len(saved) != 6 {
			t.Fatalf("saved %d posts at a rate of 6", len(saved))
		}
		if again := Must(w.Peers[1].Publish(w.Ctx, api.Draft{Text: "quota 0", Time: saved[0].Time, As: "me"})); again.ID != saved[0].ID {
			t.Fatal("publishing a post again made another")
		}
		if state := Must(w.Peers[2].Delete(w.Ctx, saved[0].ID, "me")); state != api.Saved {
			t.Fatalf("a delete over the rate is %s", state)
		}
		time.Sleep(limited.RetryAfter)
		w.Expect("quota", append(saved[1:], w.Save(w.Peers[1], api.Draft{Text: "quota renewed", As: "me"}))...)
	})
}

func TestProfilesAreFoundByNameAndFollowRenames(t *testing.T) {
	InWorld(t, 12, 100, func(t *testing.T, w *World) {
		names := func(query string) (found []string) {
			for request := (api.Request{Query: query, Limit: 1}); ; {
				answer := Must(w.Peers[11].People(w.Ctx, request))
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
			Must(w.Peers[i].SetProfile(w.Ctx, api.ProfileDraft{Username: name}))
		}
		if got := names("HERON"); !slices.Equal(got, []string{"heron", "Heronwatcher_north"}) || len(names("h")) != 3 || len(names("heronwatcher_n")) != 1 {
			t.Fatalf("found %v", got)
		}
		renamed := Must(w.Peers[1].SetProfile(w.Ctx, api.ProfileDraft{Username: "egret"}))
		time.Sleep(Due)
		if got := names("heron"); len(got) != 1 || Must(w.Peers[7].Profile(w.Ctx, renamed.Key)).Results[0].Version != renamed.Version {
			t.Fatalf("after a rename found %v", got)
		}
	})
}

func TestOfRenamesAtOnceOnlyTheLatestNameIsFound(t *testing.T) {
	InWorld(t, 20, 100, func(t *testing.T, w *World) {
		for round := range 8 {
			devices, as := w.Peers[:8], fmt.Sprint("me", round)
			secret := Must(w.Peers[19].Secret(w.Ctx, Must(w.Peers[19].CreateIdentity(w.Ctx, as, "")).Name))
			name := func(device int) string { return fmt.Sprintf("heron%d_%d", round, device) }
			var renames sync.WaitGroup
			for i, device := range devices {
				Must(device.CreateIdentity(w.Ctx, as, secret))
				renames.Go(func() {
					time.Sleep(time.Duration(i*round) * 5 * time.Millisecond)
					Must(device.SetProfile(w.Ctx, api.ProfileDraft{As: as, Username: name(i)}))
				})
			}
			renames.Wait()
			// Each name is sought at once, since under load the author's replicas may clear it late,
			// and by a peer that has seen none of the others.
			found := 0
			for i := range devices {
				found += len(Must(w.Peers[len(devices)+i].People(w.Ctx, api.Request{Query: name(i)})).Results)
			}
			if found != 1 {
				t.Errorf("round %d: found under %d names", round, found)
			}
		}
	})
}

func TestPostsSurviveLosingTwoReplicasAgainAndAgainAndARestartOfAll(t *testing.T) {
	InWorld(t, 20, 1000, func(_ *testing.T, w *World) {
		var posts []api.Receipt
		for round := range 4 {
			posts = append(posts, w.Save(w.AnyUp(), api.Draft{Text: fmt.Sprint("harbour ", round)}))
			for _, p := range w.ReplicasOf(posts[round], "harbour")[:2] {
				w.Kill(p)
			}
			for range 30 {
				time.Sleep(time.Second)
				w.Expect("harbour", posts...)
			}
		}
		running := slices.DeleteFunc(slices.Clone(w.Peers), func(p *Peer) bool { return !p.Up })
		for _, p := range running {
			w.Kill(p)
		}
		for _, p := range running {
			w.Start(p)
		}
		w.Settle()
		w.Expect("harbour", posts...)
	})
}

func TestLosingThreeReplicasFlagsAnswersUntilTheyReturn(t *testing.T) {
	Long(t)
	InWorld(t, 30, 1000, func(t *testing.T, w *World) {
		before := w.Save(w.AnyUp(), api.Draft{Text: "lighthouse before"})
		lost := w.ReplicasOf(before, "lighthouse")[:3]
		for _, p := range lost {
			w.Kill(p)
		}
		after := w.Save(w.AnyUp(), api.Draft{Text: "lighthouse after"})
		time.Sleep(time.Minute)
		if answer := Must(w.AnyUp().Search(w.Ctx, api.Request{Query: "lighthouse"})); !answer.Partial || len(answer.Results) != 2 {
			t.Fatalf("partial %v with %d results", answer.Partial, len(answer.Results))
		}
		for _, p := range lost {
			w.Start(p)
		}
		w.Settle()
		time.Sleep(Due)
		w.Expect("lighthouse", before, after)
	})
}

func TestAReplicaWithAFullDiskResignsAndReturns(t *testing.T) {
	InWorld(t, 10, 1000, func(_ *testing.T, w *World) {
		first := w.Save(w.Peers[0], api.Draft{Text: "granary one"})
		full := w.ReplicasOf(first, "granary")[2]
		author := w.Peers[(slices.Index(w.Peers, full)+1)%len(w.Peers)]
		full.Disk.SetFull(true)
		second := w.Save(author, api.Draft{Text: "granary two"})
		time.Sleep(20 * time.Second)
		third := w.Save(author, api.Draft{Text: "granary three"})
		if slices.Contains(w.ReplicasOf(third, "granary"), full) {
			w.T.Fatal("a peer that cannot store is still a replica")
		}
		if problems := Must(full.Status(w.Ctx)).Problems; len(problems) != 1 || problems[0].Code != "disk_full" {
			w.T.Errorf("its problems are %+v", problems)
		}
		full.Disk.SetFull(false)
		w.Settle()
		time.Sleep(Due)
		fourth := w.Save(author, api.Draft{Text: "granary four"})
		if !slices.Contains(w.ReplicasOf(fourth, "granary"), full) {
			w.T.Fatal("the peer has room again, and has not taken its place back")
		}
		time.Sleep(Due)
		w.Expect("granary", first, second, third, fourth)
	})
}

func TestALongListIsHandedOverAndStaysWhole(t *testing.T) {
	Long(t)
	InWorld(t, 10, 10000, func(t *testing.T, w *World) {
		start := time.Now()
		posts := w.PublishMany(shard.SmallCapacity+500, 10*time.Millisecond, func(i int) api.Draft {
			return api.Draft{Text: "tide", Time: start.Add(-time.Duration(i) * time.Hour)}
		})
		time.Sleep(Due)
		w.Expect("tide", posts...)
		time.Sleep(2 * time.Minute)

		backdated := w.Save(w.AnyUp(), api.Draft{Text: "tide", Time: posts[len(posts)-1].Time.Add(time.Minute)})
		newest := w.Save(w.AnyUp(), api.Draft{Text: "tide"})
		if slices.Equal(backdated.Shards[0].Replicas, newest.Shards[0].Replicas) {
			t.Fatal("the oldest range is still at home")
		}
		oldest := posts[len(posts)-1]
		for _, p := range w.Peers {
			if _, err := p.Receipt(w.Ctx, oldest.ID); err == nil {
				Must(p.Delete(w.Ctx, oldest.ID, ""))
			}
		}
		w.Grow(10)
		time.Sleep(Due)
		w.Expect("tide", append(posts[:len(posts)-1], backdated, newest)...)
	})
}

func TestAHotTermSpreadsOverLanesAndCools(t *testing.T) {
	Long(t)
	InWorld(t, 40, 10000, func(t *testing.T, w *World) {
		posts := w.PublishMany(1500, 4*time.Millisecond, func(int) api.Draft { return api.Draft{Text: "quake"} })
		sets := map[string]bool{}
		for _, post := range posts {
			sets[fmt.Sprint(post.Shards[0].Replicas)] = true
		}
		if len(sets) < 4 {
			t.Fatalf("250 posts a second went to %d replica sets", len(sets))
		}
		time.Sleep(Due)
		w.Expect("quake", posts...)
		time.Sleep(3 * time.Minute)
		late := w.Save(w.AnyUp(), api.Draft{Text: "quake"})
		if !slices.Equal(late.Shards[0].Replicas, posts[0].Shards[0].Replicas) {
			t.Fatal("the term did not go home")
		}
		w.Expect("quake", append(posts, late)...)
	})
}

func TestAFullDiskShowsTheProfileThatItHasShownBefore(t *testing.T) {
	InWorld(t, 12, 100, func(t *testing.T, w *World) {
		author, reader := w.Peers[1], w.Peers[7]
		first := Must(author.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"}))
		time.Sleep(Due)
		Must(reader.Profile(w.Ctx, first.Key))
		reader.Disk.SetFull(true)
		Must(author.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron", Bio: "a version that takes more room"}))
		time.Sleep(Due)
		if answer := Must(reader.Profile(w.Ctx, first.Key)); !answer.Partial || len(answer.Results) != 1 || answer.Results[0].Version != first.Version {
			t.Fatalf("got %+v", answer)
		}
	})
}
