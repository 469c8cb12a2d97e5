package archive

import (
	"fmt"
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
