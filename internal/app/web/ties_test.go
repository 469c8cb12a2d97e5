package web_test

import (
	"slices"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
)

func TestAListOfOneDateIsMendedAfterItsLastPostIsDeleted(t *testing.T) {
	all := timeline(250)
	for i := range all {
		id := posting.FirstAt(posting.OrderAt(all[0].Time))
		id[9] = byte(len(all) - i)
		all[i].ID, all[i].Time = id.String(), all[0].Time
	}
	peer, page := following(t, all)
	page.click("#more")
	page.counts("#results li", 40)
	page.focusIsOn("#results li:nth-child(21)")
	gone := all[29].Text
	peer.setPages("news", slices.Concat(all[:29], all[30:39], all[40:]))
	peer.events <- streamed{Event: api.Event{Kind: api.EventSkipped}}
	page.until(script(`!document.querySelector("#results").textContent.includes(%s)`, gone))
	page.counts("#newer", 0)
}
