package writes_test

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func correct(w *World, by api.Peer, post api.Receipt, text string, want api.State) {
	w.T.Helper()
	if state, err := by.Edit(w.Ctx, post.ID, api.Edit{Text: text}); state != want || err != nil {
		w.T.Fatalf("the edit to %q is %q, want %s: %v", text, state, want, err)
	}
}

// expectTexts checks each query's only result, where "" stands for none.
func expectTexts(w *World, texts map[string]string) {
	w.T.Helper()
	for query, want := range texts {
		answer, got := Must(w.Peers[0].Search(w.Ctx, api.Request{Query: query})), ""
		for _, post := range answer.Results {
			got += post.Text
		}
		if got != want || answer.Partial {
			w.T.Errorf("%q finds %q, want %q; partial: %v", query, got, want, answer.Partial)
		}
	}
}

// expectErased checks that no running peer's shards hold some text.
func expectErased(w *World, text string) {
	w.T.Helper()
	for _, p := range w.Peers {
		for _, value := range valuesIn(p) {
			if bytes.Contains(value, []byte(text)) {
				w.T.Fatalf("a shard still holds %q", text)
			}
		}
	}
}

func valuesIn(p *Peer) [][]byte {
	return store.Peek(p.Disk.Snapshot().Open(), func(tx store.Reader) (values [][]byte) {
		for _, value := range store.Under(tx, store.Postings, nil) {
			values = append(values, bytes.Clone(value))
		}
		return values
	})
}

func bothWays(t *testing.T, name string, test func(*testing.T, *World, bool)) {
	for _, way := range []bool{false, true} {
		t.Run(fmt.Sprint(name, "=", way), func(t *testing.T) {
			InWorld(t, 12, 100, func(t *testing.T, w *World) { test(t, w, way) })
		})
	}
}

func TestAnEditedPostIsFoundByItsNewWordsAlone(t *testing.T) {
	InWorld(t, 12, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		for _, author := range []api.Peer{phone, App(phone)} {
			parent := w.Save(w.Peers[1], api.Draft{Text: "question"})
			post := Must(author.Publish(w.Ctx, api.Draft{Text: "ferry at nine", Labels: []string{"reply:" + parent.ID}}))
			time.Sleep(time.Minute)
			correct(w, author, post, "ferry at ten", api.Saved)
			time.Sleep(Due)
			const ten = "ferry at ten"
			expectTexts(w, map[string]string{
				"nine": "", "ferry nine": "", "ferry -ten": "",
				"ten": ten, "ferry": ten, "nine OR ten": ten, "reply:" + parent.ID: ten,
			})
			shown := Must(w.Peers[2].Post(w.Ctx, post.ID)).Results[0]
			key := Must(posting.ParseKey(shown.Author))
			if !shown.Time.Equal(post.Time) || shown.Edited.Sub(post.Time) < time.Minute ||
				!bytes.HasSuffix(shown.Signed, []byte(ten)) || !ed25519.Verify(key[:], shown.Signed, shown.Signature) {
				t.Errorf("the post is %+v", shown)
			}
			expectErased(w, "nine")

			correct(w, author, post, "boat at nine", api.Saved)
			time.Sleep(Due)
			expectTexts(w, map[string]string{"nine": "boat at nine", "ten": "", "ferry": ""})

			Must(author.Delete(w.Ctx, post.ID, ""))
			time.Sleep(Due)
			expectTexts(w, map[string]string{"nine": "", "at": "", "ten": ""})
			expectErased(w, " at ")
			if _, err := author.Edit(w.Ctx, post.ID, api.Edit{Text: "back"}); !errors.Is(err, api.ErrNotFound) {
				t.Errorf("an edit of a deleted post: %v", err)
			}
			w.ExpectListed(phone)
		}
	})
}

func TestTwoDevicesEditsOfAPostEndAlike(t *testing.T) {
	bothWays(t, "laterFirst", func(_ *testing.T, w *World, laterFirst bool) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		post := w.Save(phone, api.Draft{Text: "ferry zero"})
		correct(w, laptop, post, "ferry one", api.Saved)
		devices := []*Peer{phone, laptop}
		for i, text := range []string{"ferry two", "ferry three"} {
			Offline(devices[i], true)
			correct(w, devices[i], post, text, api.Pending)
		}
		if laterFirst {
			slices.Reverse(devices)
		}
		for _, device := range devices {
			w.Restart(device)
			Offline(device, false)
			w.Drain(device)
		}
		time.Sleep(Due)
		expectTexts(w, map[string]string{"zero": "", "one": "", "two": "", "three": "ferry three", "ferry": "ferry three"})
	})
}

