package searches_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAPhoneCompletesWithin50ms(t *testing.T) {
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		for _, p := range w.Peers[:4] {
			w.Save(p, api.Draft{Text: "wind and rain at the harbour #stormwatch"})
		}
		rare := w.Save(w.Peers[0], api.Draft{Text: "ferries to Zennor"})
		Must(w.Peers[0].SetProfile(w.Ctx, api.ProfileDraft{Username: "Harriet"}))
		time.Sleep(Due)
		phone := w.Phone()
		time.Sleep(Due) // it fetches its map
		complete := func(typed string) []string {
			began := time.Now()
			got := Must(phone.Completions(w.Ctx, api.Request{Query: typed}))
			if took := time.Since(began); took > 50*time.Millisecond {
				t.Errorf("%q took %v", typed, took)
			}
			return got
		}
		expect := func(typed string, want ...string) {
			t.Helper()
			var got []string
			for n := range len(typed) {
				got = complete(typed[:n+1])
				time.Sleep(200 * time.Millisecond)
			}
			if !slices.Equal(got, want) {
				t.Errorf("%q is completed to %q; want %q", typed, got, want)
			}
		}
		expect("Harb", "harbour")
		expect("#st", "#stormwatch")
		expect("ferries ze", "ferries zennor")
		expect(`ferries "to ze`, `ferries "to zennor`)
		expect("ferries AND ze", "ferries AND zennor")
		expect("rain from:@harr", "rain from:@harriet")
		expect("ze")

		Must(w.Peers[0].Delete(w.Ctx, rare.ID, ""))
		time.Sleep(2 * Due)
		expect("ferries ze")
		Offline(phone, true)
		expect("gales harb", "gales harbour")
		if _, err := phone.Completions(w.Ctx, api.Request{Query: strings.Repeat("a", 600)}); !errors.Is(err, api.ErrInvalid) {
			t.Errorf("a long text: %v", err)
		}
	})
}
