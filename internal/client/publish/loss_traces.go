package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A draft may have been published, and then deleted or edited, before its author's shard had a loss. Its terms
// would acknowledge it all the same, so they are asked before it goes out.

var errTraceUnknown = api.Errorf(api.ErrUnavailable,
	"too few replicas answer to tell whether the post was published before a loss; try again")

// errOutOfReach says that only holders which may yet return can tell whether an edit's post was deleted.
var errOutOfReach = fmt.Errorf("no shard in reach has the post: %w", errAgain)

// sureTraceOf is traceOf for a post that may be new. A saved one has left a trace at every term, so one that is whole
// can tell. If all have a loss, there is no trace, and yet isNew is false.
func (p *Publisher) sureTraceOf(
	ctx context.Context, post *posting.Record,
) (trace *posting.Record, isNew bool, err error) {
	for _, term := range shard.TermsOf(post)[1:] {
		switch found, completeness := p.Locate(ctx, term.Shard, post.ID); {
		case completeness.IsWhole() || found != nil && found.Supersedes(post):
			trace = cmp.Or(found, trace)
			return trace, trace == nil, nil
		case found != nil:
			trace = found
		case completeness.Waits():
			err = errTraceUnknown
		}
	}
	if trace != nil {
		err = nil
	}
	return trace, false, err
}

// mayBeLost reports whether an admission has met a loss, and no version of the job's record.
func (j *job) mayBeLost(r report) bool {
	isThere := r.admission != nil && r.admission.Slot.Number == wire.FreeSlot
	return j.heardOfLoss && !isThere && len(r.met) == 0
}

// withTrace adds to what has come of a post's admission the later version that its terms show.
func (j *job) withTrace(r report) report {
	post := j.subject
	if post.Kind != posting.Post || j.traced || j.unheardOf || j.isDuty() || !j.mayBeLost(r) || r.cutoff != nil {
		return r
	}
	trace, _, err := j.sureTraceOf(j.ctx, post)
	switch {
	case err != nil && (!post.IsEdit() || !j.caution.Load().Insists):
		return report{err: errAgain}
	case trace == nil || !trace.Supersedes(post) || post.IsEdit() && !trace.IsDelete(): // holdIfContested has those
		j.traced = true
		return r
	}
	return j.yieldToTrace(r, trace)
}

// mayBeOutdated reports whether an edit was made from a version whose successors the author's shard may lack.
func (j *job) mayBeOutdated() bool {
	return j.record.IsEdit() && len(j.first.Former) > 0 && (j.heardOfLoss || j.heardOfDoubt)
}

// networksVersion asks the terms if the author's shard may have lost the post. isNews says that they show a write which
// the job does not know. Even an early one counts: it has terms of its own, under which alone a delete may lie.
func (j *job) networksVersion() (found *posting.Record, isNews bool, err error) {
	found, completeness := j.Locate(j.ctx, shard.Author(j.record.Author, shard.Posts), j.record.ID)
	switch {
	case found == nil && !completeness.IsAnswered():
		return nil, false, errAgain
	case completeness.IsWhole() || !completeness.IsAnswered() || found != nil && found.Supersedes(j.record):
		return found, false, nil
	}
	known := posting.Merge(found, j.beforeOwnEdits(j.newestFormer(nil)))
	trace, err := j.traceOf(j.ctx, known)
	isNews = trace != nil && trace.Supersedes(known) && !j.displaces(trace.Raw)
	switch {
	case isNews && trace.IsRetraction() && completeness.Waits():
		err = errAgain
	case errors.Is(err, errOutOfReach) && j.caution.Load().Insists:
		err = nil
	}
	return posting.Merge(found, trace), isNews, err
}

// holdIfVanished is for an edit whose post its author's shard lacks. If its words do too, a delete may be lost with it.
func (j *job) holdIfVanished(r report) report {
	author, id := j.record.Author, j.record.ID
	if j.soughtEdit || j.caution.Load().Insists {
		return r
	}
	_, completeness := j.Locate(j.ctx, shard.Author(author, shard.Posts), id)
	if completeness.IsWhole() {
		return r
	}
	if trace, _, err := j.sureTraceOf(j.ctx, j.beforeOwnEdits(j.newestFormer(nil))); trace != nil {
		return r
	} else if err != nil || completeness.Waits() {
		return report{err: errOutOfReach}
	}
	strays, err := j.seek(j.ctx, wire.Seek{Author: author, Low: id, High: id})
	strays = slices.DeleteFunc(strays, (*posting.Record).IsRetraction)
	if j.soughtEdit = err == nil && len(strays) > 0; err == nil && len(strays) == 0 {
		err = j.changeCaution(func(c caution) caution { c.Lost = true; return c })
	}
	return report{err: cmp.Or(err, errAgain), met: strays}
}

// withFlag lists an edit as held for as long as its post is out of reach, so that its member can send it all the same.
func (j *job) withFlag(r report) report {
	if j.record.IsEdit() {
		j.flagged.Store(errors.Is(r.err, errOutOfReach))
	}
	return r
}

// beforeOwnEdits returns the version from which this device's pending edits lead to one. They have left no trace yet.
func (j *job) beforeOwnEdits(version *posting.Record) *posting.Record {
	for version != nil {
		earlier := j.jobOf(version)
		if earlier == nil || len(earlier.first.Former) == 0 || !version.Supersedes(earlier.base()) {
			break
		}
		version = earlier.base()
	}
	return version
}

// withForerunners adds the earlier versions that this device knows. The author's shard may not name them, and the
// pending edits that would displace them may yet be dropped. It comes last, since mayBeLost must not see them.
func (j *job) withForerunners(r report) report {
	if r.err != nil || j.Sent || j.Adopted || j.isDuty() || !j.mayBeOutdated() {
		return r
	}
	versions := []*posting.Record{j.SavedPost(j.record.ID)}
	for _, other := range j.otherEdits() {
		versions = append(versions, postsIn(other.first.Former)...)
	}
	versions = slices.DeleteFunc(versions, func(v *posting.Record) bool { return v == nil || !j.record.Supersedes(v) })
	r.met = slices.Concat(r.met, versions)
	return r
}

// yieldToTrace has the job meet a later version that its terms show. A retraction only says that one lies somewhere.
func (j *job) yieldToTrace(r report, trace *posting.Record) report {
	if !trace.IsRetraction() {
		j.sought = j.sought || trace.IsDelete() // whoever made that delete has seen to the other versions
		return report{err: errAgain, met: []*posting.Record{trace}}
	}
	if j.soughtEdit {
		return r
	}
	strays, err := j.seek(j.ctx, wire.Seek{Author: trace.Author, Low: trace.ID, High: trace.ID})
	j.soughtEdit = err == nil
	return report{err: errAgain, met: strays}
}
