package api

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
)

// MuteListChange is one publishing or withdrawal of the list of Key. A peer lets only an identity's latest write.
type MuteListChange struct {
	ID     string `json:"id"`
	Key    string `json:"key"`
	Public bool   `json:"public"`
	// Muted go on the list, and Unmuted come off. Its other keys stay, unless it is withdrawn.
	Muted   []string `json:"muted,omitempty"`
	Unmuted []string `json:"unmuted,omitempty"`
	// Note and Withdrawn are for an app that holds the key. Before it withdraws the list it deletes the ID in Note, which
	// tells its other devices. Withdrawn is when that was last done, and all that was listed before is to go.
	Note      string    `json:"note,omitempty"`
	Withdrawn time.Time `json:"withdrawn,omitzero"`

	// listed are those of Muted that it has found on the list or posted.
	listed []posting.Key
	// made are the parts that it has posted, and deleted those that it has deleted.
	made, deleted []MuteListPart
	// left has the keys of each batch when it was last read, since the part that showed the others to be off may go.
	left map[string]keySet
}

// ListWriter is as much of a Peer as a change needs. Its default identity is the list's.
type ListWriter interface {
	Search(ctx context.Context, request Request) (Answer[Post], error)
	Post(ctx context.Context, id string) (Answer[Post], error)
	Pending(ctx context.Context) ([]PendingWrite, error)
	Publish(ctx context.Context, draft Draft) (Receipt, error)
	Delete(ctx context.Context, id, as string) (State, error)
	// LastWithdrawal returns the latest that has left a note, or the zero one.
	LastWithdrawal(ctx context.Context) (Withdrawal, error)
}

// Withdrawal ends the batches that began before At. Spares, if set, tells those that the member has confirmed since.
type Withdrawal struct {
	At     time.Time
	Spares func(batch string) bool
}

// Ends reports whether it takes a batch off the list.
func (w Withdrawal) Ends(batch string) bool {
	return batch < batchOf(posting.FirstAt(posting.OrderAt(w.At))) && (w.Spares == nil || !w.Spares(batch))
}

var errKeysGone = Errorf(ErrConflict, "keys have been taken off the list since this change began, so it has stopped")

// PublishMutesBy is PublishMutes, made of the other methods.
func PublishMutesBy(ctx context.Context, peer Muting, as string, public bool) (MuteListReceipt, error) {
	change, err := peer.BeginMuteListChange(ctx, as, public)
	if err != nil {
		return MuteListReceipt{}, err
	}
	return peer.MakeMuteListChange(ctx, change)
}

// listEdit is one attempt at a change.
type listEdit struct {
	*MuteListChange
	writer  ListWriter
	muted   []posting.Key
	unmuted keySet
	// parts are the list as it was last read, with the change's writes since.
	parts []MuteListPart
	// pending says that a write of the list is.
	pending bool
	// settling is a pending copy, if the change is only for that one's batch.
	settling MuteListPart
}

// Make adds parts before it deletes any, so that followers never lack a key that stays. It reads the list again after
// its posts and after its deletes, until nothing is left to write. So of two devices that cross, one sees the other.
func (c *MuteListChange) Make(ctx context.Context, writer ListWriter) (MuteListReceipt, error) {
	e := &listEdit{MuteListChange: c, writer: writer, muted: parseKeys(c.Muted)}
	e.unmuted = keySet{}.add(parseKeys(c.Unmuted))
	err := e.read(ctx, nil)
	if err == nil && c.Public {
		err = e.checkSize()
	}
	if err == nil {
		err = e.finish(ctx)
	}
	if err != nil {
		return MuteListReceipt{}, err
	}
	receipt := MuteListReceipt{Key: c.Key, Listed: len(keysOf(e.batches())), State: Saved}
	if e.pending || slices.ContainsFunc(e.parts, MuteListPart.isPending) {
		receipt.State = Pending
	}
	return receipt, nil
}

// SettleMuteListCopy does for a pending copy what its change can no longer do. If its batch has lost other keys
// meanwhile, or still shows some that the copy lacks, it replaces the batch's parts.
func SettleMuteListCopy(ctx context.Context, writer ListWriter, pending *posting.Record) error {
	own := partOf(pending.ID.String(), pending.Labels, pending.Payload)
	change := &MuteListChange{Key: pending.Author.String(), Public: true}
	e := &listEdit{MuteListChange: change, writer: writer, settling: own}
	if err := e.read(ctx, nil); err != nil {
		return err
	}
	// Once the network shows the copy itself, the other parts may have gone for its sake, before a restore of this folder.
	if !slices.ContainsFunc(e.parts, func(part MuteListPart) bool { return part.batch == own.batch && !part.unseen }) {
		return e.delete(ctx, []MuteListPart{own})
	}
	return e.finish(ctx)
}

