package publish

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// maxSlotTries bounds the slots that one attempt goes through.
const maxSlotTries = 8

var errBadRuling = errors.New("a replica's ruling lacks its proof")

func (p *Publisher) period() uint64 { return wire.PeriodAt(p.Verifier.Now(), p.Rules.Period) }

// admitInTurn keeps a full outbox from flooding a network that is in trouble. Only a first attempt may go at once.
func (j *job) admitInTurn() (r report) {
	since := j.waitingSince()
	if since.IsZero() {
		j.place = j.inLine(time.Now())
		since = j.place.Add(j.handicap(len(j.terms()), j.subject))
	}
	behind := j.isBehind()
	if j.retrying || j.follows() || behind {
		t := &turn{class: j.classOf(usual), since: since}
		if j.retrying {
			t.last = cmp.Or(j.setback, &setback{})
		}
		if !j.queue.await(j.needed(), t) {
			return report{err: errAgain}
		}
		// One that asked nobody last time mostly waits for the rate, which must not use up the others' turns.
		costs := j.setback != nil || j.follows() || behind
		j.setback = nil
		defer func() { j.queue.end(t, ending{j.setback, r.admission != nil && j.hasSpareUpload()}) }()
		if !costs {
			j.queue.paid(t)
		} else if !j.pay(j.needed(), t, admitBytes) {
			return report{err: errAgain}
		}
	}
	r = j.admit(j.subject)
	j.mu.Lock()
	j.hasPass = r.admission != nil
	j.mu.Unlock()
	j.noteWaitForPost(r)
	if r.admission == nil {
		for _, d := range j.progress {
			d.queued = time.Time{} // or an author whose replicas are away would keep the head of the line
		}
		return r
	}
	j.ticket.pass, j.petitioned = r.admission.Pass(), time.Time{}
	if j.subject.Kind == posting.Post && len(r.admission.Signers) > 0 {
		j.Admission = r.admission
	}
	return r
}

// waitingSince is the place in line of the try that needs the next admission, or zero if none waits.
func (j *job) waitingSince() (since time.Time) {
	for _, d := range j.progress {
		if since.IsZero() || !d.queued.IsZero() && d.queued.Before(since) {
			since = d.queued
		}
	}
	return since
}

// admit has a record let in. Its author's shard knows whether that is free or needless, or else its gate grants a slot.
func (j *job) admit(record *posting.Record) report {
	var last ruled
	for try := range maxSlotTries {
		period := j.period()
		claim, err := j.claim(record, period, last)
		if err != nil && record.Kind != posting.Tombstone { // whose post may come, and earn it a free admission
			return report{err: err}
		}
		if try == 0 && (claim == nil || !j.unheardOf || j.retrying) {
			r := j.ask(record, period, nil)
			if r.admission != nil && claim != nil {
				j.giveBack(record)
			}
			if claim == nil || !lacked(r.err) {
				return r.report
			}
		}
		if claim == nil {
			break
		}
		r := j.askGate(record, period, claim)
		if errors.Is(r.err, errAgain) && r.cutoff == nil && len(r.met) == 0 && j.period() != period {
			last = ruled{} // the period ended under the claim, which is no reason to begin the whole attempt again
			continue
		}
		if !r.taken {
			return r.report
		}
		if !r.rationed {
			r.rationed, r.ration = last.rationed, last.ration
		}
		last = r
	}
	return report{err: errAgain}
}

// askGate is ask with a claim, and keeps the device's account of the slots.
func (j *job) askGate(record *posting.Record, period uint64, claim *posting.Record) ruled {
	r := j.ask(record, period, claim)
	switch {
	case errors.Is(r.err, errFull):
		j.spent.Store(period)
		r.err = j.overRate(period)
		// If replicas count this record when they refuse others, it cannot be refused itself. Nor can any delete.
		if j.counted == period || j.inOutbox.Load() && !j.Admitted || record.Kind == posting.Tombstone {
			j.waitsOut, r.err = period, errAgain
		}
	case r.rationed && (j.counted != period || r.ration > 0): // a new permit may use what a lapsed one may not
		j.slots.release(record.Author, claim.ID.Slot())
	case r.admission != nil && r.admission.Slot.Number == wire.FreeSlot:
		j.giveBack(record)
	case r.admission != nil:
		j.spent.Store(0)
	}
	return r
}

// giveBack undoes what this device has set aside for a record that needs no slot, unless a replica has taken its claim.
func (j *job) giveBack(record *posting.Record) {
	if j.spent.Store(0); j.counted == j.Slot.Period {
		return
	}
	if j.slots.release(record.Author, j.Slot); !j.Sent {
		j.slots.uncount(record)
	}
}

