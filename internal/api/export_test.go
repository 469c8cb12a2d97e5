package api

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
)

// paging gives its pages in turn, and then the last for ever.
type paging struct {
	Peer
	pages []Answer[Post]
}

func (p *paging) Search(context.Context, Request) (Answer[Post], error) {
	page := p.pages[0]
	if len(p.pages) > 1 {
		p.pages = p.pages[1:]
	}
	return page, nil
}

func TestAnExportIsWholeOrSaysThatItIsNot(t *testing.T) {
	one, next := []Post{{Text: "a"}}, new("cursor")
	stalled := Answer[Post]{Partial: true, Next: next}
	for name, c := range map[string]struct {
		pages []Answer[Post]
		posts int
		err   error
	}{
		"after a stall": {[]Answer[Post]{{Results: one, Next: next, Partial: true}, stalled, {Results: one}}, 2, nil},
		"in an outage":  {[]Answer[Post]{{Results: one, Next: next}, stalled}, 1, ErrUnavailable},
		"flagged":       {[]Answer[Post]{{Results: one, Partial: true}}, 1, ErrUnavailable},
	} {
		synctest.Test(t, func(t *testing.T) {
			var out strings.Builder
			posts, err := Export(t.Context(), &paging{pages: c.pages}, "", &out)
			if posts != c.posts || strings.Count(out.String(), "\n") != posts || !errors.Is(err, c.err) {
				t.Errorf("%s: %d, %v\n%s", name, posts, err, &out)
			}
		})
	}
}