func parseKeys(inHex []string) []posting.Key {
	keys := make([]posting.Key, len(inHex))
	for i, hexKey := range inHex {
		keys[i], _ = posting.ParseKey(hexKey) // the peer wrote it
	}
	return keys
}

func (e *listEdit) batches() []*batch {
	isAside := func(b *batch) bool { return e.settling.isCopy && b.name != e.settling.batch }
	batches := without(batchesOf(e.parts, e.unmuted), isAside)
	for _, b := range batches {
		if left, known := e.left[b.name]; known {
			b.keys = without(b.keys, left.lacks)
		}
	}
	return batches
}

func (e *listEdit) steps() []revision { return revise(e.batches(), e.muted, e.unmuted) }

func (e *listEdit) checkSize() error {
	had := without(e.parts, MuteListPart.isLeaving)
	keys, parts := len(keysOf(e.batches()).add(e.muted)), len(had)
	for _, step := range e.steps() {
		if parts -= len(step.outdated); step.post != nil {
			parts++
		}
	}
	switch {
	case keys == 0:
		return Errorf(ErrInvalid, "the identity has muted nobody on this peer. To end its list, withdraw that")
	case keys > MaxListedMutes:
		return Errorf(ErrInvalid, "a list holds at most %d keys, and %d are muted", MaxListedMutes, keys)
	case parts > max(maxParts, len(had)):
		return Errorf(ErrInvalid, "a list has at most %d posts. Mute its other keys on this peer too, "+
			"so that it can put them in fewer", maxParts)
	}
	return nil
}

func (e *listEdit) finish(ctx context.Context) (err error) {
	for steps := e.steps(); err == nil && len(steps) > 0; steps = e.steps() {
		err = e.take(ctx, steps)
	}
	return err
}

// take makes the steps' posts, and then their deletes. If the rate stops it, it finishes the steps that it has begun.
func (e *listEdit) take(ctx context.Context, steps []revision) (refusal error) {
	var outdated []MuteListPart
	before := len(e.made)
	for _, step := range steps {
		if refusal = e.post(ctx, step.post); errors.As(refusal, new(*RateLimitError)) {
			break
		} else if refusal != nil {
			return refusal
		}
		outdated = append(outdated, step.outdated...)
	}
	if posted := e.made[before:]; len(posted) > 0 {
		if err := e.read(ctx, posted, outdated...); err != nil {
			return err
		}
		lostItsCopy := func(old MuteListPart) bool { // to a cancel, or to another device that now sees to the batch
			return slices.ContainsFunc(posted, func(p MuteListPart) bool { return p.batch == old.batch && !p.isAmong(e.parts) })
		}
		outdated = append(without(outdated, lostItsCopy), without(posted, e.cameInTime)...)
	}
	if err := e.delete(ctx, outdated); err != nil || refusal != nil || len(outdated) == 0 {
		return cmp.Or(err, refusal)
	}
	return e.read(ctx, nil)
}

// cameInTime is false for a new copy whose batch has no other part left.
func (e *listEdit) cameInTime(posted MuteListPart) bool {
	return !posted.isCopy || slices.ContainsFunc(e.parts, func(part MuteListPart) bool {
		return part.batch == posted.batch && part.ID != posted.ID
	})
}

func (e *listEdit) post(ctx context.Context, part *MuteListPart) error {
	if part == nil {
		return nil
	}
	draft := part.draft()
	receipt, err := e.writer.Publish(ctx, draft)
	if err != nil {
		return err
	}
	made := partOf(receipt.ID, draft.Labels, draft.Payload)
	made.pending = receipt.State == Pending
	e.made, e.parts, e.pending = append(e.made, made), append(e.parts, made), e.pending || made.pending
	e.listed = append(e.listed, without(made.Keys, keySet{}.add(e.muted).lacks)...)
	return nil
}

