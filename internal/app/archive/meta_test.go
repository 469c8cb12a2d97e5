package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/charmap"
)

func asMetaWrites(text string) string {
	garbled, _ := charmap.ISO8859_1.NewDecoder().String(text) // every byte has a character
	return quote(garbled)
}

func TestTextsOfMetaAreReadAsTheyWereTyped(t *testing.T) {
	const post = `{"media": [{"uri": "", "creation_timestamp": 1700000007, "title": %s}]}`
	const album = `{"media": [{"creation_timestamp": 1600000000}], "title": %s, "creation_timestamp": 1700000007}`
	const threads = `{"text_post_app_text_posts": [` + post + `]}`
	for _, text := range []string{"plain", "Café 🌊", "voilà", "Паром", "It’s", "שלום", "你好", "łódź"} {
		paths := pack(t, map[string]string{"threads/threads_and_replies.json": fmt.Sprintf(threads, asMetaWrites(text))})
		for _, layout := range []string{threads, "[" + post + "]", "[" + album + "]", `{"text": %s, "time": 1700000007}`} {
			paths = append(paths, writeFile(t, "posts.json", fmt.Sprintf(layout, asMetaWrites(text))))
		}
		for i, path := range paths {
			got, isCopy := records(t, path)[0], i == len(paths)-1
			if got.Text != text || got.Time.Unix() != 1700000007 || (got.Unproven == "") != isCopy {
				t.Errorf("%q in file %d gives %+v", text, i, got)
			}
			if isCopy && text != "plain" && (got.Caution == "" || len(got.Former) == 0) {
				t.Errorf("%q is mended in silence, or would double an earlier import: %+v", text, got)
			}
		}
	}
}

func TestHonestAccentsAreNotMended(t *testing.T) {
	for _, text := range []string{"CAFÉ\u00a0!", "Spaß«", "AMANHÃ\u00a0!", "été\u00a0»", "NESTLÉ®", "Ã© is é"} {
		path := writeFile(t, "posts.json", `{"time": 1700000007, "text": `+quote(text)+"}")
		if got := records(t, path)[0]; got.Text != text || got.Caution != "" {
			t.Errorf("%q gives %+v", text, got)
		}
	}
}

func TestAnExportOfFacebookIsRefusedWithTheReason(t *testing.T) {
	got := summarise(writeFile(t, "your_posts.json", `[{"timestamp": 1700000007, "data": [{"post": "hi"}]}]`), Options{})
	if len(got) != 1 || !strings.HasSuffix(got[0], errFacebook.Error()) {
		t.Errorf("it gives %q", got)
	}
}

func TestWholeExportsOfMetaAreRead(t *testing.T) {
	post := func(title string) string {
		return `{"media": [{"uri": "media/1.jpg", "creation_timestamp": 1700000007, "title": "` + title + `"}]}`
	}
	const at = "2023-11-14T22:13:27Z "
	const profile = "personal_information/personal_information/personal_information.json"
	files := map[string]string{
		"your_instagram_activity/media/posts_1.json":        "[" + post("one") + "]",
		"your_instagram_activity/media/posts_2.json":        "[" + post("two") + "]",
		"your_instagram_activity/media/reels.json":          `{"ig_reels_media": [` + post("reel") + "]}",
		"your_instagram_activity/media/archived_posts.json": `{"ig_archived_post_media": [` + post("hidden") + "]}",

		profile: `{"profile_user": [{"string_map_data": {"Private Account": {"value": "False"}}}]}`,
	}
	checkPacked(t, files, "", at+"one", at+"two", at+"reel")
	files[profile] = strings.Replace(files[profile], "False", "True", 1)
	checkPacked(t, files, "", "not public", "not public", "not public")

	files["your_instagram_activity/threads/threads_and_replies.json"] =
		`{"text_post_app_text_posts": [` + post("thread") + "]}"
	var warning string
	got := summarise(pack(t, files)[1], Options{Warn: func(w string) { warning = w }})
	if !slices.Equal(got, []string{at + "thread"}) || !strings.HasSuffix(warning, "account is private.") {
		t.Errorf("with Threads it gives %q, and warns %q", got, warning)
	}
	files[profile] = strings.Replace(files[profile], "True", "False", 1)
	summarise(pack(t, files)[1], Options{Warn: func(w string) { warning = w }})
	if !strings.Contains(warning, "name your_instagram_activity/media") {
		t.Errorf("of a public account it warns %q", warning)
	}
}

