package api

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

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

	// listed are the wanted keys that the list had when the last attempt ended.
	listed []posting.Key
	// made are the parts that it has posted, and deleted the IDs of those that it has deleted.
	made    []MuteListPart
	deleted []string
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
// It reads the list again after its writes, so of a publishing and another device's withdrawal one sees the other.
func (c *MuteListChange) Make(ctx context.Context, writer ListWriter) (MuteListReceipt, error) {
	parts, pending, err := c.read(ctx, writer)
	if err != nil {
		return MuteListReceipt{}, err
	}
	wanted, err := c.applyTo(parts)
	if err != nil {
		return MuteListReceipt{}, err
	}
	kept, stale, lacking := revise(parts, wanted)
	pending = pending || slices.ContainsFunc(kept, func(part MuteListPart) bool { return part.pending })
	for payload := range slices.Chunk(lacking, posting.MaxPayload) {
		made, err := writer.Publish(ctx, Draft{Labels: []string{MuteListLabel}, Payload: payload})
		if err != nil {
			return MuteListReceipt{}, err
		}
		part := partOf(made.ID, payload)
		c.made, c.listed = append(c.made, part), append(c.listed, part.Keys...)
		pending = pending || made.State == Pending
	}
	for writes := len(lacking)+len(stale) > 0; writes; writes = !c.Public && len(stale) > 0 {
		deleting, err := c.delete(ctx, writer, stale)
		if err != nil {
			return MuteListReceipt{}, err
		}
		pending = pending || deleting
		if stale, _, err = c.read(ctx, writer); err != nil && (!pending || !errors.Is(err, ErrUnavailable)) {
			return MuteListReceipt{}, err
		}
	}
	receipt := MuteListReceipt{Key: c.Key, Listed: len(wanted), State: Saved}
	if pending {
		receipt.State = Pending
	}
	return receipt, nil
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
	for _, part := range c.made {
		if part.isAmong(parts) {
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
	has := keysOf(parts)
	if slices.ContainsFunc(c.listed, func(key posting.Key) bool { return !has[key] }) {
		return nil, false, c.stop(ctx, writer, parts)
	}
	return parts, deleting, nil
}

// stop takes back what has come too late for a withdrawal. Beside other parts, its own may be needed by another
// publishing, and a withdrawal has yet to read the list again.
func (c *MuteListChange) stop(ctx context.Context, writer ListWriter, left []MuteListPart) (err error) {
	if !slices.ContainsFunc(left, func(part MuteListPart) bool { return !part.isAmong(c.made) }) {
		_, err = c.delete(ctx, writer, left)
	}
	return cmp.Or(err, Errorf(ErrConflict, "keys have been taken off the list since this change began, so it has stopped"))
}

func (p MuteListPart) isAmong(parts []MuteListPart) bool {
	return slices.ContainsFunc(parts, func(other MuteListPart) bool { return other.ID == p.ID })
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
			part.pending = true
			parts = append(parts, part)
		case ofList:
			deleting = true
		}
	}
	return parts, deleting, err
}

// revise returns the parts that stay, those that must go, and the bytes of the keys that new ones must hold.
// A part with room takes in new keys by being replaced, so that a list never has many more parts than it needs.
func revise(parts []MuteListPart, wanted map[posting.Key]bool) (kept, stale []MuteListPart, lacking []byte) {
	unlisted := maps.Clone(wanted)
	slices.SortStableFunc(parts, func(a, b MuteListPart) int { return len(b.Keys) - len(a.Keys) })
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
	// A peer deletes no saved part while another is pending.
	stale = slices.Concat(withPending(stale, true), withPending(stale, false))
	for key := range unlisted {
		lacking = append(lacking, key[:]...)
	}
	return kept, stale, lacking
}
