package account

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/profile"
	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// profileReadTime bounds the read of the current profile that precedes an update.
const profileReadTime = time.Second

// SetProfile replaces an identity's profile.
func (a *Account) SetProfile(ctx context.Context, draft api.ProfileDraft) (api.ProfileReceipt, error) {
	return a.ChangeProfile(ctx, draft.Change())
}

func (a *Account) changeProfile(ctx context.Context, change api.ProfileChange) (api.ProfileReceipt, error) {
	author, release, err := a.keyring.holdOrMake(ctx, change.As)
	if err != nil {
		return api.ProfileReceipt{}, err
	}
	defer release()
	return a.updateProfile(ctx, author.Key(), func(known versions) (publish.Update, error) {
		if !change.Remove && a.purges.isLeaving(author.Key()) {
			return publish.Update{}, errLeaving
		}
		return a.composeProfile(author, change, known)
	})
}

// updateProfile publishes what decide makes of the known versions.
// Each update builds on the one before, so that must be kept or refused first.
func (a *Account) updateProfile(
	ctx context.Context, author posting.Key, decide func(versions) (publish.Update, error),
) (api.ProfileReceipt, error) {
	done, err := a.publisher.TakeTurn(ctx, author.String())
	if err != nil {
		return api.ProfileReceipt{}, err
	}
	done = sync.OnceFunc(done)
	defer done()
	known, err := a.knownProfiles(ctx, author)
	if err != nil {
		return api.ProfileReceipt{}, err
	}
	update, err := decide(known)
	if err != nil {
		return api.ProfileReceipt{}, err
	}
	if state, ended := a.endedAs(update, known); ended {
		return api.ProfileReceipt{Key: author.String(), Version: update.Profile.Version, State: state}, nil
	}
	update.Former, update.Current, update.Sure = known.public, known.current, known.sure
	return a.publisher.Profile(ctx, update, done)
}

// endedAs answers the repeat of an app's profile whose write has ended here, unless the network has lost it.
// Anybody can send such a repeat, so it must start no write. A later change that is pending may have carried it.
func (a *Account) endedAs(update publish.Update, known versions) (state api.State, ended bool) {
	signed := update.Profile
	isLost := known.sure && (known.current == nil || !known.current.Fields().Covers(signed.Fields()))
	switch {
	case !update.ByApp || !update.Edit.IsEmpty() || !a.publisher.TookProfile(signed), a.publisher.HasTaken(signed, ""):
		return "", false
	case len(known.Edits) > 0:
		return api.Pending, true
	}
	return api.Saved, !isLost
}

// versions are those of a profile on the network, on this peer's disk and in its outbox.
type versions struct {
	profile.Device
	// current is the network's, and sure says that a quorum answered.
	current *posting.Record
	sure    bool
	// public are all that may be on some shard.
	public []*posting.Record
}

func (a *Account) knownProfiles(ctx context.Context, key posting.Key) (known versions, err error) {
	reading, cancel := context.WithDeadline(ctx, publish.AskedAt(ctx).Add(profileReadTime))
	defer cancel()
	known.current, known.sure = a.reader.Find(reading, shard.Author(key, shard.People), posting.ID(key))
	if !known.sure && a.reader.Seen(key) == nil {
		a.reader.LearnProfile(key) // or a link that is too slow for that read would refuse every repeat too
	}
	known.Device, known.public, err = a.publisher.Device(key, known.current)
	return known, err
}

var errProfileUnread = api.Errorf(api.ErrUnavailable,
	"could not read the profile, to keep its username; try again, or give that")

// composeProfile applies a change to the known versions.
func (a *Account) composeProfile(
	author posting.Signer, change api.ProfileChange, known versions,
) (update publish.Update, err error) {
	var now uint64
	if a.clock.Confirmed() {
		now = uint64(max(a.clock.Now().UnixMilli(), 0))
	}
	edit, fields, err := known.Accept(change, now)
	if errors.Is(err, profile.ErrNoUsername) && !known.sure {
		return update, errProfileUnread
	} else if err != nil {
		return update, err
	}
	if update.Profile, err = author.ProfileOf(fields); err != nil {
		return update, api.Errorf(api.ErrInvalid, "%w", err)
	}
	update.Edit = edit
	return update, nil
}

// submitProfile publishes an app's profile, unless the profile has changed since it was prepared on base.
// It would merge, but the app can still sign one that needs no merge.
func (a *Account) submitProfile(
	ctx context.Context, signed *posting.Record, base *uint64,
) (api.ProfileReceipt, error) {
	return a.updateProfile(ctx, signed.Author, func(known versions) (publish.Update, error) {
		update, fields, newest := publish.Update{Profile: signed, ByApp: true}, signed.Fields(), known.Foreseen()
		// A repeat has nothing to decide. It finds its job, or else is public already.
		if a.publisher.HasTaken(signed, "") || known.Public == fields ||
			a.publisher.TookProfile(signed) && known.Public.Covers(fields) {
			return update, nil
		}
		if !fields.Covers(newest) || base != nil && *base != newest.Version() {
			return update, api.ErrOvertaken
		}
		update.Edit = known.AcceptSigned(fields)
		return update, nil
	})
}
