package node_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

func TestAPurgeEndsOnALinkThatIsTooSlowForASearch(t *testing.T) {
	inWorldWithOneClock(t, func(w *world, addDevice func() *peer, _ func(time.Duration)) {
		phone, laptop := addDevice(), addDevice()
		w.save(phone, api.Draft{Text: "regret"})
		w.save(laptop, api.Draft{Text: "regret"})
		link := phone.host.Link()
		link.Delay = 500 * time.Millisecond
		phone.host.SetLink(link)
		w.purge(phone, api.Purge{All: true, Leave: true})
		time.Sleep(due)
		w.expectShown("regret")
	})
}
