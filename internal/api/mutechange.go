package api

import (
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
}

// ListWriter is as much of a Peer as a change needs. Its default identity is the list's.
type ListWriter interface {
	Search(ctx context.Context, request Request) (Answer[Post], error)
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
func (c *MuteListChange) Make(ctx context.Context, writer ListWriter) (MuteListReceipt, error) {
	parts, pending, err := ownParts(ctx, writer, c.Key)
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
		c.listed = append(c.listed, partOf(made.ID, payload).Keys...)
		pending = pending || made.State == Pending
	}
	for _, part := range stale {
		state, err := writer.Delete(ctx, part.ID, "")
		if err != nil && !errors.Is(err, ErrNotFound) {
			return MuteListReceipt{}, err
		}
		pending = pending || state == Pending
	}
	receipt := MuteListReceipt{Key: c.Key, Listed: len(wanted), State: Saved}
	if pending {
		receipt.State = Pending
	}
	return receipt, nil
}

// applyTo returns the keys that a list is to have, and notes those that it has already.
func (c *MuteListChange) applyTo(parts []MuteListPart) (map[posting.Key]bool, error) {
	wanted := map[posting.Key]bool{}
	if !c.Public {
		return wanted, nil
	}
	for _, part := range parts {
		for _, key := range part.Keys {
			wanted[key] = true
		}
	}
	if slices.ContainsFunc(c.listed, func(key posting.Key) bool { return !wanted[key] }) {
		return nil, Errorf(ErrConflict, "keys have been taken off the list since this change began, so it has stopped")
	}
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
		switch ofList := len(parts) < shown || write.Key == key && isPart(write.Text, write.Labels); {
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
	for key := range unlisted {
		lacking = append(lacking, key[:]...)
	}
	return kept, stale, lacking
}
