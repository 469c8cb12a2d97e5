package account

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/source"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// The peer notes which posts belong to which import, so that one can be taken back. That is no part
// of the posts, which stay the same whatever import or device they come through. A note is the key
//
//	"import/" | author (32) | name | 0 | the post's ID (32)
//
// whose value is the post's source.Mark, if it has one.

// takenBack replaces the value of a note once the post is no longer that import's.
var takenBack = []byte("taken back")

// setAside comes before the value while a purge that leaves the post to another import can still be cancelled.
var setAside = []byte("set aside ")

func stands(note []byte) bool {
	return note != nil && !bytes.Equal(note, takenBack) && !bytes.HasPrefix(note, setAside)
}

func importsPrefix(author posting.Key) []byte {
	return append([]byte(metakey.ImportPrefix), author[:]...)
}

func importPrefix(author posting.Key, name string) []byte {
	return append(append(importsPrefix(author), name...), 0)
}

func noteKey(author posting.Key, name string, id posting.ID) []byte {
	return append(importPrefix(author, name), id[:]...)
}

// importsOf returns the names under which an author has notes.
func importsOf(tx store.Reader, author posting.Key) (names []string) {
	prefix := importsPrefix(author)
	for from := prefix; from != nil; {
		start := from
		from = nil
		tx.Ascend(store.Meta, start, nil, func(key, _ []byte) bool {
			if bytes.HasPrefix(key, prefix) {
				name := string(key[len(prefix) : len(key)-len(posting.ID{})-1])
				names, from = append(names, name), slices.Concat(prefix, []byte(name), []byte{1})
			}
			return false
		})
	}
	return names
}

// hasVersion reports whether an import has a post of the same source and second.
func hasVersion(tx store.Reader, name string, post *posting.Record, mark source.Mark) (has bool) {
	second := post.ID.Time().Truncate(time.Second)
	from := noteKey(post.Author, name, posting.FirstAt(posting.OrderAt(second)))
	to := noteKey(post.Author, name, posting.FirstAt(posting.OrderAt(second.Add(time.Second))))
	tx.Ascend(store.Meta, from, to, func(_, note []byte) bool {
		its, marked := source.Parse(note)
		has = marked && its.ID == mark.ID
		return !has
	})
	return has
}

// sharedBy returns the posts of an import that another import has too.
func sharedBy(tx store.Reader, author posting.Key, name string) []posting.ID {
	others := map[posting.ID]bool{}
	for _, other := range importsOf(tx, author) {
		if other != name {
			maps.Copy(others, membersOf(tx, purgeOrder{Author: author, Import: other}))
		}
	}
	return slices.DeleteFunc(notedIn(tx, author, name), func(id posting.ID) bool {
		return !others[publish.CurrentIn(tx, id)]
	})
}

// settleNotes keeps an import's notes in step with its purge. A post goes only with the last import that has it.
func settleNotes(w store.Writer, order *purgeOrder) (err error) {
	if order.Import == "" {
		return nil
	}
	if order.Stage != running {
		return closeNotes(w, order)
	}
	for _, id := range sharedBy(w, order.Author, order.Import) {
		if id.Order() >= order.Own {
			continue
		}
		if !publish.IsDeleted(w, id) {
			order.Spared++
		}
		key := noteKey(order.Author, order.Import, id)
		err = errors.Join(err, w.Put(store.Meta, key, slices.Concat(setAside, w.Get(store.Meta, key))))
	}
	return err
}

// closeNotes takes back the notes that an ended purge covers, and restores those that no running one does.
func closeNotes(w store.Writer, order *purgeOrder) error {
	orders, err := ordersIn(w)
	stillUntil := uint64(0)
	for _, other := range orders {
		if other.Stage == running && other.Author == order.Author && other.Import == order.Import && other.id() != order.id() {
			stillUntil = max(stillUntil, other.Own)
		}
	}
	prefix := importPrefix(order.Author, order.Import)
	for _, key := range keysUnder(w, store.Meta, prefix) {
		before, aside := bytes.CutPrefix(w.Get(store.Meta, key), setAside)
		switch at := posting.ID(key[len(prefix):]).Order(); {
		case order.Stage == ended && at < order.Own:
			err = errors.Join(err, w.Put(store.Meta, key, takenBack))
		case aside && at >= stillUntil:
			err = errors.Join(err, w.Put(store.Meta, key, bytes.Clone(before)))
		}
	}
	return err
}

