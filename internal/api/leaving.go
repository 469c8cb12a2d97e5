package api

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// MaxImportName bounds the bytes of Draft.Import.
const MaxImportName = 128

// PurgeSettles is how long a purge of all waits for the latest posts of other devices to show.
const PurgeSettles = 10 * time.Second

// CheckImportName says why a name cannot be an import's, or returns nil.
func CheckImportName(name string) error {
	if len(name) > MaxImportName || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return Errorf(ErrInvalid, "an import's name is one line of at most %d bytes", MaxImportName)
	}
	return nil
}

// Import is the posts that were published on this peer under one name.
type Import struct {
	Name  string `json:"name"`
	As    string `json:"as"`
	Key   string `json:"key"`
	Posts int    `json:"posts"`
}

// Purge asks for many posts of one identity to be deleted. Exactly one of All and Import is set.
type Purge struct {
	All    bool   `json:"all,omitempty"`
	Import string `json:"import,omitempty"`
	// Until, if set, spares the posts dated then or later. Otherwise it is now.
	Until time.Time `json:"until,omitzero"`
	As    string    `json:"as,omitempty"`
	// Leave, with All, spares no post, and refuses the identity's new ones until that is removed or the purge is cancelled.
	Leave bool `json:"leave,omitempty"`
}

// PurgeReceipt says how far a Purge has got.
type PurgeReceipt struct {
	// State is Saved once every post is deleted, and Pending until then.
	State State `json:"state"`
	// Deleted counts the posts since the purge began, and no record of a list.
	Deleted int `json:"deleted"`
	// Spared counts the posts of an import that stay, because another import on this peer has them too.
	Spared int `json:"spared,omitempty"`
	// Question, if set, is the id of the pending write that waits for the member to Confirm or Cancel it.
	Question string `json:"question,omitempty"`
	// Until makes a repeat of the request spare the posts that were made since.
	Until time.Time `json:"until"`
}

// Check says why a purge is not a valid request, or returns nil.
func (p Purge) Check() error {
	if p.All == (p.Import != "") {
		return Errorf(ErrInvalid, "say which posts to delete: all, or those of one import")
	}
	if p.Leave && !p.All {
		return Errorf(ErrInvalid, "an identity that leaves deletes all of its posts")
	}
	return CheckImportName(p.Import)
}

func (s *signing) RemoveIdentity(context.Context, string) error { return errOwnKey }

func (s *signing) RemoveProfile(ctx context.Context, as string) (ProfileReceipt, error) {
	return s.ChangeProfile(ctx, ProfileChange{Remove: true, As: as})
}

// DeletePosts also deletes the posts that a purge leaves to the key's own word: those that are pending, or dated ahead.
// It returns once the purge is saved, or one of those deletes has to wait.
func (s *signing) DeletePosts(ctx context.Context, purge Purge) (PurgeReceipt, error) {
	if err := purge.Check(); err != nil {
		return PurgeReceipt{}, err
	}
	// What is there at the start is older than the purge, even if its date is a little ahead. Once the purge is saved
	// the holders hide the rest, and only a delete of each post tells when it has left its terms.
	states := map[string]State{}
	plan, err := s.planPurge(ctx, purge.Until, true)
	if err != nil {
		return PurgeReceipt{}, err
	}
	prepared, err := s.Prepare(ctx, Write{Key: s.key, Purge: &purge})
	if err != nil {
		return PurgeReceipt{}, err
	}
	begun, err := s.signAndSubmit(ctx, prepared)
	if err != nil {
		return PurgeReceipt{}, err
	}
	settled := time.After(PurgeSettles)
	if err = s.deleteEach(ctx, slices.Concat(plan.Posts, plan.Lists), states); err == nil {
		select {
		case <-settled:
			err = s.awaitPending(ctx, states)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	receipt := PurgeReceipt{State: Saved, Until: begun.Until}
	for _, id := range plan.Posts {
		if states[id] == Saved {
			receipt.Deleted++
		}
	}
	waits := slices.ContainsFunc(slices.Collect(maps.Values(states)), func(state State) bool { return state != Saved })
	for err == nil && !waits && begun.State == Pending {
		begun, err = s.signAndSubmit(ctx, prepared)
	}
	if err != nil || waits {
		receipt.State = Pending
	}
	return receipt, err
}

// awaitPending asks again for the deletes that were pending. It begins no other, since a date cannot tell a post that
// has been backdated after the purge. The peer and the holders take the rest.
func (s *signing) awaitPending(ctx context.Context, states map[string]State) error {
	pending, err := s.Pending(ctx)
	if err != nil {
		return err
	}
	var ids []string
	for _, write := range s.unsaved(pending, time.Time{}) {
		if states[write.ID] != "" {
			ids = append(ids, write.ID)
		}
	}
	for id := range states {
		if !slices.Contains(ids, id) {
			states[id] = Saved // it has left the outbox
		}
	}
	return s.deleteEach(ctx, ids, states)
}

func (s *signing) deleteEach(ctx context.Context, ids []string, states map[string]State) error {
	for _, id := range ids {
		if states[id] == Saved {
			continue
		}
		state, err := s.Delete(ctx, id, "")
		if err == nil {
			states[id] = state
		} else if !errors.Is(err, ErrNotFound) { // or the cutoff has stopped it meanwhile
			return err
		}
	}
	return nil
}
