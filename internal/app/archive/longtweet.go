package archive

import (
	"encoding/json"
	"errors"
	"regexp"
	"slices"
	"strings"
	"time"
)

// tweets.js holds the start of a long tweet, and note-tweet.js all of it. No id joins the two, so
// they are paired by their time and by how they start.

// longTweetSlack is how many seconds the two times may differ.
const longTweetSlack = 2

// minCutBytes is the least that is left of a long tweet. Twitter cuts it at the last word that fits in 280 characters, each of a byte or more.
const minCutBytes = 140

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
	whole := tweet{text: note.Core.Text}
	for _, link := range note.Core.URLs {
		whole.links = append(whole.links, shortLink{link.ShortURL, link.ExpandedURL})
	}
	a.longTweets[note.CreatedAt.Unix()] = append(a.longTweets[note.CreatedAt.Unix()], whole)
	return nil
}

// cutStart returns the words before the "…" of a tweet that was cut there, or "". A thread's short tweets have that sign too.
func (t tweet) cutStart() string {
	cut := strings.LastIndex(t.text, "…")
	if cut < 0 || bareWords(t.text[cut:]) != "…" || len(addressees.ReplaceAllString(t.text[:cut], "")) < minCutBytes {
		return ""
	}
	return bareWords(t.text[:cut])
}

// linksAfterCut returns the addresses that follow the "…" and that the whole text lacks, such as a quoted tweet's.
func (t tweet) linksAfterCut(whole string) string {
	var addresses []string
	tail := strings.Fields(t.text[strings.LastIndex(t.text, "…")+len("…"):])
	for _, link := range t.links {
		isOwn := tweetAddress.ReplaceAllString(link.address, "$1") == t.id
		if slices.Contains(tail, link.short) && !isOwn && !strings.Contains(whole, link.address) {
			addresses = append(addresses, link.address)
		}
	}
	return strings.Join(addresses, "\n")
}

// wholeText returns the long tweet of which t is the start, if that can only be one.
func (a *twitterAccount) wholeText(t tweet, at time.Time) (text string, found bool) {
	start := t.cutStart()
	if start == "" {
		return "", false
	}
	var matches []tweet
	for second := at.Unix() - longTweetSlack; second <= at.Unix()+longTweetSlack; second++ {
		for _, whole := range a.longTweets[second] {
			if strings.HasPrefix(bareWords(whole.text), start) {
				matches = append(matches, whole)
			}
		}
	}
	if len(matches) != 1 {
		return "", false
	}
	whole, words := matches[0], bareWords(matches[0].text)
	if slices.ContainsFunc(a.circleStarts, func(start string) bool { return strings.HasPrefix(words, start) }) {
		return "", false
	}
	if !strings.HasPrefix(whole.text, "@") {
		text = addressees.FindString(t.text)
	}
	return text + whole.plainText(), true
}

func bareWords(body string) string {
	return linkOrSpace.ReplaceAllString(addressees.ReplaceAllString(unescapeTweet.Replace(body), ""), "")
}
