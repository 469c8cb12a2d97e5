package keyset

import (
	"errors"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
)

// ErrWithdrawn ends a change whose set has been withdrawn since it began.
var ErrWithdrawn = errors.New("the set has been withdrawn")

// farthestGap is ahead of any true gap's date. Without a bound, liars could have a set use up its epochs.
const farthestGap = time.Hour

// Change is one update or withdrawal of a set. Its driver reads the set, makes the writes that Next returns, tells
// Posted of each post that is accepted, and repeats that until Next has no more. It may stop anywhere.
type Change struct {
	label string
	// add are the keys that it has neither posted nor, unless it renews them, seen in the set. So it adds none twice,
	// which could undo another device's removal.
	add           []posting.Key
	remove, renew map[posting.Key]bool
	// replaced are the IDs of its first read's entries whose keys it renews, and the tags of that read's packs' entries.
	// It replaces none that it finds later, or two devices could each delete the other's. posted are its own.
	replaced, posted map[string]bool
	// unpacked are the tags of the entries that it has posted. One that met its tombstone never shows in the set.
	unpacked map[string]bool
	// withdraws says that its withdrawal is yet to be posted, and withdrew that it has been.
	withdraws, withdrew bool
	// epoch is the set's as the change begins, or the one that it begins by withdrawing.
	epoch uint64
	// leap is the lowest epoch in which it may post, since no lost record has a higher one.
	leap  uint64
	begun bool
}

// Update returns a change that adds some keys to the set with this label, and removes others.
func Update(label string, add, remove []posting.Key) *Change {
	return &Change{
		label: label, add: slices.Clone(add), remove: asSet(remove),
		unpacked: map[string]bool{}, replaced: map[string]bool{}, posted: map[string]bool{},
	}
}

// Renewing has an update post some of the keys that it adds even if the set has them. Another device's delete of their
// records may be pending, and only a record that it has not seen outlives that. Nor will one do that is pending here,
// since a removal may have been made after it.
func (c *Change) Renewing(keys []posting.Key) *Change {
	c.renew = asSet(keys)
	return c
}

// Over tells a change, before Next, that its read names a gap up to some date, or else the zero time. The lost records
// may return, and nobody knows their epochs. But no set is withdrawn once a second, so the date is above them all.
func (c *Change) Over(gap, now time.Time) {
	if !c.begun && !gap.IsZero() && c.label == posting.MutesLabel { // no other set is ever withdrawn
		c.leap = uint64(max(min(gap.Unix(), now.Add(farthestGap).Unix()), 0))
	}
}

func asSet(keys []posting.Key) map[posting.Key]bool {
	set := map[posting.Key]bool{}
	for _, key := range keys {
		set[key] = true
	}
	return set
}

// isEntryOf reports whether a record has just one key, which is among these.
func (r Record) isEntryOf(keys map[posting.Key]bool) bool {
	return len(r.Keys()) == 1 && keys[r.Keys()[0]]
}

// Withdraw returns a change that empties the set with this label, and voids what other devices have yet to send.
func Withdraw(label string) *Change { return &Change{label: label, withdraws: true} }

// Step is what a change writes next. The writes may be made in any order, and pending ones may land in any.
type Step struct {
	Posts []Record
	// Deletes are IDs.
	Deletes []string
	// Waits says that there is more to write once some pending records are saved.
	Waits bool
}

// Size returns the number of keys that the set will have after the change.
func (c *Change) Size(s Set) int {
	if c.withdraws || c.withdrew {
		return 0
	}
	keys := s.Keys()
	for _, key := range c.add {
		keys[key] = true
	}
	for key := range c.remove {
		delete(keys, key)
	}
	return len(keys)
}

// Posted takes in that a record is saved or pending, or has met its tombstone.
func (c *Change) Posted(r Record) {
	switch keys := r.Keys(); {
	case r.IsWithdrawal() && c.withdraws:
		c.withdraws, c.withdrew = false, true
	case r.IsUnpacked() && c.unpacked != nil:
		c.unpacked[r.tag()] = true
	case c.posted != nil:
		c.posted[r.ID] = true
		c.add = slices.DeleteFunc(c.add, func(key posting.Key) bool { return slices.Contains(keys, key) })
	}
}

// Next takes the set as it is now, with this device's pending writes.
func (c *Change) Next(s Set) (Step, error) {
	if c.withdraws || c.withdrew {
		return c.nextOfWithdrawal(s), nil
	}
	if slices.ContainsFunc(s, func(r Record) bool { return r.Pending && r.IsWithdrawal() }) {
		return Step{Waits: true}, nil // other devices could not withdraw an epoch that they cannot see
	}
	if !c.begun {
		c.begun, c.epoch = true, s.Epoch()
		c.findReplaced(s)
	}
	step := Step{Deletes: s.Void()}
	if s.Epoch() > c.epoch {
		if len(step.Deletes) == 0 {
			return step, ErrWithdrawn
		}
		return step, nil
	}
	c.removeFrom(s, &step)
	c.addTo(s, &step)
	c.dropReplaced(s, &step)
	return step, nil
}

func (c *Change) nextOfWithdrawal(s Set) Step {
	if !c.begun {
		c.begun, c.epoch = true, c.leap+1
		for _, r := range s {
			c.epoch = max(c.epoch, r.Epoch()+1)
		}
	}
	step := Step{Deletes: s.before(c.epoch)}
	if c.withdraws {
		step.Posts = []Record{newRecord(c.label, c.epoch, nil, WithdrawalLabel)}
	}
	return step
}

