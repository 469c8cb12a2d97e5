package publish

import (
	"context"
	"slices"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// After a loss an author's shard may lack a record, or its later versions. So its word that there is no such post, or
// no other version, counts only once the terms have been heard.

// strayVersions returns the versions of a record that lie anywhere, unless a term shows that known is the newest.
func (p *Publisher) strayVersions(
	ctx context.Context, author posting.Key, id posting.ID, known *posting.Record,
) ([]*posting.Record, error) {
	if known != nil && known.Kind == posting.Post {
		for _, term := range shard.TermsOf(known)[1:] { // a later version leaves its trace at every one
			found, sure := p.Find(ctx, term.Shard, id)
			if found != nil && found.Sum != known.Sum {
				break
			} else if found != nil && sure {
				return nil, nil
			}
		}
	}
	return p.seek(ctx, wire.Seek{Author: author, Low: id, High: id})
}

// withStrays adds those to what has come of the admission of a member's delete or removal.
func (j *job) withStrays(r report) report {
	subject, content := j.subject, shard.Posts
	deletes := subject.IsDelete() && !subject.ID.IsCutoff() && (j.knowsTerms() || !r.finished)
	if !j.heardOfLoss || j.sought || j.isDuty() || !deletes && !subject.IsRemoval() {
		return r
	}
	if subject.Kind == posting.Profile {
		content = shard.People
	}
	known, completeness := j.Locate(j.ctx, shard.Author(subject.Author, content), subject.ID)
	if completeness.Waits() {
		return report{err: errAgain}
	}
	if j.sought = completeness.IsWhole(); j.sought {
		return r
	}
	for _, raw := range j.Former {
		if former, err := posting.Parse(raw); err == nil && former.Kind == posting.Post {
			known = newestPost(known, former)
		}
	}
	strays, err := j.strayVersions(j.ctx, subject.Author, subject.ID, known)
	shows := func(stray *posting.Record) bool { return rivals(subject, stray) }
	switch j.sought = err == nil; {
	case err != nil || slices.ContainsFunc(strays, shows):
		return report{err: errAgain, met: append(r.met, strays...)}
	case lacked(r.err) && !j.knowsTerms() && slices.ContainsFunc(strays, (*posting.Record).IsDelete):
		return report{err: errNeedless}
	}
	return r
}

// newestPost prefers a post to its tombstone, which names no terms.
func newestPost(known, post *posting.Record) *posting.Record {
	if known == nil || known.Kind != posting.Post {
		return post
	}
	return posting.Merge(known, post)
}

// findOwn is Find in an author's shard, for a request. A search for strays that outlasts that goes on for its repeat.
func (p *Publisher) findOwn(ctx context.Context, author posting.Key, id posting.ID) (found *posting.Record, sure bool) {
	found, completeness := p.Locate(ctx, shard.Author(author, shard.Posts), id)
	if !completeness.HasLoss() || found != nil && found.IsDelete() {
		return found, !completeness.Waits()
	}
	if raw, _ := p.found.Peek(id); raw != nil {
		shown, _ := posting.Parse(raw) // it was verified
		found = posting.Merge(found, shown)
	}
	if _, isUnderWay := p.turns.LoadOrStore(soughtFor(author), nil); isUnderWay {
		return found, false
	}
	newest, ended := posting.Merge(found, p.SavedPost(id)), make(chan struct{})
	p.workers.TryGo(func() {
		strays, err := p.strayVersions(p.ctx, author, id, newest)
		for _, stray := range slices.DeleteFunc(strays, (*posting.Record).IsRetraction) {
			newest = posting.Merge(newest, stray)
		}
		if newest != nil && newest.Kind == posting.Post {
			p.Found(newest)
		}
		if p.turns.Delete(soughtFor(author)); err == nil {
			close(ended)
		}
	})
	ctx, cancel := context.WithDeadline(ctx, AskedAt(ctx).Add(patience))
	defer cancel()
	if async.Await(ctx, ended) {
		return newest, true
	}
	return found, false
}

// soughtFor is in Publisher.turns while findOwn looks for a post of that author.
type soughtFor posting.Key