func TestADeleteOrPurgeBeatsALaterEdit(t *testing.T) {
	bothWays(t, "purges", func(_ *testing.T, w *World, purges bool) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		post := w.Save(phone, api.Draft{Text: "ferry zero"})
		correct(w, phone, post, "ferry one", api.Saved)
		Offline(phone, true)
		if purges {
			w.Purge(laptop, api.Purge{All: true})
		} else {
			Must(laptop.Delete(w.Ctx, post.ID, ""))
		}
		correct(w, phone, post, "ferry two", api.Pending)
		Offline(phone, false)
		w.Drain(phone)
		time.Sleep(Due)
		expectTexts(w, map[string]string{"zero": "", "one": "", "two": "", "ferry": ""})
		expectErased(w, "ferry")
	})
}

func TestAnEditTakesASlotAndBadOnesChangeNothing(t *testing.T) {
	InWorld(t, 6, 2, func(t *testing.T, w *World) {
		phone := w.Phone()
		NextPeriod()
		post := w.Save(phone, api.Draft{Text: "ferry zero"})
		correct(w, phone, post, "ferry one", api.Saved)
		for _, text := range []string{"ferry two", "ferry one"} {
			_, err := phone.Edit(w.Ctx, post.ID, api.Edit{Text: text})
			if _, limited := errors.AsType[*api.RateLimitError](err); !limited {
				t.Errorf("an edit to %q over the rate: %v", text, err)
			}
		}
		for _, text := range []string{"", string(bytes.Repeat([]byte("a"), 501))} {
			if _, err := phone.Edit(w.Ctx, post.ID, api.Edit{Text: text}); !errors.Is(err, api.ErrInvalid) {
				t.Errorf("an edit of %d bytes: %v", len(text), err)
			}
		}
		if _, err := w.Peers[1].Edit(w.Ctx, post.ID, api.Edit{Text: "mine"}); !errors.Is(err, api.ErrForbidden) {
			t.Errorf("a stranger's edit: %v", err)
		}
		NextPeriod()
		Offline(phone, true)
		correct(w, phone, post, "ferry three", api.Pending)
		if state := Must(phone.Receipt(w.Ctx, post.ID)).State; state != api.Saved {
			t.Errorf("with an edit pending, the post is %s", state)
		}
		Must(phone.Cancel(w.Ctx, Must(phone.Pending(w.Ctx))[0].ID))
		Offline(phone, false)
		time.Sleep(time.Minute)
		expectTexts(w, map[string]string{"ferry": "ferry one", "two": "", "three": ""})
	})
}

func TestALiveSearchFollowsEdits(t *testing.T) {
	InWorld(t, 12, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		post := w.Save(phone, api.Draft{Text: "ferry nine"})
		time.Sleep(time.Minute)
		queries := []string{"ferry", "nine", "ten", "ferry -ten"}
		var streams []*Stream
		for _, query := range queries {
			streams = append(streams, w.Watch(w.Peers[3], query))
		}
		for step, shown := range [][]int{{1, 0, 1, 0}, {1, 1, 0, 1}} {
			text := []string{"ferry ten", "ferry nine"}[step]
			time.Sleep(time.Minute)
			correct(w, phone, post, text, api.Saved)
			time.Sleep(15 * time.Second)
			for i, s := range streams {
				s.Mu.Lock()
				if len(s.Shown) != shown[i] {
					t.Errorf("after %q, the stream of %q shows %d", text, queries[i], len(s.Shown))
				}
				s.Mu.Unlock()
			}
		}
		streams[0].Expect(t, "current edited edited", []api.Receipt{post})
	})
}

func TestALiveSearchFollowsABurstOfEditsBelowThePostsThatItHolds(t *testing.T) {
	InWorld(t, 6, 100_000, func(t *testing.T, w *World) {
		const given, edited = 1050, 20
		phone, s := w.Phone(), w.Watch(w.Peers[3], "ferry")
		var posts []api.Receipt
		for range given {
			posts = append(posts, w.Save(phone, api.Draft{Text: fmt.Sprint("ferry ", len(posts))}))
		}
		time.Sleep(time.Minute)
		var edits sync.WaitGroup
		for _, post := range posts[:edited] {
			edits.Go(func() { correct(w, phone, post, "tram", api.Saved) })
		}
		edits.Wait()
		time.Sleep(30 * time.Second)
		s.Mu.Lock()
		defer s.Mu.Unlock()
		if len(s.Shown) != given-edited {
			t.Errorf("the stream shows %d posts, want %d", len(s.Shown), given-edited)
		}
	})
}

func TestTheOldWordsGoThoughTheEditingDeviceIsLost(t *testing.T) {
	var ignoring Ignoring
	InEmptyWorld(t, ignoring.Tune, func(_ *testing.T, w *World) {
		w.Grow(12)
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		post := w.Save(phone, api.Draft{Text: "ferry nine"})
		ignoring.Only("nine")
		correct(w, phone, post, "ferry ten", api.Pending)
		w.Kill(phone)
		correct(w, laptop, post, "ferry noon", api.Pending) // which has been told of the first version
		w.Kill(laptop)
		ignoring.Only()
		time.Sleep(time.Minute)
		expectTexts(w, map[string]string{"nine": "", "ten": "", "noon": "ferry noon", "ferry": "ferry noon"})
		time.Sleep(time.Minute)
		expectNoDuties(w)
	})
}