// freeSlot gives back that of a write which has ended unsent, or was saved without a claim, as when a later version
// had superseded it. Should a replica have its claim, the next write is told to take another.
func (j *job) freeSlot() {
	dropped := j.unlessDropped(func() error { return nil })
	cancelled := errors.Is(dropped, errCancelled) || errors.Is(dropped, errReposted) || errors.Is(dropped, ErrPurged)
	if ((cancelled || j.saved) && !j.Sent || j.saved && j.counted == 0) && !j.isDuty() {
		j.slots.release(j.record.Author, j.Slot)
		j.slots.uncount(j.record)
	}
}

// takesSlot reports whether the record is this peer's to save, and cannot count on a free admission.
func (j *job) takesSlot(record *posting.Record) bool {
	switch {
	case j.isDuty(): // a holder's is already on its author's shard
		return record.Kind == posting.Profile && !j.follows()
	case record.Kind == posting.Tombstone:
		// A post may be pending for any time on another device, or in a backup. With a slot, its tombstone can get there first.
		return j.postUnknown && !j.Admitted && !record.ID.IsCutoff()
	}
	// So does a later profile that has taken the place of ours. One replica may be all that has it, and ours is saved only once it is.
	return true
}

// claim returns the record's claim in a period, or nil if it makes none. last is the ruling on the claim before.
func (j *job) claim(record *posting.Record, period uint64, last ruled) (*posting.Record, error) {
	signer, ok := j.Signer(record.Author)
	if !ok || !j.takesSlot(record) {
		return nil, nil
	}
	if j.waitsOut == period {
		return nil, errAgain
	}
	before, waits := j.Slot, j.inOutbox.Load()
	if last.rationed {
		// The write is under the rate, so it waits, and asks again in case the ration has been lifted.
		ration := min(last.ration, uint32(j.Rules.Rate))
		if j.Slot = j.slots.pickFrom(record.Author, period, last.vacant, ration); j.Slot.Number == noSlot {
			j.Slot = posting.Slot{}
			return nil, errAgain
		}
	} else if last.taken {
		j.Slot = j.slots.pickFrom(record.Author, period, last.vacant, uint32(j.Rules.Rate))
	} else if before.Period != period || before.Number == noSlot && waits {
		j.Slot = j.slots.pick(record.Author, period)
	}
	slot := j.Slot
	switch {
	case slot.Number == noSlot && waits && !j.Admitted:
		j.spent.Store(period) // a backlog waits here, and costs the network nothing
		return nil, errAgain
	case slot.Number == noSlot:
		slot.Number = 0 // only to ask whether one was wasted, or none is needed
	case slot != before && j.save() != nil:
		return nil, errAgain
	}
	if j.mending {
		return signer.ClaimSpare(slot, record.Sum)
	}
	return signer.Claim(slot, record.Sum)
}

// ask runs one round, at the author's gate if there is a claim and otherwise at its shard.
func (j *job) ask(record *posting.Record, period uint64, claim *posting.Record) ruled {
	b := &ballot{
		record: record, period: period, claim: claim, standing: j.standing, before: j.standing,
		exhausted: claim != nil && j.Slot.Number == noSlot, overCount: j.overCount,
		grace: j.Endpoint.TypicalRTT() * 3 / 2,
	}
	p := j.newPetition(b)
	how := overlay.RouteOptions{Class: transport.Publish, Hurried: !j.retrying && !j.isDuty(), Habitual: j.retrying}
	ctx, stop := j.ForRound(j.ctx)
	defer stop()
	round := quorum.Start(ctx, j.Client, j.route(ctx, p.at, how), p.ask)
	defer round.Close()
	if claim != nil && !j.retrying {
		round.Follow(overlay.Route{Peers: j.known.Gate})
	}
	r, decided := p.follow(round, b, &j.atGate)
	noteRoutes(j.Publisher, p.at, round, decided)
	if claim != nil && r.admission != nil {
		j.known.Gate = r.signedBy
	}

	j.standing, j.setback = b.standing, setbackOf(round)
	j.heardOfLoss = j.heardOfLoss || slices.ContainsFunc(round.Answers(), func(a ruling) bool { return a.Body.Lost })
	j.heardOfDoubt = j.heardOfDoubt || errors.Is(r.err, errInDoubt)
	if all := round.Answers(); !decided && len(all) >= ring.Quorum && slices.ContainsFunc(all, says(wire.SignedFree)) {
		j.Admission = nil // too few still know its signers, and free signatures do not add up with others
	}
	if j.queue.noteRound(j.Clock.Elapsed(), reachedNetwork(round), j.setback); reachedNetwork(round) {
		j.inTouch = j.inTouchNow().called(j.Clock.Elapsed(), false)
	}
	heeds := p.request.Unheard != 0
	if heeds && reachedNetwork(round) {
		j.vigil = j.vigilNow().called(j.Clock.Elapsed(), errors.Is(r.err, errNoSuchPost))
	}
	flagged := heeds && errors.Is(r.err, errInDoubt) && j.isWary()
	if flagged {
		r.err = errAgain
	}
	if decided && !j.record.IsEdit() { // which is flagged by what its terms show
		j.flagged.Store(flagged)
	}
	return r
}

