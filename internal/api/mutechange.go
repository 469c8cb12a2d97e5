package api

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/posting"
)

// MuteListChange is one publishing or withdrawal of the list of Key. A peer lets only an identity's latest write.
type MuteListChange struct {
	ID     string `json:"id"`
	Key    string `json:"key"`
	Public bool   `json:"public"`
	// Muted go on the list, and Unmuted come off. Its other keys stay, unless it is withdrawn.
	Muted   []string `json:"muted,omitempty"`
	Unmuted []string `json:"unmuted,omitempty"`

	// listed are the wanted keys that the list had when it was last read.
	listed []posting.Key
	// made are the parts that it has posted, and deleted the IDs of those that it has deleted.
	made    []MuteListPart
	deleted []string
	// unchecked are the parts that it has posted since that read, and replaced those that they copy keys from.
	unchecked, replaced []MuteListPart
}

// ListWriter is as much of a Peer as a change needs. Its default identity is the list's.
type ListWriter interface {
	Search(ctx context.Context, request Request) (Answer[Post], error)
	Post(ctx context.Context, id string) (Answer[Post], error)
	Pending(ctx context.Context) ([]PendingWrite, error)
	Publish(ctx context.Context, draft Draft) (Receipt, error)
	Delete(ctx context.Context, id, as string) (State, error)
}

// PublishMutesBy is PublishMutes, made of the other methods.
func PublishMutesBy(ctx context.Context, peer Muting, as string, public bool) (MuteListReceipt, error) {
	change, err := peer.BeginMuteListChange(ctx, as, public)
	if err != nil {
		return MuteListReceipt{}, err
	}
	return peer.MakeMuteListChange(ctx, change)
}

// Make adds parts before it deletes any, so that followers never lack a key that stays.
// It reads the list again after its posts and after its deletes. So if one device copies a key that another takes off,
// the first finds the old part gone, or the second finds the copy.
func (c *MuteListChange) Make(ctx context.Context, writer ListWriter) (MuteListReceipt, error) {
	parts, pending, err := c.read(ctx, writer)
	if err != nil {
		return MuteListReceipt{}, err
	}
	receipt := MuteListReceipt{Key: c.Key, State: Saved}
	for again := true; again; again = !c.Public && len(parts) > 0 {
		wanted, err := c.applyTo(parts)
		if err != nil {
			return MuteListReceipt{}, err
		}
		receipt.Listed = len(wanted)
		if parts, pending, err = c.rewrite(ctx, writer, parts, wanted, pending); err != nil {
			return MuteListReceipt{}, err
		}
		if slices.ContainsFunc(parts, c.unmutesAnyOf) { // two that went on could undo each other for ever
			return MuteListReceipt{}, Errorf(ErrConflict, "another device has listed an unmuted key meanwhile; publish again")
		}
	}
	if pending {
		receipt.State = Pending
	}
	return receipt, nil
}

// FinishWithdrawal deletes the parts from before a withdrawal, whose own deletes may be pending on another device.
// A publishing must neither copy their keys nor rely on them.
func (c *MuteListChange) FinishWithdrawal(ctx context.Context, writer ListWriter, at time.Time) error {
	parts, _, err := c.read(ctx, writer)
	if err != nil {
		return err
	}
	_, err = c.delete(ctx, writer, slices.DeleteFunc(notAmong(parts, c.made), func(part MuteListPart) bool {
		id, _ := posting.ParseID(part.ID) // the peer wrote it
		return id.Time().After(at) && !part.withdrawn
	}))
	return err
}

func (c *MuteListChange) unmutesAnyOf(part MuteListPart) bool {
	return slices.ContainsFunc(part.Keys, func(key posting.Key) bool { return slices.Contains(c.Unmuted, key.String()) })
}

// rewrite gives a list the wanted keys. It returns what it reads after any deletes, and whether a write is pending.
func (c *MuteListChange) rewrite(
	ctx context.Context, writer ListWriter, parts []MuteListPart, wanted map[posting.Key]bool, pending bool,
) ([]MuteListPart, bool, error) {
	readAgain := func() ([]MuteListPart, error) {
		found, _, err := c.read(ctx, writer)
		if pending && errors.Is(err, ErrUnavailable) {
			c.keepUnchecked()
			return nil, nil
		}
		return found, err
	}
	kept, stale, lacking := revise(parts, c.made, wanted)
	c.replaced = stale
	posts, refusal := c.post(ctx, writer, lacking)
	if refusal != nil && !errors.As(refusal, new(*RateLimitError)) {
		return nil, false, refusal
	}
	pending = pending || posts || len(withPending(kept, true)) > 0
	// If the rate has stopped it, the parts that are copied whole go all the same, or a repeat would copy them again.
	has := keysOf(slices.Concat(kept, c.unchecked))
	stale = slices.DeleteFunc(slices.Clone(stale), func(part MuteListPart) bool {
		return slices.ContainsFunc(part.Keys, func(key posting.Key) bool { return wanted[key] && !has[key] })
	})
	if len(c.unchecked) > 0 {
		if _, err := readAgain(); err != nil {
			return nil, false, err
		}
	}
	deletes, err := c.delete(ctx, writer, stale)
	pending = pending || deletes
	if err = cmp.Or(err, refusal); err != nil || len(stale) == 0 {
		return nil, pending, err
	}
	parts, err = readAgain()
	return parts, pending, err
}

