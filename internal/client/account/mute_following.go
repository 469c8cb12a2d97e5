package account

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/follows"
	"github.com/murmur-search/murmur/internal/data/posting"
)

const (
	// listLasts is the age at which a list that a search uses is read again. An idle peer reads none.
	listLasts = time.Minute
	// maxLists bounds those that a peer's identities follow together, and so the book.
	maxLists = 32
)

func (a *Account) newMuteLists() *follows.Lists {
	read := func(ctx context.Context, publisher posting.Key) (follows.Copy, error) {
		return a.readList(ctx, setName{publisher, api.MuteListLabel})
	}
	lists := follows.New(a.ctx, &a.chores, read, a.uploadBacklog)
	lists.Renewed = a.renewList
	return lists
}

// rereadLists starts to read the lists that are old. One that cannot be read whole stays as it was.
func (a *Account) rereadLists(publishers keySet) {
	for _, publisher := range publishers {
		a.muteLists.Renew(a.ctx, publisher, listLasts)
	}
}

// renewList puts the newest copy of a list into the book, if anybody follows it.
func (a *Account) renewList(publisher posting.Key) {
	kept, followed := a.muteBook().Lists[publisher]
	if !followed || slices.Equal(kept, a.muteLists.Newest(publisher).Keys) {
		return
	}
	_ = a.changeMutes(func(book *muteBook) error { // the next read tries again
		a.enterList(book, publisher)
		return nil
	})
}

// enterList is part of a change of the book, so whichever change comes last has the newest copy.
// What is left of a list after a loss replaces nothing, until that is accepted.
func (a *Account) enterList(book *muteBook, publisher posting.Key) {
	if newest := a.muteLists.Newest(publisher); !newest.AsOf.IsZero() && !newest.IsLost() {
		book.Lists[publisher] = newest.Keys
	}
}

func (a *Account) followMutes(ctx context.Context, as, hexKey string, follow bool) (list api.MuteList, err error) {
	publisher, err := parseKey(hexKey)
	if err != nil {
		return list, err
	}
	var keys keySet
	a.muteLists.Forget(publisher) // its publisher may have just changed it on this peer
	if follow {
		read, err := a.muteLists.Get(ctx, publisher)
		if keys = read.Keys; err != nil {
			return list, err
		} else if len(keys) == 0 {
			a.renewList(publisher)
			return list, api.Errorf(api.ErrNotFound, "that key has published no list of mutes")
		}
	}
	err = a.changeMutes(func(book *muteBook) error {
		owner, err := a.Viewer(as)
		book.setFollowed(owner, publisher, follow)
		list = api.MuteList{Key: publisher.String(), Keys: []string{}}
		if err != nil || !follow {
			return err
		}
		book.Lists[publisher] = keys
		if a.enterList(book, publisher); len(book.Lists) > maxLists {
			return api.Errorf(api.ErrInvalid, "a peer's identities follow at most %d lists", maxLists)
		}
		list = book.listFor(owner, publisher)
		return nil
	})
	return list, err
}

// listFor returns the keys that a list hides from one of its followers.
func (b *muteBook) listFor(owner, publisher posting.Key) api.MuteList {
	list := api.MuteList{Key: publisher.String(), Keys: []string{}}
	for _, key := range b.Lists[publisher] {
		if b.heeds(owner, key) {
			list.Keys = append(list.Keys, key.String())
		}
	}
	return list
}
