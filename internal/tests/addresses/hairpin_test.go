package addresses_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// The router does not let its LAN reach its public address.
func TestALANKeepsSavingIfItCannotReachWhatItAdvertises(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		h := newHome(w)
		w.Part(h.ports, h.ports)
		h.startLAN()
		w.Save(h.lan[0], api.Draft{Text: "fete"})
		for range 4 {
			h.addFriend()
		}
		time.Sleep(30 * time.Second)
		h.advertising = len(h.lan)
		for _, p := range h.lan {
			w.Kill(p)
		}
		for _, p := range h.lan {
			w.Start(p)
			time.Sleep(40 * time.Second)
		}
		time.Sleep(5 * time.Minute)
		if err := w.Recovers(h.lan[0]); err != nil {
			t.Error(err)
		}
	})
}
