// Package network holds what all peers of one network must agree on: its rules, the price of
// a key, where a peer's place is, and which signatures count.
package network

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

// The rules of a network whose founder chose none.
const (
	DefaultRate   = 30
	DefaultPeriod = time.Minute
	DefaultWork   = 14
)

// The bounds of valid rules.
const (
	MaxRate   = 1_000_000
	MinPeriod = time.Second
	MaxPeriod = 30 * 24 * time.Hour
	MaxWork   = 40
)

// Encoded rules are version(1) nonce(16) rate(4) period in nanoseconds(8) work(1) flags(1).
const (
	rulesVersion = 1
	rulesBytes   = 31

	flagPublic, flagSparse, flagFar, flagWide, flagSmallShards = 1, 2, 4, 8, 16

	flagClosed, flagFewPlaces = 32, 64
)

// ErrRules reports rules that are malformed or out of bounds.
var ErrRules = errors.New("invalid network rules")

// Rules are fixed by a network's founder and never change.
type Rules struct {
	Nonce  [16]byte      // random, so that networks with equal settings stay apart
	Rate   int           // publishes an identity may make in each Period
	Period time.Duration // the span over which Rate is counted
	Work   int           // proof-of-work bits that a key needs
	Public bool          // places follow from addresses, not from keys
	Closed bool          // peers answer only those who have its secret
	// FewPlaces gives an IPv6 /32 only 256 places. Public networks that earlier releases founded lack it.
	FewPlaces bool
	// Sparse keeps even a small network's tables partial, so that it routes as a large one does.
	Sparse bool
	// Far and Wide give a small network the costs of a full one, to measure them. With Far a peer's own
	// table spares it as few lookups, and with Wide the table holds as many members. With both, a position's
	// lookups are divided among as many contacts.
	Far, Wide bool
	// SmallShards makes shards split and get lanes early, so that a test meets hand-overs with a sixteenth of the posts.
	// It makes deep searches slow: see journal/decisions/shard-size.md.
	SmallShards bool
}

// Check reports whether the rules are within bounds.
func (r Rules) Check() error {
	if r.Work < 0 || r.Work > MaxWork {
		return fmt.Errorf("%w: work must be 0 to %d bits", ErrRules, MaxWork)
	}
	return checkRate(r.Rate, r.Period)
}

// ID names the network. It is a hash of the rules, so no peer can misreport them.
func (r Rules) ID() [16]byte {
	sum := sha256.Sum256(append([]byte("murmur network\x00"), r.Encode()...))
	return [16]byte(sum[:16])
}

// Encode returns the form in which the rules are stored and sent to joiners.
func (r Rules) Encode() []byte {
	b := append(append(make([]byte, 0, rulesBytes), rulesVersion), r.Nonce[:]...)
	b = binary.BigEndian.AppendUint32(b, uint32(r.Rate))
	b = binary.BigEndian.AppendUint64(b, uint64(r.Period))
	var flags byte
	if r.Public {
		flags |= flagPublic
	}
	if r.Sparse {
		flags |= flagSparse
	}
	if r.Far {
		flags |= flagFar
	}
	if r.Wide {
		flags |= flagWide
	}
	if r.SmallShards {
		flags |= flagSmallShards
	}
	if r.Closed {
		flags |= flagClosed
	}
	if r.FewPlaces {
		flags |= flagFewPlaces
	}
	return append(b, byte(r.Work), flags)
}

// Decode reverses Encode and checks the result.
func Decode(b []byte) (Rules, error) {
	if len(b) != rulesBytes || b[0] != rulesVersion || b[30] >= flagFewPlaces<<1 {
		return Rules{}, fmt.Errorf("%w: unknown format", ErrRules)
	}
	r := Rules{
		Nonce:  [16]byte(b[1:17]),
		Rate:   int(binary.BigEndian.Uint32(b[17:])),
		Period: time.Duration(binary.BigEndian.Uint64(b[21:])),
		Work:   int(b[29]),
		Public: b[30]&flagPublic != 0,
		Closed: b[30]&flagClosed != 0,
		Sparse: b[30]&flagSparse != 0,
		Far:    b[30]&flagFar != 0,
		Wide:   b[30]&flagWide != 0,

		FewPlaces:   b[30]&flagFewPlaces != 0,
		SmallShards: b[30]&flagSmallShards != 0,
	}
	if err := r.Check(); err != nil {
		return Rules{}, err
	}
	return r, nil
}

// Position is a peer's place on the ring. On a public network it follows from the peer's /24
// (IPv6: /48) alone, so new keys buy no new places and a subnet holds one replica at most.
func (r Rules) Position(p peerid.Peer) ring.Position {
	if !r.Public {
		return ring.Place("peer", r.Nonce[:], p.ID[:])
	}
	if addr := p.Addr.Addr().Unmap(); addr.Is4() {
		ip := addr.As4()
		return ring.Place("subnet", r.Nonce[:], ip[:3])
	}
	ip := p.Addr.Addr().As16()
	place := ring.Place("subnet", r.Nonce[:], ip[:6])
	if r.FewPlaces { // anyone can get a /32, with its 65,536 subnets
		return ring.Place("allocation", r.Nonce[:], ip[:4], []byte{byte(place)})
	}
	return place
}

// reserved are the blocks of RFC 6890 that look public. Carriers, VPNs and sandboxes put them on interfaces.
var reserved = []netip.Prefix{
	netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("192.0.0.0/24"), netip.MustParsePrefix("192.0.2.0/24"),
	netip.MustParsePrefix("198.18.0.0/15"), netip.MustParsePrefix("198.51.100.0/24"), netip.MustParsePrefix("203.0.113.0/24"),
	netip.MustParsePrefix("240.0.0.0/4"), netip.MustParsePrefix("2001:db8::/32"),
}

// IsPublic reports whether strangers on the internet could send to addr.
func IsPublic(addr netip.Addr) bool {
	addr = addr.Unmap()
	return addr.IsGlobalUnicast() && !addr.IsPrivate() && !slices.ContainsFunc(reserved, func(p netip.Prefix) bool { return p.Contains(addr) })
}

// ParseRate reads a rate such as "30/1m".
func ParseRate(s string) (rate int, period time.Duration, err error) {
	count, span, _ := strings.Cut(s, "/")
	rate, countErr := strconv.Atoi(count)
	period, spanErr := time.ParseDuration(span)
	if countErr != nil || spanErr != nil {
		return 0, 0, fmt.Errorf("%w: rate %q is not N/DURATION, such as 30/1m", ErrRules, s)
	}
	if err := checkRate(rate, period); err != nil {
		return 0, 0, err
	}
	return rate, period, nil
}

func checkRate(rate int, period time.Duration) error {
	if rate < 1 || rate > MaxRate || period < MinPeriod || period > MaxPeriod {
		return fmt.Errorf("%w: a rate is 1 to %d publishes in %v to %v", ErrRules, MaxRate, MinPeriod, MaxPeriod)
	}
	return nil
}
