package api

import (
	"context"
	"encoding/json"
	"io"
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
	request := Request{Query: "from:me", As: as, Unmuted: true}
	for page, err := range wholePages(ctx, peer.Search, request, exportPatience, errExportPartial) {
		if err != nil {
			return posts, err
		}
		for _, post := range page {
			post.Hashtags = nil // they follow from the text
			if err := lines.Encode(Exported{ExportFormat, post}); err != nil {
				return posts, err
			}
			posts++
		}
	}
	return posts, nil
}