// petition is the request of one ballot.
type petition struct {
	publisher     *Publisher
	at            ring.Position
	request       wire.Admit
	record, claim *posting.Record
	first         *arbiter
	check         atomic.Bool
	firstTried    time.Time
}

func (j *job) newPetition(b *ballot) *petition {
	record := b.record
	p := &petition{
		publisher: j.Publisher, record: record, claim: b.claim, at: shard.Author(record.Author, shard.Posts).Home,
		request: wire.Admit{Period: b.period, Anew: j.Admitted, Peek: b.exhausted},
		first:   newArbiter(b.claim != nil && !b.exhausted, j.Endpoint.TypicalRTT()),
	}
	j.petitioned = cmp.Or(j.petitioned, time.Now())
	p.firstTried = j.petitioned
	p.check.Store(b.lacksFourth)
	switch {
	case b.claim != nil:
		p.request.Claim, p.at = b.claim.Raw, shard.Author(record.Author, shard.Claims).Home
		if record.Kind == posting.Post {
			p.request.Former = j.Admission
		}
	case record.Kind == posting.Tombstone:
		p.request.Record = record.Raw
	default:
		p.request.Record = record.Unsigned()
		p.request.Unheard = j.unheard(record)
		p.request.Backdated = p.request.Unheard != 0 && j.heedsBegunPurges()
	}
	return p
}

// follow makes a ballot's moves. It reports false if the round's time or period ends first.
func (p *petition) follow(round *quorum.Round[wire.Ruling], b *ballot, obstacle *api.Obstacle) (r ruled, decided bool) {
	for round.Next() {
		noteHindrance(p.publisher, round, api.AtGate, obstacle)
		now := tally{time.Now(), p.publisher.period(), round.Answers(), round.Waiting(), p.first.hasRefused.Load()}
		switch next, outcome := b.hear(now); next {
		case conclude:
			return outcome, now.period == b.period
		case askChecked:
			p.check.Store(true)
			round.Again(0, says(wire.Signed))
		case askAgain:
			round.Again(disagreementPause, func(ruling) bool { return true })
		case wait:
		}
		round.Enlist(ruleAlike)
		round.Due(b.graceEnds)
	}
	return ruled{report: report{err: errAgain}}, false
}

func (p *petition) ask(ctx context.Context, to quorum.Target) (wire.Reply[wire.Ruling], error) {
	to.FirstTried = p.firstTried
	request := p.request
	request.Check = p.check.Load()
	if request.IfAlone = p.first.eager && to.Rank > 0 && !to.Repeat; request.IfAlone {
		if reply, err := p.call(ctx, to, request); !reply.Serving || reply.Body.Verdict != wire.NotAlone {
			return reply, err
		}
	}
	request.IfAlone, request.Peek = false, p.first.refused(ctx, to) || request.Peek
	reply, err := p.call(ctx, to, request)
	if reply.Serving {
		p.first.ruled(says(wire.Taken, wire.Full, wire.Wait)(ruling{Body: reply.Body}))
	}
	return reply, err
}

// call returns only a ruling that has its proof.
func (p *petition) call(ctx context.Context, to quorum.Target, request wire.Admit) (wire.Reply[wire.Ruling], error) {
	method, verifier := wire.AdmitMethod, p.publisher.Verifier
	method.ReplyBytes = 600
	reply, err := quorum.Call(p.publisher.Client, method, request)(ctx, to)
	if err == nil && reply.Serving && !reply.Body.Proven(verifier, to.ID, &request, p.record, p.claim) {
		// A record that is dated ahead may only show that this peer's time lags.
		if _, err := verifier.Open(reply.Body.Other); !errors.Is(err, posting.ErrFuture) {
			p.publisher.Overlay.Distrust(to.ID)
		}
		return wire.Reply[wire.Ruling]{}, errBadRuling
	}
	return reply, err
}
