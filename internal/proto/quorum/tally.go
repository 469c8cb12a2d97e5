package quorum

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/overlay"
)

// Link is what a peer knows of the network at one moment.
type Link struct {
	Self peerid.ID
	// Typical is the median round trip, and Late one that few peers exceed.
	Typical, Late time.Duration
	// Strained says that many peers are short of upload.
	Strained bool
	// Thin says that our own downlink has no time for spare pages.
	Thin bool
	// ClockLag is how far our time is behind that of most peers.
	ClockLag time.Duration
	// Members is the peer's own estimate of the number that store.
	Members    int
	Distrusted func(peerid.ID) bool
	// Rules give each peer its place.
	Rules network.Rules
}

// Answer is the latest reply of a peer that serves.
type Answer[T any] struct {
	From peerid.ID
	Set  lease.Set
	// Asked is when the request left, and At when the reply came.
	Asked, At time.Time
	Body      T
	// Relay is set if a relay answered, not a replica, and Repeat if this is not its first answer.
	Relay, Repeat bool

	// standby is set if the peer counts only as one.
	standby bool
}

// Respondent is a peer that has been asked, with the latest request to it.
type Respondent[T any] struct {
	Target
	// Since is when it was first asked.
	Since time.Time
	// Waiting says that it may yet answer, and Refused that it has been too busy to send records.
	Waiting, Refused bool
	Answer           *Answer[T]

	set   lease.Set
	place ring.Position
	// allied is the set that an appeal against it has named.
	allied lease.Set
	// declined is set while its latest reply is that it does not serve.
	declined bool
	// againAt is when the request is to be repeated, after pause.
	againAt time.Time
	pause   time.Duration
}

// Tally says whose answers count, as of the latest event.
type Tally[T any] struct {
	Now  time.Time
	Link Link
	// AllSeven is for a read that asks the standbys with the replicas.
	AllSeven bool

	roster     roster
	lookupOver bool
	asked      []*Respondent[T]
	// contestEnds is set once the routes disagree about who is nearest. By then the nearer peers should have answered.
	contestEnds time.Time
	// voicesDue is when the further contacts that a distant peer calls for are late.
	voicesDue time.Time
	// followedAt is when a read last asked a quorum of replicas that it had not asked before.
	followedAt time.Time
	// lateAt is when the standbys of a read begin to count. By then an honest replica that can answer has, and is merged with them.
	lateAt time.Time
	// busy is set once a peer has said that it is overloaded.
	busy bool
}

// Respondents returns all who have been asked, in that order.
func (t *Tally[T]) Respondents() []*Respondent[T] { return t.asked }

// Asked is their number.
func (t *Tally[T]) Asked() int { return len(t.asked) }

// Waiting reports whether one of them may still answer.
func (t *Tally[T]) Waiting() bool {
	return slices.ContainsFunc(t.asked, func(p *Respondent[T]) bool { return p.Waiting })
}

// Late reports whether a read has waited as long for the replicas as nearly all peers take.
func (t *Tally[T]) Late() bool { return !t.lateAt.IsZero() && !t.Now.Before(t.lateAt) }

// StandbysCount reports whether every replica has had its say or its time, so that no standby can take an honest
// one's place.
func (t *Tally[T]) StandbysCount() bool {
	isAwaited := func(p *Respondent[T]) bool { return p.isReplica() && p.Waiting && p.Answer == nil }
	return t.AllSeven || t.Late() || !t.lateAt.IsZero() && !slices.ContainsFunc(t.asked, isAwaited)
}

// FollowedAt is when the replicas of a read were asked. Quick liars cannot use up their time by naming others first.
func (t *Tally[T]) FollowedAt() time.Time { return t.followedAt }

// Stale reports whether the routes may be out of date. Peers that answer or are busy show that they are not.
func (t *Tally[T]) Stale() bool { return len(t.roster.words) <= 1 && !t.busy }

// Heard returns every answer, even those that do not count. Only what proves itself may be taken from them.
func (t *Tally[T]) Heard() []Answer[T] {
	var answers []Answer[T]
	for _, p := range t.asked {
		if p.Answer != nil {
			answers = append(answers, *p.Answer)
		}
	}
	return answers
}

// Answers returns the replicas' answers that count towards a quorum, one for each peer. No two
// contacts can vouch for a replica.
func (t *Tally[T]) Answers() (answers []Answer[T]) {
	if !t.roster.settled() {
		return nil
	}
	for _, p := range t.asked {
		if p.Answer == nil || p.isRelay() || slices.ContainsFunc(answers, p.gave) || !t.near(p) || t.outranked(p.ID) {
			continue
		}
		a := *p.Answer
		a.standby = !t.roster.vouchesFor(a.From)
		if !a.standby || t.StandbysCount() && t.roster.routed(a.From, overlay.RoutePeers) {
			answers = append(answers, a)
		}
	}
	isStandby := func(a Answer[T]) bool { return a.standby }
	if t.Overloaded() && len(answers)-Count(answers, isStandby) < t.Needs() {
		return slices.DeleteFunc(answers, isStandby)
	}
	return answers
}

