package run

import (
	"time"

	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// becomeOwnDevice gives the peer what an author's last past post would have left on it: the secret, and the note
// of the card and the gate. It returns how long that took, which is no part of a post's wait.
func (c client) becomeOwnDevice(author int) time.Duration {
	session, past, start := c.peer.Session(), c.load.Past, c.now()
	if !c.Settings.OwnDevices || c.awake == nil || session == nil || session.Store == nil ||
		author >= past.Authors || past.CountBy(author) == 0 {
		return 0
	}
	if _, held := session.Identities.Load(author); held {
		return 0
	}
	key := past.Signer(author).Key()
	gate := c.awake.Replicas(shard.Author(key, shard.Claims).Position())
	// If either step fails, the post meets that failure itself.
	if _, err := c.identity(c.ctx, session, author); err == nil {
		_ = session.Store.Update(func(w store.Writer) error { return publish.PrepareKnown(w, key, time.Now(), gate) })
	}
	return c.now() - start
}
