package account

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// maxMuted keeps an identity's keys within what is decoded at once.
const maxMuted = 100_000

// bookKey is the one entry of store.Muted. Earlier releases had one for each key, which all identities shared.
var bookKey = []byte("book")

// mutedKeys mirrors the stored book, which is replaced as a whole.
type mutedKeys struct {
	book atomic.Pointer[muteBook]
	// changing is a lock on the book's replacement.
	changing chan struct{}
}

func (a *Account) loadMutes() error {
	book, shared := newMuteBook(), keySet(nil)
	err := a.store.View(func(tx store.Reader) error {
		for _, key := range sharedMutes(tx) {
			shared = append(shared, posting.Key(key))
		}
		if stored := tx.Get(store.Muted, bookKey); stored != nil && cbor.Unmarshal(stored, book) != nil {
			return fmt.Errorf("%w: the mutes", store.ErrDamaged)
		}
		return nil
	})
	a.moveMutesOfHexNames(book)
	a.muted.changing = make(chan struct{}, 1)
	a.muted.book.Store(book)
	if err == nil && len(shared) > 0 {
		for _, owner := range append(a.authors(), posting.Key{}) {
			book.ByOwner[owner] = mutes{Muted: shared}
		}
		_ = a.changeMutes(func(*muteBook) error { return nil }) // on a full disk they stay as they were stored
	}
	return err
}

// muteBook returns the book as it is now. Callers must not change it.
func (a *Account) muteBook() *muteBook {
	book := a.muted.book.Load()
	if _, early := book.ByOwner[posting.Key{}]; !early {
		return book
	}
	owner, _ := a.keyring.keyOf(api.DefaultIdentity) // that name is never an error
	if owner == (posting.Key{}) {
		return book
	}
	handed := book.clone()
	handed.handOn(posting.Key{}, owner)
	handed.unstored = true
	a.muted.book.CompareAndSwap(book, handed) // the next change stores it
	return handed
}

func (a *Account) changeMutes(change func(*muteBook) error) error {
	a.muted.changing <- struct{}{}
	defer func() { <-a.muted.changing }()
	book := a.muteBook().clone()
	if err := change(book); err != nil {
		return err
	}
	book.tidy()
	encoded, err := cbor.Marshal(book)
	if err != nil {
		return err
	}
	err = a.store.Update(func(w store.Writer) error {
		for _, key := range sharedMutes(w) {
			if err := w.Delete(store.Muted, key); err != nil {
				return err
			}
		}
		return w.Put(store.Muted, bookKey, encoded)
	})
	if err == nil {
		a.muted.book.Store(book)
	}
	return err
}

// Viewer returns the key that searches and mutes: a local identity's, or any that is given as such.
func (a *Account) Viewer(as string) (posting.Key, error) {
	if key, err := posting.ParseKey(as); err == nil && !a.keyring.has(as) {
		return key, nil
	}
	return a.keyring.keyOf(as)
}

// Hides returns what tells whose posts a request leaves out. It follows later changes, as a live search needs.
func (a *Account) Hides(request api.Request) func(posting.Key) bool {
	return func(key posting.Key) bool {
		if request.Unmuted || len(a.muted.book.Load().ByOwner) == 0 {
			return false
		}
		owner, err := a.Viewer(request.As)
		if err != nil { // only from:me needs the name to be known
			return false
		}
		book := a.muteBook()
		a.rereadLists(book.ByOwner[owner].Follows)
		return book.hides(owner, key)
	}
}

// SetMuted is SetMutedAs for the default identity.
func (a *Account) SetMuted(ctx context.Context, hexKey string, muted bool) error {
	return a.SetMutedAs(ctx, "", hexKey, muted)
}

func (a *Account) setMuted(as, hexKey string, muted bool) error {
	key, err := parseKey(hexKey)
	if err != nil {
		return err
	}
	return a.changeMutes(func(book *muteBook) error {
		owner, err := a.Viewer(as)
		if book.setMuted(owner, key, muted); len(book.ByOwner[owner].Muted) > maxMuted {
			return api.Errorf(api.ErrInvalid, "an identity mutes at most %d keys", maxMuted)
		}
		return err
	})
}

// Muted lists the keys that the default identity has muted itself.
func (a *Account) Muted(ctx context.Context) ([]string, error) {
	all, err := a.Mutes(ctx, "")
	return all.Keys, err
}

// Mutes lists all that an identity's searches leave out.
func (a *Account) Mutes(_ context.Context, as string) (api.Mutes, error) {
	owner, err := a.Viewer(as)
	if err != nil {
		return api.Mutes{}, err
	}
	book := a.muteBook()
	all := api.Mutes{Keys: book.ByOwner[owner].Muted.inHex(), Follows: []api.MuteList{}}
	for _, publisher := range book.ByOwner[owner].Follows {
		all.Follows = append(all.Follows, book.listFor(owner, publisher))
	}
	return all, nil
}

// storeHandedMutes comes before an identity loses a name, which may be all that ties it to its mutes on the disk.
func (a *Account) storeHandedMutes() error {
	if !a.muteBook().unstored {
		return nil
	}
	return a.changeMutes(func(*muteBook) error { return nil })
}

// forgetMutes is for an identity that is being removed.
func (a *Account) forgetMutes(owner posting.Key) error {
	if _, has := a.muteBook().ByOwner[owner]; !has {
		return nil
	}
	return a.changeMutes(func(book *muteBook) error {
		delete(book.ByOwner, owner)
		return nil
	})
}
