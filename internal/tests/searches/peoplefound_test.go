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

func TestPeopleAreFoundByKeyAndByOtherSpellings(t *testing.T) {
	InWorld(t, 12, 100, func(t *testing.T, w *World) {
		home := w.Peers[1]
		cat, both := name(w, home, "a", "ネコ", ""), name(w, home, "b", "ねこ", "ネコ好き")
		ali, fatima := name(w, home, "c", "ali", "على الحربي"), name(w, home, "d", "فاطمة", "")
		name(w, home, "e", "copycat", cat)
		time.Sleep(Due)
		fingerprint := strings.Join([]string{cat[:4], cat[4:8], cat[8:12], cat[12:16]}, "-")
		if _, err := w.Peers[0].People(w.Ctx, api.Request{Query: fingerprint}); !errors.Is(err, api.ErrInvalid) {
			t.Errorf("a fingerprint that the peer has not seen gives %v", err)
		}
		for _, c := range []struct {
			query string
			want  []string
		}{
			{strings.ToUpper(cat), []string{cat}},
			{"[" + fingerprint + "]", []string{cat}},
			{strings.Repeat("ab", 32), nil},
			{"ねこ", []string{both, cat}},
			{"ネコ", []string{cat, both}},
			{"علي", []string{ali}},
			{"حربي", []string{ali}},
			{"@فاطمه", []string{fatima}},
		} {
			for _, limit := range []int{1, 20} {
				if _, got := people(w, w.Peers[0], c.query, limit); !slices.Equal(got, c.want) {
					t.Errorf("%q in pages of %d finds %.8q, want %.8q", c.query, limit, got, c.want)
				}
			}
		}
	})
}
