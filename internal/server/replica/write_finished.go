package replica

import (
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
)

// Anybody can mark a tombstone as finished. That does no harm where its post is known, since the holder then has the
// duty to clear the terms. Elsewhere the mark needs the word of the author, or of a quorum of the holders.

// finisher is a holder that has shown the tombstone with a sum as finished.
type finisher struct {
	tombstone posting.Sum
	holder    peerid.ID
}

// doubtsFinish reports whether an entry is a finished tombstone of a post that this holder has never met.
// One that is catching up cannot tell, and may be copying from the last survivor.
func (r *Replica) doubtsFinish(e *shard.Entry) bool {
	if e.Record == nil || e.Record.Kind != posting.Tombstone || e.Record.IsUnfinished() ||
		!e.IsAtAuthor() || e.Shard.Content() != shard.Posts {
		return false
	}
	return (r.RoleAt(e.Shard.Position()).Copy.IsWhole() || r.holds(e.Key())) && !r.knowsTermsOf(e)
}

func (r *Replica) isAuthorsFinish(claim []byte, tombstone *posting.Record) bool {
	author, signed := r.Verifier.Endorser(claim, tombstone.Sum)
	return signed && author == tombstone.Author
}

// weighFinish returns what to keep of a fellow's entry. The others list it too, so each has its say.
func (r *Replica) weighFinish(e shard.Entry, from peerid.ID) shard.Entry {
	s := r.table.Load().at(e.Shard.Position())
	if s == nil || !r.doubtsFinish(&e) {
		return e
	}
	r.displaced.finishers.Add(finisher{e.Record.Sum, from}, struct{}{})
	if !r.mostHaveFinished(e.Record.Sum, s.Named) {
		e.Record = e.Record.Unfinished()
	}
	return e
}

func (r *Replica) mostHaveFinished(tombstone posting.Sum, set lease.Set) bool {
	finished := 0
	for _, holder := range set {
		if r.displaced.finishers.Contains(finisher{tombstone, holder.ID}) {
			finished++
		}
	}
	return finished >= min(ring.Quorum, len(set)-1)
}
