package searches_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// name saves a profile under a new or known identity, and returns its key.
func name(w *World, p *Peer, as, username, displayName string) string {
	if _, err := p.CreateIdentity(w.Ctx, as, ""); err != nil && !errors.Is(err, api.ErrExists) {
		panic(err)
	}
	return Must(p.SetProfile(w.Ctx, api.ProfileDraft{As: as, Username: username, DisplayName: displayName})).Key
}

// crowd saves a profile for each username, and returns once they are due.
func crowd(w *World, usernames ...string) (keys []string) {
	keys = make([]string, len(usernames))
	var writers sync.WaitGroup
	for first, p := range w.Peers[1:] {
		writers.Go(func() {
			for i := first; i < len(usernames); i += len(w.Peers) - 1 {
				keys[i] = name(w, p, fmt.Sprint("crowd", i), usernames[i], "")
			}
		})
	}
	writers.Wait()
	time.Sleep(Due)
	return keys
}

// people pages through a search, which must never be partial.
func people(w *World, p *Peer, query string, limit int) (usernames, keys []string) {
	w.T.Helper()
	for request := (api.Request{Query: query, Limit: limit}); ; {
		answer := Must(p.People(w.Ctx, request))
		if answer.Partial || answer.Next != nil && len(answer.Results) != limit {
			w.T.Fatalf("%q after %d results: partial %v, %d results, shards %+v", query, len(keys), answer.Partial, len(answer.Results), answer.Shards)
		}
		for _, profile := range answer.Results {
			usernames, keys = append(usernames, profile.Username), append(keys, profile.Key)
		}
		if answer.Next == nil {
			return usernames, keys
		}
		request.Cursor = *answer.Next
	}
}

func expectPeople(w *World, query string, want ...string) {
	w.T.Helper()
	for _, limit := range []int{1, api.DefaultLimit} {
		if got, _ := people(w, w.Peers[0], query, limit); !slices.Equal(got, want) {
			w.T.Errorf("%q in pages of %d finds %q, want %q", query, limit, got, want)
		}
	}
}

func TestADisplayNameFindsItsPersonUntilItChanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, 8, 100)
		name(w, w.Peers[1], "a", "night_owl", "Ada King Lovelace")
		name(w, w.Peers[2], "b", "nightowls", "Adam")
		time.Sleep(Due)
		expectPeople(w, "ada", "nightowls", "night_owl")
		expectPeople(w, "nightowl ", "night_owl", "nightowls")
		expectPeople(w, "night_o", "night_owl", "nightowls")
		expectPeople(w, "lovelace, ada", "night_owl") // which makes the key familiar

		// The reader remembers the old name, and must not trust its memory.
		name(w, w.Peers[1], "a", "night_owl", "Grace Hopper")
		time.Sleep(Due)
		expectPeople(w, "ada", "nightowls")
		name(w, w.Peers[1], "a", "night_owl", "")
		time.Sleep(Due)
		for _, gone := range []string{"l", "king", "grace h", "hopper"} {
			if found, _ := people(w, w.Peers[3], gone, 1); found != nil {
				t.Errorf("%q still finds %q", gone, found)
			}
		}
	})
}

func TestTheNearestOfManyNamesComeFirstAndEachComesOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, 8, 100)
		usernames := []string{"heronwatch", "heronwatc", "heronwatc"}
		for i := range 120 {
			usernames = append(usernames, "heronwatch"+strings.Repeat("x", 1+i%17))
		}
		keys := crowd(w, usernames...)
		slices.Sort(keys)
		slices.SortFunc(usernames, func(a, b string) int { return len(a) - len(b) })
		for i, limit := range []int{7, api.DefaultLimit, api.MaxLimit} {
			got, gotKeys := people(w, w.Peers[i], "heronwatc", limit)
			if slices.Sort(gotKeys); !slices.Equal(got, usernames) || !slices.Equal(gotKeys, keys) {
				t.Errorf("pages of %d give %q", limit, got)
			}
		}
	})
}

func TestKeysThatTheMemberKnowsGoAheadOfTheirCopies(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, 8, 100)
		reader := w.Peers[0]
		first := name(w, w.Peers[1], "first", "heron", "")
		expectPeople(w, "heron", "heron")
		keys := crowd(w, append(slices.Repeat([]string{"heron"}, 30), "heronry_of_the_north", "heronry_of_the_far_south")...)
		chosen, muted, read, chosenLong := slices.Min(keys[1:30]), keys[0], keys[30], keys[31]
		for _, key := range []string{read, chosenLong} {
			Must(reader.Profile(w.Ctx, key))
		}
		for _, key := range []string{chosen, chosenLong} {
			Must(reader.Search(w.Ctx, api.Request{Query: "from:" + key}))
		}
		Must(reader.Profile(w.Ctx, chosen))
		Must(0, reader.SetMuted(w.Ctx, muted, true))
		w.Kill(reader)
		w.Start(reader)
		w.Settle()

		for _, limit := range []int{1, 3, api.DefaultLimit} {
			_, exact := people(w, reader, "heron", limit)
			_, begun := people(w, reader, "her", limit)
			if len(exact) != 32 || !slices.Equal(exact[:2], []string{chosen, first}) || !slices.Equal(exact[30:], []string{chosenLong, read}) {
				t.Errorf("in pages of %d the whole name finds %q", limit, exact)
			}
			if len(begun) != 32 || !slices.Equal(begun[:4], []string{chosen, chosenLong, first, read}) {
				t.Errorf("in pages of %d its start finds %q", limit, begun)
			}
		}
		if answer := Must(reader.People(w.Ctx, api.Request{Query: "heron", Limit: api.MaxLimit})); !slices.Equal(answer.Muted, []string{muted}) {
			t.Errorf("%q are said to be muted", answer.Muted)
		}
	})
}
