package publish

import (
	"context"
	"errors"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

const (
	// giveWay puts a packet behind those that a post's other shards are about to queue on the same link.
	giveWay = 2 * time.Millisecond
	// minPatience leaves a nearby replica time to sync.
	minPatience = 100 * time.Millisecond
)

var errNotNeeded = errors.New("three other replicas have saved the record")

type written = quorum.Answer[wire.Written]

// hop is what came of writing to one shard.
type hop struct {
	saved, notAdmitted, unconfirmed bool
	// divided says that some replicas have stored the record and others redirect it, and neither are a quorum.
	divided bool
	// onward are the hand-overs to follow. hinted says that they are only a contact's word.
	onward []shard.Handover
	hinted bool
	// held says that a contact has asked for a pause.
	held bool
}

// writing is one round at one shard. A replica is sent the record once, and only offers after that.
// With time to spare or reason to doubt, an offer comes first too.
type writing struct {
	*job
	delivery *delivery
	ticket   *ticket
	subject  *posting.Record
	write    wire.Write
	// retry says that an earlier round has failed.
	retry bool

	// stumbled is closed when a replica fails to store the record, and finished once it is saved.
	stumbled, finished chan struct{}
	stumble            func()
	// redirected is set once a quorum has sent the record onward.
	redirected atomic.Bool
	// asking guards what follows: the replicas that have been asked, and those that want the record, quickest first.
	asking         sync.Mutex
	asked, wanting []transport.ID
}

// await reports false if ctx ends before a channel is closed.
func await(ctx context.Context, closed <-chan struct{}) bool {
	select {
	case <-closed:
		return true
	case <-ctx.Done():
		return false
	}
}

// run ends early with ctx. Once the record is saved, the other replicas get it all the same.
func (w *writing) run(ctx context.Context) hop {
	lasting, cancel := context.WithCancel(w.ctx)
	detach := context.AfterFunc(ctx, cancel)
	w.stumbled, w.finished = make(chan struct{}), make(chan struct{})
	w.stumble = sync.OnceFunc(func() { close(w.stumbled) })
	hints := w.write.Shard.IsHome() && !w.delivery.direct && w.subject.Kind == posting.Post
	// While the admission is on its way, offers find the right shard and let its replicas look up the signers.
	early := !w.ticket.isGranted() && w.Overlay.LooksUp() && !w.delivery.thrifty
	// A post waits for the slowest of its lookups, so it pays to ask a contact more than are needed.
	how := overlay.RouteOptions{Class: transport.Publish, Sparing: !early}
	if hints && w.Verifier.Now().Sub(w.subject.ID.Time()) < time.Minute {
		how.Note = wire.EncodeNote(wire.Errand{Write: w.subject.ID.Order()})
	}
	routes := w.Overlay.Route(lasting, w.write.Shard.Position(), how)
	if early && await(lasting, w.ticket.named) {
		quorum.Sleep(lasting, giveWay)
	} else {
		await(lasting, w.ticket.granted)
	}
	limited, stop := context.WithTimeout(lasting, quorum.RoundTime)
	round := quorum.Start(limited, w.Client, routes, w.ask)
	round.Wake = w.ticket.granted
	h := w.follow(round, hints)
	w.delivery.swamped = round.Swamped()
	end := func() {
		round.Close()
		stop()
		cancel()
	}
	w.redirected.Store(!h.saved && !h.hinted && len(h.onward) > 0)
	if detach(); !h.saved && !w.redirected.Load() {
		end()
		return h
	}
	close(w.finished)
	round.Linger()
	w.lingering.Go(func() {
		defer end()
		// Liars can settle a round by their answers to offers, before the others can be sent the record.
		if !await(limited, w.ticket.granted) {
			return
		}
		if !h.saved {
			leaveWithDissenters(round, h.onward[0])
			return
		}
		for more := true; more; more = round.Waiting() && round.Next() {
			w.writeWanted(round)
			w.noteAcks(w.delivery, quorum.Agreeing(round.Answers(), comesTo(wire.Stored)))
		}
	})
	return hop{saved: h.saved, onward: h.onward}
}

// leaveWithDissenters has the replicas that lack a hand-over store the record that follows it. Two of the quorum
// that showed it may be liars, who deny it to readers, and the third may be the only honest replica that ever has it.
func leaveWithDissenters(round *quorum.Round[wire.Written], followed shard.Handover) {
	told := map[transport.ID]bool{}
	for more := true; more; more = round.Waiting() && round.Next() {
		round.Again(0, func(a written) bool {
			if told[a.From] || a.Body.Outcome == wire.Stored || slices.Contains(a.Body.Handovers, followed) {
				return false
			}
			told[a.From] = true
			return true
		})
	}
}

// follow takes a round's answers until they come to something.
func (w *writing) follow(round *quorum.Round[wire.Written], hints bool) (h hop) {
	usable := func(offered []shard.Handover) []shard.Handover {
		return slices.DeleteFunc(shard.Covering(offered, w.write.Shard.OrderOf(w.subject.ID)), func(h shard.Handover) bool { return !w.write.Shard.Allows(h) })
	}
	if hints {
		round.Divert = func(route overlay.Route) bool {
			if round.Asked() == 0 || len(route.Peers) == 0 {
				advice := wire.DecodeNote[wire.Advice](route.Note)
				// A liar could choose, among ranges of any depth, one whose replicas are hostile.
				lanes := slices.DeleteFunc(advice.Lanes, func(h shard.Handover) bool { return h.LaneBits == 0 })
				h.onward, h.held = usable(lanes), advice.Hold && w.delivery.holds < maxHolds
				h.hinted = len(h.onward) > 0
			}
			return h.hinted || h.held
		}
	}
	settled := func(a written) bool { return a.Body.Outcome != wire.Wanted }
	for repeated := (time.Time{}); round.Next() && !h.hinted && !h.held; {
		w.writeWanted(round)
		answers := round.Answers()
		stored := quorum.Agreeing(answers, comesTo(wire.Stored))
		w.noteAcks(w.delivery, stored)
		h.saved = len(stored) >= ring.Quorum
		h.onward = usable(redirects(answers))
		h.notAdmitted = quorum.Count(answers, comesTo(wire.NotAdmitted)) >= ring.Quorum
		h.unconfirmed = quorum.Count(answers, comesTo(wire.Unconfirmed)) >= ring.Quorum
		if h.saved || len(h.onward) > 0 || h.notAdmitted || h.unconfirmed {
			h.divided = false
			break
		}
		h.divided = len(stored) > 0 && len(stored)+quorum.Count(answers, comesTo(wire.Redirected)) >= ring.Quorum
		if quorum.Count(answers, settled) >= ring.Quorum && time.Since(repeated) > disagreementPause {
			// The replicas are between two sets, or some have a hand-over that the rest soon will.
			repeated = time.Now()
			round.Again(2*disagreementPause, settled)
			round.WakeAt(repeated.Add(4 * disagreementPause))
		}
	}
	for _, a := range round.Answers() {
		if w.subject.Kind == posting.Profile && len(a.Body.Others) <= wire.MaxOthers {
			w.delivery.met = append(w.delivery.met, a.Body.Others...)
		}
	}
	return h
}

// writeWanted sends the record to the replicas that have asked for it and not yet been sent it.
func (w *writing) writeWanted(round *quorum.Round[wire.Written]) {
	if w.ticket.isGranted() {
		w.asking.Lock()
		wanting := slices.Clone(w.wanting)
		w.asking.Unlock()
		round.Again(0, func(a written) bool { return slices.Contains(wanting, a.From) })
	}
}

func (w *writing) ask(ctx context.Context, to quorum.Target) (reply wire.Reply[wire.Written], err error) {
	defer func() {
		if err != nil || !reply.Serving || len(reply.Set) > 0 {
			w.stumble()
		}
	}()
	w.asking.Lock()
	rank, again := slices.Index(w.wanting, to.ID), slices.Contains(w.asked, to.ID)
	if !again {
		w.asked = append(w.asked, to.ID)
	}
	if !w.ticket.isGranted() {
		rank = -1 // the same peer at another address, which can only be made another offer
	}
	if rank >= 0 {
		w.wanting[rank] = transport.ID{}
	}
	w.asking.Unlock()

	// Only a write shows a profile the other versions that its author's shard knows of.
	meets := w.write.Shard == shard.Author(w.subject.Author, shard.People)
	dissents := to.Repeat && w.redirected.Load() && w.ticket.isGranted()
	offers := rank < 0 && !meets && !dissents && (again || w.retry || !w.ticket.isGranted())
	if offers {
		reply, err = w.offer(ctx, to)
		if err != nil || !reply.Serving || reply.Body.Outcome != wire.Wanted {
			return reply, err
		}
		if !w.ticket.isGranted() {
			w.asking.Lock()
			defer w.asking.Unlock()
			w.wanting = append(w.wanting, to.ID)
			return reply, nil
		}
	}
	// Replicas are always asked in one order, so records take turns at which are spare.
	spare := rank >= ring.Quorum || rank < 0 && !offers && (to.Nth+int(w.subject.Sum[1]))%ring.Replicas >= ring.Quorum
	if spare && !dissents && !w.awaitNeed(ctx) {
		if w.redirected.Load() {
			return w.offer(ctx, to)
		}
		return wire.Reply[wire.Written]{}, errNotNeeded
	}
	write, method := w.write, wire.WriteMethod
	write.Insists = write.Insists || dissents
	if write.Admission = *w.ticket.admission; rank >= 0 {
		method.OnwardTrips = 0 // it has looked the signers up
	}
	method.Queued = true // in a small network, a long post has hundreds of shards on each peer
	return quorum.Call(w.Client, method, write)(ctx, to)
}

func (w *writing) offer(ctx context.Context, to quorum.Target) (wire.Reply[wire.Written], error) {
	offer := wire.Offer{Shard: w.write.Shard, Record: wire.RefOf(w.subject.ID, w.subject.Sum), Hinted: w.write.Hinted, Insists: w.write.Insists}
	if !w.ticket.isGranted() {
		offer.Signers = w.ticket.signers
	}
	return quorum.Call(w.Client, wire.OfferMethod, offer)(ctx, to)
}

// awaitNeed holds back the write to a fourth or fifth replica, and reports whether it is still to go.
func (w *writing) awaitNeed(ctx context.Context) bool {
	if !w.delivery.thrifty {
		return quorum.Sleep(ctx, giveWay)
	}
	trips := time.Duration(2)
	if w.Overlay.LooksUp() {
		trips += 2
	}
	select {
	case <-w.stumbled:
	case <-time.After(max(trips*w.Endpoint.TypicalRTT(), minPatience)):
	case <-w.finished:
		return false
	case <-ctx.Done():
	}
	return true
}

func comesTo(outcome wire.Outcome) func(written) bool {
	return func(a written) bool { return a.Body.Outcome == outcome }
}

// redirects returns the hand-overs that a quorum holds, since only those are sure to be read.
func redirects(answers []written) (held []shard.Handover) {
	for _, a := range answers {
		for _, h := range a.Body.Handovers[:min(len(a.Body.Handovers), 2*maxRivals)] {
			holders := quorum.Count(answers, func(b written) bool { return slices.Contains(b.Body.Handovers, h) })
			if holders >= ring.Quorum && !slices.Contains(held, h) {
				held = append(held, h)
			}
		}
	}
	return held
}

// noteAcks records a group of acknowledgements that name one set. A saved record's never shrink below a quorum.
func (j *job) noteAcks(d *delivery, stored []written) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if len(stored) == 0 || len(stored) < ring.Quorum && bits.OnesCount8(d.acked) >= ring.Quorum {
		return
	}
	d.replicas, d.acked = nil, 0
	for i, replica := range stored[0].Set {
		d.replicas = append(d.replicas, replica.ID)
		if slices.ContainsFunc(stored, func(a written) bool { return a.From == replica.ID }) {
			d.acked |= 1 << i
		}
	}
}