func (c *MuteListChange) post(ctx context.Context, writer ListWriter, keys []byte) (pending bool, _ error) {
	for payload := range slices.Chunk(keys, posting.MaxPayload) {
		made, err := writer.Publish(ctx, Draft{Labels: []string{MuteListLabel}, Payload: payload})
		if err != nil {
			return pending, err
		}
		part := partOf(made.ID, payload)
		c.made, c.unchecked = append(c.made, part), append(c.unchecked, part)
		pending = pending || made.State == Pending
	}
	return pending, nil
}

func (c *MuteListChange) delete(ctx context.Context, writer ListWriter, parts []MuteListPart) (pending bool, _ error) {
	for _, part := range parts {
		state, err := writer.Delete(ctx, part.ID, "")
		if err != nil && !errors.Is(err, ErrNotFound) {
			return false, err
		}
		c.deleted, pending = append(c.deleted, part.ID), pending || state == Pending
	}
	return pending, nil
}

// read is ownParts with the change's own writes, which a search need not show yet. It fails if keys have left the list.
func (c *MuteListChange) read(ctx context.Context, writer ListWriter) (parts []MuteListPart, deleting bool, err error) {
	if parts, deleting, err = ownParts(ctx, writer, c.Key); err != nil {
		return nil, false, err
	}
	for _, part := range slices.Concat(c.made, c.replaced) {
		if part.isAmong(parts) || slices.Contains(c.deleted, part.ID) {
			continue
		}
		found, err := writer.Post(ctx, part.ID)
		if len(found.Results) > 0 {
			parts = append(parts, part)
		} else if err != nil || found.Partial {
			return nil, false, cmp.Or(err, errListUnread)
		}
	}
	parts = slices.DeleteFunc(parts, func(part MuteListPart) bool { return slices.Contains(c.deleted, part.ID) })
	// A copy does not show that its keys have stayed.
	gone := missingFrom(notAmong(parts, c.unchecked), slices.Values(c.listed))
	if len(gone)+len(missingFrom(parts, maps.Keys(keysOf(c.unchecked)))) > 0 {
		return nil, false, c.stop(ctx, writer, parts, gone)
	}
	c.keepUnchecked()
	return parts, deleting, nil
}

func (c *MuteListChange) keepUnchecked() {
	c.listed = slices.AppendSeq(c.listed, maps.Keys(keysOf(c.unchecked)))
	c.unchecked, c.replaced = nil, nil
}

// stop takes back what has come too late for a withdrawal, and its copies of keys that are gone. Beside other parts,
// the rest may be needed by another publishing, and a withdrawal has yet to read the list again.
func (c *MuteListChange) stop(
	ctx context.Context, writer ListWriter, left []MuteListPart, gone map[posting.Key]bool,
) error {
	if len(notAmong(left, c.unchecked)) > 0 {
		left = slices.DeleteFunc(left, func(part MuteListPart) bool { return !part.hasAnyOf(gone) })
	}
	_, err := c.delete(ctx, writer, left)
	return cmp.Or(err, Errorf(ErrConflict, "keys have been taken off the list since this change began, so it has stopped"))
}

func (p MuteListPart) isAmong(parts []MuteListPart) bool {
	return slices.ContainsFunc(parts, func(other MuteListPart) bool { return other.ID == p.ID })
}

func (p MuteListPart) compareDate(other MuteListPart) int {
	a, _ := posting.ParseID(p.ID) // the peer wrote them
	b, _ := posting.ParseID(other.ID)
	return a.Compare(b)
}

func (p MuteListPart) hasAnyOf(keys map[posting.Key]bool) bool {
	return slices.ContainsFunc(p.Keys, func(key posting.Key) bool { return keys[key] })
}

func (p MuteListPart) overlapsIn(parts []MuteListPart) []MuteListPart {
	keys := keysOf([]MuteListPart{p})
	return slices.DeleteFunc(slices.Clone(parts), func(part MuteListPart) bool { return !part.hasAnyOf(keys) })
}

func notAmong(parts, others []MuteListPart) []MuteListPart {
	return slices.DeleteFunc(slices.Clone(parts), func(part MuteListPart) bool { return part.isAmong(others) })
}

func missingFrom(parts []MuteListPart, keys iter.Seq[posting.Key]) map[posting.Key]bool {
	has, missing := keysOf(parts), map[posting.Key]bool{}
	for key := range keys {
		if !has[key] {
			missing[key] = true
		}
	}
	return missing
}

