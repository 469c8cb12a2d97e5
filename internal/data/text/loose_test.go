package text

import (
	"slices"
	"strings"
	"testing"
)

func TestALooseSearchFindsOtherForms(t *testing.T) {
	for _, c := range []struct{ tag, typed, finds, misses string }{
		{"", "movies", "movie movies", "move moving"},
		{"", "Ferry", "ferries ferried", "ferret"},
		{"", "running", "run runs", "rune runner"},
		{"", "hoping", "hope hopes hoped", "hop hopping"},
		{"", "cancel", "cancelled canceled cancelling", "cancer"},
		{"", "meeting", "meetings meet", "meat"},
		{"", "news", "news", "new"},
		{"", "кошки", "кошка кошку", "кошелек"},
		{"", "Häuser", "Haus Häusern", "Hausarzt"},
		{"", "canción", "canciones", "cancha"},
		{"", "معلم", "معلمون المعلمين", "علم"},
		{"de-AT", "Hund", "Hunde Hunden", "hundert"},
		{"de", "movies", "movie", "move"},
		{"es", "gato", "gatos gata", "gatillo"},
		{"pt-BR", "informação", "informações", "informal"},
		{"fr", "chevaux", "cheval", "cheveux"},
		{"it", "gatti", "gatto", "gattopardo"},
		{"nl", "boek", "boeken", "boer"},
		{"sv", "hundar", "hund hunden", "hundrade"},
		{"da", "hunde", "hund", "hundrede"},
		{"nb", "hunder", "hund", "hundre"},
		{"fi", "talo", "talot talossa", "talvi"},
		{"hu", "könyvek", "könyv", "könyvtár"},
		{"ro", "copil", "copilul", "copie"},
		{"tr", "kitaplar", "kitap", "kit"},
		{"ta", "மரம்", "மரத்தில்", "மரபு"},
		{"ga", "ceannaimid", "ceannadh", "ceannaire"},
		{"de-DE", "cancel", "cancelled canceled cancelling", "cancer"},
		{"fr", "cancel", "cancelled", "cancer"},
		{"en", "ferry,", "ferries", "ferret"},
		{"", "'cancel'?", "cancelled", "cancer"},
		{"es", "¿gato?", "gatos gata", "gatillo"},
		{"", "مكتبة", "مكتبات", "كتاب"},
		{"pt", "eleição", "eleições", "eleito"},
		{"", "eleições", "eleição", "eleito"},
		{"", "ёлка", "ёлки", "ель"},
		{"", "окно", "окна", "окоп"},
		{"", "ışıklar", "ışık", "ışın"},
		{"", "potato", "potatoes", "potash"},
		{"", "bus", "buses", "busy"},
		{"", "buses", "bus", "busy"},
		{"", "gas", "gases", "gasp"},
		{"", "add", "added adding", "ads"},
		{"", "added", "add adds", "ads"},
		{"", "check-in", "check-ins check-in", "check-out checking"},
		{"", "E-Mails,", "e-mail", "mails"},
		{"", "storm OR ferry,cancel", "ferries,cancelled storms", "ferries cancelled"},
		{"no such language", "cats", "cat", "cater"},
	} {
		loose := Loosen(c.typed, c.tag)
		search, err := ParseSearch(loose)
		if err != nil {
			t.Fatal(err)
		}
		for words, want := range map[string]bool{c.finds: true, c.misses: false} {
			for word := range strings.FieldsSeq(words) {
				if finds(search, word, 1) != want {
					t.Errorf("%q finds %q: %v", loose, word, !want)
				}
			}
		}
	}
}

func TestOnlyPlainWordsThatAreAskedForAreLoosened(t *testing.T) {
	const cats = "(cats OR cat OR catting OR catted)"
	for typed, want := range map[string]string{
		`the  cats "dogs" #dogs @dogs -dogs from:dogs`: `the  ` + cats + ` "dogs" #dogs @dogs -dogs from:dogs`,
		"a NOT dogs -(dogs (dogs)) AND cats":           "a NOT dogs -(dogs (dogs)) AND " + cats,
		"(cats) OR 12":                                 "(" + cats + ") OR 12",
		"boek lang:nl":                                 "(boek OR boeks OR boeken OR boeke) lang:nl",
		"cats, the?":                                   cats + ", the?",
		"the,cats,cats!":                               "the," + cats + "," + cats,
		"cats. OR cats,cats":                           cats + " OR (" + cats + "," + cats + ")",
		"a .cats $cats cats+ cats* NOT, b":             "a .cats $cats cats+ cats* NOT, b",
		"cats site:x":                                  "cats site:x",
	} {
		if got := Loosen(typed, ""); got != want {
			t.Errorf("%q became %q", typed, got)
		}
	}
}

