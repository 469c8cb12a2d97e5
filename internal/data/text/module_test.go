package text

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/long"
)

// A verdict is what a peer makes of a query and a post.
type verdict struct {
	Query   string `json:"query"`
	Text    string `json:"text"`
	Author  string `json:"author"`
	matches bool
}

type verdicts []verdict

func (v *verdicts) add(query, post string, author byte) {
	if search, err := ParseSearch(query); err == nil {
		*v = append(*v, verdict{query, post, fmt.Sprintf("%x", [32]byte{author}), finds(search, post, author)})
	}
}

// inModule maps cases through the function f, which a script defines.
func inModule[In, Out any](t *testing.T, cases []In, script string) (results []Out) {
	t.Helper()
	if _, err := exec.LookPath("node"); err != nil && os.Getenv("CI") == "" {
		t.Skip("needs Node.js")
	}
	input, _ := json.Marshal(cases) // strings always encode
	node := exec.CommandContext(t.Context(), "node", "--input-type=module", "--eval", script+`
		import { json } from "node:stream/consumers";
		console.log(JSON.stringify((await json(process.stdin)).map(f)));`)
	node.Stdin, node.Stderr = bytes.NewReader(input), t.Output()
	output, _ := node.Output() // it then gives no JSON
	if err := json.Unmarshal(output, &results); err != nil || len(results) != len(cases) {
		t.Fatal(err)
	}
	return results
}

func (v verdicts) askModule(t *testing.T) (passes []bool) {
	t.Helper()
	return inModule[verdict, bool](t, v, `
		import { matcher } from "../../../js/matching.mjs";
		const bearers = new Map([["ana", { keys: [""], areAll: true }], ["bob", { keys: ["b0"], areAll: true }]]);
		const f = ({ query, ...post }) => matcher(query)({ ...post, labels: [] }, bearers);`)
}

// checkInModule fails for each match that js/matching.mjs rejects, and returns the share of the others that it does.
func (v verdicts) checkInModule(t *testing.T) (caught float64) {
	t.Helper()
	passes, others := v.askModule(t), 0.0
	for i, c := range v {
		if c.matches && !passes[i] {
			t.Errorf("%q is kept from finding %q", c.Query, c.Text)
		} else if !c.matches {
			if others++; !passes[i] {
				caught++
			}
		}
	}
	return caught / others
}

func TestTheJavaScriptModulePassesEveryMatch(t *testing.T) {
	long.Test(t)
	var v verdicts
	for _, c := range matchCases {
		for _, query := range slices.Concat(c.finds, c.misses) {
			v.add(query, c.post, 1)
		}
	}
	for _, c := range kindCases {
		for _, post := range slices.Concat(c.finds, c.misses) {
			v.add(c.query, post, 1)
		}
	}
	r := rand.New(rand.NewPCG(1, 2))
	soup := strings.Split(`storm|drill|cut|OR|AND|NOT|(|)|-|"|,|+|&| | | | | | `, "|")
	for range 5000 {
		var typed strings.Builder
		for range 2 + r.IntN(9) {
			typed.WriteString(soup[r.IntN(len(soup))])
		}
		v.add(typed.String(), fewWords[r.IntN(4)]+" "+fewWords[r.IntN(4)]+" or and not", 1)
	}
	v.checkInModule(t)
}

func TestTheJavaScriptModuleRejectsWhatLacksAWordOrAnAuthor(t *testing.T) {
	var v verdicts
	r := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		if typed := randomFormula(r, 3).typed; !strings.ContainsAny(typed, `-N"`) { // it takes those on trust
			v.add(typed, fewWords[r.IntN(4)]+" brainstorm "+fewWords[r.IntN(4)], fewAuthors[r.IntN(3)])
		}
	}
	if caught := v.checkInModule(t); caught != 1 {
		t.Errorf("it rejects %.2f of the false results", caught)
	}
}

func TestTheJavaScriptModuleReadsPlainQueriesAsAPeerDoes(t *testing.T) {
	long.Test(t)
	var v verdicts
	r := rand.New(rand.NewPCG(1, 2))
	word := func() string { return []string{"", "#"}[r.IntN(2)] + fewWords[r.IntN(4)] }
	for range 3000 {
		post := word() + " " + word() + ", " + word() + "."
		v.add(randomFormula(r, 3).typed+[]string{"", " #storm", " -#cut"}[r.IntN(3)], post, fewAuthors[r.IntN(3)])
	}
	if caught := v.checkInModule(t); caught != 1 {
		t.Errorf("it rejects %.3f of the false results", caught)
	}
}