// delete begins with the pending parts, since a peer deletes no saved one while another is pending. But a copy that
// is being settled goes last: after a crash, only that would bring this peer back to the rest.
func (e *listEdit) delete(ctx context.Context, parts []MuteListPart) error {
	place := func(part MuteListPart) int {
		if part.is(e.settling) {
			return 1
		} else if part.pending {
			return -1
		}
		return 0
	}
	slices.SortStableFunc(parts, func(a, b MuteListPart) int { return place(a) - place(b) })
	for _, part := range parts {
		state, err := e.writer.Delete(ctx, part.ID, "")
		if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
		e.deleted, e.parts, e.pending = append(e.deleted, part), without(e.parts, part.is), e.pending || state == Pending
	}
	return nil
}

// read follows the posts of some parts in place of others. It stops the change if keys of its own have left the list.
func (e *listEdit) read(ctx context.Context, posted []MuteListPart, replaced ...MuteListPart) error {
	parts, err := e.readWith(ctx, slices.Concat(e.made, replaced))
	if e.pending && errors.Is(err, ErrUnavailable) {
		return nil // the outbox takes the rest, and settles each copy
	} else if err != nil {
		return err
	}
	e.parts = parts
	batches := e.batches()
	e.left = map[string]keySet{}
	for _, b := range batches {
		if len(b.parts) > 0 {
			e.left[b.name] = keySet{}.add(b.keys)
		}
	}
	has := keysOf(batches)
	if !slices.ContainsFunc(e.listed, has.lacks) {
		e.listed = without(e.muted, has.lacks)
		return nil
	}
	return cmp.Or(e.stop(ctx, posted), errKeysGone)
}

// stop adds no more keys. It takes back what has come too late for a withdrawal, and sees its other copies through.
func (e *listEdit) stop(ctx context.Context, posted []MuteListPart) error {
	late := without(posted, e.cameInTime)
	if len(without(e.parts, func(part MuteListPart) bool { return part.isAmong(posted) })) == 0 {
		late = slices.Clone(e.parts)
	}
	change := *e.MuteListChange // so that a repeat stops too
	e.MuteListChange, e.muted, change.listed = &change, nil, nil
	if err := e.delete(ctx, late); err != nil {
		return err
	}
	return e.finish(ctx)
}

// readWith returns the list with any of the known parts that still stand, which a search need not show yet.
func (e *listEdit) readWith(ctx context.Context, known []MuteListPart) ([]MuteListPart, error) {
	parts, deleting, err := ownParts(ctx, e.writer, e.Key)
	if err != nil {
		return nil, err
	}
	for _, part := range known {
		if part.isAmong(parts) || part.isAmong(e.deleted) {
			continue
		}
		found, err := e.writer.Post(ctx, part.ID)
		if len(found.Results) > 0 {
			part.pending = false
			parts = append(parts, part)
		} else if err != nil || found.Partial {
			return nil, cmp.Or(err, errListUnread)
		}
	}
	parts = without(parts, func(part MuteListPart) bool { return part.isAmong(e.deleted) && !part.leaving })
	err = e.markWithdrawn(ctx, parts)
	e.pending = e.pending || deleting && err == nil
	return parts, err
}

// markWithdrawn goes by a withdrawal's note, since its deletes may be pending on another device, or have missed a copy.
func (e *listEdit) markWithdrawn(ctx context.Context, parts []MuteListPart) (err error) {
	var last Withdrawal
	if e.Public {
		last, err = e.writer.LastWithdrawal(ctx)
	}
	for i, part := range parts {
		begins := func(own MuteListPart) bool { return own.batch == part.batch && !own.isCopy }
		parts[i].void = part.void || !e.Public || last.Ends(part.batch) && !slices.ContainsFunc(e.made, begins)
	}
	return err
}

// ownParts returns a list with this peer's pending writes, and whether any of those deletes a part.
func ownParts(ctx context.Context, writer ListWriter, key string) (parts []MuteListPart, deleting bool, err error) {
	writes, err := writer.Pending(ctx) // first, since a post leaves the outbox for the network
	if err != nil {
		return nil, false, err
	}
	parts, err = readParts(ctx, writer.Search, key, math.MaxInt)
	for _, write := range writes {
		part := pendingPart(write)
		shown := slices.IndexFunc(parts, part.is)
		switch ofList := shown >= 0 || write.Key == key && IsMuteListPart(write.Text, write.Labels); {
		case ofList && write.Kind == PostWrite:
			part.pending, part.unseen, part.void = true, shown < 0, write.Held == ByPurge
			parts = append(without(parts, part.is), part)
		case ofList:
			if deleting = true; shown >= 0 {
				parts[shown].leaving = true
			}
		}
	}
	return parts, deleting, err
}
