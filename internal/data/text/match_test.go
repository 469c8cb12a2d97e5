package text

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// matchCases are invented and model-labelled: each post, with queries that must
// find it and queries that must not.
var matchCases = []struct {
	post          string
	finds, misses []string
}{
	{"Tram STOPPED at the Dépôt", []string{"stopped TRAM", "depot", "DE\u0301PO\u0302T", "tram,depot"}, []string{"stop", "pot", "tram bus"}},
	{"Große Brücke, ẞ", []string{"GROSSE", "brucke", "ss"}, []string{"bruecke"}},
	{"DİYARBAKIR'da kış", []string{"diyarbakır", "KIŞ"}, nil},
	{"Łódź og Tromsø, un cœur", []string{"lodz", "tromso", "coeur"}, nil},
	{"Đường ngập ở Hà Nội", []string{"duong", "ĐƯỜNG", `"ha noi"`, "nga\u0323\u0302p"}, []string{"ng"}},
	{"ƙasa ta Ọ̀yọ́", []string{"kasa", "oyo"}, nil},
	{"Ο ΉΛΙΟΣ καίει", []string{"ήλιος", "ΚΑΙΕΙ"}, nil},
	{"Мой ёж ест моро\u0301женое, Київ", []string{"МОЙ", "мои\u0306", "еж", "мороженое", "КИЇВ"}, []string{"мои", "киів"}},
	{"ᲗᲑᲘᲚᲘᲡᲘ Երևան", []string{"თბილისი", "ԵՐԵՒԱՆ"}, nil},
	{"𝐁𝐨𝐥𝐝 ﬁre ＴＡＸＩ Acme™", []string{"bold", "fire", "taxi", "acme", "™"}, []string{"acmetm"}},
	{"أَهْلاً بالمطـــر ﻻ", []string{"اهلا", "بالمطر", "لا", "مطر"}, []string{"طر"}},
	{"کتاب را می\u200cخوانم ۱۴۰۳", []string{"كتاب", "میخوانم", "مي\u200cخوانم", "1403", "١٤٠٣", "خوانم"}, []string{"خوان", "140"}},
	{"גֶּשֶׁם בתל־אביב, דו״ח", []string{"גשם", "אביב", `דו"ח`}, nil},
	{"قال \ufdfa", []string{"\ufdfa", "\"قال \ufdfa\"", "الله"}, []string{"\ufdfb", "قال -\ufdfa"}},
	{"صلى الله عليه وسلم جل جلاله", []string{"\ufdfa", "\ufdfb"}, nil},
	{"جلاله جل وسلم عليه الله صلى", []string{"الله -\ufdfa"}, []string{"\ufdfa", "\ufdfb"}},
	{"இன்று கால் வலி", []string{"கால்", "இன்று"}, []string{"கல்", "கால"}},
	{"কাল মেঘ ছিল। ज़रूर", []string{"ছিল", "\u095bरूर"}, []string{"কল"}},
	{"ශ්\u200dරී ලංකා", []string{"ශ්රී"}, nil},
	{"ሰላም፡ዓለም።", []string{"ሰላም", "ዓለም"}, []string{"ሰላ"}},
	{"བོད་སྐད་ཡིག", []string{"བོད་སྐད"}, []string{"སྐད་བོད"}},
	{"明天北京下雪，山路封了3天", []string{"雪", "北京", "山路，明天", "3天", "北京 -上海"}, []string{"京北", "雪山", "北京 -下雪"}},
	{"6月7、8号，9，10点", []string{"8号", "7", "10点"}, nil},
	{"買了 usb 線和ipad保護殼", []string{"usb線", "ipad", "ipad 保護"}, []string{"pad"}},
	{"ｺﾝﾋﾟｭｰﾀｰでパンを買う", []string{"コンピュータ", "ハ\u309aン", "パ", "を", "買う", "ぱん"}, []string{"バン", "ハ", "ばん"}},
	{"부산에서 태풍이 온대 ㅋㅠ", []string{"부산", "태풍", "\u1110\u1162\u1111\u116e\u11bc", "ㅋ"}, []string{"부사", "이온", "큐"}},
	{"เห็นงูที่ตลาดน้ำ", []string{"งู", "ตลาด", "น้ำ", "เห็น"}, []string{"ที", "ห็น"}},
	{"ดีจ้าาา", []string{"จ้า"}, []string{"จ้"}},
	{"ມື້ນີ້ຝົນຕົກໜັກ", []string{"ຝົນ", "ຫນັກ"}, []string{"ຝນ"}},
	{"ថ្ងៃនេះ\u200bភ្លៀង\u200bខ្លាំង", []string{"ភ្លៀង", "ភ្លៀងខ្លាំង"}, []string{"លៀង"}},
	{"ဒီနေ့မန္တလေးမှာမိုးရွာတယ်", []string{"မိုး", "မန္တလေး"}, []string{"မီး"}},
	{"I can’t see Ana's d´or", []string{"can't", "ana", "ana’s", "d'or"}, []string{"can", "ana't"}},
	{"A last\u2011minute fix—sorry", []string{"last-minute", "minute", "sorry", "minute-fix"}, []string{"minute-last"}},
	{"It is _very_ snake_case", []string{"very", "snake_case"}, []string{"snake"}},
	{"Up 3.5% to 1,200 at 9:45", []string{"3.5", "3.5%", "1,200", "9:45"}, []string{"3", "200", "9/45"}},
	{"go👍🏽👩\u200d🚒☀\ufe0f", []string{"go", "👍", "👍🏿", "👩🏻\u200d🚒", "☀", "☀👍"}, []string{"👩", "🚒", `"☀👍"`}},
	{"🇦🇷🇺🇸 match", []string{"🇦🇷", "🇺🇸"}, []string{"🇷🇺"}},
	{"🏴\U000e0067\U000e0062\U000e0073\U000e0063\U000e0074\U000e007f", []string{"🏴\U000e0067\U000e0062\U000e0073\U000e0063\U000e0074\U000e007f"}, []string{"🏴"}},
	{"step1\ufe0f\u20e3 #\ufe0f\u20e3tag", []string{"step", "1\u20e3", "tag"}, []string{"1", "#tag"}},
	{"tired\U0001fae9now", []string{"tired", "\U0001fae9"}, nil}, // newer than the frozen table
	{"See https://maps.example.net/a/#pin?z=2.", []string{"example.net", "https://maps.example.net/a/#pin?z=2", "pin"}, []string{"#pin", "example.com"}},
	{"example.net/@ana/#top for example, org charts", []string{"ana"}, []string{"#top", "@ana", "example.org"}},
	{"cc @Ana_B, @li.wei @kenさん me@host.net", []string{"@ana_b", "@li.wei", "@ken", "ken"}, []string{"@ana", "@li", "@host", "@me"}},
	{"[#Ice]#snow#hail C#dev #fog_", []string{"#ice", "#snow", "#hail", "snow", "#fog_", "fog"}, []string{"#dev", "#fog"}},
	{"看#春节快乐# ＃g20峰会", []string{"#春节快乐", "春节", "#g20峰会", "g20"}, []string{"#春节", "#g20"}},
	{"ice\u00adberg\u200bahead \u200f#cold\u200e", []string{"iceberg", "ahead", "#cold"}, []string{"ice"}},
	{"No, no #Water today", []string{`"no no water"`, `«no #water»`, `"water today`, `no -"water no"`, "no -#today"}, []string{`"no no no"`, `"#no"`, `no -"no water"`, "no -water"}},
	{strings.Repeat("é", 300), []string{strings.Repeat("e", 300)}, []string{strings.Repeat("e", 299)}},
}