const instagramPosts = `[{"media": [{"creation_timestamp": 1700000007, "title": "for family"}]}]`

func TestAPrivateAccountStaysSoWhicheverPartOfItsExportIsNamed(t *testing.T) {
	const private = `{"profile_user": [{"string_map_data": {"Private Account": {"value": "True"}}}]}`
	for posts, profile := range map[string]string{
		"your_instagram_activity/media": "personal_information/personal_information",
		"export/content":                "export/personal_information/personal_information",
		"content":                       "account_information",
	} {
		files := map[string]string{posts + "/posts_1.json": instagramPosts, profile + "/personal_information.json": private}
		files[posts+"/renamed.json"] = instagramPosts
		paths := pack(t, files)
		inner, link := filepath.Join(paths[0], posts), filepath.Join(t.TempDir(), "link")
		if os.Symlink(inner, link) == nil {
			paths = append(paths, link)
		}
		t.Chdir(inner)
		for _, path := range append(paths, inner, "..", ".", "posts_1.json", "renamed.json") {
			if got := summarise(path, Options{}); !slices.Equal(got, []string{"not public"}) {
				t.Errorf("%s of %s gives %q", path, posts, got)
			}
		}
	}
}

func TestFilesOfMetaThatAreNotReadAreNamed(t *testing.T) {
	files := map[string]string{"posts_1.json": instagramPosts, "posts_2.json": instagramPosts, "posts.json": "[]"}
	export := pack(t, files)
	for path, unread := range map[string]string{export[1]: "posts.json", export[0] + "/posts_1.json": "posts_2.json"} {
		var warnings string
		summarise(path, Options{Warn: func(w string) { warnings += w }})
		if !strings.Contains(warnings, unread) || strings.Contains(warnings, "posts_1") {
			t.Errorf("%s warns %q", path, warnings)
		}
	}
}

func TestAMentionOnFacebookIsItsNameWithoutTheAccountsNumber(t *testing.T) {
	written := asMetaWrites("With @[100001:2048:Zoë K] @[at 9:30:ish]")
	post := `[{"timestamp": 1700000007, "data": [{"post": ` + written + `}]}]`
	got := summarise(writeFile(t, "your_posts_1.json", post), Options{FacebookPublic: true})
	if !slices.Equal(got, []string{"2023-11-14T22:13:27Z With Zoë K @[at 9:30:ish]"}) {
		t.Errorf("%q", got)
	}
}

func TestFacebooksPostsAreReadOnTheMembersWord(t *testing.T) {
	const link = `"attachments": [{"data": [{"external_context": {"url": "https://b.example/"}}]}]`
	posts := `[{"timestamp": 1700000007, ` + link + `, "title": "Ana shared a link."},
		{"timestamp": 1700000007, "data": [{"update_timestamp": 1}, {"post": ` + asMetaWrites("Café") + `}], ` + link + `},
		{"timestamp": 1700000008, "data": [], "title": "Ana updated her status."},
		{"timestamp": 1700000009, "data": [{"post": "marked"}], "privacy": "Friends"}]`
	want := []string{"without text", "2023-11-14T22:13:27Z Café\nhttps://b.example/", "without text", "not public"}
	const name = "your_facebook_activity/posts/your_posts__check_ins__photos_and_videos_1.json"
	for _, path := range pack(t, map[string]string{name: posts}) {
		if got := summarise(path, Options{FacebookPublic: true}); !slices.Equal(got, want) {
			t.Errorf("%q", got)
		}
		if got := summarise(path, Options{}); len(got) != 1 || !strings.Contains(got[0], "--facebook-public") {
			t.Errorf("without it: %q", got)
		}
	}
}