func TestTheJavaScriptModulePassesTheMatchesOfOddQueries(t *testing.T) {
	long.Test(t)
	v := verdicts{{Query: "from:ana", matches: true}, {Query: "storm -from:bob", Text: "storm", matches: true}}
	r := rand.New(rand.NewPCG(1, 2))
	for query, post := range map[string]string{"abcd": "ab\u3164cd", `"ab cd"`: "ab \u3164cd", "ab": "ab\u212a"} {
		v.add(query, post, 1)
	}
	for query, post := range map[string]string{"№5.2": "№5.2", "№s": "№www.s", "№№": "№", "2️⃣1️⃣": "1️⃣ 2️⃣"} {
		v.add(query, post, 1)
	}
	v.add("price -50", "price 50\u20c1", 1)
	soup := strings.Split("storm|drill|cut|storm|drill|cut|OR|AND|NOT|(|)|-|-|\"|\"|,|+|#|@|.|'|_|:|/|1| | | | | | | | |"+
		"\x01|\t|\u0085|\u00a0|\u00ad|\u200b|\u200c|\ufeff|\u0301|¨|™|—|，|“|（|⁽|﹣|＃|é|🌧|雨|"+
		fmt.Sprintf("from:%x", [32]byte{1}), "|")
	stir := func(most int) string {
		var s strings.Builder
		for range 1 + r.IntN(most) {
			s.WriteString(soup[r.IntN(len(soup))])
		}
		return s.String()
	}
	for range 20_000 {
		query := stir(9)
		for _, post := range []string{query, stir(9) + " storm cut " + stir(9), "drill or and not " + stir(9)} {
			v.add(query, post, fewAuthors[r.IntN(2)])
		}
	}
	slices.DeleteFunc(v, func(c verdict) bool { return !c.matches }).checkInModule(t)
}

func TestTheJavaScriptModuleTakesNoUsernameOnTrust(t *testing.T) {
	v := verdicts{
		{Query: "from:@ana", Author: "b0"}, {Query: "storm -from:@bob", Text: "storm", Author: "b0"},
		{Query: "from:@unasked"}, {Query: "storm -from:@unasked", Text: "storm"},
	}
	if v.checkInModule(t) < 1 {
		t.Error("a post passes without its author's profile")
	}
}

func TestTheJavaScriptModuleChecksExclusionsOrderAndSignsInAnyScript(t *testing.T) {
	words := strings.Fields("Straße café Йод σεισμός שָׁלוֹם مدرسة भूकंप 地震 カメラ 지진 น้ำ won't 1,5 🌧 👩‍🚀 🇫🇷")
	var v verdicts
	for i, word := range words {
		for _, around := range []string{"%s", "«%s»", "a, %s…", "a/%s", "#%s!", "%s's"} {
			post := "storm " + fmt.Sprintf(around, word)
			v.add("storm -"+strings.ToUpper(word), post, 1)
			v.add("storm -#"+word, "storm #"+word, 1)
		}
		if next := words[(i+1)%len(words)]; i < 11 {
			v.add(`"`+word+" "+next+`"`, next+" "+word, 1)
			v.add(`storm -"`+word+" "+next+`"`, "storm "+word+", "+next, 1)
			v.add("#"+word, word, 1)
		}
	}
	for _, signed := range []string{"@ana", "$cat", "c++", "f#", "example.org"} {
		v.add(signed, "ana cat c f example org", 1)
		v.add("storm -"+signed, "storm "+signed+"!", 1)
	}
	if caught := v.checkInModule(t); caught != 1 {
		t.Errorf("it rejects %.3f of the false results", caught)
	}
}

func TestTheJavaScriptModuleExcludesNoMoreThanAPeer(t *testing.T) {
	var v verdicts
	for _, c := range matchCases {
		for _, query := range slices.Concat(c.finds, c.misses) {
			v.add("zebra -"+query, "zebra "+c.post, 1)
		}
	}
	for _, c := range kindCases {
		for _, post := range slices.Concat(c.finds, c.misses) {
			v.add("zebra -"+c.query, "zebra "+post, 1)
		}
	}
	t.Logf("it rejects %.3f of the false results", v.checkInModule(t))
}

func TestTheJavaScriptModuleTakesNoPartOfAWordInAnySpacedScript(t *testing.T) {
	var v verdicts
	words := strings.Fields("كتب مكتبة مكتبه الكتب والكتب وكتب بكتب للكتب له الله " +
		"кот котёл скот σεισμός σεισ שלום לום भूकंप कंप")
	for _, query := range words {
		for _, post := range words {
			v.add(query, "storm "+post, 1)
		}
	}
	if caught := v.checkInModule(t); caught != 1 {
		t.Errorf("it rejects %.3f of the false results", caught)
	}
}

func TestTheJavaScriptModulePassesTheOtherSpellingsOfAnyScript(t *testing.T) {
	long.Test(t)
	var v verdicts
	r := rand.New(rand.NewPCG(1, 2))
	soup := strings.Split("كتب|كتب|خان|ال|و|ب|لل|ة|ه|ى|ي|м|я|n|t|1|200|'|’|\u200c|\u200c|\u200b|\u064e|"+
		"ـ|ﷺ|﷼|㎞|²|Ⅳ|™|雨|น้|"+
		`#|@|_|-|.|,|"|a.org/|?utm_a=| | | `, "|")
	for range 6000 {
		pieces := make([]string, 1+r.IntN(7))
		for i := range pieces {
			pieces[i] = soup[r.IntN(len(soup))]
		}
		one := strings.Join(pieces, "")
		pieces[r.IntN(len(pieces))] = []string{"", " ", soup[r.IntN(len(soup))]}[r.IntN(3)]
		v.add(one, strings.Join(pieces, ""), 1)
		v.add(strings.Join(pieces, ""), one, 1)
	}
	slices.DeleteFunc(v, func(c verdict) bool { return !c.matches }).checkInModule(t)
}

