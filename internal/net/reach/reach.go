// Package reach decides whether strangers can reach a peer, and at which address.
//
// It does no I/O. Its user asks when a round of tests is due and what to test, has other peers knock,
// and reports what arrived. No verdict is final: each is tested again, and one test overturns only a
// peer that stores nothing, because a stall or a lossy minute looks just like a NAT.
package reach

import (
	"net/netip"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
)

const (
	// NATMemory outlasts the holes that an earlier process has left in a NAT, which RFC 4787 recommends be kept for five minutes.
	NATMemory = 5 * time.Minute

	// The pause between rounds doubles from firstPause, up to a limit that depends on how settled the verdict is.
	firstPause = time.Second
	openPause  = 16 * time.Second // often enough to catch any visitor of a seed
	watchPause = time.Minute
	restPause  = 10 * time.Minute
	// resumePause is the most over which the first tests of unreachable peers are spread after a restart.
	resumePause = 4 * time.Minute

	// vagueRounds is how many rounds may prove nothing before the best is assumed.
	vagueRounds = 3
)

// Verdict says whether strangers can reach the peer. The numbers are on disk.
type Verdict uint8

// The verdicts.
const (
	Untested Verdict = iota
	Unreachable
	// Assumed: knocks arrive, but no stranger could be had.
	Assumed
	Reachable
)

// Stores reports whether a peer with this verdict may be a member.
func (v Verdict) Stores() bool { return v >= Assumed }

func (v Verdict) String() string {
	return [...]string{"untested", "unreachable", "assumed", "reachable"}[min(v, Reachable)]
}

// failuresToFall is how many rounds must fail for each verdict to become Unreachable.
var failuresToFall = [...]int{Untested: 1, Unreachable: 1, Assumed: 2, Reachable: 3}

// Outcome is what came of having others knock at one address.
type Outcome uint8

// The outcomes.
const (
	// Void: the peer that was to arrange it did not report, or we turned requests away meanwhile.
	Void Outcome = iota
	// Silent: even peers that we have sent to did not get through, which is no NAT's doing.
	Silent
	// Blocked: a stranger did not get through, and a familiar peer did.
	Blocked
	// Alone: a familiar peer got through, and knows nobody else.
	Alone
	// Familiar: only familiar peers knocked, and they got through.
	Familiar
	// Passed: a stranger got through.
	Passed
)

func (o Outcome) vague() bool { return o == Alone || o == Familiar }

// EndsRound reports whether the addresses after this one need no test.
func (o Outcome) EndsRound() bool { return o != Silent && o != Blocked }

// Finding is the result of one test.
type Finding struct {
	Addr    netip.AddrPort
	Outcome Outcome
	// Disguised says that those who were Blocked were strangers only by their port.
	Disguised bool
}

// Plan is a round of tests.
type Plan struct {
	// Addrs are to be tested in turn, until an outcome ends the round. An unset one is wherever the request is seen to come from.
	Addrs []netip.AddrPort
	// Disguise asks the knockers to use a new port, which makes strangers of them to a NAT or firewall.
	Disguise bool
	// Routine says that a stranger's request will do instead, if one has lately come.
	Routine bool
}

// Judge holds one peer's verdict. Times are on any clock that does not go back.
type Judge struct {
	verdict Verdict
	addr    netip.AddrPort

	due, pause time.Duration
	holesUntil time.Duration // a NAT may still let in those that an earlier process sent to

	failures, vague int  // rounds; each count is cleared by a pass or a new verdict
	blocked         bool // the last failure was Blocked, which familiar knocks cannot refute
	failedAt        time.Duration
	noStrangers     bool
	confirming      bool // a plain knock has passed since a stranger was blocked

	advertised netip.AddrPort
	sighting   sighting
	// remembered says that only the disk speaks for the address: nobody has seen the peer there, and no knock has arrived.
	remembered bool
}

// Founder returns the judge of a peer that starts a network. Joiners are yet to show whether it is right.
func Founder(addr netip.AddrPort, now time.Duration) Judge {
	return Judge{verdict: Reachable, addr: addr, due: now + restPause}
}

// Resume returns the judge of a restarted peer in a network of so many members. luck is from 0 to 1,
// and spreads the tests of peers that start together.
func Resume(v Verdict, addr netip.AddrPort, members int, now time.Duration, luck float64) Judge {
	j := Judge{verdict: min(v, Reachable), addr: addr, blocked: v == Unreachable, holesUntil: now + NATMemory, remembered: true}
	switch j.verdict {
	case Unreachable:
		j.pause = min(time.Duration(members)*firstPause, resumePause)
	case Assumed:
		j.pause = firstPause
	case Reachable:
		j.pause = restPause
	}
	j.due = now + time.Duration(luck*float64(j.pause))
	return j
}

// Verdict is the present one.
func (j *Judge) Verdict() Verdict { return j.verdict }

