package account

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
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
	return a.updateProfile(ctx, author.Key(), publish.Origin{New: true}, func(known versions) (publish.Update, error) {
		if !change.Remove && a.purges.isLeaving(author.Key()) {
			return publish.Update{}, errLeaving
		}
		profile, err := a.composeProfile(author, change, known)
		return publish.Update{Profile: profile, Keeps: publish.KeptBy(change), ByClock: true}, err
	})
}

// updateProfile publishes what decide makes of the known versions. Each update builds on the one before, so that must be kept or refused first.
func (a *Account) updateProfile(
	ctx context.Context, author posting.Key, origin publish.Origin, decide func(versions) (publish.Update, error),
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
	update.Former, update.Current, update.Sure = known.public, known.current, known.sure
	return a.publisher.Profile(ctx, update, origin, done)
}

// versions are those of a profile on the network, on this peer's disk and in its outbox.
type versions struct {
	// current is the network's, and sure says that a quorum answered.
	current *posting.Record
	sure    bool
	// public are all that may be on some shard.
	public, unsent []*posting.Record
}

func (v versions) all() []*posting.Record { return slices.Concat(v.public, v.unsent) }

func (v versions) newest() *posting.Record { return publish.Newest(v.all()...) }

func (a *Account) findProfile(ctx context.Context, key posting.Key) (current *posting.Record, sure bool) {
	return a.reader.Find(ctx, shard.Author(key, shard.People), posting.ID(key))
}

func (a *Account) knownProfiles(ctx context.Context, key posting.Key) (known versions, err error) {
	reading, cancel := context.WithDeadline(ctx, publish.AskedAt(ctx).Add(profileReadTime))
	defer cancel()
	known.current, known.sure = a.findProfile(reading, key)
	if !known.sure && a.reader.Seen(key) == nil {
		a.reader.LearnProfile(key) // or a link that is too slow for that read would refuse every repeat too
	}
	// The outbox comes first, since a profile is seen before it leaves that.
	known.public, known.unsent, err = a.publisher.PendingProfiles(key)
	known.public = slices.DeleteFunc(append(known.public, known.current, a.reader.Seen(key)), func(r *posting.Record) bool { return r == nil })
	return known, err
}

// composeProfile applies a change to the newest known version.
func (a *Account) composeProfile(author posting.Signer, change api.ProfileChange, known versions) (*posting.Record, error) {
	base := known.newest()
	switch {
	case change.Remove && change != (api.ProfileChange{Remove: true, As: change.As}):
		return nil, api.Errorf(api.ErrInvalid, "a change that removes the profile sets no fields")
	case change.Remove:
		return author.Profile(a.nextVersion(base), "", "", "")
	case !known.sure && author.For != nil && publish.KeptBy(change) != 0: // it could not be signed anew
		return nil, api.Errorf(api.ErrUnavailable, "could not read the profile, to keep its other fields; try again, or give all four")
	case base.Username == "" && change.Username == nil && !known.sure:
		return nil, api.Errorf(api.ErrUnavailable, "could not read the profile, to keep its username; try again, or give that")
	case base.Username == "" && change.Username == nil:
		return nil, publish.ErrNoUsername
	}
	old, _ := a.publisher.Mended(base)
	username := strings.TrimPrefix(strings.TrimSpace(changed(old.Username, change.Username)), "@")
	displayName, bio := changed(old.DisplayName, change.DisplayName), changed(old.Bio, change.Bio)
	if _, err := posting.CheckProfile(username, displayName, bio); err != nil {
		return nil, api.Errorf(api.ErrInvalid, "%w", err)
	}
	author = author.WithPayload(changed(old.Payload, change.Payload))
	profile, err := author.Profile(a.nextVersion(base), username, displayName, bio)
	if err != nil {
		return nil, api.Errorf(api.ErrInvalid, "%w", err)
	}
	return profile, nil
}

func changed[T any](old T, to *T) T {
	if to != nil {
		return *to
	}
	return old
}

// nextVersion follows the clock, so that versions still grow when the current one cannot be read.
func (a *Account) nextVersion(newest *posting.Record) uint64 {
	confirmed, last := a.clock.Confirmed(), a.lastVersion.Load()
	version := max(uint64(max(a.clock.Now().UnixMilli(), 1)), last+1)
	if confirmed && !a.lastVersion.CompareAndSwap(last, version) {
		return a.nextVersion(newest)
	}
	return max(version, newest.Version+1)
}

// submitProfile publishes an app's profile, unless a later version would void it, or it keeps fields of one, base, that is no longer the newest.
func (a *Account) submitProfile(
	ctx context.Context, profile *posting.Record, base *uint64,
) (api.ProfileReceipt, error) {
	return a.updateProfile(ctx, profile.Author, publish.Origin{}, func(known versions) (publish.Update, error) {
		update := publish.Update{Profile: profile, Builds: base != nil}
		// The note tells a repeat of a write that has since been replaced from one that came too late.
		note := editKey(profile)
		update.Alongside = func(w store.Writer) error { return w.Put(store.Meta, note, []byte{1}) }
		noted, err := store.Get(a.store, store.Meta, note)
		newest := known.newest()
		late := noted == nil
		if noted == nil {
			update.AppBase = newest
		}
		if !newest.Supersedes(profile) {
			late = base != nil && newest.Version != *base && newest.Sum != profile.Sum
		}
		if err == nil && late {
			err = api.ErrOvertaken
		}
		return update, err
	})
}

func editKey(profile *posting.Record) []byte {
	return append([]byte(metakey.EditPrefix), profile.Sum[:]...)
}
