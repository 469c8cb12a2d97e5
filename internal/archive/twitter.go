package archive

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Each file of a Twitter archive assigns a JSON array to a name: "window.YTD.tweets.part0 = [".
const twitterPrefix = "window.YTD."

var (
	assignment   = regexp.MustCompile(`^\s*window\.YTD\.(\w+)\.part\d+[ \t]*=`)
	accountFiles = regexp.MustCompile(`^(twitter-circle-tweet(-part\d+)?|protected-history)\.js$`)

	// Twitter Circle, its trial included. Tweets to a circle look like any others.
	circleOpened = time.Date(2022, time.May, 1, 0, 0, 0, 0, time.UTC)
	circleClosed = time.Date(2023, time.December, 1, 0, 0, 0, 0, time.UTC)

	// Twitter escapes these three and no others.
	unescapeTweet = strings.NewReplacer("&lt;", "<", "&gt;", ">", "&amp;", "&")
)

// readAssignment calls each for the elements of a file of a Twitter archive.
func readAssignment(f *textFile, each func(kind string, line int, raw []byte) error) error {
	head, err := f.head()
	if err != nil {
		return err
	}
	parts := assignment.FindSubmatch(head)
	if parts == nil {
		return f.failAt(1, errors.New(`expected a start like "window.YTD.tweets.part0 ="`))
	}
	kind := string(parts[1])
	f.newlines += bytes.Count(parts[0], []byte("\n"))
	_, _ = f.content.Discard(len(parts[0])) // it is in the buffer
	stream := newJSONStream(f)
	if err := stream.elements(func(line int, raw []byte) error { return each(kind, line, raw) }); err != nil {
		return err
	}
	return stream.end()
}

func (r *reader) readTweets(f *textFile) error {
	return readAssignment(f, func(kind string, line int, raw []byte) error {
		// Deleted tweets and tweets to a circle have the same form as public ones.
		if kind != "tweets" && kind != "tweet" {
			return fmt.Errorf("%s holds %q and not public tweets: import the whole archive, or its tweets.js", f.name, kind)
		}
		return r.emitJSON(f.name, line, raw, r.fromTweet)
	})
}

type tweet struct {
	ID        string `json:"id_str"`
	FullText  string `json:"full_text"`
	Text      string
	CreatedAt string `json:"created_at"`
	Entities  struct{ URLs, Media []shortLink }
	EditInfo  struct {
		Initial editHistory
		Edit    struct{ EditControlInitial editHistory }
	} `json:"edit_info"`
}

type shortLink struct {
	URL      string
	Expanded string `json:"expanded_url"`
}

type editHistory struct{ EditTweetIDs []string }

// decodeTweet reads {"tweet": {...}}, or the bare tweet of older archives.
func decodeTweet(raw []byte) (tweet, error) {
	var wrapped struct{ Tweet *tweet }
	err := json.Unmarshal(raw, &wrapped)
	if wrapped.Tweet != nil {
		return *wrapped.Tweet, err
	}
	var bare tweet
	err = json.Unmarshal(raw, &bare)
	return bare, err
}

func (r *reader) fromTweet(raw []byte) (draft, error) {
	if r.account == nil {
		r.account = &twitterAccount{circleTweets: map[string]bool{}}
		if err := r.archive(accountFiles, r.account.read); err != nil {
			return draft{}, err
		}
	}
	t, err := decodeTweet(raw)
	if err != nil {
		return badJSON(err), nil
	}
	body := cmp.Or(t.FullText, t.Text)
	versions := slices.Concat(t.EditInfo.Initial.EditTweetIDs, t.EditInfo.Edit.EditControlInitial.EditTweetIDs)
	switch {
	case r.account.protected, r.account.circleTweets[t.ID]:
		return draft{leftOut: NotPublic}, nil
	case strings.HasPrefix(body, "RT @"): // the "retweeted" field is false even for these
		return draft{leftOut: Repost}, nil
	case len(versions) > 1 && versions[len(versions)-1] != t.ID:
		return draft{leftOut: Superseded}, nil
	}
	return draft{text: t.expandLinks(unescapeTweet.Replace(body)), time: t.CreatedAt, isTweet: true}, nil
}

// expandLinks puts real addresses in place of t.co links, and drops links to pictures.
func (t tweet) expandLinks(body string) string {
	var replacements []string
	for _, link := range t.Entities.URLs {
		if link.URL != "" && link.Expanded != "" {
			replacements = append(replacements, link.URL, link.Expanded)
		}
	}
	for _, link := range t.Entities.Media {
		replacements = append(replacements, link.URL, "")
	}
	return strings.NewReplacer(replacements...).Replace(body)
}

// twitterAccount is what an archive's other files say about who could read its tweets.
type twitterAccount struct {
	circleTweets map[string]bool
	protected    bool   // as of the export, which hides earlier tweets too
	changedAt    string // RFC 3339 in UTC, so it orders as text
}

func (a *twitterAccount) read(name string, content io.Reader) error {
	f := newTextFile(name, content)
	return readAssignment(f, func(kind string, line int, raw []byte) error {
		note := a.noteCircleTweet
		if kind == "protected_history" {
			note = a.noteProtection
		}
		if err := note(raw); err != nil {
			return f.failAt(line, fmt.Errorf("cannot tell which tweets were public: %w", err))
		}
		return nil
	})
}

func (a *twitterAccount) noteCircleTweet(raw []byte) error {
	t, err := decodeTweet(raw)
	if err == nil && t.ID == "" {
		err = errors.New(`the tweet has no "id_str"`)
	}
	a.circleTweets[t.ID] = true
	return err
}

func (a *twitterAccount) noteProtection(raw []byte) error {
	type change struct{ ProtectedAt, Action string }
	var item struct {
		change
		ProtectedHistory change
	}
	if err := json.Unmarshal(raw, &item); err != nil {
		return err
	}
	c := cmp.Or(item.ProtectedHistory, item.change)
	if c.Action != "Protect" && c.Action != "Unprotect" {
		return fmt.Errorf("unknown action %.40q", c.Action)
	}
	if c.ProtectedAt >= a.changedAt {
		a.protected, a.changedAt = c.Action == "Protect", c.ProtectedAt
	}
	return nil
}
