package account

import (
	"context"
	"sync"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// A post that meets a leap after its request is answered must be held, since its ID has been given out. So the leap is
// made beforehand where that costs little: once for an import, and for a draft of a purged date, which is read anyway.

type importKey struct {
	author posting.Key
	name   string
}

// leapsAhead reports whether a member's draft may have got a later epoch than its post has.
func (a *Account) leapsAhead(ctx context.Context, author posting.Signer, post *posting.Record, d api.Draft) bool {
	mayLeap := author.For == nil && !d.Time.IsZero() && post.IsOriginal() && !post.IsSetRecord() && d.ExportedAs == ""
	if !mayLeap || !a.clock.Confirmed() || a.hasMade(post.ID) {
		return false
	}
	leap := func() {
		within, cancel := context.WithTimeout(ctx, purgePatience+a.reader.LinkGrace())
		defer cancel()
		_, _ = a.publisher.Leap(within, author, post.ID) // or else the post's job does
	}
	switch {
	case d.Import != "":
		once, _ := a.lossLooks.LoadOrStore(importKey{post.Author, d.Import}, new(sync.Once))
		once.(*sync.Once).Do(leap)
	case post.ID.Epoch() > 0:
		leap()
	}
	return a.publisher.EpochAt(post.Author, post.ID.Time()) > post.ID.Epoch()
}