func TestALongLooseSearchKeepsTheLikeliestFormsAndStaysOneQuery(t *testing.T) {
	words := "storm ferry harbour island captain wave passenger morning delay ticket cabin engine anchor rope sailor deck"
	search, err := ParseSearch(Loosen(words, ""))
	post := strings.NewReplacer("storm", "storms", "deck", "decks").Replace(words)
	if err != nil || len(search) != 1 || !finds(search, post, 1) || finds(search, "storms decks", 1) {
		t.Errorf("%v, %v", search, err)
	}
}

func FuzzALooseSearchFindsWhatTheExactOneDoes(f *testing.F) {
	f.Add("(cats OR dogs) NOT (birds fish) isnt,-x", "de", "dogs isn't birds")
	f.Add("مطار ǅungle İller", "tr", "المطار džungle iller")
	f.Add("¿cats? OR dogs, birds.,fish", "es", "dogs fish birds")
	f.Add("cats OR dogs,check-in OR (a,b)", "", "dogs check in")
	f.Add("bücher.example check-in e-mail", "", "check-in by e-mail at xn--bcher-kva.example")
	f.Add("⻑崎 check-in e-mail", "", "長崎 check-in e-mail")
	f.Fuzz(func(t *testing.T, typed, tag, post string) {
		exact, err := ParseSearch(typed)
		loose, looseErr := ParseSearch(Loosen(typed, tag))
		if (err == nil) != (looseErr == nil) || finds(exact, post, 1) && !finds(loose, post, 1) {
			t.Errorf("%q became %q: %v, %v", typed, Loosen(typed, tag), err, looseErr)
		}
	})
}

func TestALanguageTakesNoFormAway(t *testing.T) {
	const long = "storm ferry harbour cancel island captain wave travel"
	for _, typed := range []string{"ferry cancel", "Häuser canción", long} {
		for _, l := range languages {
			with := Terms(Loosen(typed, l.tag))
			for _, form := range Terms(Loosen(typed, "")) {
				if !slices.Contains(with, form) {
					t.Errorf("in %s, %q lacks %q", l.tag, typed, form)
				}
			}
		}
	}
}

func TestTheJavaScriptModuleAcceptsEveryLoosening(t *testing.T) {
	queries := strings.Fields(`die dies died dying lie lied lying tie ties dye dyed dyeing try tried spy buses added
		Straße İller ışıklar ёлка eleições chevaux mogelijkheden ceannaimid مُعَلِّمَاتٌ مكتبة மரத்தில் மரங்கள்
		ferry,,-x ,¿ferry the,cats,dogs! (cats?) cats.,dogs` + " informac\u0327o\u0303es \ufe0fcats")
	for sign := rune(' '); sign <= 0xffff; sign++ {
		for _, typed := range []string{string(sign) + "cats", "cats" + string(sign)} {
			if !letters.MatchString(typed) && punctuated.MatchString(typed) {
				queries = append(queries, "the "+typed+" dogs")
			}
		}
	}
	queries = append(queries, "check-in", "never-dying e-mails!", "x-ray.com cats", "storm OR ferry,cancel",
		"(cats,dogs, OR ¿cats?,the) birds", "cats OR dogs,birds,-x", "a,b OR c", "cats OR\u00a0dogs,birds")
	var cases [][2]string
	for _, typed := range queries {
		for _, l := range languages {
			cases = append(cases, [2]string{Loosen(typed, l.tag), typed})
		}
	}
	for i, accepts := range inModule[[2]string, bool](t, cases, `
		import { isLoosening } from "../../../js/matching.mjs";
		const f = ([loose, typed]) => isLoosening(loose, typed);`) {
		if !accepts {
			t.Errorf("%q is not taken for %q", cases[i][0], cases[i][1])
		}
	}
}
