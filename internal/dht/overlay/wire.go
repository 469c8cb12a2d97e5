package overlay

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// The overlay's methods.
var (
	PingMethod  = transport.Method[Empty, Status]{Code: opcode.Ping, Class: transport.Membership, Quick: true}
	GreetMethod = transport.Method[Greet, Greeted]{
		Code: opcode.Greet, Class: transport.Membership, Prompts: true, ReplyBytes: tokenReplyBytes,
	}
	LookupMethod = transport.Method[Lookup, LookupReply]{
		Code: opcode.Lookup, Class: transport.Search, ReplyBytes: lookupReplyBytes, Quick: true, Prompts: true,
	}
	VouchMethod    = transport.Method[Vouch, VouchReply]{Code: opcode.Vouch, Class: transport.Publish, Urgent: true}
	DigestMethod   = transport.Method[Digest, DigestReply]{Code: opcode.Digest, Class: transport.Membership, Quick: true, Prompts: true}
	ExchangeMethod = transport.Method[Exchange, ExchangeReply]{Code: opcode.Exchange, Class: transport.Membership, Prompts: true}
	TellMethod     = transport.Method[Tell, Empty]{Code: opcode.Tell, Class: transport.Membership, Prompts: true}
	ReachMethod    = transport.Method[Reach, ReachReply]{Code: opcode.Reach, Class: transport.Membership, Prompts: true, ReplyBytes: tokenReplyBytes, Stake: knockStake}
	DialBackMethod = transport.Method[DialBack, KnockResult]{Code: opcode.DialBack, Class: transport.Membership, Prompts: true}
	KnockMethod    = transport.Method[Knock, KnockResult]{Code: opcode.Knock, Class: transport.Membership, Exact: true}
	TurnMethod     = transport.Method[Turn, TurnReply]{Code: opcode.Turn, Class: transport.Membership}
	WhereMethod    = transport.Method[Empty, WhereReply]{Code: opcode.Where, Class: transport.Membership, Prompts: true}
	PastMethod     = transport.Method[Empty, Past]{Code: opcode.Past, Class: transport.Membership}
)

const (
	// lookupReplyBytes holds a status and seven IPv4 peers.
	lookupReplyBytes = 314
	// tokenReplyBytes is more than a short request earns, so that it asks for a token and later ones show it.
	tokenReplyBytes = 400
	// A request of knockStake bytes earns its reply and knockBytes, which are four or five knocks. A DialBack earns two or three.
	knockStake, knockBytes = 256, 640
	// pingBytes are three pings over IPv4, and what one record earns.
	pingBytes = 330
)

// Empty is a message that says nothing.
type Empty struct{}

// Status is what a peer says of itself in most replies.
type Status struct {
	Member   bool           `cbor:"1,keyasint,omitzero"`
	Standing standing.Level `cbor:"2,keyasint,omitzero"`
	Size     uint32         `cbor:"3,keyasint,omitzero"` // its estimate of the number of members
	Wall     int64          `cbor:"4,keyasint,omitzero"` // its uncorrected clock, in Unix milliseconds
	Realm    network.Realm  `cbor:"5,keyasint,omitzero"` // of its address as a member
	Doubtful bool           `cbor:"9,keyasint,omitzero"` // some of its ranges are partial
	Slow     bool           `cbor:"6,keyasint,omitzero"` // its round trips are long
}

// Greet is a peer's first request to a seed.
type Greet struct {
	Dialed netip.AddrPort `cbor:"1,keyasint,omitzero"`
}

// Greeted answers a Greet.
type Greeted struct {
	Status   Status         `cbor:"1,keyasint,omitzero"`
	Observed netip.AddrPort `cbor:"2,keyasint,omitzero"`
	// Instead is a member to greet, if the members' addresses are of another realm than the one dialed.
	Instead peerid.Peer `cbor:"3,keyasint,omitzero"`
	// Deputies are members to greet if this one falls silent before the joiner has met another.
	Deputies []peerid.Peer `cbor:"4,keyasint,omitzero"`
}

