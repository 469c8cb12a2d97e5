package account

import (
	"bytes"
	"maps"
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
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

func (s keySet) without(others keySet) keySet { return slices.DeleteFunc(slices.Clone(s), others.has) }

func (s keySet) within(others keySet) keySet { return s.without(s.without(others)) }

func (s keySet) inHex() []string {
	keys := make([]string, len(s))
	for i, key := range s {
		keys[i] = key.String()
	}
	return keys
}

// mutes are one identity's.
type mutes struct {
	Muted keySet `cbor:"1,keyasint,omitempty"`
	// Follows are the publishers of its lists, and Spared the keys that it has unmuted.
	Follows keySet `cbor:"2,keyasint,omitempty"`
	Spared  keySet `cbor:"3,keyasint,omitempty"`
	// Delisted are those of Spared that a change has kept off its list. Another device may list them again.
	Delisted keySet `cbor:"4,keyasint,omitempty"`
	// Fresh are those of Muted that this peer has not posted since they were muted. A publishing renews them.
	Fresh keySet `cbor:"5,keyasint,omitempty"`
}

// muteBook holds the mutes of all who use a peer. The zero key owns those of a default identity that is yet to be made.
type muteBook struct {
	ByOwner map[posting.Key]mutes `cbor:"1,keyasint"`
	// Lists has what each followed publisher had listed when it was last read.
	Lists map[posting.Key]keySet `cbor:"2,keyasint"`
	// unstored says that the store still has some identity's mutes under another key than its own.
	unstored bool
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
	m.Muted, m.Spared = m.Muted.with(key, muted), m.Spared.with(key, !muted)
	m.Fresh = m.Fresh.with(key, muted)
	if len(m.Spared) > maxMuted { // an unmute is never refused, so those that overrule no list make room
		idle := func(old posting.Key) bool { return old != key && !b.lists(owner, old) }
		m.Spared = slices.DeleteFunc(slices.Clone(m.Spared), idle)
	}
	m.Delisted = m.Delisted.with(key, false).within(m.Spared)
	b.ByOwner[owner] = m
}

func (b *muteBook) setDelisted(owner posting.Key, keys keySet) {
	m := b.ByOwner[owner]
	m.Delisted = setOf(m.Delisted, keys).within(m.Spared)
	b.ByOwner[owner] = m
}

func (b *muteBook) forgetDelisted(owner posting.Key) {
	m := b.ByOwner[owner]
	m.Delisted = nil
	b.ByOwner[owner] = m
}

func (b *muteBook) setFresh(owner posting.Key, keys keySet, fresh bool) {
	m := b.ByOwner[owner]
	if m.Fresh = m.Fresh.without(keys); fresh {
		m.Fresh = setOf(m.Fresh, keys.within(m.Muted))
	}
	b.ByOwner[owner] = m
}

func (b *muteBook) setFollowed(owner, publisher posting.Key, followed bool) {
	m := b.ByOwner[owner]
	m.Follows = m.Follows.with(publisher, followed)
	b.ByOwner[owner] = m
}

// handOn gives an identity the mutes that were kept for it under another key.
func (b *muteBook) handOn(from, owner posting.Key) {
	early, own := b.ByOwner[from], b.ByOwner[owner]
	delete(b.ByOwner, from)
	b.ByOwner[owner] = mutes{
		Muted:    setOf(early.Muted, own.Muted),
		Follows:  setOf(early.Follows, own.Follows),
		Spared:   setOf(early.Spared, own.Spared),
		Fresh:    setOf(early.Fresh, own.Fresh),
		Delisted: own.Delisted.without(early.Spared),
	}
}

// tidy drops the lists that nobody follows, and the owners who have nothing.
func (b *muteBook) tidy() {
	var followed keySet
	for owner, m := range b.ByOwner {
		if followed = setOf(followed, m.Follows); len(m.Muted)+len(m.Follows)+len(m.Spared) == 0 {
			delete(b.ByOwner, owner)
		}
	}
	maps.DeleteFunc(b.Lists, func(publisher posting.Key, _ keySet) bool { return !followed.has(publisher) })
}
