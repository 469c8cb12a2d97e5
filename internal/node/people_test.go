package node_test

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
)

// name saves a profile under a new or known identity, and returns its key.
func (w *world) name(p *peer, as, username, displayName string) string {
	if _, err := p.CreateIdentity(w.ctx, as, ""); err != nil && !errors.Is(err, api.ErrExists) {
		panic(err)
	}
	return must(p.SetProfile(w.ctx, api.ProfileDraft{As: as, Username: username, DisplayName: displayName})).Key
}

// crowd saves a profile for each username, and returns once they are due.
func (w *world) crowd(usernames ...string) (keys []string) {
	keys = make([]string, len(usernames))
	var writers sync.WaitGroup
	for first, p := range w.peers[1:] {
		writers.Go(func() {
			for i := first; i < len(usernames); i += len(w.peers) - 1 {
				keys[i] = w.name(p, fmt.Sprint("crowd", i), usernames[i], "")
			}
		})
	}
	writers.Wait()
	time.Sleep(due)
	return keys
}

// people pages through a search, which must never be partial.
func (w *world) people(p *peer, query string, limit int) (usernames, keys []string) {
	w.t.Helper()
	for request := (api.Request{Query: query, Limit: limit}); ; {
		answer := must(p.People(w.ctx, request))
		if answer.Partial || answer.Next != nil && len(answer.Results) != limit {
			w.t.Fatalf("%q after %d results: partial %v, %d results, shards %+v", query, len(keys), answer.Partial, len(answer.Results), answer.Shards)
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

func (w *world) expectPeople(query string, want ...string) {
	w.t.Helper()
	for _, limit := range []int{1, api.DefaultLimit} {
		if got, _ := w.people(w.peers[0], query, limit); !slices.Equal(got, want) {
			w.t.Errorf("%q in pages of %d finds %q, want %q", query, limit, got, want)
		}
	}
}

func TestADisplayNameFindsItsPersonUntilItChanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 8, 100)
		w.name(w.peers[1], "a", "night_owl", "Ada King Lovelace")
		w.name(w.peers[2], "b", "nightowls", "Adam")
		time.Sleep(due)
		w.expectPeople("ada", "nightowls", "night_owl")
		w.expectPeople("nightowl ", "night_owl", "nightowls")
		w.expectPeople("night_o", "night_owl", "nightowls")
		w.expectPeople("lovelace, ada", "night_owl") // which makes the key familiar

		// The reader remembers the old name, and must not trust its memory.
		w.name(w.peers[1], "a", "night_owl", "Grace Hopper")
		time.Sleep(due)
		w.expectPeople("ada", "nightowls")
		w.name(w.peers[1], "a", "night_owl", "")
		time.Sleep(due)
		for _, gone := range []string{"l", "king", "grace h", "hopper"} {
			if found, _ := w.people(w.peers[3], gone, 1); found != nil {
				t.Errorf("%q still finds %q", gone, found)
			}
		}
	})
}

func TestTheNearestOfManyNamesComeFirstAndEachComesOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 8, 100)
		usernames := []string{"heronwatch", "heronwatc", "heronwatc"}
		for i := range 120 {
			usernames = append(usernames, "heronwatch"+strings.Repeat("x", 1+i%17))
		}
		keys := w.crowd(usernames...)
		slices.Sort(keys)
		slices.SortFunc(usernames, func(a, b string) int { return len(a) - len(b) })
		for i, limit := range []int{7, api.DefaultLimit, api.MaxLimit} {
			got, gotKeys := w.people(w.peers[i], "heronwatc", limit)
			if slices.Sort(gotKeys); !slices.Equal(got, usernames) || !slices.Equal(gotKeys, keys) {
				t.Errorf("pages of %d give %q", limit, got)
			}
		}
	})
}

func TestKeysThatTheMemberKnowsGoAheadOfTheirCopies(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 8, 100)
		reader := w.peers[0]
		first := w.name(w.peers[1], "first", "heron", "")
		w.expectPeople("heron", "heron")
		keys := w.crowd(append(slices.Repeat([]string{"heron"}, 30), "heronry_of_the_north", "heronry_of_the_far_south")...)
		chosen, muted, read, chosenLong := slices.Min(keys[1:30]), keys[0], keys[30], keys[31]
		for _, key := range []string{read, chosenLong} {
			must(reader.Profile(w.ctx, key))
		}
		for _, key := range []string{chosen, chosenLong} {
			must(reader.Search(w.ctx, api.Request{Query: "from:" + key}))
		}
		must(reader.Profile(w.ctx, chosen))
		must(0, reader.SetMuted(w.ctx, muted, true))
		w.kill(reader)
		w.start(reader)
		w.settle()

		for _, limit := range []int{1, 3, api.DefaultLimit} {
			_, exact := w.people(reader, "heron", limit)
			_, begun := w.people(reader, "her", limit)
			if len(exact) != 32 || !slices.Equal(exact[:2], []string{chosen, first}) || !slices.Equal(exact[30:], []string{chosenLong, read}) {
				t.Errorf("in pages of %d the whole name finds %q", limit, exact)
			}
			if len(begun) != 32 || !slices.Equal(begun[:4], []string{chosen, chosenLong, first, read}) {
				t.Errorf("in pages of %d its start finds %q", limit, begun)
			}
		}
		if answer := must(reader.People(w.ctx, api.Request{Query: "heron", Limit: api.MaxLimit})); !slices.Equal(answer.Muted, []string{muted}) {
			t.Errorf("%q are said to be muted", answer.Muted)
		}
	})
}