func mustParse(t testing.TB, query string) *Query {
	t.Helper()
	q, err := ParseQuery(query)
	if err != nil {
		t.Fatalf("ParseQuery(%q): %v", query, err)
	}
	return q
}

func TestMatch(t *testing.T) {
	for _, c := range matchCases {
		for _, query := range slices.Concat(c.finds, c.misses) {
			want := slices.Contains(c.finds, query)
			if got := mustParse(t, query).Match(c.post); got != want {
				t.Errorf("query %q on %q: got %v, want %v", query, c.post, got, want)
			}
			checkRules(t, c.post, query)
		}
	}
}

// checkRules checks what must hold for any post and query, and reports whether they match.
func checkRules(t *testing.T, post, query string) bool {
	t.Helper()
	once := string(fold(nil, post))
	if twice := string(fold(nil, once)); twice != once {
		t.Fatalf("%+q folds to %+q and then to %+q", post, once, twice)
	}
	terms := Terms(post)
	q, err := ParseQuery(query)
	if err != nil {
		return false
	}
	again := mustParse(t, q.String())
	if again.String() != q.String() || !slices.Equal(again.Terms(), q.Terms()) || again.Match(post) != q.Match(post) {
		t.Fatalf("%+q is written %+q, which is another query", query, q)
	}
	if len(q.Terms()) == 0 && len(q.Choices()) == 0 && q.From == nil {
		t.Fatalf("%+q has no shard to ask", query)
	}
	if !q.Match(post) {
		return false
	}
	if !reaches(q, terms) {
		t.Fatalf("%+q asks for %+q and %+q, and matches %+q, which has %+q", query, q.Terms(), q.Choices(), post, terms)
	}
	return true
}