func TestHoldersFinishAnEditWhoseDeviceIsLostHalfWay(t *testing.T) {
	var ignoring Ignoring
	InEmptyWorld(t, ignoring.Tune, func(_ *testing.T, w *World) {
		w.Grow(9)
		phone := w.Phone()
		posts := []api.Receipt{w.Save(phone, api.Draft{Text: "ferry nine"}), w.Save(phone, api.Draft{Text: "bus"})}
		ignoring.Only("ten", "ferry", "late")
		correct(w, phone, posts[0], "ferry ten", api.Pending)
		correct(w, phone, posts[1], "bus late", api.Pending)
		w.Kill(phone)
		ignoring.Only()
		time.Sleep(5 * time.Minute)
		expectTexts(w, map[string]string{"nine": "", "ten": "ferry ten", "ferry": "ferry ten", "late": "bus late"})
		expectNoDuties(w)
	})
}

func expectNoDuties(w *World) {
	w.T.Helper()
	for _, p := range w.Peers {
		if left := p.Disk.Snapshot().Open().Count(store.Outbox); p.Up && left > 0 {
			w.T.Errorf("a holder still has %d duties", left)
		}
	}
}

// Two holders go on giving the pages that they had before the edits, as liars or late replicas would.
func TestHoldersThatMissEditsBringNoOldWordsBack(t *testing.T) {
	InWorld(t, 7, 1000, func(t *testing.T, w *World) {
		var mu sync.Mutex
		var stale []string
		pages := map[string]any{}
		w.InterceptAll(func(_ uint8, at string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			reply, err := next()
			mu.Lock()
			defer mu.Unlock()
			read, isRead := request.(wire.Request[wire.Read])
			if !isRead || err != nil || !read.Body.IsFirstPage() || !slices.Contains(stale, at) {
				return reply, err
			}
			key := fmt.Sprint(at, read.Body.Shard, read.Body.Filter.Text)
			pages[key] = cmp.Or(pages[key], any(&reply))
			return *pages[key].(*any), nil
		})
		phone := w.Phone()
		var posts []api.Receipt
		for range 18 { // more than a page marks
			posts = append(posts, w.Save(phone, api.Draft{Text: "ferry nine"}))
		}
		time.Sleep(time.Minute)
		mu.Lock()
		stale = []string{w.Peers[1].Host.Addr().String(), w.Peers[2].Host.Addr().String()}
		mu.Unlock()
		queries := []string{"ferry", "nine", "ferry nine", "ferry -ten", `"ferry nine"`}
		for range 5 {
			for _, query := range queries {
				w.Expect(query, posts...)
			}
		}
		for _, post := range posts {
			correct(w, phone, post, "ferry ten", api.Saved)
		}
		time.Sleep(Due)
		for range 10 {
			texts := map[string]string{"ferry": strings.Repeat("ferry ten", len(posts))}
			for _, query := range queries[1:] {
				texts[query] = ""
			}
			expectTexts(w, texts)
		}
		if len(pages) == 0 {
			t.Error("no holder has given an old page")
		}
	})
}

func TestEditsReachTheLanesOfAHotTerm(t *testing.T) {
	InWorld(t, 7, 1000, func(t *testing.T, w *World) {
		phone := w.Phone()
		var posts []api.Receipt
		var mu sync.Mutex
		var writers sync.WaitGroup
		for i := range 400 {
			time.Sleep(10 * time.Millisecond)
			writers.Go(func() {
				post := Must(phone.Publish(w.Ctx, api.Draft{Text: fmt.Sprint("#quake n", i)}))
				mu.Lock()
				defer mu.Unlock()
				posts = append(posts, post)
			})
		}
		writers.Wait()
		w.Drain(phone)
		time.Sleep(Due)
		if !slices.ContainsFunc(valuesIn(w.Peers[0]), func(v []byte) bool { return shard.Value(v).Shard(0).InLane() }) {
			t.Fatal("the term has no lanes")
		}
		var kept, dropped []api.Receipt
		for i, post := range posts {
			switch i % 20 {
			case 0:
				correct(w, phone, post, "calm", api.Saved)
				dropped = append(dropped, post)
				continue
			case 1:
				correct(w, phone, post, "#quake again", api.Saved)
			}
			kept = append(kept, post)
		}
		time.Sleep(Due)
		w.Expect("#quake", kept...)
		w.Expect("calm", dropped...)
		if found := len(w.FindAll(w.Peers[0], "#quake -again", 50)); found != len(kept)-len(dropped) {
			t.Errorf("%d posts are found without the new word", found)
		}
	})
}
