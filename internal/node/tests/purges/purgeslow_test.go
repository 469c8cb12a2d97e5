package purges_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAPurgeEndsOnALinkThatIsTooSlowForASearch(t *testing.T) {
	inWorldWithOneClock(t, func(w *World, addDevice func() *Peer, _ func(time.Duration)) {
		phone, laptop := addDevice(), addDevice()
		w.Save(phone, api.Draft{Text: "regret"})
		w.Save(laptop, api.Draft{Text: "regret"})
		link := phone.Host.Link()
		link.Delay = 500 * time.Millisecond
		phone.Host.SetLink(link)
		w.Purge(phone, api.Purge{All: true, Leave: true})
		time.Sleep(Due)
		w.ExpectShown("regret")
	})
}