// reaches reports whether a post with these terms is in every shard that a search may rely on.
func reaches(q *Query, terms []string) bool {
	lacks := func(term string) bool { return !slices.Contains(terms, term) }
	held := func(spelling []string) bool { return len(spelling) > 0 && !slices.ContainsFunc(spelling, lacks) }
	return !slices.ContainsFunc(q.Terms(), lacks) &&
		!slices.ContainsFunc(q.Choices(), func(spellings [][]string) bool { return !slices.ContainsFunc(spellings, held) })
}

func TestEveryMatchIsInEveryShardOfItsQuery(t *testing.T) {
	pieces := []rune("an't 12.,_-#@/:\"É\u0301ßи\u0306雪山カハ\u3099ーเกา่ำក\u17d2\u1100\u1161\u11a8👍🏽🇦🇷🏴\U000e0067\u20e3\u200b\u200d\U0001fae9\u0378")
	random := rand.New(rand.NewPCG(1, 2))
	matches := 0
	for range 30000 {
		post := make([]rune, 1+random.IntN(12))
		for i := range post {
			post[i] = pieces[random.IntN(len(pieces))]
		}
		from := random.IntN(len(post))
		query := post[from : from+1+random.IntN(len(post)-from)]
		if checkRules(t, string(post), string(query)) {
			matches++
		}
	}
	if matches < 10000 {
		t.Errorf("only %d cases matched, too few to test the rule", matches)
	}
}

func FuzzQuery(f *testing.F) {
	for _, c := range matchCases {
		f.Add(c.post, c.finds[0])
	}
	for _, c := range kindCases {
		f.Add(slices.Concat(c.finds, c.misses)[0], c.query)
	}
	f.Add("a", "a since:2024-01-01 until:2025-01-01T00:00:00.5+02:00 from:"+someKey)
	f.Fuzz(func(t *testing.T, post, query string) {
		checkRules(t, post, query)
		checkRules(t, post+" "+query, query)
	})
}

var benchmarkPosts = map[string]string{
	"ascii":    "The ferry to the north island is cancelled until noon, so take the bridge instead #HarbourStorm @ana",
	"accented": "Le ferry pour l’île du nord est annulé jusqu’à midi, prenez plutôt le pont près du marché #Tempête",
	"japanese": "北の島へのフェリーは正午まで欠航です。橋を使ってください ＃台風 🌀",
	"longest": func() (post string) {
		for i := range rune(MaxPostChars) {
			post += string('一' + 7*i)
		}
		return post
	}(),
}

func BenchmarkTerms(b *testing.B) {
	for name, post := range benchmarkPosts {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				Terms(post)
			}
		})
	}
}

func BenchmarkMatch(b *testing.B) {
	for name, post := range benchmarkPosts {
		for outcome, query := range map[string]string{"hit": Terms(post)[1], "miss": "tunnel"} {
			q := mustParse(b, query)
			b.Run(name+"/"+outcome, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					q.Match(post)
				}
			})
		}
	}
}
