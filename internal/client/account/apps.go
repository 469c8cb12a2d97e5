package account

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/client/profile"
	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// claimant returns what claims an author's slots here: the author's own secret, or a delegate.
func (a *Account) claimant(author posting.Key) (posting.Signer, bool) {
	if signer, ok := a.keyring.byKey(author); ok {
		return signer, true
	}
	return a.delegates.of(author)
}

// authors returns the keys of the local identities, and of the apps that have written here.
func (a *Account) authors() (keys []posting.Key) {
	for _, identity := range a.keyring.list() {
		if key, err := posting.ParseKey(identity.Key); err == nil {
			keys = append(keys, key)
		}
	}
	_ = a.store.View(func(tx store.Reader) error { // a failed store takes no writes
		for _, key := range keysUnder(tx, store.Meta, []byte(metakey.PermitPrefix)) {
			keys = append(keys, posting.Key(key[len(metakey.PermitPrefix):]))
		}
		return nil
	})
	return keys
}

// Prepare returns the bytes that an app must sign to make a write with its own key. It changes nothing.
func (a *Account) Prepare(ctx context.Context, write api.Write) (prepared api.Prepared, err error) {
	key, err := parseKey(write.Key)
	if err != nil {
		return prepared, err
	}
	delegate, permitted := a.delegates.of(key)
	if !permitted {
		if delegate.For.Nonce, err = network.FindNonce(ctx, key[:], a.rules.Work); err != nil {
			return prepared, err
		}
	}
	var known versions
	if write.Profile != nil {
		if known, err = a.knownProfiles(ctx, key); err != nil {
			return prepared, Explained(err)
		}
		if !profile.SetsAll(*write.Profile) {
			prepared.Base = new(known.Foreseen().Version())
		}
	}
	purges := a.purgesOver(ctx, key, write.Post)
	record, err := a.compose(ctx, a.delegates.composer(delegate.For), write, known, purges)
	if err != nil {
		return prepared, Explained(err)
	}
	prepared.Messages = [][]byte{record.Signed(delegate.Network)}
	if last := purges.last; last != nil {
		prepared.Purge = &api.SignedVersion{Signed: last.Signed(delegate.Network), Signature: last.Signature()}
	}
	if record.IsEdit() {
		prepared.Messages = append(prepared.Messages, record.Retraction().Signed(delegate.Network))
	}
	if write.Post != nil && write.Post.RequestID != "" {
		prepared.Messages = append(prepared.Messages, requestMessage(delegate.Network, record, write.Post.RequestID))
	}
	if week := posting.WeekAt(a.clock.Now()); !permitted || delegate.PermitWeek() != week {
		prepared.Messages = append(prepared.Messages, a.delegates.forWeek(key, week).PermitBytes())
	}
	if write.Post != nil {
		prepared.RequestID = write.Post.RequestID
		_, _, err = a.publisher.Requested(record, publish.Origin{RequestID: prepared.RequestID, Dated: !write.Post.Time.IsZero()})
	}
	return prepared, Explained(err)
}

var errTimeUnheard = api.Errorf(api.ErrUnavailable, "the peer has not heard the network's time yet; try again")

func checkWrite(write api.Write) error {
	unnamed := func(as string) bool { return as == "" || as == api.DefaultIdentity }
	post, purge, profile := write.Post, write.Purge, write.Profile
	kinds := []bool{post != nil, write.Edit != nil, write.Delete != "", purge != nil, profile != nil}
	isOne := len(slices.DeleteFunc(kinds, func(is bool) bool { return !is })) == 1
	switch {
	case !isOne, post != nil && !unnamed(post.As), profile != nil && !unnamed(profile.As):
		return api.Errorf(api.ErrInvalid,
			"a write with a key of its own is one post, edit, delete, purge or profile, and names no local identity")
	case purge != nil && (purge.Import != "" || !purge.All || purge.Leave || !unnamed(purge.As)):
		return api.Errorf(api.ErrInvalid, "with a key of your own, only all of its posts can be deleted at once")
	case post != nil && (post.Import+post.Again != "" || len(post.Replaces) > 0 || heedsDeletes(*post)):
		return api.Errorf(api.ErrInvalid, "only the posts of a local identity can belong to an import")
	}
	return nil
}

func (a *Account) compose(
	ctx context.Context, author posting.Signer, write api.Write, known versions, purges knownPurges,
) (*posting.Record, error) {
	switch err := checkWrite(write); {
	case err != nil:
		return nil, err
	case write.Post != nil:
		return a.composeAppsPost(ctx, author, *write.Post, purges)
	case write.Edit != nil:
		return a.composeAppsEdit(ctx, author, *write.Edit)
	case write.Delete != "":
		id, err := parseID(write.Delete)
		if err != nil {
			return nil, err
		}
		return a.publisher.Tombstone(ctx, author, id)
	case !a.clock.Confirmed(): // neither a purge nor a profile could be dated anew
		return nil, errTimeUnheard
	case write.Purge != nil:
		return a.composeCutoff(ctx, author, *write.Purge)
	}
	update, err := a.composeProfile(author, *write.Profile, known)
	return update.Profile, err
}

