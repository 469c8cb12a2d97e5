package account

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
)

const secretPrefix = "murmur1-"

func validName(name string) bool {
	odd := func(r rune) bool {
		return !unicode.In(r, unicode.L, unicode.M, unicode.N) && !strings.ContainsRune("_.-", r)
	}
	return name != "" && name[0] != '.' && name[0] != '-' && utf8.RuneCountInString(name) <= 64 && !strings.ContainsFunc(name, odd)
}

// SecretOf returns the form in which an identity moves between devices. A checksum catches a slip in copying it.
func SecretOf(key ed25519.PrivateKey) string {
	sum := crc32.ChecksumIEEE(key.Seed())
	return secretPrefix + base64.RawURLEncoding.EncodeToString(append(key.Seed(), byte(sum>>16), byte(sum>>8), byte(sum), byte(sum>>24)))
}

func parseSecret(secret string) (ed25519.PrivateKey, error) {
	secret = strings.TrimSpace(secret)
	raw, err := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(secret, secretPrefix))
	if err == nil && len(raw) > ed25519.SeedSize {
		if key := ed25519.NewKeyFromSeed(raw[:ed25519.SeedSize]); SecretOf(key) == secret {
			return key, nil
		}
	}
	return nil, api.Errorf(api.ErrInvalid, "that is not a whole secret; one starts with %q and has 56 characters", secretPrefix)
}

// keyring is the identities on this peer.
type keyring struct {
	store store.Store
	rules network.Rules
	rand  io.Reader

	// makingDefault is a lock on the making of the default identity.
	makingDefault chan struct{}

	mu     sync.Mutex
	names  map[string]posting.Key
	signer map[posting.Key]posting.Signer
	// held counts the requests that are using each key, and removing has those that are closed once a removal is decided.
	held     map[posting.Key]int
	removing map[posting.Key]chan struct{}
}

func loadKeyring(st store.Store, rules network.Rules, rand io.Reader) (*keyring, error) {
	k := &keyring{
		store: st, rules: rules, rand: rand, makingDefault: make(chan struct{}, 1),
		names: map[string]posting.Key{}, signer: map[posting.Key]posting.Signer{},
		held: map[posting.Key]int{}, removing: map[posting.Key]chan struct{}{},
	}
	return k, st.View(func(tx store.Reader) (err error) {
		tx.Ascend(store.Identities, nil, nil, func(name, value []byte) bool {
			if len(value) != ed25519.SeedSize+1 {
				err = fmt.Errorf("%w: the identity %q", store.ErrDamaged, name)
				return false
			}
			k.remember(string(name), ed25519.NewKeyFromSeed(value[:ed25519.SeedSize]))
			return true
		})
		return err
	})
}

func (k *keyring) remember(name string, secret ed25519.PrivateKey) posting.Signer {
	signer := posting.Signer{Network: k.rules.ID(), Secret: secret}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.names[name], k.signer[signer.Key()] = signer.Key(), signer
	return signer
}

func (k *keyring) byKey(key posting.Key) (posting.Signer, bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	signer, ok := k.signer[key]
	return signer, ok
}

func (k *keyring) has(name string) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	_, named := k.names[name]
	return named
}

func errNameTaken(name string) error {
	return api.Errorf(api.ErrExists, "this peer already has an identity named %q", name)
}

// create adds an identity.
func (k *keyring) create(ctx context.Context, name, secret string) (signer posting.Signer, err error) {
	if !validName(name) {
		return signer, api.Errorf(api.ErrInvalid, "an identity's name is 1 to 64 letters, digits, dots, hyphens or underscores")
	}
	var key ed25519.PrivateKey
	if secret == "" {
		if k.has(name) { // before the work
			return signer, errNameTaken(name)
		}
		key, err = network.NewKey(ctx, k.rand, k.rules.Work)
	} else if key, err = parseSecret(secret); err == nil && !network.HasWork(key[ed25519.SeedSize:], k.rules.Work) {
		err = api.Errorf(api.ErrInvalid, "the identity lacks the %d bits of work that this network asks of a key", k.rules.Work)
	}
	if err != nil {
		return signer, err
	}
	return k.put(name, key)
}

// put stores an identity as its seed and one byte, by which earlier releases told whether it was on other devices.
func (k *keyring) put(name string, key ed25519.PrivateKey) (posting.Signer, error) {
	var clash error
	err := k.store.Update(func(w store.Writer) error {
		if held := w.Get(store.Identities, []byte(name)); held != nil && !bytes.HasPrefix(held, key.Seed()) {
			key, clash = ed25519.NewKeyFromSeed(held[:ed25519.SeedSize]), errNameTaken(name)
			return nil
		}
		return w.Put(store.Identities, []byte(name), append(key.Seed(), 1))
	})
	if err != nil {
		return posting.Signer{}, err
	}
	return k.remember(name, key), clash
}

func (k *keyring) list() []api.Identity {
	k.mu.Lock()
	defer k.mu.Unlock()
	identities := []api.Identity{}
	for _, name := range slices.Sorted(maps.Keys(k.names)) {
		identities = append(identities, api.Identity{Name: name, Key: k.names[name].String()})
	}
	return identities
}