// Void returns the IDs of the records that a saved withdrawal has ended, unless they are being deleted.
func (s Set) Void() []string { return s.before(s.Epoch()) }

// before returns the IDs of the records of earlier epochs. The latest saved withdrawal stays until another is saved.
func (s Set) before(epoch uint64) (ids []string) {
	current := s.Epoch()
	for _, r := range s {
		if r.Epoch() < epoch && !r.Deleting && (!r.IsWithdrawal() || r.Epoch() < current) {
			ids = append(ids, r.ID)
		}
	}
	return ids
}

// removeFrom deletes a pack only once all of its entries are saved or deleted, so that no key is lost. It deletes an
// entry only once the pack is gone, or the pack would list a key that its unpacking then drops.
func (c *Change) removeFrom(s Set, step *Step) {
	isPending, isPacked := map[string]bool{}, map[string]bool{}
	var unwanted Set
	for _, r := range s {
		isPending[r.tag()] = r.Pending
		if r.Epoch() >= c.epoch && slices.ContainsFunc(r.Keys(), func(key posting.Key) bool { return c.remove[key] }) {
			unwanted = append(unwanted, r)
		}
	}
	for _, pack := range unwanted {
		for _, entry := range pack.unpack(c.label) {
			isPacked[entry.tag()] = true
		}
	}
	for _, r := range unwanted {
		switch isPack := len(r.Keys()) > 1; {
		case r.Deleting:
		case isPacked[r.tag()], isPack && r.Pending:
			step.Waits = true
		case !isPack || c.unpack(r, isPending, step):
			step.Deletes = append(step.Deletes, r.ID)
		}
	}
}

// unpack posts the entries that a pack still lacks, and reports whether it has them all.
func (c *Change) unpack(pack Record, isPending map[string]bool, step *Step) (done bool) {
	done = true
	for _, entry := range pack.unpack(c.label) {
		switch pending, shows := isPending[entry.tag()]; {
		case pending:
			step.Waits, done = true, false
		case !shows && !c.unpacked[entry.tag()]:
			step.Posts, done = append(step.Posts, entry), false
		}
	}
	return done
}

// addTo packs only what fills a pack, since a key in an entry is the cheaper to remove. It puts no key in a second
// pack, so renewals leave each in at most two records.
func (c *Change) addTo(s Set, step *Step) {
	epoch := max(c.epoch, c.leap)
	members, packed := map[posting.Key]bool{}, map[posting.Key]bool{}
	for _, r := range s {
		if r.Epoch() < epoch || r.Deleting {
			continue
		}
		for _, key := range r.Keys() {
			members[key] = true
			packed[key] = packed[key] || len(r.Keys()) > 1
		}
	}
	c.add = slices.DeleteFunc(c.add, func(key posting.Key) bool { return members[key] && !c.renew[key] })
	if len(c.add) == 0 || !c.announce(s, step) {
		return
	}
	var loose, single []posting.Key
	for _, key := range c.add {
		if packed[key] {
			single = append(single, key)
		} else {
			loose = append(loose, key)
		}
	}
	for ; len(loose) >= PackSize; loose = loose[PackSize:] {
		step.Posts = append(step.Posts, newRecord(c.label, epoch, loose[:PackSize]))
	}
	for entry := range slices.Chunk(slices.Concat(loose, single), 1) {
		step.Posts = append(step.Posts, newRecord(c.label, epoch, entry))
	}
}

// announce reports whether other devices can see the epoch in which the change posts keys, and else posts a record of
// it that has none. A withdrawal that is made once the gap has ended would not void those keys otherwise.
func (c *Change) announce(s Set, step *Step) (done bool) {
	has := func(pending bool) bool {
		return slices.ContainsFunc(s, func(r Record) bool {
			return r.Epoch() >= c.leap && len(r.Keys()) == 0 && !r.Deleting && r.Pending == pending
		})
	}
	switch {
	case c.leap <= c.epoch || has(false):
		return true
	case has(true):
		step.Waits = true
	default:
		step.Posts = append(step.Posts, newRecord(c.label, c.leap, nil))
	}
	return false
}

// findReplaced takes no pack. Another device may be unpacking it, and a later removal needs it to name those entries.
func (c *Change) findReplaced(s Set) {
	for _, r := range s {
		if r.Epoch() >= c.epoch {
			c.replaced[r.ID] = r.isEntryOf(c.renew)
			for _, entry := range r.unpack(c.label) {
				c.replaced[entry.tag()] = true
			}
		}
	}
}

// dropReplaced deletes an entry only once its key is in a saved record of this change, since a pending one can be
// cancelled. It does not wait for that.
func (c *Change) dropReplaced(s Set, step *Step) {
	var saved []posting.Key
	for _, r := range s {
		if c.posted[r.ID] && !r.Pending && !r.Deleting {
			saved = append(saved, r.Keys()...)
		}
	}
	renewed := asSet(saved)
	for _, r := range s {
		isOld := c.replaced[r.ID] || c.replaced[r.tag()]
		if isOld && !r.Pending && !r.Deleting && r.isEntryOf(renewed) {
			step.Deletes = append(step.Deletes, r.ID)
		}
	}
}
