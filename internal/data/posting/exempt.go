package posting

import (
	"encoding/binary"
	"time"
)

// An exempt post was signed while its author's shard may have lacked a purge of its date, and could not take a higher
// epoch, since that is another ID. Holders do not apply that purge to it, nor to its edits. The mark is the top bit of
// the text rules, which the signature covers and the sum does not.
const exemptMark = 0x80

// firstLeap is below the epoch of every leap, and so of every purge that follows one.
const firstLeap = 200

// Exempt signs a post anew as such, with the same ID and sum. A set's record goes with its set, and stays as it is.
func (s Signer) Exempt(post *Record) (*Record, error) {
	if !post.IsOriginal() || post.IsSetRecord() || post.exempt || post.ID.Epoch() >= firstLeap {
		return post, nil
	}
	f, _ := readPost(post.Raw)
	f.textRules = max(f.textRules, TextRules) | exemptMark
	return s.finish(f.inFormatFour(post.Author))
}

// IsExempt reports whether this is a post that is signed as such.
func (r *Record) IsExempt() bool { return r.exempt }

// IsExemptFrom reports whether the purge with an ID may be one that this post has passed.
func (r *Record) IsExemptFrom(cutoff ID) bool {
	return r.exempt && cutoff.PurgeEpoch() > 0 && cutoff.PurgeEpoch() < firstLeap
}

// SinceID returns the ID of the note that an exempt post was confirmed at a time. Without a leap, nothing else
// would tell a later purge from a hidden one.
func SinceID(author Key, post ID, t time.Time) ID {
	return cutoffID(author, post.Order(), sinceLabel, sinceTag(post)<<32|uint64(uint32(t.Unix())))
}

func sinceTag(post ID) uint64 { return uint64(binary.BigEndian.Uint32(post[20:]) >> 8) }

// IsSince reports whether this is the ID of such a note.
func (id ID) IsSince() bool { return id.label() == sinceLabel }

// Outlives reports whether only a sweep deletes this post for a purge, as far as some of its author's recalls show.
func (r *Record) Outlives(purge ID, recalls []*Record) bool {
	if !r.IsExemptFrom(purge) {
		return false
	}
	since := r.since(recalls)
	return since == 0 || purge.Until() <= OrderAt(time.Unix(since+1, 0).Add(ClockSlack))
}

// ConfirmedAfter reports whether a note shows that this post was, after another peer's time. isSure is false for an
// exempt one whose note is not among the recalls.
func (r *Record) ConfirmedAfter(order uint64, recalls []*Record) (did, isSure bool) {
	since := r.since(recalls)
	return r.exempt && order < OrderAt(time.Unix(since, 0).Add(-ClockSlack)), !r.exempt || since != 0
}

// since returns the Unix time of the post's latest note, or 0.
func (r *Record) since(recalls []*Record) (since int64) {
	for _, note := range recalls {
		if id := note.ID; id.IsSince() && id.Order() == r.ID.Order() && id.value()>>32 == sinceTag(r.ID) {
			since = max(since, int64(uint32(id.value())))
		}
	}
	return since
}