// Turn asks a seed for a turn to enter the ring, or gives the turn back.
type Turn struct {
	Done bool `cbor:"1,keyasint,omitzero"`
}

// TurnReply says when to ask again. Zero grants the turn.
type TurnReply struct {
	WaitMillis uint16 `cbor:"1,keyasint,omitzero"`
}

// Lookup asks who holds a position.
type Lookup struct {
	Pos  ring.Position `cbor:"1,keyasint,omitzero"`
	Note []byte        `cbor:"2,keyasint,omitzero"`
	// Brief asks for a Gist in place of the members, which another contact is naming.
	Brief bool `cbor:"3,keyasint,omitzero"`
}

// LookupReply names the first members at or after the position if Covers is set, and otherwise
// peers to ask instead.
type LookupReply struct {
	Status Status        `cbor:"1,keyasint,omitzero"`
	Covers bool          `cbor:"2,keyasint,omitzero"`
	Peers  []peerid.Peer `cbor:"3,keyasint,omitzero"`
	Note   []byte        `cbor:"4,keyasint,omitzero"`
	Gist   Gist          `cbor:"5,keyasint,omitzero"`
}

// Vouch asks who may sign for a position.
type Vouch struct {
	Pos  ring.Position `cbor:"1,keyasint,omitzero"`
	Only []peerid.Tag  `cbor:"3,keyasint,omitzero"` // if set, the others are not wanted
}

// VouchReply names them if Covers is set, and otherwise peers to ask instead.
type VouchReply struct {
	Status  Status        `cbor:"1,keyasint,omitzero"`
	Covers  bool          `cbor:"2,keyasint,omitzero"`
	Closer  []peerid.Peer `cbor:"4,keyasint,omitzero"`
	Signers []peerid.ID   `cbor:"5,keyasint,omitzero"`
}

// Span is an arc cut into equal parts, and the salt under which its records are hashed.
type Span struct {
	_     struct{} `cbor:",toarray"`
	Arc   ring.Arc
	Parts uint8
	Salt  uint32
	// Distant leaves incarnations out of the hashes. Any neighbour can make a member renew its record, by one vote.
	Distant bool
}

// Digest asks whether the live records of a span, if it has one, add up to Sum.
type Digest struct {
	Span   Span    `cbor:"1,keyasint,omitzero"`
	Sum    uint32  `cbor:"2,keyasint,omitzero"`
	Ballot *Ballot `cbor:"3,keyasint,omitzero"`
}

// Ballot asks for a vote in a census.
type Ballot struct {
	Motions Motions `cbor:"1,keyasint,omitzero"`
	// Record is the sender's own, if voters may have evicted an earlier one.
	Record *Record `cbor:"2,keyasint,omitzero"`
	// Farewell says that the sender is about to stop.
	Farewell bool `cbor:"3,keyasint,omitzero"`
}

// DigestReply has the sum of each part, or nothing if the totals agree.
type DigestReply struct {
	Status Status         `cbor:"1,keyasint,omitzero"`
	Sums   Hashes[uint16] `cbor:"2,keyasint,omitzero"`
	Vote   standing.Vote  `cbor:"3,keyasint,omitzero"`
	// Buried says that the ballot's record is evicted too.
	Buried   bool           `cbor:"4,keyasint,omitzero"`
	Observed netip.AddrPort `cbor:"5,keyasint,omitzero"`
}

// Exchange asks for the facts that the sender lacks in some parts of a span.
type Exchange struct {
	Span   Span           `cbor:"1,keyasint,omitzero"`
	Wanted uint64         `cbor:"2,keyasint,omitzero"` // a bit for each part
	Have   Hashes[uint32] `cbor:"3,keyasint,omitzero"` // tags of the live records that the sender holds there
	Center ring.Position  `cbor:"4,keyasint,omitzero"`
	Limit  uint8          `cbor:"5,keyasint,omitzero"` // of the facts, send this many, the nearest to Center
	Facts  []Fact         `cbor:"6,keyasint,omitzero"` // the sender's own record, if it is introducing itself
	// Outward leaves out the far records that are nearer to Center than to the replying peer.
	// Records then flow only away from where they are checked, so a false one dies out.
	Outward bool `cbor:"7,keyasint,omitzero"`
	Watch   bool `cbor:"8,keyasint,omitzero"` // the sender is about to become a member: forward news to it for a while
	// Evicted are the tags of records that the sender has taken out there. Their successors may flow inwards.
	Evicted Hashes[uint32] `cbor:"9,keyasint,omitzero"`
}

