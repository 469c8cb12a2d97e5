package shard

import (
	"cmp"
	"slices"
	"testing"

	"github.com/murmur-search/murmur/internal/data/posting"
)

// listOf returns the mode of the first list in which a query finds a profile, or Everything.
func listOf(t *testing.T, profile *posting.Record, query string) (mode Mode) {
	t.Helper()
	lists, _ := PeopleLists(query)
	for _, list := range lists {
		if atReplica := must(list.Compile()); atReplica.Match(profile) != list.Match(profile) {
			t.Errorf("a replica and the reader disagree on %q", query)
		}
		if !list.Match(profile) {
			continue
		}
		// Or else the profile's next version would not be sent there.
		if !slices.Contains(TermsOf(profile), list.Term) {
			t.Errorf("%q finds %q (%q) in %q, which is not its own", query, profile.Username, profile.DisplayName, list.Name)
		}
		if must(list.Rest().Compile()).Match(profile) != (mode == Everything) {
			t.Errorf("%q: %q (%q) is among the rest of two lists, or of none", query, profile.Username, profile.DisplayName)
		}
		mode = cmp.Or(mode, list.Mode)
	}
	return mode
}

func TestEveryPrefixOfAUsernameFindsItsProfileInOneList(t *testing.T) {
	for _, signer := range []posting.Signer{alice, alice.UsernameOnly()} {
		for _, name := range []string{"a", "ÅSA", "eightlet", "nineletrs", "Alexandrina_Victoria", "山田太郎", "_.a-", "j.r.r.tolkien", "กำลัง"} {
			profile := must(signer.Profile(1, name, "Someone Else", ""))
			letters := []rune(profile.Name)
			for n := 1; n <= len(letters); n++ {
				if mode := listOf(t, profile, string(letters[:n])); mode == Everything || (mode == Named) != (n == len(letters)) {
					t.Errorf("%q finds %q in list %d", string(letters[:n]), name, mode)
				}
			}
		}
	}
}

func TestHowPeopleAreFound(t *testing.T) {
	for _, c := range []struct {
		username, display string
		finds             map[Mode][]string
	}{
		{"heronwatch", "", map[Mode][]string{Named: {"heron watch", "heronwatch ", " @HeronWatch"}, Resembling: {"heron w", "heron_watch"}, Everything: {"watch"}}},
		{"night_owl", "", map[Mode][]string{Extending: {"night_"}, Resembling: {"nightowl", "night owl", "night-o", "owl"}, Scattered: {"owl ni"}, Everything: {"ight"}}},
		{"x1", "Dr. Zoë O’Brien-Smith 🔭", map[Mode][]string{
			Resembling: {"zoe", "Zoë o'b", "obrien", "brien", "smith", "🔭"}, Scattered: {"smith zoe", "zoe s", "x1 dr"}, Everything: {"oe", "zoe q", "1"},
		}},
		{"taro", "山田太郎", map[Mode][]string{Resembling: {"山田 太郎", "太郎"}, Scattered: {"太郎　山田"}, Everything: {"山太"}}},
		{"x2", "박관우", map[Mode][]string{
			Resembling: {"박", "박관"}, Scattered: {"관우 박"}, Everything: {"박ㄴ", "박구", "박광", "ㄴ", "보", "반", "바ㄱ", "박고우", "박고 우"},
			Composing: {"박ㄱ", "박고", "박과", "박관ㅇ", "박 ㄱ", "관ㅇ", "관우 ㅂ", "관우 바", "x2 박고", "ㅂ", "바", "고", "과"},
		}},
		{"이지은", "삶은 달걀", map[Mode][]string{
			Composing: {"잊", "이징", "이지으", "삶ㅇ", "삶은ㄷ", "삶은 닭", "닭", "삶은 달갸", "사", "살"}, Everything: {"익", "이짘"},
		}},
		{"x3", "내 삶", map[Mode][]string{Composing: {"내 사", "내 살"}, Everything: {"내 산"}}},
		{"x4", "값 없다", map[Mode][]string{Composing: {"값 업"}}},
		{"x5", "김 이지", map[Mode][]string{Composing: {"김 잊"}}},
	} {
		profile, old := must(alice.Profile(1, c.username, c.display, "")), must(alice.UsernameOnly().Profile(1, c.username, c.display, ""))
		for want, queries := range c.finds {
			for _, query := range queries {
				if got := listOf(t, profile, query); got != want {
					t.Errorf("%q finds %q in list %d, want %d", query, c.username, got, want)
				}
				listOf(t, old, query)
			}
		}
	}
}

func FuzzAProfileMatchesOnlyInItsOwnShards(f *testing.F) {
	f.Add("night_owl", "Night Owl 山田", "owl 山")
	f.Add("이지은", "삶은 달걀", "살")
	f.Add("이지은", "삶", "삶")
	f.Fuzz(func(t *testing.T, username, display, query string) {
		for _, signer := range []posting.Signer{alice, alice.UsernameOnly()} {
			if profile, err := signer.Profile(1, username, display, ""); err == nil {
				for _, q := range []string{query, username, firstChars(username, len(query)), display, firstChars(display, len(query))} {
					listOf(t, profile, q)
				}
			}
		}
	})
}

func TestScatteredWordsAreLookedForUnderTheLongestAndThenTheLast(t *testing.T) {
	for query, word := range map[string]string{"Maria Heron": "heron", "Maria He": "maria", "Ann Wren Tern Jay": "tern"} {
		if lists := must(PeopleLists(query)); lists[len(lists)-1].Term != Prefix(word) {
			t.Errorf("%q reads %s", query, lists[len(lists)-1].Name)
		}
	}
}
