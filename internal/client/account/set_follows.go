package account

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/follows"
	"github.com/murmur-search/murmur/internal/data/keyset"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// FollowLists returns the peer's copies of lists of follows.
func (a *Account) FollowLists() *follows.Lists { return a.follows }

// SetFollowed follows or unfollows a key. An identity's calls take turns, so that none stops another.
func (a *Account) SetFollowed(ctx context.Context, as, key string, followed bool) (api.FollowReceipt, error) {
	if _, err := parseKey(key); err != nil {
		return api.FollowReceipt{}, err
	}
	owner, err := unlessStalled(a, func() (posting.Key, error) { return a.keyOfWriter(ctx, as) })
	if err != nil {
		return api.FollowReceipt{}, err
	}
	done, err := a.publisher.TakeTurn(ctx, "follow "+owner.String())
	if err != nil {
		return api.FollowReceipt{}, err
	}
	defer done()
	return api.SetFollowedBy(ctx, a, as, key, followed)
}

// BeginFollowChange stops the identity's earlier change of its follows. It publishes nothing.
func (a *Account) BeginFollowChange(
	ctx context.Context, as, hexKey string, followed bool,
) (*api.MuteListChange, error) {
	key, err := parseKey(hexKey)
	if err != nil {
		return nil, err
	}
	add, remove := keySet{key}, keySet(nil)
	if !followed {
		add, remove = remove, add
	}
	return unlessStalled(a, func() (*api.MuteListChange, error) {
		owner, err := a.Viewer(as)
		if err == nil && owner == (posting.Key{}) {
			owner, err = a.keyOfWriter(ctx, as)
		}
		if err != nil {
			return nil, err
		}
		c := &listChange{Change: keyset.Update(api.FollowsLabel, add, remove).Renewing(add), unfollowed: remove}
		c.Public = true
		return a.begin(ctx, c, setName{owner, api.FollowsLabel})
	})
}

// Follows reads the list of a local identity, or of any key.
func (a *Account) Follows(ctx context.Context, as string) (api.Follows, error) {
	owner, err := a.Viewer(as)
	if err != nil {
		return api.Follows{}, err
	}
	list, err := a.follows.Get(ctx, owner)
	if err != nil {
		return api.Follows{}, api.ErrSetUnread
	}
	until, gap := list.Gap()
	return api.Follows{Keys: keySet(list.Keys).inHex(), GapUntil: until, Gap: gap}, nil
}

func (a *Account) uploadBacklog() time.Duration {
	backlog, _ := a.reader.Endpoint.SearchQueues()
	return backlog
}

// readFollows adds this peer's pending and recent writes to a list that is changed here.
func (a *Account) readFollows(ctx context.Context, owner posting.Key) (follows.Copy, error) {
	own := ownSet{setName: setName{owner, api.FollowsLabel}}
	if _, here := a.keyring.byKey(owner); !here && a.listChanges.of(own.setName) == nil {
		return a.readList(ctx, own.setName)
	}
	done, err := a.takeListTurn(ctx, own.setName)
	if err != nil {
		return follows.Copy{}, err
	}
	defer done()
	if last := a.listChanges.of(own.setName); last != nil {
		own.written = last.written
	}
	set, _, err := a.view(ctx, &own)
	return own.copyOf(set), err
}

func keysIn(set keyset.Set) keySet { return slices.SortedFunc(maps.Keys(set.Keys()), compareKeys) }
