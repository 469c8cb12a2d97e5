package api

import (
	"cmp"
	"encoding/hex"
	"maps"
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
)

// This file is pure. It says what a change of a list writes next, and mutechange.go writes it.
//
// A batch is the keys that one part has put on a list. Only a device that has muted them all may begin one. Any device
// may take keys off it, with a copy that names the batch. A batch has the keys that all of its parts have, and none
// after a later withdrawal. So copies that cross can only take more keys off, in whichever order they come.

// batchPrefix begins the label by which a copy names its batch.
const batchPrefix = "has:of-"

// batchOf names a batch by the date and hash of its first part, so that names are in the order of dates.
func batchOf(first posting.ID) string {
	return batchPrefix + hex.EncodeToString(slices.Concat(first[:8], first[24:]))
}

type keySet map[posting.Key]bool

func (s keySet) has(key posting.Key) bool   { return s[key] }
func (s keySet) lacks(key posting.Key) bool { return !s[key] }

func (s keySet) add(keys []posting.Key) keySet {
	for _, key := range keys {
		s[key] = true
	}
	return s
}

func without[T any](all []T, unwanted func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), unwanted)
}

// batch is one as a change finds it.
type batch struct {
	name string
	// parts are those that stand, and leaving those whose deletes are pending on this peer.
	parts, leaving []MuteListPart
	// keys are those that it is to keep.
	keys      []posting.Key
	withdrawn bool
}

// batchesOf returns the fullest first, and of those the newest, so that all devices keep the same of two equal ones.
func batchesOf(parts []MuteListPart, unmuted keySet) []*batch {
	named := map[string]*batch{}
	for _, part := range parts {
		b := cmp.Or(named[part.batch], &batch{name: part.batch})
		named[b.name] = b
		b.add(part, unmuted)
	}
	return slices.SortedFunc(maps.Values(named), func(a, b *batch) int {
		return cmp.Or(len(b.keys)-len(a.keys), cmp.Compare(b.name, a.name))
	})
}

func (b *batch) add(part MuteListPart, unmuted keySet) {
	switch {
	case part.leaving:
		b.leaving = append(b.leaving, part)
	case len(b.parts) == 0:
		b.parts, b.keys = append(b.parts, part), without(part.Keys, unmuted.has)
	default:
		b.parts, b.keys = append(b.parts, part), without(b.keys, keySet{}.add(part.Keys).lacks)
	}
	if b.withdrawn = b.withdrawn || part.void; b.withdrawn {
		b.keys = nil
	}
}

func keysOf(batches []*batch) keySet {
	keys := keySet{}
	for _, b := range batches {
		keys.add(b.keys)
	}
	return keys
}

// needsCopy reports whether another device could copy a key that the batch is not to keep.
func (b *batch) needsCopy(unmuted keySet) bool {
	shown, unwanted := b.parts, keySet{}.add(b.keys).lacks
	if len(shown) == 0 {
		shown, unwanted = b.leaving, unmuted.has
	}
	return slices.ContainsFunc(shown, func(part MuteListPart) bool { return slices.ContainsFunc(part.Keys, unwanted) })
}

func (b *batch) isSettled() bool {
	return len(b.leaving) == 0 && !slices.ContainsFunc(b.parts, MuteListPart.isPending)
}

// revision is one step of a change: a part to post, if any, and then the parts to delete.
type revision struct {
	post     *MuteListPart
	outdated []MuteListPart
}

// copied replaces all of a batch's parts, even if one has the right keys: two devices that each relied on the other's
// copy would delete both. A copy with no keys tells those that cross it that none are left.
func (b *batch) copied() revision {
	if len(b.parts) != 1 || !b.parts[0].pending || b.parts[0].isCopy {
		return revision{&MuteListPart{Keys: b.keys, batch: b.name, isCopy: true}, b.parts}
	} else if len(b.keys) == 0 {
		return revision{outdated: b.parts}
	}
	return revision{&MuteListPart{Keys: b.keys}, b.parts} // this device began it, and the network may never have it
}

// revise returns the steps that put some keys on a list and take others off. Those that take keys off come first.
func revise(batches []*batch, muted []posting.Key, unmuted keySet) (steps []revision) {
	var steady []*batch
	for _, b := range batches {
		switch {
		case b.withdrawn:
			if len(b.parts) > 0 {
				steps = slices.Insert(steps, 0, revision{outdated: b.parts})
			}
		case b.needsCopy(unmuted):
			steps = append(steps, b.copied())
		case b.isSettled():
			steady = append(steady, b)
		}
	}
	if lacking := without(muted, keysOf(batches).has); len(lacking) > 0 {
		steps = append(steps, pack(steady, keySet{}.add(muted), lacking)...)
	}
	return steps
}

// pack posts new keys, with the batches that have room and that this device could have begun. So a list does not get
// many more parts than it needs. Each of those goes as soon as its keys are posted, since the rate may stop the rest.
func pack(batches []*batch, muted keySet, lacking []posting.Key) []revision {
	steps, placed := []revision{{}}, keySet{}
	place := func(keys []posting.Key) {
		for _, key := range keys {
			if last := steps[len(steps)-1].post; last == nil || len(last.Keys) == keysPerPart {
				steps = append(steps, revision{post: &MuteListPart{}})
			}
			last := steps[len(steps)-1].post
			last.Keys, placed[key] = append(last.Keys, key), true
		}
	}
	for _, b := range batches {
		switch keys := without(b.keys, placed.has); {
		case len(b.keys) == keysPerPart && len(keys) > 0:
			placed.add(keys)
		case !slices.ContainsFunc(keys, muted.lacks):
			place(keys)
			last := &steps[len(steps)-1]
			last.outdated = append(last.outdated, b.parts...)
		}
	}
	place(lacking)
	return steps
}
