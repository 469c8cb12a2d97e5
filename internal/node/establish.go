package node

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/client/heavy"
	"github.com/murmur-search/murmur/internal/dht/clock"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/net/invitation"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/server/replica"
)

// self is what makes a store one peer of one network.
type self struct {
	key     ed25519.PrivateKey
	rules   network.Rules
	secret  transport.Secret
	founder bool
	// seed gave the rules, if the peer has joined in this run.
	seed peerid.ID
}

type savedSelf struct {
	_       struct{} `cbor:",toarray"`
	Seed    [ed25519.SeedSize]byte
	Rules   []byte
	Founder bool
}

func (s self) put(w store.Writer) error {
	encoded, err := cbor.Marshal(savedSelf{Seed: [ed25519.SeedSize]byte(s.key.Seed()), Rules: s.rules.Encode(), Founder: s.founder})
	if err != nil {
		return err
	}
	if s.rules.Closed {
		err = w.Put(store.Meta, []byte(metakey.NetworkSecret), s.secret)
	}
	return cmp.Or(err, w.Put(store.Meta, []byte(metakey.Self), encoded),
		replica.MarkCardsDone(w), replica.MarkMigrated(w), replica.MarkEditsPlaced(w))
}

func loadSelf(st store.Store) (s self, found bool, err error) {
	err = st.View(func(tx store.Reader) error {
		encoded := tx.Get(store.Meta, []byte(metakey.Self))
		if found = encoded != nil; !found {
			return nil
		}
		var saved savedSelf
		err := cbor.Unmarshal(encoded, &saved)
		if err == nil {
			s.key, s.founder = ed25519.NewKeyFromSeed(saved.Seed[:]), saved.Founder
			s.rules, err = network.Decode(saved.Rules)
		}
		if s.secret = bytes.Clone(tx.Get(store.Meta, []byte(metakey.NetworkSecret))); s.rules.Closed && s.secret == nil {
			err = errors.New("the network's secret is missing")
		}
		if err != nil {
			return fmt.Errorf("%w: the peer's key and rules: %w", store.ErrDamaged, err)
		}
		return nil
	})
	return s, found, err
}

// establish loads the peer, or makes a new one that founds or joins a network.
func establish(ctx context.Context, cfg *Config) (s self, isNew bool, err error) {
	s, found, err := loadSelf(cfg.Store)
	if err != nil || found {
		return s, false, cmp.Or(err, agree(cfg, s.rules))
	}
	if s.secret, err = firstSecret(cfg); err != nil {
		return s, false, err
	}
	if cfg.Host != nil {
		s.rules, s.secret = cfg.Host.rules, cfg.Host.secret
	} else if s.founder = cfg.founds(); s.founder {
		if s.rules, err = foundingRules(ctx, cfg); err == nil {
			cfg.Log.Info("founding a network", "public", s.rules.Public, "closed", s.rules.Closed)
		}
	} else if s.rules, s.seed, err = askRules(ctx, cfg, &s.secret); err == nil {
		err = agree(cfg, s.rules)
	}
	if err == nil {
		s.key, err = network.NewKey(ctx, cfg.Rand, s.rules.Work)
	}
	if err != nil {
		return s, false, err
	}
	return s, true, cfg.Store.Update(func(w store.Writer) error {
		if err := cmp.Or(s.put(w), founding{Seed: s.seed}.put(w)); err != nil || !s.founder {
			return err
		}
		return replica.MarkFounded(w)
	})
}

func (cfg *Config) founds() bool { return len(cfg.Join)+len(cfg.JoinNames) == 0 }

// firstSecret returns nil for an open network.
func firstSecret(cfg *Config) (transport.Secret, error) {
	switch {
	case cfg.Invited != nil:
		return cfg.Invited.Secret, nil
	case !cfg.Closed:
		return nil, nil
	case !cfg.founds():
		return nil, api.Errorf(api.ErrInvalid,
			"a closed network is joined by an invitation, not an address; a member gets one from 'murmur invite'")
	}
	secret := make(transport.Secret, invitation.SecretBytes)
	_, err := io.ReadFull(cfg.Rand, secret)
	return secret, err
}

func foundingRules(ctx context.Context, cfg *Config) (network.Rules, error) {
	addr, err := foundingAddr(ctx, cfg)
	if err != nil {
		return network.Rules{}, err
	}
	public := network.IsPublic(addr)
	rules := network.Rules{
		Rate: cmp.Or(cfg.Rate, network.DefaultRate), Period: cmp.Or(cfg.Period, network.DefaultPeriod),
		Work: *cmp.Or(cfg.Work, new(network.DefaultWork)), Public: public, FewPlaces: public && addr.Is6(),
		SmallShards: cfg.SmallShards,
		Closed:      cfg.Closed,
	}
	if cfg.ClientOnly {
		return rules, api.Errorf(api.ErrInvalid, "a client-only peer cannot found a network; give it a peer to join")
	}
	if err := rules.Check(); err != nil {
		return rules, api.Errorf(api.ErrInvalid, "%w", err)
	}
	_, err = io.ReadFull(cfg.Rand, rules.Nonce[:])
	return rules, err
}

