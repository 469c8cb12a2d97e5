package archive

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"path/filepath"
	"regexp"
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
	r.tweetFiles = append(r.tweetFiles, filepath.Base(f.name))
	return readAssignment(f, func(kind string, line int, raw []byte) error {
		// Deleted tweets and tweets to a circle have the same form as public ones.
		if kind != "tweets" && kind != "tweet" {
			return fmt.Errorf("%s holds %q and not public tweets: import the whole archive, or its tweets.js", f.name, kind)
		}
		return r.emitJSON(f.name, line, raw, r.fromArchivedTweet)
	})
}

// twitterAccount is what an archive's other files say about its tweets.
type twitterAccount struct {
	circleTweets map[string]bool
	circleStarts []string // of the long ones among them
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
	t := tweetOf(unwrapTweet(cellsOf(raw)))
	if t.id == "" {
		return errors.New(`the tweet has no "id_str"`)
	}
	if a.circleTweets[t.id] = true; t.cutStart() != "" {
		a.circleStarts = append(a.circleStarts, t.cutStart())
	}
	return nil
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
