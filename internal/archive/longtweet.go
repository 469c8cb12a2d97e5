package archive

import (
	"encoding/json"
	"errors"
	"regexp"
	"strings"
	"time"
)

// tweets.js holds the start of a long tweet, and note-tweet.js all of it. No id joins the two, so
// they are paired by their time and by how they start.

// longTweetSlack is how many seconds the two times may differ.
const longTweetSlack = 2

var (
	// A reply's start names whom it answers, which the whole text may not.
	addressees = regexp.MustCompile(`^(@\w+ )*`)
	// The two files may shorten one link differently.
	linkOrSpace = regexp.MustCompile(`https?://\S*|\s`)
)

func (a *twitterAccount) noteLongTweet(raw []byte) error {
	var item struct {
		NoteTweet struct {
			CreatedAt time.Time
			Core      struct {
				Text string
				URLs []struct{ ShortURL, ExpandedURL string }
			}
		}
	}
	if err := json.Unmarshal(raw, &item); err != nil {
		return err
	}
	note := item.NoteTweet
	if note.Core.Text == "" || note.CreatedAt.IsZero() {
		return errors.New(`expected a long tweet with "createdAt" and "core"`)
	}
	whole := tweet{Text: note.Core.Text}
	for _, link := range note.Core.URLs {
		whole.Entities.URLs = append(whole.Entities.URLs, shortLink{link.ShortURL, link.ExpandedURL})
	}
	a.longTweets[note.CreatedAt.Unix()] = append(a.longTweets[note.CreatedAt.Unix()], whole)
	return nil
}

// wholeText returns the long tweet of which t is the start.
func (a *twitterAccount) wholeText(t tweet, at time.Time) (text string, found bool) {
	for second := at.Unix() - longTweetSlack; second <= at.Unix()+longTweetSlack; second++ {
		for _, whole := range a.longTweets[second] {
			// The tweets of a thread share their second, and a short one may start as a long one does.
			if !strings.Contains(t.Text, "…") || !strings.HasPrefix(bareWords(whole.Text), bareWords(t.Text[:strings.LastIndex(t.Text, "…")])) {
				continue
			}
			if !strings.HasPrefix(whole.Text, "@") {
				text = addressees.FindString(t.Text)
			}
			return text + whole.plainText(), true
		}
	}
	return "", false
}

func bareWords(body string) string {
	return linkOrSpace.ReplaceAllString(addressees.ReplaceAllString(unescapeTweet.Replace(body), ""), "")
}
