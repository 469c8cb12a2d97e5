package gateway

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
)

const (
	// maxProfileBytes is an eighth of the disk, of which they take more for two minutes.
	maxProfileBytes   = 32 << 20
	limitProfileEvery = time.Minute
)

// limitProfiles keeps the profiles that callers' searches bring from filling the disk, until ctx ends.
func limitProfiles(ctx context.Context, peer Peer, maxBytes int64) {
	for {
		surplus := peer.SurplusProfiles(maxBytes)
		if !async.Sleep(ctx, limitProfileEvery) { // in which those reach all of their holders
			return
		}
		peer.ForgetProfiles(surplus)
	}
}
