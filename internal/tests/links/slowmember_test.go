package links_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAMemberOnASlowLinkStopsStoringUntilThatIsQuick(t *testing.T) {
	Long(t)
	InWorld(t, 16, 1000, func(t *testing.T, w *World) {
		home := fillHarbour(w)[0]
		setRoundTrip(home, 700*time.Millisecond)
		w.ComesToShow(time.Minute, home, api.Client, "thin_uplink")
		if !isWhole(w, home, "harbour") {
			t.Error("its answer is flagged")
		}
		home.Host.SetLink(HomeLink)
		w.ComesToShow(6*time.Minute, home, api.Storing)
	})
}

func TestMembersThatAreAllOnSlowLinksGoOnStoring(t *testing.T) {
	Long(t)
	InWorld(t, 16, 1000, func(t *testing.T, w *World) {
		for _, p := range w.Peers {
			setRoundTrip(p, 400*time.Millisecond) // to a quick peer, and so 700 to each other
		}
		time.Sleep(time.Minute)
		for _, p := range w.Peers {
			if role := Must(p.Status(w.Ctx)).Role; role != api.Storing {
				t.Errorf("a peer is %s", role)
			}
		}
	})
}
