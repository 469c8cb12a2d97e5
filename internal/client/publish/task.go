package publish

import (
	"bytes"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/client/profile"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// task is a write in the outbox. Its key is the record's ID and sum; for a duty, the ID, the sum
// of the version that it displaces, and one more byte.
type task struct {
	Record []byte `cbor:"1,keyasint"`
	// Former are the versions that Record supersedes, whose shards it must reach too.
	Former [][]byte `cbor:"2,keyasint,omitzero"`
	// Slot is the one that was last claimed, so that a retry does not take a second.
	Slot posting.Slot `cbor:"3,keyasint,omitzero"`
	// Admitted says that the record, or a tombstone's post, may be on some shard.
	Admitted bool `cbor:"4,keyasint,omitzero"`
	// Admission is a post's last, which earns it the next.
	Admission *wire.Admission `cbor:"5,keyasint,omitzero"`
	// Unfinished says that a tombstone's post was still in this outbox.
	Unfinished bool `cbor:"6,keyasint,omitzero"`
	// Pause is set for a duty: a write that we took on as one of the author's replicas.
	Pause time.Duration `cbor:"7,keyasint,omitzero"`
	// Sent says that the record itself may be on some shard, so that it cannot be withdrawn.
	Sent bool `cbor:"8,keyasint,omitzero"`
	// Accepted is when the member asked for the write, in microseconds since 1970.
	Accepted int64 `cbor:"9,keyasint,omitzero"`
	// ByCancel says that a tombstone is how its post was cancelled, and Restored that a post's delete was.
	ByCancel bool `cbor:"10,keyasint,omitzero"`
	Restored bool `cbor:"11,keyasint,omitzero"`
	// Offline says that Accepted was taken from a clock that was not confirmed.
	Offline bool `cbor:"41,keyasint,omitzero"`
	// Guessed says that a post or an edit was dated by such a clock, and that nothing has shown its date to be right.
	Guessed bool `cbor:"51,keyasint,omitzero"`
	// Adopted says that Record is another device's version of a post. That is public, whatever this peer does.
	Adopted bool `cbor:"52,keyasint,omitzero"`
	// Exported says that a post has the ID that it has in an export.
	Exported bool `cbor:"70,keyasint,omitzero"`
	// Stamped says that this peer has dated a post, so that no other makes the same one.
	Stamped bool `cbor:"87,keyasint,omitzero"`
	// Taken is Accepted by clocks that cannot be wrong, but last only until a restart.
	Taken moment `cbor:"53,keyasint,omitzero"`
	// Replaced are the tasks whose place a tombstone has taken, for when it is cancelled.
	Replaced []keyedTask `cbor:"54,keyasint,omitzero"`
	// Homes are those of the terms of a tombstone's post, if that was cancelled here and its text is gone.
	Homes []ring.Position `cbor:"16,keyasint,omitzero"`
	// Unconfirmed is how a store of version 3 says Caution.Copied.
	Unconfirmed bool `cbor:"21,keyasint,omitzero"`
	// Caution is as it was last written. A job has the present one.
	Caution caution `cbor:"22,keyasint,omitzero"`
	// Asked says that a tombstone is one that its member has asked for by itself.
	Asked bool `cbor:"40,keyasint,omitzero"`
	// Recalled says that a tombstone may be among its author's recalls, from which nothing takes it back.
	Recalled bool `cbor:"31,keyasint,omitzero"`
	// Upgraded is false in a store of up to version 4.
	Upgraded bool `cbor:"42,keyasint,omitzero"`
	// Inherited says that the task comes from such a store.
	Inherited bool `cbor:"43,keyasint,omitzero"`
	// Edit is set for a profile, unless it is a duty.
	Edit *profile.Edit `cbor:"50,keyasint,omitzero"`
}

type keyedTask struct {
	_    struct{} `cbor:",toarray"`
	Key  []byte
	Task task
}

func (t *task) isDuty() bool { return t.Pause > 0 }

func (t *task) isCancellable() bool { return (!t.Sent || t.Caution.Lost) && !t.ByCancel && !t.Adopted }

// knowsTerms reports whether a tombstone can be taken to its post's terms.
func (t *task) knowsTerms() bool { return len(t.Former) > 0 || len(t.Homes) > 0 }

// displaces reports whether a record is among the former versions.
func (t *task) displaces(raw []byte) bool {
	sum := posting.SumOf(raw)
	return slices.ContainsFunc(t.Former, func(former []byte) bool { return posting.SumOf(former) == sum })
}

func decodeTask(encoded []byte) (t task, record *posting.Record, err error) {
	if cbor.Unmarshal(encoded, &t) != nil {
		if t, err = decodeFirstTask(encoded); err != nil {
			return t, nil, err
		}
	}
	if record, err = posting.Parse(t.Record); err == nil {
		t.upgrade(record)
		t.upgradeEdit(encoded, record)
		t.upgradeReplaced(encoded)
	}
	return t, record, err
}

func (t *task) put(w store.Writer, key []byte) error {
	stored := *t
	stored.Upgraded = true
	return store.PutCBOR(w, store.Outbox, key, &stored)
}

func taskKey(id posting.ID, sum posting.Sum) []byte { return append(id[:], sum[:]...) }

// isDuty tells a duty by its key.
func isDuty(key []byte) bool { return len(key) > len(posting.ID{})+len(posting.Sum{}) }

// tasksOf calls f for the tasks with a record ID, or for all if id is nil, until it returns false.
func tasksOf(tx store.Reader, id *posting.ID, f func(key []byte, t task, r *posting.Record) bool) {
	someTasksOf(tx, id, func([]byte) bool { return true }, f)
}

// tasks is tasksOf outside a transaction.
func (p *Publisher) tasks(id posting.ID, f func(t task, r *posting.Record) bool) error {
	return p.Store.View(func(tx store.Reader) error {
		tasksOf(tx, &id, func(_ []byte, t task, r *posting.Record) bool { return f(t, r) })
		return nil
	})
}

// someTasksOf is tasksOf, and reads only those whose keys are wanted. A replica may have thousands.
func someTasksOf(tx store.Reader, id *posting.ID, wanted func(key []byte) bool, f func(key []byte, t task, r *posting.Record) bool) {
	var from, to []byte
	if id != nil {
		from, to = id[:], append(id[:len(id):len(id)], bytes.Repeat([]byte{0xff}, len(posting.Sum{})+1)...)
	}
	tx.Ascend(store.Outbox, from, to, func(k, v []byte) bool {
		if !wanted(k) {
			return true
		}
		t, record, err := decodeTask(v)
		return err != nil || f(bytes.Clone(k), t, record)
	})
}
