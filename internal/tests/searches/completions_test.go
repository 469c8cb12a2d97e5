package searches_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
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

func TestWordsAreOfferedAsTheyAreWritten(t *testing.T) {
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		for i, spelled := range []string{"Fähre", "Fähre", "Fáhre"} {
			w.Save(w.Peers[i], api.Draft{Text: "Sturm: #" + spelled})
		}
		w.Save(w.Peers[0], api.Draft{Text: "Panne de l’électricité"})
		w.Save(w.Peers[0], api.Draft{Text: "서울 지하철 파업"})
		time.Sleep(Due)
		reader := w.Peers[4]
		for typed, want := range map[string]string{
			"sturm fah": "sturm fähre", "sturm #fa": "sturm #fähre", "panne l'élec": "panne l'électricité",
			"지하": "지하철", "서울 지": "서울 지하철",
		} {
			got := Must(reader.Completions(w.Ctx, api.Request{Query: typed, Patient: true}))
			if !slices.Equal(got, []string{want}) {
				t.Errorf("%q is completed to %q", typed, got)
			}
		}
		if got := Must(reader.Suggestions(w.Ctx, api.Request{Query: "sturm fahte"})); got[0] != "sturm fähre" {
			t.Errorf("it suggests %q", got)
		}
		if got := Must(reader.Trending(w.Ctx, api.Request{})).Results; len(got) != 1 || got[0].Tag != "#fähre" {
			t.Errorf("the trends are %+v", got)
		}
	})
}

func TestSpellingsAreFoundAmongStoredPosts(t *testing.T) {
	InWorld(t, 6, 10000, func(_ *testing.T, w *World) {
		for _, pair := range [][2]string{
			{"時時", "時々雨"}, {"霞ケ関", "霞ヶ関"}, {"ニュー・タイム", "ニュータイム"}, {"서울지하철", "서울 지하철"},
			{"⻑崎", "長崎"}, {"וואסער", "װאַסער"},
		} {
			post := w.Save(w.Peers[0], api.Draft{Text: pair[1]})
			time.Sleep(Due)
			w.Expect(pair[0], post)
		}
	})
}

// It is in the peer's map, which says nothing of any post.
func TestKnownBugADeletedCommonWordIsStillCompleted(t *testing.T) {
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		var posts []api.Receipt
		for _, p := range w.Peers[:4] {
			posts = append(posts, w.Save(p, api.Draft{Text: "wind and rain at the harbour"}))
		}
		time.Sleep(Due)
		phone := w.Phone()
		time.Sleep(Due) // it fetches its map
		for i, post := range posts {
			Must(w.Peers[i].Delete(w.Ctx, post.ID, ""))
		}
		time.Sleep(2 * Due)
		knownbug.Always(t, func() error {
			if got := Must(phone.Completions(w.Ctx, api.Request{Query: "harb"})); len(got) > 0 {
				return fmt.Errorf("%q is offered", got)
			}
			return nil
		})
	})
}
