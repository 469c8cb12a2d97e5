package writes_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// Three devices edit and delete some posts while they come and go, and members restart.
func TestRandomEditsAndDeletesOfPostsEndAlikeUnderEveryWord(t *testing.T) {
	InWorld(t, 9, 1000, func(t *testing.T, w *World) {
		rng, words := rand.New(rand.NewPCG(rand.Uint64(), 0)), Numbered("w", 6)
		members, phone := slices.Clone(w.Peers), w.Phone()
		devices := []*Peer{phone, w.LaptopOf(phone), w.LaptopOf(phone)}
		textFor := func(step int) string {
			return fmt.Sprint(words[rng.IntN(len(words))], " ", words[rng.IntN(len(words))], " step", step)
		}
		var ids []string
		want := map[string]string{} // the last text that was taken, or none once a delete was
		for i := range 5 {
			text := textFor(-i)
			ids = append(ids, w.Save(devices[i%3], api.Draft{Text: text}).ID)
			want[ids[i]] = text
		}
		for step := range 70 {
			device, id := devices[rng.IntN(3)], ids[rng.IntN(len(ids))]
			switch act := rng.IntN(30); {
			case act < 6:
				Offline(device, act < 3)
			case act < 9:
				w.Restart(device)
			case act == 9:
				w.Restart(members[1+rng.IntN(len(members)-1)])
			case act == 10:
				Must(device.Delete(w.Ctx, id, ""))
				delete(want, id)
			default:
				text := textFor(step)
				_, err := device.Edit(w.Ctx, id, api.Edit{Text: text})
				if _, lives := want[id]; err == nil && lives {
					want[id] = text
				} else if err != nil && !errors.Is(err, api.ErrUnavailable) && (lives || !errors.Is(err, api.ErrNotFound)) {
					t.Fatalf("step %d: %v", step, err)
				}
			}
			time.Sleep(time.Second)
		}
		for _, device := range devices {
			Offline(device, false)
		}
		for _, device := range devices {
			w.Drain(device)
		}
		time.Sleep(time.Minute)
		for _, word := range words {
			answer, found := Must(members[0].Search(w.Ctx, api.Request{Query: word})), map[string]string{}
			for _, post := range answer.Results {
				found[post.ID] = post.Text
			}
			for _, id := range ids {
				if has := strings.Contains(want[id], word); answer.Partial || has && found[id] != want[id] || !has && found[id] != "" {
					t.Errorf("%s finds %q of a post that is %q; partial: %v", word, found[id], want[id], answer.Partial)
				}
			}
		}
	})
}

func TestEditsReachPostsThatHaveBeenHandedOver(t *testing.T) {
	Long(t)
	InWorld(t, 7, 10000, func(_ *testing.T, w *World) {
		phone, start := w.Phone(), time.Now()
		var posts []api.Receipt
		for i := range shard.SmallCapacity + 300 { // of one author, whose own shard is handed over too
			posts = append(posts, w.Save(phone, api.Draft{Text: "tide low", Time: start.Add(-time.Duration(i) * time.Hour)}))
		}
		oldest := posts[len(posts)-4:]
		for i, wait := range []time.Duration{0, 2 * time.Minute} { // while the ranges move, and after
			time.Sleep(wait)
			correct(w, phone, oldest[2*i], "tide high", api.Saved)
			correct(w, phone, oldest[2*i+1], "calm", api.Saved)
		}
		time.Sleep(Due)
		w.Expect("tide high", oldest[0], oldest[2])
		w.Expect("calm", oldest[1], oldest[3])
		for _, query := range []string{"low", "tide -high", "tide low"} {
			w.Expect(query+" until:"+posts[len(posts)-6].Time.Format(time.RFC3339Nano), posts[len(posts)-5])
		}
		expectTexts(w, map[string]string{"high low": ""})
	})
}
