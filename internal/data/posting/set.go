package posting

import (
	"slices"
	"strings"
)

// The labels of set records. Package keyset gives their meaning.
const (
	// MutesLabel names the set of the keys that an author has muted in public.
	MutesLabel = "has:mutes"
	// FollowsLabel names the set of the keys that an author follows.
	FollowsLabel = "has:follows"
	// UnmutesLabel marks the removals from the set of mutes.
	UnmutesLabel = "has:unmutes"
	// UnfollowsLabel marks those from the set of follows.
	UnfollowsLabel = "has:unfollows"
	// UnpackedPrefix begins the label of a record that any of its author's devices may make from a pack.
	UnpackedPrefix = "has:unpacked-"
)

// SetLabels name the sets of keys that an author can publish, and their removals.
var SetLabels = []string{MutesLabel, FollowsLabel, UnmutesLabel, UnfollowsLabel}

// RemovalsOf returns the label of a set's removals, or "".
func RemovalsOf(set string) string {
	return map[string]string{MutesLabel: UnmutesLabel, FollowsLabel: UnfollowsLabel}[set]
}

// RemovesFrom returns the label of the set of which a post is a removal, or "".
func RemovesFrom(text string, labels []string) string {
	return map[string]string{UnmutesLabel: MutesLabel, UnfollowsLabel: FollowsLabel}[SetOf(text, labels)]
}

// SetOf returns the label of the set that a post belongs to, or "". A set record has no text and only has: labels,
// so it is in no shard but its author's.
func SetOf(text string, labels []string) string {
	if text != "" || slices.ContainsFunc(labels, func(label string) bool { return !strings.HasPrefix(label, "has:") }) {
		return ""
	}
	for _, label := range labels {
		if slices.Contains(SetLabels, label) {
			return label
		}
	}
	return ""
}

// IsSetRecord reports whether r is a post that belongs to one of its author's sets.
func (r *Record) IsSetRecord() bool { return SetOf(r.Text, r.Labels) != "" }

// saltKey is empty for an unpacked record, so that every device and peer gives that the same ID. Its label cannot be
// guessed, and so does the work of a salt.
func (s Signer) saltKey() []byte {
	if slices.ContainsFunc(s.labels, func(label string) bool { return strings.HasPrefix(label, UnpackedPrefix) }) {
		return nil
	}
	return s.Secret.Seed()
}