// ExchangeReply is the difference between two tables.
type ExchangeReply struct {
	Status   Status         `cbor:"1,keyasint,omitzero"`
	Arc      ring.Arc       `cbor:"2,keyasint,omitzero"` // what the replying peer's table covers
	Facts    []Fact         `cbor:"3,keyasint,omitzero"`
	More     bool           `cbor:"4,keyasint,omitzero"` // Limit cut Facts short
	Unknown  Hashes[uint32] `cbor:"5,keyasint,omitzero"` // those of Have that are not live here
	Observed netip.AddrPort `cbor:"6,keyasint,omitzero"`
	Absent   Hashes[uint32] `cbor:"7,keyasint,omitzero"` // those of Have that are evicted here, and have no fact in Facts
}

// Tell pushes facts.
type Tell struct {
	Facts []Fact `cbor:"1,keyasint,omitzero"`
}

// WhereReply names members that answer at other addresses than their records give.
type WhereReply struct {
	Status   Status         `cbor:"1,keyasint,omitzero"`
	Observed netip.AddrPort `cbor:"2,keyasint,omitzero"`
	Movers   []peerid.Peer  `cbor:"3,keyasint,omitzero"`
	// Spares says that the asker may leave its place for a new one.
	Spares bool `cbor:"4,keyasint,omitzero"`
	// Port is the one at which knocks have reached it. Its NAT may show each partner another.
	Port uint16 `cbor:"5,keyasint,omitzero"`
}

// Past is what a former member knows of the others.
type Past struct {
	Status Status `cbor:"1,keyasint,omitzero"`
	// Stuck says that it has no level, and no baseline on the shelf. Otherwise the rest is unset.
	Stuck bool `cbor:"2,keyasint,omitzero"`
	// Blank says that it has no baseline either, but for one that a search has just given it.
	Blank bool          `cbor:"3,keyasint,omitzero"`
	Known []peerid.Peer `cbor:"4,keyasint,omitzero"`
	// Addr is where it is now. The rest is as in standing.Past.
	Addr     netip.AddrPort `cbor:"5,keyasint,omitzero"`
	Adopted  int            `cbor:"6,keyasint,omitzero"`
	Retiring bool           `cbor:"7,keyasint,omitzero"`
}

// Reach asks a peer to have others knock at the sender's address.
type Reach struct {
	Addr  netip.AddrPort `cbor:"1,keyasint,omitzero"` // unset: the address from which the request came
	Nonce uint64         `cbor:"2,keyasint,omitzero"`
	// Disguise asks the knockers to use a new port.
	Disguise bool `cbor:"3,keyasint,omitzero"`
}

// ReachReply says what became of the knocks.
type ReachReply struct {
	Status   Status         `cbor:"1,keyasint,omitzero"`
	Observed netip.AddrPort `cbor:"2,keyasint,omitzero"`
	Helpers  uint8          `cbor:"3,keyasint,omitzero"` // peers asked to knock
	// Failed are those that knocked in vain, and FailedDisguised says that some did so from a new port.
	Failed          []netip.AddrPort `cbor:"4,keyasint,omitzero"`
	FailedDisguised bool             `cbor:"5,keyasint,omitzero"`
	// Misdirected says that the request came from outside the members' realm.
	Misdirected bool `cbor:"6,keyasint,omitzero"`
}

// DialBack asks a peer to knock.
type DialBack struct {
	Target   peerid.Peer `cbor:"1,keyasint,omitzero"`
	Nonce    uint64      `cbor:"2,keyasint,omitzero"`
	Disguise bool        `cbor:"3,keyasint,omitzero"`
}