// OfHolders returns the answers of all peers that enough others call holders, even those that do not count yet.
func (t *Tally[T]) OfHolders() []Answer[T] {
	return slices.DeleteFunc(t.Heard(), func(a Answer[T]) bool {
		return a.Relay || !t.isHolder(a.From)
	})
}

func (t *Tally[T]) isHolder(id peerid.ID) bool {
	return t.roster.routed(id, overlay.RoutePeers) || t.roster.vouchesFor(id)
}

// near reports whether a peer lies where the contacts say that the position's holders do.
func (t *Tally[T]) near(p *Respondent[T]) bool {
	reached, surely := t.roster.reach(p.place)
	return surely || reached && !t.Now.Before(t.voicesDue)
}

// Routes returns those that have come so far.
func (t *Tally[T]) Routes() []overlay.Route { return t.roster.routes }

// outranked reports whether a peer's contacts have skipped nearer ones that have yet to have their time to answer, or a quorum that serves.
func (t *Tally[T]) outranked(id peerid.ID) bool {
	if t.contestEnds.IsZero() {
		return false
	}
	nearer := t.roster.skipped(id)
	serving := Count(nearer, func(id peerid.ID) bool {
		return slices.ContainsFunc(t.asked, func(p *Respondent[T]) bool { return p.ID == id && !p.isRelay() && p.Answer != nil })
	})
	return len(nearer) > 0 && t.Now.Before(t.contestEnds) || len(nearer) >= ring.Quorum && serving >= ring.Quorum-1
}

// Overloaded reports whether late replicas may be busy and not gone. Liars are never busy, so with
// the standbys they could then make a quorum that no honest replica is in.
func (t *Tally[T]) Overloaded() bool { return t.busy || t.Link.Strained }

// Relayed returns the relays' answers, one for each peer. They make no quorum.
func (t *Tally[T]) Relayed() (answers []Answer[T]) {
	for _, p := range t.asked {
		if p.Answer != nil && p.isRelay() && !slices.ContainsFunc(answers, p.gave) {
			answers = append(answers, *p.Answer)
		}
	}
	return answers
}

func (to Target) isReplica() bool { return !to.isRelay() && !to.Standby }

func (p *Respondent[T]) gave(a Answer[T]) bool { return a.From == p.ID }

// Bare reports whether a write's answers could all be from three hostile replicas and one accomplice, or from two and
// the standbys. They are not if four are from the five that the contacts name, or five from those and their standbys.
func (t *Tally[T]) Bare(answers []Answer[T]) bool {
	among := func(first int) int {
		return Count(answers, func(a Answer[T]) bool { return t.roster.routed(a.From, first) })
	}
	if t.Late() {
		return among(overlay.RoutePeers) < ring.Confirming
	}
	return among(ring.Replicas) < ring.Confirming && among(overlay.RoutePeers) < ring.Replicas
}

// Unable counts the replicas that have said that they do not serve, or whose answers are useless.
func (t *Tally[T]) Unable(useless func(T) bool) int {
	return Count(t.asked, func(p *Respondent[T]) bool {
		return !p.isRelay() && (p.declined || p.Answer != nil && useless(p.Answer.Body)) && t.roster.vouchesFor(p.ID)
	})
}

// Convincing reports whether a reader may rely on a group, chosen out of so many answers from
// Answers. Liars can make their answers the ones that are chosen, so the group must be a quorum by itself.
// A standby makes up a bare quorum only if no answer is left out for it.
func (t *Tally[T]) Convincing(group []Answer[T], outOf int) bool {
	needs := t.Needs()
	return len(group) > needs || len(group) == needs && (outOf == needs || !slices.ContainsFunc(group, func(a Answer[T]) bool { return a.standby }))
}

// Needs is the number of answers that a read needs: a quorum, or a majority of a smaller network.
func (t *Tally[T]) Needs() int { return t.roster.needs() }

// Agreeing returns the largest group of selected answers whose peers name one set and are in it.
func Agreeing[T any](answers []Answer[T], which func(Answer[T]) bool) (largest []Answer[T]) {
	for _, first := range answers {
		var group []Answer[T]
		for _, a := range answers {
			if which(a) && a.Set.Has(a.From) && a.Set.Same(first.Set) {
				group = append(group, a)
			}
		}
		if len(group) > len(largest) {
			largest = group
		}
	}
	return largest
}

// Count returns the number of items that which selects.
func Count[T any](items []T, which func(T) bool) (n int) {
	for _, item := range items {
		if which(item) {
			n++
		}
	}
	return n
}
