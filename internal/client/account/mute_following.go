package account

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
)

const (
	// listLasts is the age at which a list that a search uses is read again. An idle peer reads none.
	listLasts = time.Minute
	// maxLists bounds those that a peer's identities follow together, and so the book.
	maxLists = 32
)

// listReads are the reads of followed lists that go on beside searches.
type listReads struct {
	mu    sync.Mutex
	began map[posting.Key]time.Time
}

// rereadLists starts to read the lists that are old. One that cannot be read whole stays as it was.
func (a *Account) rereadLists(publishers keySet) {
	l := &a.listReads
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, publisher := range publishers {
		if time.Since(l.began[publisher]) < listLasts {
			continue
		}
		l.began[publisher] = time.Now()
		a.chores.TryGo(func() {
			if list, err := a.readList(a.ctx, setName{publisher, api.MuteListLabel}); err == nil {
				a.renewList(publisher, list.Keys)
			}
		})
	}
}

// renewList replaces the copy of a list, if anybody follows that.
func (a *Account) renewList(publisher posting.Key, keys keySet) {
	if slices.Equal(keys, a.muteBook().Lists[publisher]) {
		return
	}
	_ = a.changeMutes(func(book *muteBook) error { // the next read tries again
		book.Lists[publisher] = keys
		return nil
	})
}

func (a *Account) followMutes(ctx context.Context, as, hexKey string, follow bool) (list api.MuteList, err error) {
	publisher, err := parseKey(hexKey)
	if err != nil {
		return list, err
	}
	var keys keySet
	if follow {
		read, err := a.readList(ctx, setName{publisher, api.MuteListLabel})
		if keys = read.Keys; err != nil {
			return list, err
		} else if len(keys) == 0 {
			a.renewList(publisher, nil)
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
		if book.Lists[publisher] = keys; len(book.Lists) > maxLists {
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
