// Package account is what a peer keeps and does for its own members: their identities, the permits of their apps,
// their mutes, and their posts, profiles, imports and purges until the publisher has them.
package account

import (
	"context"
	"io"
	"sync"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/client/follows"
	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/client/search"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/dht/clock"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// Config is what an account needs before the peer can search.
type Config struct {
	Store store.Store
	Rules network.Rules
	Clock *clock.Clock
	// Rand makes new identities.
	Rand io.Reader
	// PeerSeed is the seed of the peer's own key, from which its delegates derive.
	PeerSeed []byte
}

// Account serves the requests of a peer's members, other than searches.
type Account struct {
	store     store.Store
	rules     network.Rules
	clock     *clock.Clock
	reader    *search.Reader
	publisher *publish.Publisher

	keyring     *keyring
	delegates   delegates
	submitters  submitters
	purges      purges
	muted       mutedKeys
	muteLists   *follows.Lists
	listChanges listChanges
	follows     *follows.Lists
	// withdrawals has the IDs of those that are waiting to be cleared up after.
	withdrawals sync.Map

	// lossLooks has a *sync.Once for each import's look for a loss of its author's shard.
	lossLooks sync.Map

	// chores read followed lists and bring old data up to date, until ctx ends.
	chores async.Group
	ctx    context.Context
}

// Open loads an account. It does nothing until Resume.
func Open(cfg Config) (*Account, error) {
	keyring, err := loadKeyring(cfg.Store, cfg.Rules, cfg.Rand)
	if err != nil {
		return nil, err
	}
	a := &Account{
		store: cfg.Store, rules: cfg.Rules, clock: cfg.Clock, keyring: keyring, submitters: newSubmitters(),
		delegates:   delegates{store: cfg.Store, network: cfg.Rules.ID(), seed: cfg.PeerSeed},
		listChanges: listChanges{latest: map[setName]*listChange{}},
	}
	a.ctx = a.chores.Open()
	a.follows = follows.New(a.ctx, &a.chores, a.readFollows, a.uploadBacklog)
	a.muteLists = a.newMuteLists()
	if err := publish.ResumeTime(a.store, a.clock); err != nil {
		return nil, err
	}
	return a, a.loadMutes()
}

// Resume takes up the pending purges and writes. It completes writing with what only the account knows, and returns the
// publisher, which the caller closes after the account.
func (a *Account) Resume(reader *search.Reader, writing publish.Config) (*publish.Publisher, error) {
	a.reader = reader
	if err := a.loadPurges(); err != nil {
		return nil, err
	}
	writing.Signer, writing.Authors, writing.PostsAt = a.claimant, a.authors, reader.PostsAt
	writing.Barred, writing.FindProfile, writing.Find = a.purges.barred, reader.FindProfile, reader.Find
	writing.Withdrawn, writing.Written, writing.Locate = a.isWithdrawn, a.noteWritten, reader.Locate
	a.publisher = publish.Start(writing)
	a.resumePurges()
	a.resumeClearUps()
	return a.publisher, nil
}

// noteWritten outdates the copies that would hide a member's own write. A tombstone does not say what it deletes.
func (a *Account) noteWritten(record *posting.Record) {
	if a.reader.NoteWritten(record.Author); record.IsSetRecord() || record.Kind == posting.Tombstone {
		a.follows.Forget(record.Author)
	}
}

// Close ends the account's own work, and waits for it.
func (a *Account) Close() {
	if a.purges.close(); a.publisher != nil {
		// Without it, the time of the last write stands.
		_ = a.store.Update(func(w store.Writer) error { return publish.NoteTime(w, a.clock) })
	}
	a.chores.Close()
}
