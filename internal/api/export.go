package api

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/text"
)

// ExportFormat is the "format" of each line of an export.
const ExportFormat = "murmur"

// exportPatience is how long an export asks again while it gets no further, a second apart.
const exportPatience = 30 * time.Second

// Exported is one line of an export.
type Exported struct {
	Format string `json:"format"`
	Post
}

var errExportPartial = Errorf(ErrUnavailable, "too few replicas answer, so the export may lack posts; try again later")

func errExportLost(until time.Time) error {
	return Errorf(ErrUnavailable, "the export has all that is left, but the network may have lost posts from before %s",
		until.UTC().Format(time.RFC3339))
}

// Export writes an identity's saved posts as JSON lines, newest first, and then the records of its follows. It returns
// the number of lines. as is a local name, or any key. After an error the lines are true, but may not be all.
func Export(ctx context.Context, peer Peer, as string, w io.Writer) (lines int, err error) {
	err = EachExported(ctx, peer, as, func(post Post) error {
		err := WriteExported(w, post)
		if err == nil {
			lines++
		}
		return err
	})
	return lines, err
}

// EachExported passes on what Export writes, until each fails.
func EachExported(ctx context.Context, peer Peer, as string, each func(Post) error) (lost error) {
	search := func(ctx context.Context, request Request) (Answer[Post], error) {
		request.As = as
		answer, err := peer.Search(ctx, request)
		if until, gap := answer.Gap(); gap != "" && !answer.Unsettled() {
			lost = errExportLost(until)
		}
		return answer, err
	}
	author := "me" // a search for from:me waits for the last writes, and once is enough
	for _, set := range []string{"", FollowsLabel} {
		request := Request{Query: strings.TrimSpace("from:" + author + " " + set), Unmuted: true, Patient: true}
		for page, err := range wholePages(ctx, search, request, exportPatience, errExportPartial) {
			if err != nil {
				return err
			}
			for _, post := range page {
				as, author = post.Author, post.Author // a name may be removed, or go to another key, before the next page
				// Any post may have a set's label.
				if posting.SetOf(post.Text, post.Labels) != set {
					continue
				}
				if err := each(post); err != nil {
					return err
				}
			}
		}
	}
	return lost
}

// WriteExported writes one line of an export.
func WriteExported(w io.Writer, post Post) error {
	var line strings.Builder
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	post.Hashtags = nil // they follow from the text
	if err := encoder.Encode(Exported{ExportFormat, post}); err != nil {
		return err
	}
	_, err := fmt.Fprintln(w, text.PrintableJSON(strings.TrimSpace(line.String())))
	return err
}
