package purges_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestAPublicPostThatIsSentAgainIsNotHeldForAnEarlierPurge(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		var until time.Time
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			if _, writes := request.(wire.Request[wire.Write]); writes {
				time.Sleep(time.Until(until))
			}
			return next()
		})
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		w.Purge(phone, api.Purge{All: true})
		time.Sleep(Due)
		post := w.Save(phone, api.Draft{Text: "storm"})
		until = time.Now().Add(Due)
		w.Pend(laptop, api.Draft{Again: post.ID})
		w.Kill(laptop)
		w.Start(laptop)
		time.Sleep(time.Minute)
		if pending := Must(laptop.Pending(w.Ctx)); len(pending) > 0 {
			t.Errorf("pending: %+v", pending)
		}
		w.ExpectShown("storm", post)
	})
}
