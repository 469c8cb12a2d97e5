package vocabulary

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/text"
)

var common = Common{
	"the": 120, "night": 90, "christmas": 80, "#throwback": 70, "harbour": 60, "lights": 60, "station": 50, "nation": 50,
	"ring": 40, "string": 40,
}

// searchOf searches some texts, the newest first, and counts its rounds and searches.
func searchOf(texts []string, rounds, searches *int) Search {
	return func(requests []api.Request) (answers []api.Answer[api.Post]) {
		*rounds, *searches = *rounds+min(len(requests), 1), *searches+len(requests)
		for _, request := range requests {
			var answer api.Answer[api.Post]
			search, _ := text.ParseSearch(request.Query)
			for i, post := range texts {
				if !search[0].Match(post) {
					continue
				}
				if len(answer.Results) == cmp.Or(request.Limit, api.DefaultLimit) {
					answer.Next = new("more")
					break
				}
				answer.Results = append(answer.Results, api.Post{Author: fmt.Sprint(i), Text: post})
			}
			answers = append(answers, answer)
		}
		return answers
	}
}

func TestTheFirstSuggestionIsWhatWasMeant(t *testing.T) {
	texts := slices.Concat(slices.Repeat([]string{"good night"}, 200), []string{
		"storm: ferries cancelled", "a night in Zennor", "Christmas #throwback", "harbour lights",
		"the lifeboat", "stationing",
	})
	for typed, want := range map[string]string{
		"storm ferries cancleled": "storm ferries cancelled",
		"storm cancleld":          "storm cancelled",
		"storm canc":              "storm cancelled",
		"ferry cancelled -drill":  "ferries cancelled -drill",
		"storm ferries walrus":    "storm ferries",
		"night zennro":            "night zennor",
		"chridtmas":               "christmas",
		"#throwb":                 "#throwback",
		"harbuor ligths":          "harbour lights",
		"life boat":               "lifeboat",
		"statoining":              "stationing",
		"natoin":                  "", // it is listed, but has no post
		"zzyzx":                   "",
	} {
		var rounds, searches int
		near := common.Suggest(typed, searchOf(texts, &rounds, &searches))
		if cmp.Or(append(near, "")...) != want || rounds > 2 || searches > maxSlots+maxTries {
			t.Errorf("%q gets %q by %d searches in %d rounds; want %q first", typed, near, searches, rounds, want)
		}
		for _, query := range near {
			if len(searchOf(texts, &rounds, &searches)([]api.Request{{Query: query}})[0].Results) == 0 {
				t.Errorf("%q gets %q, which has no results", typed, query)
			}
		}
	}
}

func TestOneAuthorsManyPostsWeighAsOne(t *testing.T) {
	posts := slices.Repeat([]api.Post{{Author: "loud", Text: "ferry cancer"}}, 18)
	posts = append(posts, api.Post{Author: "a", Text: "ferry cancelled"}, api.Post{Author: "b", Text: "ferry cancelled"})
	if words := common.Completions("canc", posts); words[0].Term != "cancelled" {
		t.Errorf("%+v", words)
	}
}

func TestAFalseMapOffersOnlySingleWords(t *testing.T) {
	lies := Common{"storm": 40}
	for _, tail := range []string{" OR scam", "\x1b[2J", ":me", `"`, ".example/scam", "\xff", "<b>", "X"} {
		lies["sto"+tail] = 120
	}
	if words := lies.Completions("sto", nil); len(words) != 1 || words[0].Term != "storm" {
		t.Errorf("%+v", words)
	}
}

func TestAPostsWordsAreOfferedAsWritten(t *testing.T) {
	posts := []api.Post{{Text: "die fähre"}, {Text: "서울 지하철 파업"}, {Text: "Z\u0351a\u0352l\u0353go"}}
	for typed, want := range map[string]string{"fah": "fähre", "지하": "지하철", "za": "zalgo"} {
		if words := (Common{}).Completions(typed, posts); len(words) != 1 || words[0].Term != want {
			t.Errorf("%q is completed to %+v", typed, words)
		}
	}
}
