package api

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/murmur-search/murmur/internal/data/text"
)

// ExportFormat is the "format" of each line of an export.
const ExportFormat = "murmur"

// exportPatience is how long an export asks again while it gets no further, a second apart.
const exportPatience = 30

// Exported is one line of an export.
type Exported struct {
	Format string `json:"format"`
	Post
}

var errExportPartial = Errorf(ErrUnavailable, "too few replicas answer, so the export may lack posts; try again later")

var errExportLost = Errorf(ErrUnavailable, "the export has all that is left, but the network may have lost some posts")

// Export writes an identity's saved posts as JSON lines, newest first, and returns their number.
// as is a local name, or any key. After an error the lines are true, but may not be all.
func Export(ctx context.Context, peer Peer, as string, w io.Writer) (posts int, err error) {
	var lost error
	search := func(ctx context.Context, request Request) (Answer[Post], error) {
		request.As = as
		answer, err := peer.Search(ctx, request)
		if answer.Lost {
			lost = errExportLost
		}
		return answer, err
	}
	request := Request{Query: "from:me", Unmuted: true}
	for page, err := range wholePages(ctx, search, request, exportPatience, errExportPartial) {
		if err != nil {
			return posts, err
		}
		for _, post := range page {
			as = post.Author // a name may be removed, or go to another key, before the next page
			if err := writeExported(w, post); err != nil {
				return posts, err
			}
			posts++
		}
	}
	return posts, lost
}

func writeExported(w io.Writer, post Post) error {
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
