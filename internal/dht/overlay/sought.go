package overlay

import (
	"context"

	"github.com/murmur-search/murmur/internal/base/ring"
)

type soughtKey struct{}

// Sought returns the position of the lookup that a call with this context is for.
// The lab counts rounds of lookups by it.
func Sought(ctx context.Context) (ring.Position, bool) {
	pos, ok := ctx.Value(soughtKey{}).(ring.Position)
	return pos, ok
}
