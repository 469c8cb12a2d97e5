package account

import (
	"bytes"
	"maps"
	"slices"

	"github.com/murmur-search/murmur/internal/posting"
)

// keySet is sorted, and never changed in place.
type keySet []posting.Key

func compareKeys(a, b posting.Key) int { return bytes.Compare(a[:], b[:]) }

func setOf(lists ...keySet) keySet {
	all := slices.Concat(lists...)
	slices.SortFunc(all, compareKeys)
	return slices.Compact(all)
}

func (s keySet) has(key posting.Key) bool {
	_, found := slices.BinarySearchFunc(s, key, compareKeys)
	return found
}

func (s keySet) with(key posting.Key, member bool) keySet {
	switch i, found := slices.BinarySearchFunc(s, key, compareKeys); {
	case member && !found:
		return slices.Concat(s[:i], keySet{key}, s[i:])
	case found && !member:
		return slices.Concat(s[:i], s[i+1:])
	}
	return s
}

// mutes are one identity's.
type mutes struct {
	Muted keySet `cbor:"1,keyasint,omitempty"`
	// Follows are the publishers of its lists, and Spared the keys on those that it has unmuted.
	Follows keySet `cbor:"2,keyasint,omitempty"`
	Spared  keySet `cbor:"3,keyasint,omitempty"`
}

// muteBook holds the mutes of all who use a peer. The zero key owns those of a default identity that is yet to be made.
type muteBook struct {
	ByOwner map[posting.Key]mutes `cbor:"1,keyasint"`
	// Lists has what each followed publisher had listed when it was last read.
	Lists map[posting.Key]keySet `cbor:"2,keyasint"`
}

func newMuteBook() *muteBook {
	return &muteBook{ByOwner: map[posting.Key]mutes{}, Lists: map[posting.Key]keySet{}}
}

func (b *muteBook) clone() *muteBook {
	return &muteBook{ByOwner: maps.Clone(b.ByOwner), Lists: maps.Clone(b.Lists)}
}

func (b *muteBook) hides(owner, key posting.Key) bool {
	return b.ByOwner[owner].Muted.has(key) || b.lists(owner, key) && b.heeds(owner, key)
}

// lists reports whether a key is on any list that an owner follows.
func (b *muteBook) lists(owner, key posting.Key) bool {
	return slices.ContainsFunc(b.ByOwner[owner].Follows, func(by posting.Key) bool { return b.Lists[by].has(key) })
}

// heeds reports whether a list may hide a key. None hides its follower's own posts.
func (b *muteBook) heeds(owner, key posting.Key) bool {
	return key != owner && !b.ByOwner[owner].Spared.has(key)
}

func (b *muteBook) setMuted(owner, key posting.Key, muted bool) {
	m := b.ByOwner[owner]
	m.Muted, m.Spared = m.Muted.with(key, muted), m.Spared.with(key, !muted && b.lists(owner, key))
	b.ByOwner[owner] = m
}

func (b *muteBook) setFollowed(owner, publisher posting.Key, followed bool) {
	m := b.ByOwner[owner]
	m.Follows = m.Follows.with(publisher, followed)
	b.ByOwner[owner] = m
}

// handOn gives a default identity what was muted before it was made.
func (b *muteBook) handOn(owner posting.Key) {
	early, own := b.ByOwner[posting.Key{}], b.ByOwner[owner]
	delete(b.ByOwner, posting.Key{})
	b.ByOwner[owner] = mutes{
		Muted:   setOf(early.Muted, own.Muted),
		Follows: setOf(early.Follows, own.Follows),
		Spared:  setOf(early.Spared, own.Spared),
	}
}

// tidy drops the lists that nobody follows, and the owners who have nothing.
func (b *muteBook) tidy() {
	var followed keySet
	for owner, m := range b.ByOwner {
		if followed = setOf(followed, m.Follows); len(m.Muted)+len(m.Follows) == 0 {
			delete(b.ByOwner, owner)
		}
	}
	maps.DeleteFunc(b.Lists, func(publisher posting.Key, _ keySet) bool { return !followed.has(publisher) })
}