// askRules also names the seed that gave them, and trades an invitation's ticket for the secret.
func askRules(ctx context.Context, cfg *Config, secret *transport.Secret) (network.Rules, peerid.ID, error) {
	seeds, err := cfg.lookUp(ctx, cfg.JoinNames...)
	if seeds = append(seeds, cfg.Join...); len(seeds) == 0 {
		return network.Rules{}, peerid.ID{}, BadSetting("address to join", err)
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	told, expired := make(chan struct{}), secret.HasExpired(clock.New(cfg.Wall).Wall())
	slow := time.AfterFunc(seedPatience, func() {
		defer close(told)
		if expired { // members had their say first, since this clock may be wrong
			giveUp(errExpired)
			return
		}
		cfg.Log.Warn("no peer to join has answered yet; check the address, and that its UDP port is open; "+
			"a closed network answers only to an invitation", "join", seeds)
		if cfg.Unanswered != nil {
			cfg.Unanswered()
		}
	})
	defer func() {
		if !slow.Stop() {
			<-told
		}
	}()
	rules, seed, err := firstFittingRules(ctx, cfg, secret, seeds)
	if err != nil && errors.Is(context.Cause(ctx), errExpired) {
		err = errExpired
	}
	return rules, seed, err
}

var errExpired = api.Errorf(api.ErrInvalid, "cannot join: the invitation has expired; ask a member for a new one")

// firstFittingRules passes over seeds of other networks and versions, since an address may have passed to a stranger.
// One that cannot be understood may also be of the network that is meant, so the rest are then not awaited for ever.
func firstFittingRules(
	ctx context.Context, cfg *Config, secret *transport.Secret, seeds []netip.AddrPort,
) (network.Rules, peerid.ID, error) {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var misunderstood error
	for unasked, asked := slices.Clone(seeds), 0; len(unasked) > 0 && asked < len(seeds); asked++ {
		rules, from, err := greet(ctx, cfg.Conn, secret, unasked)
		switch {
		case !from.Addr.IsValid():
			return rules, from.ID, cmp.Or(misunderstood, err)
		case err == nil && (cfg.Invited == nil || cfg.Invited.Network == rules.ID()):
			return rules, from.ID, nil
		case err != nil && misunderstood == nil:
			misunderstood = err
			time.AfterFunc(seedPatience, giveUp)
		}
		unasked = slices.DeleteFunc(unasked, func(seed netip.AddrPort) bool { return seed == from.Addr })
	}
	return network.Rules{}, peerid.ID{}, cmp.Or(misunderstood, api.Errorf(api.ErrInvalid,
		"cannot join: the peers at %v are of another network than the invitation; ask for a new one", seeds))
}

// greet returns the rules of the first seed that answers. It names that seed even if it cannot understand it.
func greet(
	ctx context.Context, conn transport.PacketConn, secret *transport.Secret, seeds []netip.AddrPort,
) (rules network.Rules, from peerid.Peer, err error) {
	welcome, err := transport.Hello(ctx, conn, *secret, seeds...)
	if other, is := errors.AsType[*transport.VersionError](err); is {
		return rules, peerid.Peer{Addr: other.Addr}, fmt.Errorf("cannot join: %w\n%s", err, upgradeAdvice)
	} else if err != nil {
		return rules, from, fmt.Errorf("joining %v: %w", seeds, err)
	}
	if *secret != nil && welcome.Secret == nil { // of another network, whatever rules it gives
		return rules, welcome.Peer, nil
	}
	*secret = welcome.Secret
	rules, err = network.Decode(welcome.Greeting)
	return rules, welcome.Peer, err
}

// agree checks the rules that the caller set against the network's.
func agree(cfg *Config, rules network.Rules) error {
	if cfg.Host != nil && cfg.Host.rules != rules {
		return api.Errorf(api.ErrInvalid, "its folder is of another network than the peer's; move that folder away")
	}
	if cfg.Invited != nil && cfg.Invited.Network != rules.ID() {
		return api.Errorf(api.ErrInvalid,
			"the invitation is to another network than this folder's; to join that one, use an empty --dir")
	}
	if cfg.Closed && !rules.Closed {
		return api.Errorf(api.ErrInvalid,
			"the network was founded open and cannot be closed; found a closed one on an empty --dir")
	}
	if cfg.Rate != 0 && (cfg.Rate != rules.Rate || cfg.Period != rules.Period) {
		return api.Errorf(api.ErrInvalid, "the rate %s disagrees with the network's, which is %s", formatRate(cfg.Rate, cfg.Period), formatRate(rules.Rate, rules.Period))
	}
	if cfg.Work != nil && *cfg.Work != rules.Work {
		return api.Errorf(api.ErrInvalid, "the work of %d bits disagrees with the network's, which is %d", *cfg.Work, rules.Work)
	}
	return nil
}

// formatRate writes a rate as it is typed: 30/1m, not 30/1m0s.
func formatRate(rate int, period time.Duration) string {
	return fmt.Sprintf("%d/%s", rate, strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(period.String()))
}

// Prepared describes a peer of a network that starts from written stores instead of by joining.
type Prepared struct {
	Rules  network.Rules
	Key    ed25519.PrivateKey
	Addr   netip.AddrPort
	Roster *overlay.Roster
	// Member says that the peer is on the roster. Its store must then get every entry for which it
	// is a replica or standby.
	Member bool
	Rand   *rand.Rand
	// Counts, if set, spare it fetching a map of heavy terms.
	Counts heavy.Counts
	// RTT, if set, gives the round trip to a member.
	RTT func(peerid.Peer) time.Duration
}

// Prepare writes everything but the postings that a peer would hold after joining and catching up.
func Prepare(st store.Store, p Prepared) error {
	return st.Update(func(w store.Writer) error {
		peer := peerid.Peer{ID: peerid.ID(p.Key[ed25519.SeedSize:]), Addr: p.Addr}
		err := cmp.Or(self{key: p.Key, rules: p.Rules}.put(w), overlay.Prepare(w, p.Roster, peer, p.Rand, p.RTT))
		if p.Counts != "" {
			err = cmp.Or(err, heavy.Prepare(w, p.Counts, time.Now()))
		}
		if err != nil || !p.Member {
			return err
		}
		return cmp.Or(replica.MarkFounded(w), replica.PrepareSigners(w, p.Roster, p.Rand, time.Now()))
	})
}
