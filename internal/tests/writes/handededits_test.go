package writes_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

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
