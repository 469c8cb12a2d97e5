package check

import (
	"slices"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// MayBeOvertaken counts the changes of a profile that a peer may hold for its user. Each was left pending or had no
// reply, and another peer gave one of its fields another value, in a change that it may not have known of. The peer's
// own word would excuse any that is stuck.
func MayBeOvertaken(updates []history.Update, peer int, key string) (n int) {
	for _, own := range updates {
		overtakes := func(u history.Update) bool {
			showsKnown := func(since history.Update) bool {
				return since.Peer == peer && since.Key == key && since.State == history.Saved &&
					since.Start > u.End && since.End < own.Start
			}
			isKnown := u.State == history.Saved && slices.ContainsFunc(updates, showsKnown)
			// The lab's changes set every field.
			differs := u.Username != own.Username || u.DisplayName != own.DisplayName || u.Bio != own.Bio
			return u.Key == key && u.Peer != peer && u.State != history.Refused && differs && !isKnown
		}
		unsettled := own.State == history.Pending || own.Err != ""
		if own.Peer == peer && own.Key == key && unsettled && slices.ContainsFunc(updates, overtakes) {
			n++
		}
	}
	return n
}
