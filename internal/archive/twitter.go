package archive

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Each file of a Twitter archive assigns a JSON array to a name: "window.YTD.tweets.part0 = [".
const twitterPrefix = "window.YTD."

var (
	assignment   = regexp.MustCompile(`^\s*window\.YTD\.(\w+)\.part\d+[ \t]*=`)
	accountFiles = regexp.MustCompile(`^(twitter-circle(-tweet)?|protected-history|note-tweet)(-part\d+)?\.js$`)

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

var errMaybeCircle = errors.New("the archive does not say which tweets from May 2022 to November 2023 went only to a Twitter Circle. " +
	"If you never used Circle, add --no-circle")

func (r *reader) fromTweet(raw []byte) (draft, error) {
	if r.account == nil {
		r.account = &twitterAccount{circleTweets: map[string]bool{}, longTweets: map[int64][]tweet{}}
		if err := r.archive(accountFiles, r.account.read); err != nil {
			return draft{}, err
		}
	}
	t, err := decodeTweet(raw)
	if err != nil {
		return badJSON(err), nil
	}
	t.Text = cmp.Or(t.FullText, t.Text)
	d := draft{text: t.plainText(), time: t.CreatedAt, origin: t.ID}
	at, _ := parseTime(t.CreatedAt, r.Zone, r.Order) // check reports a bad one
	if whole, found := r.account.wholeText(t, at); found {
		d.text, d.former = whole, d.text
	}
	circleTime := at.After(circleOpened) && at.Before(circleClosed)
	versions := slices.Concat(t.EditInfo.Initial.EditTweetIDs, t.EditInfo.Edit.EditControlInitial.EditTweetIDs)
	switch {
	case r.account.protected, r.account.circleTweets[t.ID], circleTime && r.Circle:
		d.leftOut = NotPublic
	case strings.HasPrefix(t.Text, "RT @"): // the "retweeted" field is false even for these
		d.leftOut = Repost
	case len(versions) > 1 && versions[len(versions)-1] != t.ID:
		d.leftOut = Superseded
	case circleTime && !r.NoCircle && !r.account.hadNoCircle && len(r.account.circleTweets) == 0:
		d.leftOut, d.problem = Doubtful, errMaybeCircle
	}
	fields := cellsOf(raw)
	fields = slices.Concat(cellNamed(fields, "tweet").members(), without(fields, "tweet"))
	// An archive lists only recent changes of protection. A tweet from the API has the setting itself.
	d.maybeProtected = r.account.changedAt == "" && cellNamed(cellNamed(fields, "user").members(), "protected").value != "false"
	return r.screen(d, without(fields, "full_text", "display_text_range")), nil
}

// plainText puts real addresses in place of t.co links, and drops links to pictures.
func (t tweet) plainText() string {
	var replacements []string
	for _, link := range t.Entities.URLs {
		if link.URL != "" && link.Expanded != "" {
			replacements = append(replacements, link.URL, link.Expanded)
		}
	}
	for _, link := range t.Entities.Media {
		replacements = append(replacements, link.URL, "")
	}
	return strings.NewReplacer(replacements...).Replace(unescapeTweet.Replace(t.Text))
}

// twitterAccount is what an archive's other files say about its tweets.
type twitterAccount struct {
	circleTweets map[string]bool
	hadNoCircle  bool
	longTweets   map[int64][]tweet // by their second
	protected    bool              // as of the export, which hides earlier tweets too
	changedAt    string            // RFC 3339 in UTC, so it orders as text
}

func (a *twitterAccount) read(name string, content io.Reader) error {
	f := newTextFile(name, content)
	if path.Base(name) == "twitter-circle.js" {
		a.hadNoCircle = true // unless it lists one
	}
	return readAssignment(f, func(kind string, line int, raw []byte) (err error) {
		switch kind {
		case "note_tweet":
			if err := a.noteLongTweet(raw); err != nil {
				return f.failAt(line, err)
			}
		case "twitter_circle":
			a.hadNoCircle = false
		case "protected_history":
			err = a.noteProtection(raw)
		default:
			err = a.noteCircleTweet(raw)
		}
		if err != nil {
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
