package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// signersKept is how long a member that was seen at a gate is taken to sign for it. It is
// long enough that a replica looks up few of the admissions that it sees, and outlasts naps.
const signersKept = time.Hour

// keptSigner is one of a gate's members, as it is on disk.
type keptSigner struct {
	_    struct{} `cbor:",toarray"`
	ID   peerid.ID
	Seen int64
}

func signersKey(gate ring.Position) []byte {
	return binary.BigEndian.AppendUint64([]byte(metakey.SignersPrefix), uint64(gate))
}

func keptSigners(tx store.Reader, gate ring.Position, now time.Time) (kept []keptSigner) {
	if cbor.Unmarshal(tx.Get(store.Meta, signersKey(gate)), &kept) != nil {
		return nil
	}
	return slices.DeleteFunc(kept, func(s keptSigner) bool { return now.Sub(time.Unix(s.Seen, 0)).Abs() >= signersKept })
}

// keepSigners notes, as part of an update, the members that were seen at a gate.
func keepSigners(w store.Writer, gate ring.Position, members []peerid.ID, seen time.Time) error {
	var kept []keptSigner
	for _, id := range members {
		kept = append(kept, keptSigner{ID: id, Seen: seen.Unix()})
	}
	for _, old := range keptSigners(w, gate, seen) {
		if len(kept) < overlay.MaxSigners && !slices.Contains(members, old.ID) {
			kept = append(kept, old)
		}
	}
	return store.PutCBOR(w, store.Meta, signersKey(gate), kept)
}

// signersAt returns the keys that tags stand for, and errNoAdmission unless all may sign for a position.
func (g *gate) signersAt(ctx context.Context, at ring.Position, tags []peerid.Tag) ([]peerid.ID, error) {
	members, near := g.r.Overlay.Signers(at)
	kept := !near && at == shard.GateOf(shard.Shard{Home: at})
	if kept {
		_ = g.r.Store.View(func(tx store.Reader) error { // a store that has failed also fails the write that follows
			for _, signer := range keptSigners(tx, at, g.r.Clock.Now()) {
				members = append(members, signer.ID)
			}
			return nil
		})
	}
	if signers := peerid.Resolve(tags, members); signers != nil {
		return signers, nil
	}
	members, err := g.r.Overlay.Vouch(ctx, at, tags, kept)
	if err != nil {
		return nil, errors.Join(transport.ErrBusy, err)
	}
	signers := peerid.Resolve(tags, members)
	if signers == nil {
		transport.Blame(ctx)
		return nil, errNoAdmission
	}
	if kept {
		// On a full disk they are only looked up again.
		_ = g.r.Store.Update(func(w store.Writer) error { return keepSigners(w, at, members, g.r.Clock.Now()) })
	}
	return signers, nil
}

// signedByPresentMembers checks a pass without the signers that this peer has kept, which another replica may never have seen.
func (g *gate) signedByPresentMembers(ctx context.Context, record *posting.Record, pass *wire.Pass) bool {
	if !pass.Complete() {
		return false
	}
	at := pass.SignedAt(record)
	members, near := g.r.Overlay.Signers(at)
	if !near {
		members, _ = g.r.Overlay.Vouch(ctx, at, pass.Signers, false) // a failure leaves none
	}
	return pass.Admits(record, members, g.r.Verifier)
}

// usualGap is the time between two writes from one gate at a replica, at the rates that Murmur is built for.
const usualGap = shard.Gates * time.Second / 2

// PrepareSigners writes what a peer knows of the gates once it has run for long: each list is of any age, and a few have lapsed.
func PrepareSigners(w store.Writer, roster *overlay.Roster, rng *rand.Rand, now time.Time) error {
	for n := range shard.Gates {
		gate, age := shard.GateAt(n), time.Duration(rng.Int64N(int64(signersKept+usualGap)))
		if err := keepSigners(w, gate, roster.Signers(gate), now.Add(-age)); err != nil {
			return err
		}
	}
	return nil
}
