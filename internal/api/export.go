package api

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"time"

	"github.com/murmur-search/murmur/internal/async"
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

// Export writes an identity's saved posts as JSON lines, newest first, and returns their number.
// as is a local name, or any key. After an error the lines are true, but may not be all.
func Export(ctx context.Context, peer Peer, as string, w io.Writer) (posts int, err error) {
	lines := json.NewEncoder(w)
	lines.SetEscapeHTML(false)
	request := Request{Query: "from:me", As: as, Limit: MaxLimit, Unmuted: true}
	for {
		page, err := nextPage(ctx, peer, request)
		for _, post := range page.Results {
			post.Hashtags = nil // they follow from the text
			if err := lines.Encode(Exported{ExportFormat, post}); err != nil {
				return posts, err
			}
			posts++
		}
		if err != nil || page.Next == nil {
			return posts, err
		}
		request.Cursor = *page.Next // which also leads to whatever a partial page has lacked
	}
}

// nextPage waits for one that is whole, or that has results and a way on.
func nextPage(ctx context.Context, peer Peer, request Request) (page Answer[Post], err error) {
	for range exportPatience {
		page, err = peer.Search(ctx, request)
		if err == nil && page.Partial && (page.Next == nil || len(page.Results) == 0) {
			err = errExportPartial
		}
		if !errors.Is(err, ErrUnavailable) {
			break
		}
		if !async.Sleep(ctx, time.Second) {
			return page, ctx.Err()
		}
	}
	return page, err
}