func (a *Account) submit(ctx context.Context, signed api.Prepared) (api.Outcome, error) {
	record, err := a.Verify(signed)
	if err == nil {
		a.submitters.add(record.Author, 1)
		defer a.submitters.add(record.Author, -1)
		err = a.keepPermit(record, signed)
	}
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return api.Outcome{}, err
	}
	a.publisher.ChargeTo(ctx, record.Author)
	if record.Kind == posting.Tombstone || record.IsSetRecord() {
		defer a.follows.Forget(record.Author)
	}
	var outcome api.Outcome
	switch {
	case signed.MuteListChange != "" && !record.IsEdit():
		return a.writeInChange(ctx, signed.MuteListChange, record, publish.Origin{RequestID: signed.RequestID})
	case record.IsEdit():
		outcome.State, err = a.submitEdit(ctx, record)
	case record.Kind == posting.Post:
		var receipt api.Receipt
		receipt, err = a.post(ctx, record, publish.Origin{RequestID: signed.RequestID})
		outcome = api.Outcome{State: receipt.State, Post: &receipt}
	case record.Kind == posting.Tombstone && record.ID.IsCutoff():
		outcome, err = a.submitCutoff(ctx, record)
	case record.Kind == posting.Tombstone:
		outcome.State, err = a.publisher.Delete(ctx, record)
	default:
		var receipt api.ProfileReceipt
		receipt, err = a.submitProfile(ctx, record, signed.Base)
		outcome = api.Outcome{State: receipt.State, Profile: &receipt}
	}
	if err != nil {
		return api.Outcome{}, err
	}
	return outcome, nil
}

// knownPurges are those that cover a draft's date. last has the highest epoch, and hasLoss says that some may be lost.
type knownPurges struct {
	last    *posting.Record
	hasLoss bool
}

// purgesOver reads those that a dated draft may meet, since the peer could not sign an app's post anew then.
func (a *Account) purgesOver(ctx context.Context, author posting.Key, d *api.Draft) knownPurges {
	if d == nil || d.Time.IsZero() {
		return knownPurges{}
	}
	ctx, cancel := context.WithTimeout(ctx, purgePatience/2+a.reader.LinkGrace())
	defer cancel()
	last, completeness := a.reader.PurgeOver(ctx, author, posting.OrderAt(d.Time)) // or else it is held if it meets one
	return knownPurges{last, completeness.HasLoss()}
}

func (a *Account) composeAppsPost(
	ctx context.Context, app posting.Signer, d api.Draft, purges knownPurges,
) (*posting.Record, error) {
	var epoch uint16
	if purges.last != nil {
		epoch = purges.last.ID.PurgeEpoch()
	}
	post, err := a.composePost(ctx, app, d, epoch)
	if err == nil && purges.hasLoss { // only the app could sign a leap
		return app.Exempt(post)
	}
	return post, err
}

// Verify returns the record of a signed write.
func (a *Account) Verify(signed api.Prepared) (*posting.Record, error) {
	if count := len(signed.Messages); count < 1 || count > 3 || len(signed.Signatures) != count {
		return nil, api.Errorf(api.ErrInvalid, "send the messages as they were prepared, with one signature for each")
	}
	record, err := posting.Assemble(a.rules.ID(), signed.Messages[0], signed.Signatures...)
	if err == nil && (record.Kind == posting.Claim || record.Kind == posting.Card || record.Parts != nil ||
		record.IsRetraction()) {
		err = posting.ErrMalformed
	}
	if err == nil {
		verifier := *a.publisher.Verifier
		if _, unknown := a.publisher.Receipt(record.ID); record.Kind == posting.Tombstone && unknown == nil {
			verifier.Now = record.ID.Time // its post may be held here for its date
		}
		err = verifier.Verify(record)
	}
	if errors.Is(err, posting.ErrFuture) && !a.clock.Confirmed() { // it may be this peer's clock that is behind
		return nil, errTimeUnheard
	}
	if err != nil {
		return nil, api.Errorf(api.ErrInvalid, "%w", err)
	}
	return record, a.checkRequestID(record, signed)
}

// HasTaken reports whether a signed write, or its request, is known to be pending or made.
func (a *Account) HasTaken(record *posting.Record, requestID string) bool {
	return a.publisher.HasTaken(record, requestID) || a.publisher.TookProfile(record) || a.hasOrderFor(record)
}

// Weight returns how many shards the write of a record must reach.
func (a *Account) Weight(record *posting.Record) int { return a.publisher.Weight(record) }

// HasRequest reports whether a request id has made a post of this one's author.
func (a *Account) HasRequest(post *posting.Record, requestID string) bool {
	_, repeats, _ := a.publisher.Requested(post, publish.Origin{RequestID: requestID}) // the write reports a conflict
	return repeats
}

// keepPermit keeps the one that comes with a key's first write of a week.
func (a *Account) keepPermit(record *posting.Record, signed api.Prepared) error {
	held, permitted := a.delegates.of(record.Author)
	if permitted && held.PermitWeek() == posting.WeekAt(a.clock.Now()) {
		return nil
	}
	last := len(signed.Messages) - 1
	offered, ok := a.delegates.offered(record.Author, signed.Messages[last], signed.Signatures[last])
	switch {
	case !permitted && !ok:
		return api.Errorf(api.ErrInvalid,
			"the key's permit for this peer is missing or badly signed; prepare the write here, and sign every message")
	case !permitted, ok && offered.PermitWeek() == posting.WeekAt(a.clock.Now()):
		return a.delegates.permit(record, offered)
	}
	return nil
}
