package publish

import (
	"time"

	"github.com/murmur-search/murmur/internal/posting"
)

// A delete is saved only once it has reached its post's terms, since those alone decide what their readers see. Any device
// takes a tombstone among the author's posts to mean that this is done, or is some replica's duty. So one whose post
// that shard lacks goes there last, and until the post is known it is only a recall, which stops the post when that comes.

const (
	// A delete looks for its post again after this part of its wait so far, and at least every longestWatch.
	watchShare, longestWatch = 8, 30 * time.Second
	// foundKept is the number of a member's own posts that Found remembers.
	foundKept = 256
)

// restUntilPost lies between two looks for a post, which may stay on another device for ever.
func (j *job) restUntilPost() {
	j.awaitsPost.Store(true)
	j.repeated.Wait(j.ctx, min(j.Verifier.Now().Sub(time.UnixMicro(j.Accepted))/watchShare, longestWatch))
}

// Found is told of a member's own post that this peer has seen and does not keep. If its author's shard
// lacks it, nothing else can tell a delete its terms.
func (p *Publisher) Found(post *posting.Record) { p.found.Add(post.ID, post.Raw) }
