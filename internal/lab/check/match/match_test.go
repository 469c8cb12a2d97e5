package match

import (
	"slices"
	"testing"
	"time"
)

// The cases are invented and model-labelled.
func TestVerdicts(t *testing.T) {
	for _, c := range []struct {
		post, query string
		want        Verdict
	}{
		{"Tram DELAYED again", "delayed TRAM", Yes},
		{"Tram delayed", "tram bus", No},
		{"Two trams", "tram", No},
		{"Un cafe\u0301 noir", "café", Yes},
		{"Große Welle", "GROSSE", Yes},
		{"İzmir güneşli", "izmir", Yes},
		{"ＴＲＡＭ late", "tram", Yes},
		{"Late (#tram), sorry", "#tram", Yes},
		{"Late #tram", "tram", Yes},
		{"Late tram", "#tram", No},
		{"Late #tram_stop", "#tram", No},
		{"See https://example.org/a#tram", "#tram", No},
		{"wind-blown sand", "sand blown", Yes},
		{"tea🍵time", "tea", Yes},
		{"tea 🍵", "🍵", Yes},
		{"tea 🍵", "tea 🍕", No},
		{"Line 12 and 7", "12.7", No},
		{"昨天下了大雨啊", "大雨", Yes},
		{"雨很大", "大雨", No},
		{"버스가 늦어요", "버스", Yes},
		{"ガラスが割れた", "カラス", No},
		{"قَلَمٌ جديد", "قلم", Yes},
		{"आज दाल है", "दिल", No},
		{"The last train, sadly", "“last train”", Yes},
		{"The train came last", `"last train"`, No},
		{"Apple pie", "apple -phone", Yes},
		{"Apple #phone", "apple -phone", No},

		{"120 trams", "1200", No},
		{"أمطار", "مطار", No},
		{"1,200 trams", "1200", Maybe},
		{"1200 trams", "1.200", Maybe},
		{"イヌ", "いぬ", Maybe},
		{"للمطار", "المطار", Maybe},
		{"محمدﷺ", "محمد", Maybe},
		{"https://tram.example/a", "www.tram.example", Maybe},
		{"plan C", "c++", Maybe},
		{"Thanks @tram", "tram", Maybe},
		{"the tram's bell", "tram", Maybe},
		{"Tram™ opens", "tram", Maybe},
		{"tram\u200dway", "tramway", Maybe},
		{"It was last. Train gone", `"last train"`, Maybe},
		{"apple @phone", "apple -phone", Maybe},
	} {
		q, err := Parse(c.query)
		if err != nil {
			t.Fatalf("Parse(%q): %v", c.query, err)
		}
		if got := q.Match(c.post); got != c.want {
			t.Errorf("%q in %q: verdict %d, want %d", c.query, c.post, got, c.want)
		}
	}
}

func TestAlternatives(t *testing.T) {
	q, err := Parse("late tram OR bus OR ferry -strike from:ab from:cd")
	if err != nil || !q.Admits("cd", time.Time{}) || q.Admits("ef", time.Time{}) {
		t.Fatalf("%+v, %v", q, err)
	}
	for post, want := range map[string]Verdict{"late bus": Yes, "the ferry is late": Yes, "tram": No, "late": No, "late or": No, "late tram strike": No} {
		if got := q.Match(post); got != want {
			t.Errorf("%q: verdict %d, want %d", post, got, want)
		}
	}
}

func TestFilters(t *testing.T) {
	q, err := Parse("from:AB since:2026-03-01 until:2026-03-02T00:00:00Z")
	if err != nil {
		t.Fatal(err)
	}
	since := time.Date(2026, 3, 1, 0, 0, 0, 0, time.UTC)
	if !q.Admits("ab", since) || q.Admits("cd", since) || q.Admits("ab", since.Add(-1)) || q.Admits("ab", since.AddDate(0, 0, 1)) {
		t.Errorf("%+v must admit only its author, from since up to but not at until", q)
	}
	for _, bad := range []string{"", "-tram", "tram since:soon", "tram OR", "OR tram", "tram OR -bus"} {
		if _, err := Parse(bad); err == nil {
			t.Errorf("Parse(%q) succeeded", bad)
		}
	}
}

// The checker's index and the workload rely on these relations.
func FuzzReadingsAgree(f *testing.F) {
	f.Add("Late (#Tram), café wind-blown 昨天下雨 tea🍵 ไปเที่ยวไหม 버스가", `tram "wind blown" -x`)
	f.Fuzz(func(t *testing.T, post, query string) {
		held := Keys(post)
		hasKeys := func(q *Query) (has, enough bool) {
			keys, enough := q.Keys()
			return !slices.ContainsFunc(keys, func(k string) bool { return !slices.Contains(held, k) }), enough
		}
		for _, word := range Words(post) {
			q, err := Parse(word)
			if err != nil || q.Match(post) != Yes {
				t.Errorf("the word %+q does not surely find its post %+q (%v)", word, post, err)
			}
		}
		if q, err := Parse(query); err == nil {
			sure := q.Match(post) == Yes
			if has, enough := hasKeys(q); sure && !has || has && enough && !sure {
				t.Errorf("%+q in %+q: sure %v, yet has keys %v", query, post, sure, has)
			}
		}
	})
}
