package posting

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

// IsExemptFrom reports whether only a sweep deletes this post for the purge with an ID.
func (r *Record) IsExemptFrom(cutoff ID) bool {
	return r.exempt && cutoff.PurgeEpoch() > 0 && cutoff.PurgeEpoch() < firstLeap
}
