package api

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// directory is a network with some posts and people.
type directory struct {
	Peer
	posts   map[string]Post
	people  []Profile
	partial bool
}

func (d directory) Post(_ context.Context, id string) (answer Answer[Post], err error) {
	if post, found := d.posts[id]; found {
		answer.Results = []Post{post}
	}
	return answer, nil
}

func (d directory) People(_ context.Context, request Request) (answer Answer[Profile], err error) {
	for _, p := range d.people {
		if strings.HasPrefix("@"+strings.ToLower(p.Username), request.Query) && len(answer.Results) < request.Limit {
			answer.Results = append(answer.Results, p)
		}
	}
	answer.Partial = d.partial
	return answer, nil
}

func TestADraftGainsTheLabelsThatItPlainlyHas(t *testing.T) {
	id := func(n byte) string { return base64.RawURLEncoding.EncodeToString(append(make([]byte, 31), n)) }
	key := func(n int) string { return fmt.Sprintf("%064x", n) }
	reply, root := func(n byte) string { return "reply:" + id(n) }, func(n byte) string { return "root:" + id(n) }
	to := func(n int) string { return "to:" + key(n) }
	network := directory{
		posts: map[string]Post{
			id(1): {Author: key(1)},
			id(2): {Author: key(2), Labels: []string{reply(1)}},
			id(3): {Author: key(3), Labels: []string{reply(2), root(1)}},
			id(4): {Author: key(4), Labels: []string{reply(9)}},
			id(5): {Author: key(5), Labels: []string{reply(5)}},
		},
		people: []Profile{{Key: key(1), Username: "Wren"}, {Key: key(2), Username: "wrens"}},
	}
	crowded := []string{to(100), to(1)}
	for n := 100; n < 130; n++ {
		network.people = append(network.people, Profile{Key: key(n), Username: "copy"})
		if n > 100 && len(crowded) < 16 {
			crowded = append(crowded, to(n))
		}
	}
	for _, c := range []struct {
		text                      string
		own, wantAdded, wantDoubt []string
	}{
		{"plain me@wren.example @wren@far.example", nil, nil, nil},
		{"hi ＠WREN, @wren and @nobody", nil, []string{to(1)}, []string{"@nobody"}},
		{"@copy @wren", nil, crowded, []string{"@copy"}},
		{"@wren", []string{reply(1)}, []string{root(1), to(1)}, nil},
		{"", []string{reply(2)}, []string{root(1), to(2)}, nil},
		{"", []string{reply(3)}, []string{root(1), to(3)}, nil},
		{"", []string{reply(3), root(7)}, []string{to(3)}, nil},
		{"", []string{reply(4)}, []string{to(4)}, []string{reply(4)}},
		{"", []string{reply(5)}, []string{to(5)}, []string{reply(5)}},
		{"", []string{reply(9)}, nil, []string{reply(9)}},
	} {
		got, err := LabelsFor(t.Context(), network, Draft{Text: c.text, Labels: c.own})
		if err != nil || !slices.Equal(got.Labels, slices.Concat(c.own, c.wantAdded)) ||
			!slices.Equal(got.Unresolved, c.wantDoubt) {
			t.Errorf("%q with %q: %+v, %v", c.text, c.own, got, err)
		}
	}

	network.partial = true
	if got, _ := LabelsFor(t.Context(), network, Draft{Text: "@wren"}); len(got.Labels) != 1 || len(got.Unresolved) != 1 {
		t.Errorf("a partial answer gives %+v", got)
	}
	if _, err := LabelsFor(t.Context(), network, Draft{Labels: []string{"reply:x"}}); !errors.Is(err, ErrInvalid) {
		t.Errorf("a bad label gives %v", err)
	}
}