func withPending(parts []MuteListPart, pending bool) []MuteListPart {
	return slices.DeleteFunc(slices.Clone(parts), func(part MuteListPart) bool { return part.pending != pending })
}

func keysOf(parts []MuteListPart) map[posting.Key]bool {
	keys := map[posting.Key]bool{}
	for _, part := range parts {
		for _, key := range part.Keys {
			keys[key] = true
		}
	}
	return keys
}

// applyTo returns the keys that a list is to have, and notes those that it has already.
func (c *MuteListChange) applyTo(parts []MuteListPart) (map[posting.Key]bool, error) {
	if !c.Public {
		return map[posting.Key]bool{}, nil
	}
	wanted := keysOf(parts)
	for _, hexKey := range c.Unmuted {
		key, _ := posting.ParseKey(hexKey) // the peer wrote it
		delete(wanted, key)
	}
	c.listed = slices.Collect(maps.Keys(wanted))
	for _, hexKey := range c.Muted {
		key, _ := posting.ParseKey(hexKey)
		wanted[key] = true
	}
	switch {
	case len(wanted) == 0:
		return nil, Errorf(ErrInvalid, "the identity has muted nobody on this peer. To end its list, withdraw that")
	case len(wanted) > MaxListedMutes:
		return nil, Errorf(ErrInvalid, "a list holds at most %d keys, and %d are muted", MaxListedMutes, len(wanted))
	}
	return wanted, nil
}

// ownParts returns a list as it will be once this peer's pending writes are saved, and whether any deletes a part.
func ownParts(ctx context.Context, writer ListWriter, key string) (parts []MuteListPart, deleting bool, err error) {
	writes, err := writer.Pending(ctx) // first, since a post leaves the outbox for the network
	if err != nil {
		return nil, false, err
	}
	parts, err = readParts(ctx, writer.Search, key, math.MaxInt)
	for _, write := range writes {
		id, shown := strings.TrimSuffix(write.ID, RestoredSuffix), len(parts)
		parts = slices.DeleteFunc(parts, func(part MuteListPart) bool { return part.ID == id })
		switch ofList := len(parts) < shown || write.Key == key && IsMuteListPart(write.Text, write.Labels); {
		case ofList && write.Kind == PostWrite:
			part := partOf(id, write.Payload)
			part.pending, part.withdrawn = true, write.Held == ByPurge
			parts = append(parts, part)
		case ofList:
			deleting = true
		}
	}
	return parts, deleting, err
}

// revise returns the parts that stay, those that must go, and the bytes of the keys that new ones must hold.
// A part with room takes in new keys by being replaced, so that a list never has many more parts than it needs.
func revise(parts, own []MuteListPart, wanted map[posting.Key]bool) (kept, stale []MuteListPart, lacking []byte) {
	unlisted := maps.Clone(wanted)
	slices.SortFunc(parts, func(a, b MuteListPart) int { // so that of two equal parts all devices keep the same
		return cmp.Or(len(b.Keys)-len(a.Keys), b.compareDate(a))
	})
	for _, part := range parts {
		needed := len(part.Keys) == keysPerPart || len(part.Keys) > 0 && len(part.Keys) == len(unlisted)
		if !needed || slices.ContainsFunc(part.Keys, func(key posting.Key) bool { return !unlisted[key] }) {
			stale = append(stale, part)
			continue
		}
		kept = append(kept, part)
		for _, key := range part.Keys {
			delete(unlisted, key)
		}
	}
	// Another change takes its copy back if it finds the old part gone, so that copy is replaced too. An own part
	// stands in only for older ones, or two changes could each delete the part that the other keeps.
	copies := slices.DeleteFunc(slices.Clone(kept), func(part MuteListPart) bool {
		return !slices.ContainsFunc(part.overlapsIn(stale), func(old MuteListPart) bool {
			return !part.isAmong(own) || old.compareDate(part) > 0
		})
	})
	kept, stale = notAmong(kept, copies), append(stale, copies...)
	// A peer deletes no saved part while another is pending.
	stale = slices.Concat(withPending(stale, true), withPending(stale, false))
	return kept, stale, inOrderOf(freeingOrder(copies, stale), missingFrom(kept, maps.Keys(wanted)))
}

// freeingOrder puts parts that share keys first and together, so that a change which the rate stops leaves fewer such.
func freeingOrder(copies, stale []MuteListPart) (order []MuteListPart) {
	for _, part := range copies {
		order = append(append(order, part), part.overlapsIn(stale)...)
	}
	return append(order, stale...)
}

// inOrderOf uses up a set of keys for their bytes. Those of the parts come first.
func inOrderOf(parts []MuteListPart, keys map[posting.Key]bool) (ordered []byte) {
	for _, part := range parts {
		for _, key := range part.Keys {
			if keys[key] {
				ordered = append(ordered, key[:]...)
				delete(keys, key)
			}
		}
	}
	for key := range keys {
		ordered = append(ordered, key[:]...)
	}
	return ordered
}
