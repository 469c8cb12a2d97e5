package text

import (
	"slices"
	"testing"
)

// The cases are invented and model-labelled.
var kindCases = []struct {
	query         string
	finds, misses []string
}{
	// Signs that are part of a name
	{"$ODD", []string{"Sold my $odd.", "（＄ＯＤＤ）", "$ODD.TO up"}, []string{"an odd day", "#odd", "$odds", "$ odd"}},
	{"odd", []string{"$ODD"}, nil},
	{"$40", []string{"40 dollars"}, nil},
	{"c++", []string{"C++17 is out", "in C++, sadly", "#C++", "C/C++"}, []string{"plan C", "C# only", "got a C+", "c + + d"}},
	{"F#", []string{"f#, mostly"}, []string{"an F #fail", "F++"}},
	{`"c++ jobs"`, []string{"C++ jobs"}, []string{"C jobs"}},
	{"jobs -c#", []string{"C jobs"}, []string{"C# jobs"}},
	{"LGBTQ+", []string{"lgbtq+ choir"}, []string{"lgbtq choir"}},
	{".NET", []string{"on .NET 8", "ASP.NET"}, []string{"a fishing net", "The end. Net gain"}},
	{"...and", []string{"salt and"}, nil},

	// Spellings of the query
	{"時時", []string{"時々雨", "時時"}, []string{"時 々", "人々の時"}},
	{"時々雨", []string{"時々雨", "時時雨"}, []string{"時雨", "時時"}},
	{"霞ケ関", []string{"霞ヶ関で会う", "霞ケ関"}, []string{"霞関"}},
	{"3ヶ月", []string{"3ケ月", "3ヶ月"}, nil},
	{"ニューヨーク・タイムズ", []string{"ニューヨークタイムズを", "ニューヨーク・タイムズ", "ニューヨーク タイムズ"},
		[]string{"ニューヨークのタイムズ"}},
	{"서울지하철", []string{"서울 지하철 파업이 끝났다", "서울지하철"}, []string{"서울, 지하철", "서 울지하철", "서울지하 철"}},
	{"가방", []string{"가방에"}, []string{"아버지가 방에"}},
	{"וואסער", []string{"דאָס װאַסער איז קאַלט", "וואסער"}, []string{"ואסער"}},
	{"צװײ", []string{"צוויי", "צװײ"}, nil},

	// Prefixes
	{"storm flo*", []string{"storm flo", "Floods, storm", "#flooding storm", "storm l'flotte"},
		[]string{"storm fl", "storm reflow", "flood"}},
	{"storm #flo*", []string{"storm #flood", "storm #flo_od"}, []string{"storm flood", "storm #reflow"}},
	{"storm #flo_o*", []string{"storm #flo_od"}, []string{"storm #flood_o"}},
	{"storm -flo*", []string{"storm reflow"}, []string{"storm floods"}},
	{"storm covid-1*", []string{"covid-19 storm"}, []string{"covids-19 storm", "covid-29 storm"}},
	{"storm,É*", []string{"storm école", "storm ebb"}, []string{"storms ebb"}},
	{`storm "flo*" *ebb*`, []string{"storm flo ebb"}, []string{"storm flood ebb", "storm flo ebbs"}},

	// Links and hosts
	{"www.tides.example", []string{"https://tides.example/a", "www.tides.example", "TIDES.example."}, []string{"maps.tides.example", "no-tides.example"}},
	{"http://tides.org/a/", []string{"https://www.tides.org/a", "tides.org/a"}, []string{"https://tides.org/b"}},
	{"https://tides.org/a?utm_source=x&fbclid=1", []string{"https://tides.org/a"}, nil},
	{"https://tides.org/a-1?si=z&utm_source=x#top", []string{"tides.org/a-1?si=y", "tides.org/a-1#end"},
		[]string{"tides.org/a"}},
	{"tides.org/a?v=1&feature=share", []string{"tides.org/a?v=1"}, []string{"tides.org/a?v=2"}},
	{"tides.org/ana/status/1?s=20&t=x", []string{"tides.org/ana/status/1"}, []string{"tides.org/ana/status/2"}},
	{"tides.org/?s=ebb", nil, []string{"tides.org/?s=flood"}},
	{"tides.org/#/ebb", []string{"tides.org/#/ebb"}, []string{"tides.org/#/flood"}},
	{`"tides.org/a #ebb"`, []string{"tides.org/a #ebb"}, []string{"tides.org/a"}},
	{"tides.org", []string{"https://maps.tides.org", "me@tides.org", "a tides.org-based map", "see tides.org.Then go"},
		[]string{"low-tides.org", "https://tides.org.evil.example/", "tides.org.uk", "http://tides.org-x.lol", "xn--tides.org"}},
	{"low-tides.org", []string{"www.low-tides.org"}, []string{"low tides.org", "low.tides.org", "very-low-tides.org"}},
	{"tides.lol/map", []string{"https://tides.lol/map"}, []string{"https://no-tides.lol/map"}},
	{"node.js", []string{"non-node.js tools", "node.js-based"}, nil},
	{"os.path", []string{"os.path.join"}, nil},
	{"www.org", []string{"www.org"}, []string{"an org"}},

	// Mentions
	{"@wren", []string{"cc @Wren.", "@wren@ken", "@wren@a.example and @wren"}, []string{"@wren@a.example", "＠wren＠a-b.example"}},
	{"@wren@a.org", []string{"hi @wren@a.org!"}, []string{"@wren", "@wren@b.org", "@wren@a.org.uk"}},
	{"wren", []string{"@wren@a.example"}, nil},

	// Apostrophes
	{"isnt", []string{"It isn’t", "it isnt"}, []string{"it is"}},
	{"isn't", []string{"it isnt"}, nil},
	{`"youre late"`, []string{"You're late"}, []string{"you re late", "you're so late"}},
	{"obrien", []string{"Ms O'Brien"}, []string{"o brien"}},
	{"o'brien", []string{"Ms OBrien"}, []string{"o brien"}},
	{`"mothers day"`, []string{"Mother’s Day"}, []string{"mother day"}},
	{"aujourdhui", []string{"aujourd'hui"}, nil},
	{"well", nil, []string{"we'll see"}},
	{"we'll", nil, []string{"very well"}},
	{"#mothers", nil, []string{"#mother's"}},
	{`"mothers day @ana"`, []string{"Mother’s Day @ana"}, []string{"Mother’s Day ana"}},
	{`"#vote obrien"`, []string{"#vote O'Brien"}, []string{"vote O'Brien #vote", "#vot'e O'Brien"}},
	{"go -dont", []string{"don't go"}, []string{"dont go"}},

	// Numbers
	{"45000", []string{"45,000 fans", "45.000 Fans", "45 000 fans", "45\u202f000", "45'000", "٤٥٬٠٠٠"}, []string{"145,000", "45,000,000", "45 000 000", "450.00", "45, 000"}},
	{"45,000", []string{"45000", "45.000"}, []string{"45"}},
	{"2500000", []string{"25,00,000", "2,500,000"}, nil},
	{"1250.75", []string{"$1,250.75", "1.250,75 €"}, []string{"1,250", "125075"}},
	{"3000km", []string{"3,000km"}, []string{"3,000"}},
	{"1000+", []string{"1,000+ fans"}, []string{"1,000 fans"}},
	{"0250", nil, []string{"0.250"}},
	{"35", nil, []string{"3.5", "3,5"}},

	// Hashtags with a version
	{"#web3", []string{"all about #web3.0", "#Web3,0!", "#web3.0.1 #a1.2", "#a1.2#web3.0"},
		[]string{"web3.0", "#web30", "#web33.0", "@web3.0", "a.example/#web3.0"}},
	{"web3", []string{"#web3.0"}, []string{"web3.0"}},
	{"#web3.0", []string{"#web3.0"}, []string{"#web3", "#web3.0.1"}},
	{`"#ios17 is out"`, []string{"#iOS17.2 is out"}, nil},
	{"#原神4", []string{"#原神4.2版"}, []string{"原神4.2"}},
	{"#1", nil, []string{"#1,200", "#1.5"}},

	// Kana
	{"いぬ", []string{"イヌが好き", "ｲﾇ", "いぬ"}, []string{"ヌイ", "イ ヌ"}},
	{"ラーメン", []string{"らーめん屋"}, []string{"らめん"}},
	{"ねこカフェの店", []string{"ネコかふぇの店", "ネコカフェの店"}, []string{"ネコの店"}},
	{"#いぬ", []string{"#イヌ"}, []string{"イヌ", "#イヌ好き"}},
	{"かす", nil, []string{"ガス"}},

	// Arabic and Persian
	{"مطار", []string{"في المطار", "والمطار", "بالمطار", "للمطار", "ومطار", "كالمطار"}, []string{"امطار", "مطارات"}},
	{"المطار", []string{"بالمطار", "ولِلمطار"}, []string{"مطار"}},
	{"صل", nil, []string{"وصل"}},
	{"له", nil, []string{"الله"}},
	{"جامعه", []string{"جامعة", "بالجامعة"}, []string{"جامع"}},
	{"مستشفى", []string{"المستشفي"}, nil},
	{"#حديقه", []string{"#حديقة"}, []string{"#الحديقة"}},
	{"می روم", []string{"من می\u200cروم"}, nil},
	{`"دانش آموز"`, []string{"دانش\u200cآموز"}, []string{"آموز دانش"}},
	{"دانش\u200cآموز", []string{"دانش آموز", "دانش\u200cآموز", "دانشآموز"}, []string{"دانش و آموز"}},
	{"#دانش\u200cآموز", []string{"#دانش\u200cآموز"}, []string{"#دانش آموز"}},
	{"#دانش", nil, []string{"#دانش\u200cآموز"}},

	// Signs inside words
	{"#まった", []string{"#まった〜", "#まった～ り", "#マッタ"}, []string{"#まった〜り休日", "#マッタ～リ"}},
	{"#まった～り", []string{"#まった〜り", "#マッタ〜リ!"}, []string{"#まった", "#まった〜り休日", "#まった り"}},
	{"#東京", []string{"#東京〜大阪"}, []string{"#東京・大阪"}},
	{"なが～い", []string{"なが〜い道", "なが~い"}, nil},
	{"#צה", []string{`#צה"`}, []string{"#צה״ל", `#צה"ל`}},
	{"#צה״ל", []string{`#צה"ל`, "על #צה״ל."}, []string{"#צה", "#צה״לי"}},
	{"#ג", nil, []string{"#ג׳ירפה"}},
	{"#col", nil, []string{"#col·legi"}},
	{`"של צה״ל מחר"`, []string{`של צה"ל מחר`}, []string{"של צה״ל ולא מחר"}},
	{`"של צה״ל" מחר`, []string{"של צה״ל ולא מחר"}, nil},

	// Other code points for one letter
	{"اللہ", []string{"الله", "والله", "اللہ"}, nil},
	{"سورة", []string{"سورۃ", "السوره"}, nil},
	{"#شهر", []string{"#شہر"}, nil},
	{"അവൾ", []string{"അവള്\u200d", "അവൾ"}, []string{"അവള"}},
	{"হঠাৎ", []string{"হঠাত্\u200d"}, nil},

	// Signs that stand for words
	{"محمد", []string{"محمدﷺ", "ﷺمحمد"}, nil},
	{"الله", []string{"اللهﷻ"}, nil},
	{"قال", []string{"ﷺقال"}, nil},
	{"محمدﷺ", []string{"محمدﷺ", "محمد ﷺ"}, []string{"محمد"}},
	{"500", []string{"500﷼", "500㎞", "500½"}, nil},
	{"source", []string{"a source²"}, nil},
}

func TestKindsOfText(t *testing.T) {
	for _, c := range kindCases {
		for _, post := range slices.Concat(c.finds, c.misses) {
			if got, want := checkRules(t, post, c.query), slices.Contains(c.finds, post); got != want {
				t.Errorf("query %q on %q: got %v, want %v", c.query, post, got, want)
			}
		}
	}
}
