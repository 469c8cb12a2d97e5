package account

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// delegates are the keys with which this peer claims slots for apps that hold their own. Each derives from the
// peer's seed, the app's key and the number of a draw, so the store needs only
//
//	"app/" | the app's key  →  nonce (8) | permit (64) | draw (4), which earlier releases left out for 0
type delegates struct {
	store   store.Store
	network [16]byte
	seed    []byte
}

type drawn struct {
	posting.Signer
	number uint32
}

func permitKey(app posting.Key) []byte { return append([]byte(metakey.PermitPrefix), app[:]...) }

func (d delegates) draw(app posting.Key, number uint32) drawn {
	seed := hmac.New(sha256.New, d.seed)
	seed.Write(permitKey(app))
	if number > 0 {
		seed.Write(binary.BigEndian.AppendUint32(nil, number))
	}
	secret := ed25519.NewKeyFromSeed(seed.Sum(nil))
	return drawn{posting.Signer{Network: d.network, Secret: secret, For: &posting.Principal{Key: app}}, number}
}

// forWeek takes about a thousand draws.
func (d delegates) forWeek(app posting.Key, week posting.Week) drawn {
	for number := uint32(0); ; number++ {
		if delegate := d.draw(app, number); delegate.PermitWeek() == week {
			return delegate
		}
	}
}

// composer salts an app's posts alike in every week, so that the same draft makes the same post.
func (d delegates) composer(app *posting.Principal) posting.Signer {
	signer := d.draw(app.Key, 0).Signer
	signer.For = app
	return signer
}

// of returns the delegate for an app's key, and whether the app has given it a permit.
func (d delegates) of(app posting.Key) (delegate posting.Signer, permitted bool) {
	const permitEnd = 8 + ed25519.SignatureSize
	held, _ := store.Get(d.store, store.Meta, permitKey(app)) // a failed store also fails the write
	if len(held) < permitEnd {
		return d.draw(app, 0).Signer, false
	}
	var number [4]byte
	copy(number[:], held[permitEnd:])
	delegate = d.draw(app, binary.BigEndian.Uint32(number[:])).Signer
	delegate.For.Nonce, delegate.For.Permit = binary.BigEndian.Uint64(held), held[8:permitEnd]
	return delegate, true
}

// offered returns the delegate that a signed message permits, if it is one of this peer's.
func (d delegates) offered(app posting.Key, message, signature []byte) (delegate drawn, ok bool) {
	delegate = d.draw(app, 0)
	week, isPermit := delegate.WeekOfPermit(message)
	if !isPermit || !network.Verify(app[:], message, signature) {
		return delegate, false
	}
	delegate = d.forWeek(app, week)
	delegate.For.Permit = signature
	return delegate, bytes.Equal(message, delegate.PermitBytes())
}

// permit keeps the permit that came with a record. A full disk must not stop one that takes something back.
func (d delegates) permit(record *posting.Record, delegate drawn) error {
	value := append(binary.BigEndian.AppendUint64(nil, record.Nonce), delegate.For.Permit...)
	put := func(w store.Writer) error {
		return w.Put(store.Meta, permitKey(record.Author), binary.BigEndian.AppendUint32(value, delegate.number))
	}
	if record.Kind == posting.Tombstone || record.IsRemoval() {
		return store.UpdateFromReserve(d.store, put)
	}
	return d.store.Update(put)
}