// BehindNAT reports whether a stranger was blocked, and nothing has since given reason to expect otherwise.
func (j *Judge) BehindNAT() bool {
	return j.verdict == Unreachable && j.blocked && !j.confirming && j.pause > 0
}

// Addr is the address that the verdict is about.
func (j *Judge) Addr() netip.AddrPort { return j.addr }

// Due is when the next round should start.
func (j *Judge) Due() time.Duration { return j.due }

// Trusts reports whether not having sent to a peer in this process shows that it is a stranger.
func (j *Judge) Trusts(now time.Duration) bool { return now >= j.holesUntil }

// Plan returns the next round.
func (j *Judge) Plan(now time.Duration, members int) Plan {
	// A quorum that works through its members' own holes is not given up for the sake of a stranger who has yet to come.
	needed := j.verdict.Stores() && members <= ring.Quorum
	p := Plan{Addrs: j.candidates(), Disguise: j.wantsDisguise(now) && !needed}
	settled := j.verdict == Reachable && j.failures == 0 && !j.sighting.seconded
	p.Routine = settled && j.Trusts(now) && slices.Equal(p.Addrs, []netip.AddrPort{j.addr})
	return p
}

func (j *Judge) wantsDisguise(now time.Duration) bool {
	return j.noStrangers || j.confirming || !j.Trusts(now)
}

// Conclude takes the findings of a round.
func (j *Judge) Conclude(now time.Duration, findings []Finding) {
	before, f := j.verdict, j.decisive(findings)
	// A NAT may remember a knocker for longer than we do, but it has never seen a new port.
	if f.Outcome == Passed && j.blocked && j.verdict != Reachable && !j.wantsDisguise(now) {
		j.confirming, j.due = true, now+firstPause
		return
	}
	j.confirming = j.confirming && f.Outcome == Void
	j.remembered = j.remembered && f.Outcome != Passed && !f.Outcome.vague()
	switch {
	case f.Outcome == Passed:
		j.verdict, j.addr = Reachable, f.Addr
		j.failures, j.vague, j.blocked, j.noStrangers = 0, 0, false, false
	case f.Outcome.vague():
		j.takeVague(now, f)
	case f.Outcome != Void:
		j.takeFailure(now, f)
	}
	if j.verdict != before {
		j.failures, j.vague, j.pause = 0, 0, 0
	}
	j.sighting.forget(j.addr)

	switch j.pause = max(2*j.pause, firstPause); {
	case j.verdict == Untested && f.Outcome != Void:
		j.pause = firstPause // a new network may be waiting for this peer
	case f.Outcome.vague() && j.vague == 1: // it bears out no verdict, and the next round may
		j.pause = min(j.pause, openPause)
	case j.verdict == Unreachable && j.blocked:
		j.pause = min(j.pause, restPause)
	case j.verdict != Reachable || j.failures > 0 || f.Outcome == Void:
		j.pause = min(j.pause, openPause)
	case j.sighting.seconded || j.advertised.IsValid() && j.advertised != j.addr:
		j.pause = watchPause
	default:
		j.pause = restPause
	}
	j.due = now + j.pause
}

// decisive picks the finding that a round comes down to. A NAT found at one address is not escaped by a vague finding at another.
func (j *Judge) decisive(findings []Finding) Finding {
	for _, decides := range []func(Finding) bool{
		func(f Finding) bool { return f.Outcome == Passed },
		func(f Finding) bool { return f.Outcome.vague() && f.Addr == j.addr && j.verdict.Stores() },
		func(f Finding) bool { return f.Outcome == Void },
		func(f Finding) bool { return f.Outcome == Blocked },
		func(f Finding) bool { return f.Outcome.vague() },
		func(f Finding) bool { return f.Outcome == Silent },
	} {
		if i := slices.IndexFunc(findings, decides); i >= 0 {
			return findings[i]
		}
	}
	return Finding{}
}

func (j *Judge) takeVague(now time.Duration, f Finding) {
	if j.vague++; !j.noStrangers {
		j.noStrangers, j.pause = true, 0
	}
	if !j.blocked || now-j.failedAt > restPause {
		j.failures = 0
	}
	// Peers that start together become each other's strangers a moment later.
	hopeless := j.vague >= vagueRounds || f.Outcome == Alone && (j.vague > 1 || f.Addr.Addr().IsLoopback())
	if j.verdict.Stores() && f.Addr != j.addr || !j.verdict.Stores() && !j.blocked && hopeless {
		j.verdict, j.addr, j.failures = Assumed, f.Addr, 0
	}
}

func (j *Judge) takeFailure(now time.Duration, f Finding) {
	// Silence says nothing new about a NAT, so it does not lift what a stranger has found.
	j.blocked = f.Outcome == Blocked || j.blocked && j.verdict == Unreachable
	if f.Outcome == Blocked {
		j.noStrangers = f.Disguised
	}
	j.failedAt, j.vague = now, 0
	if j.verdict.Stores() {
		j.pause = 0
	}
	if j.failures++; j.failures >= failuresToFall[j.verdict] {
		j.verdict = Unreachable
	}
}