func TestTheJavaScriptModuleExcludesLinksAndMentionsAsAPeerDoes(t *testing.T) {
	long.Test(t)
	var v verdicts
	r := rand.New(rand.NewPCG(1, 2))
	soup := strings.Split("ana|ana|ana|c|org|.org|.js|.de|www.|https://|1|雨|я|@|@|#|$|+|.|-|_|/|(|!|?|'", "|")
	stir := func(count int) (s string) {
		for range count {
			s += soup[r.IntN(len(soup))]
		}
		return s
	}
	for range 3000 {
		excluded := stir(1 + r.IntN(4))
		if strings.ContainsAny(excluded, "acos") {
			v.add(`storm -"`+excluded+`"`, "storm "+stir(r.IntN(4))+excluded+stir(r.IntN(4)), 1)
			v.add(`storm -"`+excluded+`"`, "storm "+strings.Replace(excluded, stir(1), " ", 1)+stir(r.IntN(2)), 1)
		}
	}
	if caught := v.checkInModule(t); caught != 1 {
		t.Errorf("it rejects %.4f of the false results", caught)
	}
}

func TestTheJavaScriptModuleTakesNoPartOfANumberOrASyllable(t *testing.T) {
	var v verdicts
	for query, post := range map[string]string{"200": "12000", "web": "web3", "ป": "ไป"} {
		v.add(query, post, 1)
	}
	v.expectTheSameInModule(t)
}

// The runtime's Unicode may be newer than a peer's tables.
func TestTheJavaScriptModuleReadsEveryCharacterAsAPeerDoes(t *testing.T) {
	long.Test(t)
	var v verdicts
	for r := rune(0x80); r < 0x20000; r++ {
		if _, known := lookUp(r); r%16 == 0 || r < 0x3400 || !known && r%4 == 0 {
			v.add("storm -drill", "storm drill"+string(r), 1)
			v.add("drill"+string(r), "Drill"+strings.ToUpper(string(r)), 1)
		}
	}
	v.checkInModule(t)
}

func TestTheJavaScriptModuleMatchesWordsExactlyAsAPeerDoes(t *testing.T) {
	long.Test(t)
	var v verdicts
	r := rand.New(rand.NewPCG(5, 6))
	for _, soup := range []string{
		"1|12|200|000|5|.|,| |'|٬|#|web|km|㎞|²|$|+",
		"don|t|n|'|’|o|s|it|we|ll|_| |-|#|@|c|+|.|é",
		"كتب|خان|ال|و|ب|لل|ة|ه|ہ|ى|ي|\u200c|ﷺ| |#|'",
		"ね|こ|ネ|コ|ー|〜|・|猫|#| |ไ|ป|า|👍|🏽|\u200d|അവ|ൻ|ന്",
		"צה|ל|ג|׳|״|#| |a",
		"https://|www.|a|b|ü|.org|.js|.de|-|.|/|@|?utm_a=|%C3%BC|xn--tda|#| ",
		"a|ab|b|*|*|#|@|-|.org|_|,|'|雨| | ",
		"時|時|々|人|ケ|ヶ|カ|・|⻑|長|#| |*",
		"서울|지하|철|서울|지하| | |#|,",
		"ו|י|װ|ױ|ײ|א|'|#| ",
	} {
		pieces := strings.Split(soup, "|")
		for range 4000 {
			parts := make([]string, 1+r.IntN(6))
			for i := range parts {
				parts[i] = pieces[r.IntN(len(pieces))]
			}
			query := strings.Join(parts, "")
			for range r.IntN(3) {
				parts = slices.Insert(parts, r.IntN(len(parts)+1), pieces[r.IntN(len(pieces))])
			}
			parts[r.IntN(len(parts))] = []string{"", pieces[r.IntN(len(pieces))]}[r.IntN(2)]
			post := "zebra " + strings.Join(parts, "")
			v.add([]string{query, `"` + query + `"`, `zebra -"` + query + `"`, "zebra has:link"}[r.IntN(4)], post, 1)
		}
	}
	for _, c := range slices.Concat(kindCases, linkCases) {
		for _, post := range slices.Concat(c.finds, c.misses) {
			v.add(c.query, post, 1)
		}
	}
	v.expectTheSameInModule(t)
}

func (v verdicts) expectTheSameInModule(t *testing.T) {
	t.Helper()
	for i, passes := range v.askModule(t) {
		if passes != v[i].matches {
			t.Errorf("%q on %q: the module says %t", v[i].Query, v[i].Text, passes)
		}
	}
}
