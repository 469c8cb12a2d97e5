package text

import (
	"net/url"
	"slices"
	"strings"
	"testing"
)

// The cases are invented and model-labelled.
var linkCases = []struct {
	query         string
	finds, misses []string
}{
	{
		"tide has:link",
		[]string{"tide https://tides.example/a", "tide: www.tides.lol", "tide at tides.org.", "tide HTTP://localhost:80"},
		[]string{"tide", "tide in node.js", "tide me@tides.org", "tide @wren@a.example", "tide 1.5 m", "tide http"},
	},
	{"tide -has:link", []string{"tide"}, []string{"tide https://tides.example/a"}},
	{"küste.example", []string{"https://xn--kste-0ra.example/a", "Küste.example"}, []string{"xn--kste-9ra.example"}},
	{"xn--kste-0ra.example", []string{"https://küste.example", "xn--kste-0ra.example"}, nil},
	{"https://море.рф", []string{"https://xn--e1angi.xn--p1ai/", "море.рф"}, nil},
	{"https://a.example/Río", []string{"https://a.example/R%C3%ADo", "a.example/río"}, []string{"a.example/R%C3%A1o"}},
	{"a.example/r%c3%ado", []string{"https://a.example/Río", "https://a.example/R%C3%ADo"}, nil},
	{"küste.example/Río", []string{"küste.example/R%C3%ADo", "xn--kste-0ra.example/R%C3%ADo"}, nil},
	{"a.example/x%C2%A0y", []string{"a.example/x%C2%A0y"}, []string{"y a.example/x"}},
	{"അവള്\u200d", []string{"അവൾ", "അവള്\u200d"}, nil},
	{"one -അവള്\u200d", []string{"one"}, []string{"one അവള്\u200d"}},
	{"#സര്\u200dക്കാർ", []string{"#സര്\u200dക്കാർ", "#സർക്കാർ"}, nil},
	{"a.example/%FF", []string{"a.example/%ff"}, nil},
	{"a.example/" + longPath, []string{"a.example/" + url.PathEscape(longPath)}, nil},
	{"a.example/" + strings.Repeat("я", 200), []string{"a.example/" + strings.Repeat("я", 200)}, nil},
}

// longPath has more different escapes than a query has terms.
const longPath = "東海道新幹線運転見合期間中振替輸送案内臨時列車"

func TestLinks(t *testing.T) {
	for _, c := range linkCases {
		search, err := ParseSearch(c.query)
		if err != nil {
			t.Errorf("%q: %v", c.query, err)
		}
		for _, post := range slices.Concat(c.finds, c.misses) {
			if got, want := finds(search, post, 1), slices.Contains(c.finds, post); got != want {
				t.Errorf("query %q on %q: got %v, want %v", c.query, post, got, want)
			}
		}
	}
}

// Digests and sieves hold only labels, so they must not be asked for a link.
func TestALinkIsNoTraitOfTheIndex(t *testing.T) {
	q, _ := ParseQuery("has:link has:image tide")
	if traits := q.Traits(); !slices.Equal(traits, []string{"has:image"}) {
		t.Errorf("the traits are %q", traits)
	}
}