// Knock tests whether a stranger gets through to Addr.
type Knock struct {
	Addr      netip.AddrPort `cbor:"1,keyasint,omitzero"`
	Nonce     uint64         `cbor:"2,keyasint,omitzero"`
	Disguised bool           `cbor:"3,keyasint,omitzero"`
}

// KnockResult is the outcome of a knock.
type KnockResult uint8

// The outcomes of a knock.
const (
	KnockUnanswered KnockResult = iota
	KnockFamiliar               // it arrived, but the target had sent to the knocker, so it proves nothing
	KnockProved
	KnockUnansweredDisguised
)

// reporter is a reply that carries a Status.
type reporter interface{ status() Status }

func (s Status) status() Status        { return s }
func (r LookupReply) status() Status   { return r.Status }
func (r VouchReply) status() Status    { return r.Status }
func (r DigestReply) status() Status   { return r.Status }
func (r ExchangeReply) status() Status { return r.Status }
func (r Past) status() Status          { return r.Status }
func (r WhereReply) status() Status    { return r.Status }
func (r ReachReply) status() Status    { return r.Status }

// ask makes a call with a time limit, and learns from how it went.
func ask[Req any, Rep reporter](ctx context.Context, rt *router, m transport.Method[Req, Rep], to peerid.Peer, req Req, limit time.Duration) (Rep, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	m.Token = new(transport.Token)
	rt.withContact(to, func(c *contact) { *m.Token = c.token })
	began := rt.clock.Elapsed()
	rep, err := m.Call(ctx, rt.ep, to, req)
	took := rt.clock.Elapsed() - began
	if err == nil {
		rt.heard(to, rep.status(), took)
		rt.withContact(to, func(c *contact) { c.token = *m.Token })
	} else if !answered(err) && !errors.Is(err, transport.ErrUnsent) {
		rt.missed(to, took)
	}
	return rep, err
}

// answered reports whether a call's outcome shows that the peer is running.
func answered(err error) bool {
	return err == nil || errors.Is(err, transport.ErrBusy) || errors.Is(err, transport.ErrRefused)
}

// serve registers a handler that falls silent once the overlay is closed.
func serve[Req, Rep any](o *Overlay, m transport.Method[Req, Rep], f func(peerid.Peer, Req) (Rep, error)) {
	servePrompting(o, m, func(_ context.Context, from peerid.Peer, req Req) (Rep, error) { return f(from, req) })
}

// servePrompting is serve for a handler that must earn the calls that it makes.
func servePrompting[Req, Rep any](o *Overlay, m transport.Method[Req, Rep], f func(context.Context, peerid.Peer, Req) (Rep, error)) {
	m.Handle(o.ep, func(ctx context.Context, from peerid.Peer, req Req) (none Rep, _ error) {
		if !o.tasks.Enter() {
			return none, transport.ErrSilent
		}
		defer o.tasks.Leave()
		return f(ctx, from, req)
	})
}

func (o *Overlay) serveAll() {
	serve(o, PingMethod, o.servePing)
	servePrompting(o, GreetMethod, o.serveGreet)
	servePrompting(o, LookupMethod, o.serveLookup)
	serve(o, VouchMethod, o.serveVouch)
	servePrompting(o, DigestMethod, o.serveDigest)
	servePrompting(o, ExchangeMethod, o.serveExchange)
	servePrompting(o, TellMethod, o.serveTell)
	serve(o, BanMethod, o.serveBan)
	servePrompting(o, ReachMethod, o.knocker.serveReach)
	servePrompting(o, DialBackMethod, o.knocker.serveDialBack)
	serve(o, KnockMethod, o.serveKnock)
	serve(o, PastMethod, o.servePast)
	serve(o, WordMethod, o.serveWord)
	serve(o, RosterMethod, o.serveRoster)
	serve(o, TurnMethod, o.turns.serve)
	servePrompting(o, WhereMethod, o.serveWhere)
}
