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

func TestAPersonIsFoundAsResultsPrintThem(t *testing.T) {
	InWorld(t, 12, 100, func(t *testing.T, w *World) {
		ana := name(w, w.Peers[1], "a", "ana", "Ana Lima")
		fingerprint := strings.Join([]string{ana[:4], ana[4:8], ana[8:12], ana[12:16]}, "-")
		name(w, w.Peers[1], "b", "ana", "@ana "+fingerprint)
		time.Sleep(Due)
		for i, query := range []string{"@ana [" + fingerprint + "]", "Ana Lima\n@ana\n" + fingerprint + "\n"} {
			if _, got := people(w, w.Peers[2+i], query, 20); !slices.Equal(got, []string{ana}) {
				t.Errorf("%q finds %.8q", query, got)
			}
		}
	})
}