// keysUnder returns the keys of a table that start with prefix.
func keysUnder(tx store.Reader, table store.Table, prefix []byte) (keys [][]byte) {
	for key := range store.Under(tx, table, prefix) {
		keys = append(keys, bytes.Clone(key))
	}
	return keys
}

// noteImport comes before the post is published, so that a crash cannot leave it out of its import.
func (a *Account) noteImport(draft api.Draft, post *posting.Record) error {
	replaced, err := replacedBy(draft)
	name := draft.Import
	if err = cmp.Or(err, api.CheckImportName(name)); err != nil || name == "" {
		return err
	}
	err = a.store.Update(func(w store.Writer) (err error) {
		mark, marked := source.Parse(post.Payload)
		note := []byte{}
		if marked {
			note = mark.Payload()
		}
		for _, other := range importsOf(w, post.Author) {
			has := func(id posting.ID) bool { return stands(w.Get(store.Meta, noteKey(post.Author, other, id))) }
			// A new version takes the old one's place in every import.
			if marked && hasVersion(w, other, post, mark) || slices.ContainsFunc(replaced, has) {
				err = errors.Join(err, w.Put(store.Meta, noteKey(post.Author, other, post.ID), note))
			}
		}
		return errors.Join(err, w.Put(store.Meta, noteKey(post.Author, name, post.ID), note))
	})
	if err != nil {
		return err
	}
	// A purge that is ordered after this look finds the note.
	defer a.purges.takeTurn()()
	takesIt := func(p *purge) bool {
		return p.Stage == running && (p.Import == name || p.covers(post.ID)) && p.takes(post.ID, true)
	}
	if a.purges.any(post.Author, takesIt) {
		return errBeingPurged
	}
	return nil
}

func replacedBy(draft api.Draft) (ids []posting.ID, err error) {
	if len(draft.Replaces) > 0 && draft.Import == "" {
		return nil, api.Errorf(api.ErrInvalid, "only a post of an import takes replaces")
	}
	for _, encoded := range draft.Replaces {
		id, err := parseID(encoded)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}

// notedIn returns every post that was offered as part of an import.
func notedIn(tx store.Reader, author posting.Key, name string) (ids []posting.ID) {
	prefix := importPrefix(author, name)
	for _, key := range keysUnder(tx, store.Meta, prefix) {
		if stands(tx.Get(store.Meta, key)) {
			ids = append(ids, posting.ID(key[len(prefix):]))
		}
	}
	return ids
}

func (a *Account) importNames(author posting.Key) ([]string, error) {
	return store.Read(a.store, func(tx store.Reader) []string { return importsOf(tx, author) })
}

// imported returns the posts of an import. Those that were refused or have been deleted are not among them.
func (a *Account) imported(author posting.Key, name string) (ids []posting.ID, err error) {
	ids, err = store.Read(a.store, func(tx store.Reader) []posting.ID {
		return slices.Collect(maps.Keys(membersOf(tx, purgeOrder{Author: author, Import: name})))
	})
	return slices.DeleteFunc(ids, func(id posting.ID) bool {
		receipt, err := a.publisher.Receipt(id)
		return err != nil || receipt.State == api.Deleted
	}), err
}

// Imports lists the imports that still have posts, by identity and name.
func (a *Account) Imports(context.Context) ([]api.Import, error) {
	imports := []api.Import{}
	for _, identity := range a.keyring.list() {
		author, _ := posting.ParseKey(identity.Key) // list wrote it
		names, err := a.importNames(author)
		for _, name := range names {
			var ids []posting.ID
			if ids, err = a.imported(author, name); len(ids) > 0 {
				imports = append(imports, api.Import{Name: name, As: identity.Name, Key: identity.Key, Posts: len(ids)})
			}
		}
		if err != nil {
			return nil, Explained(err)
		}
	}
	return imports, nil
}
