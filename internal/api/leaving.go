package api

import (
	"context"
	"slices"
	"time"
)

// MaxImportName bounds the bytes of Draft.Import.
const MaxImportName = 128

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
}

// PurgeReceipt says how far a Purge has got.
type PurgeReceipt struct {
	// State is Saved once every post is deleted, and Pending until then.
	State State `json:"state"`
	// Deleted counts the posts since the purge began, or since the peer last started.
	Deleted int `json:"deleted"`
	// Until makes a repeat of the request spare the posts that were made since.
	Until time.Time `json:"until"`
}

// Check says why a purge is not a valid request, or returns nil.
func (p Purge) Check() error {
	if p.All == (p.Import != "") {
		return Errorf(ErrInvalid, "say which posts to delete: all, or those of one import")
	}
	return nil
}

func (s *signing) RemoveIdentity(context.Context, string) error { return errOwnKey }

func (s *signing) RemoveProfile(ctx context.Context, as string) (ProfileReceipt, error) {
	return s.ChangeProfile(ctx, ProfileChange{Remove: true, As: as})
}

// DeletePosts cannot leave the work to the peer, since each delete needs a signature. It returns
// once the last is signed.
func (s *signing) DeletePosts(ctx context.Context, purge Purge) (PurgeReceipt, error) {
	if !purge.All || purge.Import != "" {
		return PurgeReceipt{}, Errorf(ErrInvalid, "with a key of your own, only all of its posts can be deleted at once")
	}
	receipt := PurgeReceipt{State: Saved, Until: purge.Until}
	if receipt.Until.IsZero() {
		receipt.Until = time.Now().UTC()
	}
	ids, err := s.postsUntil(ctx, receipt.Until)
	for i := 0; i < len(ids) && err == nil; i++ {
		var state State
		if state, err = s.Delete(ctx, ids[i], purge.As); state == Pending {
			receipt.State = Pending
		} else if err == nil {
			receipt.Deleted++
		}
	}
	return receipt, err
}

// postsUntil lists the key's posts, and the deletes of them that are still pending.
func (s *signing) postsUntil(ctx context.Context, until time.Time) (ids []string, err error) {
	muted, err := s.Muted(ctx)
	if err != nil {
		return nil, err
	}
	if slices.Contains(muted, s.key) {
		return nil, Errorf(ErrConflict, "this peer cannot list the posts of a key that it has muted")
	}
	pending, err := s.Pending(ctx)
	if err != nil {
		return nil, err
	}
	for _, write := range pending {
		if write.Key == s.key && (write.Kind == PostWrite || write.Kind == DeleteWrite) && write.Time.Before(until) {
			ids = append(ids, write.ID)
		}
	}
	for request := (Request{Query: "from:" + s.key + " until:" + until.Format(time.RFC3339Nano), Limit: MaxLimit}); ; {
		page, err := s.Search(ctx, request)
		if err != nil {
			return nil, err
		}
		if page.Partial {
			return nil, Errorf(ErrUnavailable, "could not list all of the key's posts; try again")
		}
		for _, post := range page.Results {
			ids = append(ids, post.ID)
		}
		if page.Next == nil {
			slices.Sort(ids)
			return slices.Compact(ids), nil
		}
		request.Cursor = *page.Next
	}
}
