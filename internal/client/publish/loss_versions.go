package publish

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/client/meter"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// After a loss an author's shard may lack a record, or its later versions. So its word that there is no such post, or
// no other version, counts only once the terms have been heard.

// traceOf returns what a post's terms hold under its id, or nil. A later version leaves its trace at every one.
// It fails with errAgain if a term that could tell has not answered, and else with errOutOfReach if one is flagged.
// One with a loss of its own is not waited for.
func (p *Publisher) traceOf(ctx context.Context, post *posting.Record) (trace *posting.Record, err error) {
	if post == nil || post.Kind != posting.Post {
		return nil, nil
	}
	for _, term := range shard.TermsOf(post)[1:] {
		switch found, completeness := p.Locate(ctx, term.Shard, post.ID); {
		case found != nil && (!completeness.Waits() || found.Sum != post.Sum):
			return found, nil
		case !completeness.IsAnswered():
			err = errAgain
		case completeness.Waits():
			err = cmp.Or(err, errOutOfReach)
		}
	}
	return nil, err
}

// strayVersions returns the versions of a record that lie anywhere, unless a term shows that known is the newest.
func (p *Publisher) strayVersions(
	ctx context.Context, author posting.Key, id posting.ID, known *posting.Record,
) ([]*posting.Record, error) {
	if trace, _ := p.traceOf(ctx, known); trace != nil && trace.Sum == known.Sum {
		return nil, nil
	}
	return p.seek(ctx, wire.Seek{Author: author, Low: id, High: id})
}

// withStrays adds those to what has come of the admission of a member's delete or removal.
func (j *job) withStrays(r report) report {
	subject, content := j.subject, shard.Posts
	deletes := subject.IsDelete() && !subject.ID.IsCutoff() && (j.knowsTerms() || !r.seemsFinished)
	switch {
	case j.sought || j.isDuty() || !deletes && !subject.IsRemoval():
		return r
	case !deletes:
		content = shard.People
	case errors.Is(r.err, errInDoubt) || r.inDoubt:
		// One that is admitted goes on beside flagged words, or a flag on every range would keep its post public.
		if isOutdated, told := j.isOutdated(r.met); !told && !r.inDoubt {
			return report{err: errAgain}
		} else if isOutdated {
			return j.seekVersions(r, nil)
		}
	}
	if !j.heardOfLoss {
		return r
	}
	held, completeness := j.Locate(j.ctx, shard.Author(subject.Author, content), subject.ID)
	if completeness.Waits() {
		return report{err: errAgain}
	}
	if j.sought = completeness.IsWhole(); j.sought {
		return r
	}
	return j.seekVersions(r, j.newestFormer(held))
}

// isOutdated reports whether a delete's post has an edit that the job does not know. Under a flag nothing less is
// reason to ask the ring, since that waits for the flag's end.
func (j *job) isOutdated(shown []*posting.Record) (is, told bool) {
	formers, told := append(postsIn(j.Former), shown...), true
	for _, known := range formers { // the newest may never have left this device
		trace, err := j.traceOf(j.ctx, known)
		isKnown := func(former *posting.Record) bool { return former.Revision == trace.Revision }
		if trace != nil && !trace.IsDelete() && trace.Supersedes(known) && !slices.ContainsFunc(formers, isKnown) {
			return true, true
		}
		told = told && err == nil
	}
	return false, told
}

func postsIn(raws [][]byte) (posts []*posting.Record) {
	for _, raw := range raws {
		if post, err := posting.Parse(raw); err == nil && post.Kind == posting.Post {
			posts = append(posts, post)
		}
	}
	return posts
}

func (j *job) seekVersions(r report, known *posting.Record) report {
	strays, err := j.strayVersions(j.ctx, j.subject.Author, j.subject.ID, known)
	shows := func(stray *posting.Record) bool { return rivals(j.subject, stray) }
	switch j.sought = err == nil; {
	case err != nil || slices.ContainsFunc(strays, shows):
		return report{err: errAgain, met: append(r.met, strays...)}
	case lacked(r.err) && !j.knowsTerms() && slices.ContainsFunc(strays, (*posting.Record).IsDelete):
		return report{err: errNeedless}
	}
	return r
}

// newestFormer returns the newest post among the job's and one other record. A tombstone names no terms.
func (j *job) newestFormer(other *posting.Record) (newest *posting.Record) {
	if other != nil && other.Kind == posting.Post {
		newest = other
	}
	for _, former := range postsIn(j.Former) {
		newest = posting.Merge(newest, former)
	}
	return newest
}

// findOwn is Find in an author's shard, for a request. A search for strays that outlasts that goes on for its repeat.
func (p *Publisher) findOwn(ctx context.Context, author posting.Key, id posting.ID) (found *posting.Record, sure bool) {
	found, completeness := p.Locate(ctx, shard.Author(author, shard.Posts), id)
	if !completeness.HasLoss() || found != nil && found.IsDelete() {
		return found, !completeness.Waits()
	}
	// A post that was cancelled here is kept there too, for its delete, and has shown nowhere.
	receipt, _ := p.kept(id)
	if raw, _ := p.found.Peek(id); raw != nil && receipt.State != api.Cancelled {
		shown, _ := posting.Parse(raw) // it was verified
		found = posting.Merge(found, shown)
	}
	if _, isUnderWay := p.turns.LoadOrStore(soughtFor(author), nil); isUnderWay {
		return found, false
	}
	newest, ended := posting.Merge(found, p.SavedPost(id)), make(chan struct{})
	lasting := meter.Inherit(p.ctx, ctx)
	p.workers.TryGo(func() {
		strays, err := p.strayVersions(lasting, author, id, newest)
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
