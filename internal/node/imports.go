package node

import (
	"bytes"
	"context"
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/store"
)

// The peer notes which posts belong to which import, so that one can be taken back. That is no part
// of the posts, which stay the same whatever import or device they come through. A note is the key
//
//	"import/" | author (32) | name | 0 | the post's ID (32)

func importsPrefix(author posting.Key) []byte { return append([]byte("import/"), author[:]...) }

func importPrefix(author posting.Key, name string) []byte {
	return append(append(importsPrefix(author), name...), 0)
}

// keysUnder returns the keys of a table that start with prefix.
func keysUnder(tx store.Reader, table store.Table, prefix []byte) (keys [][]byte) {
	tx.Ascend(table, prefix, nil, func(key, _ []byte) bool {
		under := bytes.HasPrefix(key, prefix)
		if under {
			keys = append(keys, bytes.Clone(key))
		}
		return under
	})
	return keys
}

// noteImport comes before the post is published, so that a crash cannot leave it out of its import.
func (n *Node) noteImport(name string, post *posting.Record) error {
	if err := api.CheckImportName(name); err != nil || name == "" {
		return err
	}
	err := n.cfg.Store.Update(func(w store.Writer) error {
		return w.Put(store.Meta, append(importPrefix(post.Author, name), post.ID[:]...), []byte{})
	})
	if err != nil {
		return err
	}
	// A purge that is ordered after this look has the post among its members.
	defer n.purges.takeTurn()()
	if n.purges.any(post.Author, func(p *purge) bool { return p.Import == name && p.bars(post.ID, n.clock.Now().UnixMicro()) }) {
		return errBeingPurged
	}
	return nil
}

// notedIn returns every post that was offered as part of an import.
func notedIn(tx store.Reader, author posting.Key, name string) (ids []posting.ID) {
	prefix := importPrefix(author, name)
	for _, key := range keysUnder(tx, store.Meta, prefix) {
		ids = append(ids, posting.ID(key[len(prefix):]))
	}
	return ids
}

func (n *Node) hasImport(author posting.Key, name string) (has bool, err error) {
	err = n.cfg.Store.View(func(tx store.Reader) error {
		has = len(notedIn(tx, author, name)) > 0
		return nil
	})
	return has, err
}

// imported returns the posts of an import. Those that were refused or have been deleted are not among them.
func (n *Node) imported(author posting.Key, name string) (ids []posting.ID, err error) {
	err = n.cfg.Store.View(func(tx store.Reader) error {
		ids = notedIn(tx, author, name)
		return nil
	})
	return slices.DeleteFunc(ids, func(id posting.ID) bool {
		receipt, err := n.publisher.Receipt(id)
		return err != nil || receipt.State == api.Deleted
	}), err
}

// Imports lists the imports that still have posts, by identity and name.
func (n *Node) Imports(context.Context) ([]api.Import, error) {
	imports := []api.Import{}
	for _, identity := range n.keyring.list() {
		author, _ := posting.ParseKey(identity.Key) // list wrote it
		var names []string
		err := n.cfg.Store.View(func(tx store.Reader) error {
			for _, key := range keysUnder(tx, store.Meta, importsPrefix(author)) {
				names = append(names, string(key[len(importsPrefix(author)):len(key)-len(posting.ID{})-1]))
			}
			return nil
		})
		for _, name := range slices.Compact(names) {
			var ids []posting.ID
			if ids, err = n.imported(author, name); len(ids) > 0 {
				imports = append(imports, api.Import{Name: name, As: identity.Name, Key: identity.Key, Posts: len(ids)})
			}
		}
		if err != nil {
			return nil, explained(err)
		}
	}
	return imports, nil
}
