package archive

import (
	"fmt"
	"strings"
	"testing"
)

func TestAThreadsShortTweetsKeepTheirTexts(t *testing.T) {
	story, secret := "So it goes"+strings.Repeat(" on and on", 30), "Only for my Circle"+strings.Repeat(", I am leaving", 20)
	short := []string{"…and that is why", "@ana …really?", "So…", "So… yes", story[:200] + "… or not", secret[:200] + "…"}
	items, want := []string{tweetJSON("1", story[:270]+"… https://t.co/a", 2025, "")}, []string{"2025-01-01T10:00:00Z " + story}
	for i, body := range short {
		items, want = append(items, tweetJSON(fmt.Sprint(i+2), body, 2025, "")), append(want, "2025-01-01T10:00:00Z "+body)
	}
	const note = `{"noteTweet":{"createdAt":"2025-01-01T10:00:01.000Z","core":{"text":%q}}}`
	checkPacked(t, map[string]string{
		"tweets.js":               "window.YTD.tweets.part0 = [" + strings.Join(items, ",") + "]",
		"twitter-circle-tweet.js": "window.YTD.twitter_circle_tweet.part0 = [" + tweetJSON("99", secret[:270]+"…", 2025, "") + "]",
		"note-tweet.js":           "window.YTD.note_tweet.part0 = [" + fmt.Sprintf(note+","+note, story, secret) + "]",
	}, "", want...)
}
