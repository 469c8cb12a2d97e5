package cli

import (
	"context"
	"errors"
	"strconv"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/world"
)

// namesakes gives one person a page. Those with the keys "0" to "4" are called bob, and the rest bobby.
type namesakes struct {
	api.Peer
	partialAt string
}

func (p namesakes) People(_ context.Context, request api.Request) (answer api.Answer[api.Profile], _ error) {
	at, _ := strconv.Atoi(request.Cursor)
	person := api.Profile{Key: strconv.Itoa(at), Username: []string{"bob", "bobby"}[at/5]}
	if answer.Partial = person.Key == p.partialAt; answer.Partial {
		answer.Next = &request.Cursor
		return answer, nil
	}
	if answer.Results = append(answer.Results, person); at < 9 {
		answer.Next = new(strconv.Itoa(at + 1))
	}
	return answer, nil
}

func TestANameOnAListIsSoughtAmongAllItsBearers(t *testing.T) {
	for _, c := range []struct {
		listed         []string
		partialAt, key string
		err            error
	}{
		{listed: []string{"4", "5"}, key: "4"},
		{listed: []string{"0", "4"}, err: api.ErrInvalid},
		{listed: []string{"5"}, err: api.ErrNotFound},
		{listed: []string{"0"}, partialAt: "3", err: api.ErrUnavailable},
	} {
		list := func(muter, context.Context) ([]string, error) { return c.listed, nil }
		key, err := muter{me: namesakes{partialAt: c.partialAt}}.onlyBearer(t.Context(), "bob", list)
		if key != c.key || !errors.Is(err, c.err) {
			t.Errorf("of %q it takes %q: %v", c.listed, key, err)
		}
	}
}

func TestANameIsSoughtOnTheListThatAnotherDeviceHasPublished(t *testing.T) {
	world.InWorld(t, 6, 100, func(t *testing.T, w *world.World) {
		bob := world.Must(w.Peers[1].SetProfile(w.Ctx, api.ProfileDraft{Username: "bob"})).Key
		phone := w.Phone()
		if _, err := (muter{me: phone}).onlyBearer(w.Ctx, "bob", muter.hiddenKeys); !errors.Is(err, api.ErrNotFound) {
			t.Errorf("with no identity: %v", err)
		}
		world.Must(0, phone.SetMuted(w.Ctx, bob, true))
		world.Must(phone.PublishMutes(w.Ctx, "", true))
		if key, err := (muter{me: w.LaptopOf(phone)}).onlyBearer(w.Ctx, "bob", muter.hiddenKeys); key != bob {
			t.Errorf("it takes %q: %v", key, err)
		}
	})
}
