package api

import (
	"context"
	"errors"
	"io"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// shelf has some posts. Its flagged pages show a deleted one, as those of a peer that is cut off do.
type shelf struct {
	Peer
	posts   int
	flagged func(from, limit int) bool
}

func (s shelf) Search(_ context.Context, request Request) (page Answer[Post], _ error) {
	from, _ := strconv.Atoi(request.Cursor)
	if s.flagged(from, request.Limit) {
		return Answer[Post]{Results: []Post{{Text: "deleted"}}, Partial: true, Next: new(strconv.Itoa(from + 1))}, nil
	}
	for i := from; i < min(s.posts, from+request.Limit); i++ {
		page.Results = append(page.Results, Post{Text: "kept"})
	}
	if from+request.Limit < s.posts {
		page.Next = new(strconv.Itoa(from + request.Limit))
	}
	return page, nil
}

func TestAnExportIsWholeOrSaysThatItIsNot(t *testing.T) {
	var began time.Time
	for name, c := range map[string]struct {
		flagged func(from, limit int) bool
		posts   int
		err     error
	}{
		"after a stall":  {func(from, _ int) bool { return from == 0 && time.Since(began) < 20*time.Second }, 250, nil},
		"on a slow link": {func(from, limit int) bool { return from < 250 && limit > 3 }, 250, nil},
		"in an outage":   {func(from, _ int) bool { return from == MaxLimit }, MaxLimit, ErrUnavailable},
		"flagged":        {func(from, _ int) bool { return from == 0 }, 0, ErrUnavailable},
	} {
		synctest.Test(t, func(t *testing.T) {
			var out strings.Builder
			began = time.Now()
			posts, err := Export(t.Context(), shelf{posts: 250, flagged: c.flagged}, "", &out)
			lines, kept := strings.Count(out.String(), "\n"), strings.Count(out.String(), "kept")
			if posts != c.posts || lines != posts || kept != posts || !errors.Is(err, c.err) {
				t.Errorf("%s: %d posts in %d lines, of which %d are not deleted: %v", name, posts, lines, kept, err)
			}
		})
	}
}

// stalledShelf has a first page that is flagged and empty, with a cursor. The cursor "stuck" gives that page again.
type stalledShelf struct {
	shelf
	next string
}

func (s stalledShelf) Search(ctx context.Context, request Request) (Answer[Post], error) {
	if request.Cursor == "" || request.Cursor == "stuck" {
		return Answer[Post]{Partial: true, Next: &s.next}, ctx.Err()
	}
	return s.shelf.Search(ctx, request)
}

func TestAnExportFollowsAnEmptyFlaggedPageOnlyWhileItsCursorMoves(t *testing.T) {
	whole := shelf{posts: 250, flagged: func(int, int) bool { return false }}
	for next, want := range map[string]struct {
		posts int
		err   error
	}{"0": {whole.posts, nil}, "stuck": {0, ErrUnavailable}} {
		synctest.Test(t, func(t *testing.T) {
			var out strings.Builder
			posts, err := Export(t.Context(), stalledShelf{whole, next}, "", &out)
			if posts != want.posts || strings.Count(out.String(), "kept") != posts || !errors.Is(err, want.err) {
				t.Errorf("with the cursor %q: %d posts: %v", next, posts, err)
			}
		})
	}
}

func TestAllMatchesAreListedOnALinkThatCarriesOnlyShortPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := shelf{posts: 250, flagged: func(_, limit int) bool { return limit > 1 }}
		if posts, err := AllMatches(t.Context(), slow.Search, "storm", 1000, ErrUnavailable); len(posts) != slow.posts {
			t.Errorf("%d posts: %v", len(posts), err)
		}
	})
}

func TestAnExportGivesUpAfterHalfAMinuteHoweverLongATryTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const try = 6 * time.Second
		began := time.Now()
		_, err := Export(t.Context(), shelf{flagged: func(int, int) bool { time.Sleep(try); return true }}, "", io.Discard)
		if took := time.Since(began); !errors.Is(err, ErrUnavailable) || took < 30*time.Second || took > 30*time.Second+try {
			t.Errorf("it ended after %v with %v", took, err)
		}
	})
}
