package murmur

import (
	"context"
	"io"

	"github.com/murmur-search/murmur/internal/api"
)

// Export writes an identity's saved posts and follows as the JSON lines that `murmur import` reads, and returns their
// number. as is a local name, or any key. After an error the lines are true, but may not be all.
func (p *Peer) Export(ctx context.Context, as string, w io.Writer) (lines int, err error) {
	return api.Export(ctx, p, as, w)
}
