package publish

import (
	"context"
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
	// maxRounds bounds the shards that a peer writes to at once.
	maxRounds = 128
	// reserve is the share of the upload budget that publishing leaves for searches.
	reserve    = 0.35
	retryShare = 0.1
	// writeOverhead is what a write to one replica takes besides the record, and paceBurst lets a usual post go at once.
	writeOverhead, paceBurst = 560, 110_000
	// maxEarlyLookups bounds the lookups that run while a record waits for its admission.
	maxEarlyLookups = 32
	// maxRedirects bounds a chain of hand-overs, and maxRivals those that a tombstone follows side by side.
	maxRedirects = 8
	maxRivals    = 4
)

// delivery is the writing of a record to one term. Publisher.mu guards replicas and acked.
type delivery struct {
	term shard.Term
	// routes is a lookup of the term's home that began before the admission came.
	routes <-chan overlay.Route
	// direct is set once a hint has failed, so that the home is asked itself.
	direct   bool
	tried    bool
	saved    bool
	replicas []transport.ID
	acked    uint8
	// met are the other versions of a profile that the replicas said they held.
	met [][]byte
}

type written = quorum.Answer[wire.Written]

// hop is what came of writing to one shard.
type hop struct {
	saved, notAdmitted bool
	// onward are the hand-overs to follow. hinted says that they are only a contact's word.
	onward []shard.Handover
	hinted bool
}

func (j *job) routeOptions(record *posting.Record, hints bool) overlay.RouteOptions {
	how := overlay.RouteOptions{Class: transport.Publish, Sparing: true}
	if hints && record.Kind == posting.Post && j.Verifier.Now().Sub(record.ID.Time()) < time.Minute {
		how.Note = wire.EncodeNote(wire.Errand{Write: true})
	}
	return how
}

// lookUp starts the lookups of a record's terms, which then overlap the wait for its admission.
func (j *job) lookUp(ctx context.Context, deliveries []*delivery, record *posting.Record) {
	for i, d := range deliveries {
		if d.routes = nil; i < maxEarlyLookups && !d.saved && !j.Admitted && j.Slot.Number != noSlot && j.Endpoint.Headroom() > reserve {
			d.routes = j.Overlay.Route(ctx, d.term.Shard.Home, j.routeOptions(record, true))
		}
	}
}

// deliverAll writes to the terms that lack the record, and keeps at each for as long as the admission lasts.
func (j *job) deliverAll(deliveries []*delivery, record *posting.Record) error {
	admission := j.admission
	var writes sync.WaitGroup
	var refused atomic.Bool
	for _, d := range deliveries {
		if d.saved {
			continue
		}
		writes.Go(func() {
			for pause := time.Duration(0); !d.saved && !refused.Load() && j.current(admission) && quorum.Sleep(j.ctx, pause); pause = longer(pause) {
				if !j.deliver(d, record, admission) {
					refused.Store(true)
				}
			}
		})
	}
	writes.Wait()
	if slices.ContainsFunc(deliveries, func(d *delivery) bool { return !d.saved }) {
		j.admission = nil
		return errAgain
	}
	return nil
}

// writeCost is the bytes that it takes to offer a record to one shard.
func writeCost(record []byte) int { return ring.Replicas * (len(record) + writeOverhead) }

// deliver makes one try at a term, and reports false if its replicas will not take the admission.
func (j *job) deliver(d *delivery, record *posting.Record, admission *wire.Admission) (admitted bool) {
	cost := writeCost(record.Raw)
	if d.tried && j.retryPace.WaitN(j.ctx, cost) != nil {
		return true
	}
	d.tried = true
	select {
	case j.rounds <- struct{}{}:
		defer func() { <-j.rounds }()
	case <-j.ctx.Done():
		return true
	}
	admitted = true
	var follow func(write wire.Write, depth int) bool
	follow = func(write wire.Write, depth int) (saved bool) {
		if depth > maxRedirects || j.pace.WaitN(j.ctx, cost) != nil || !j.AwaitHeadroom(j.ctx, reserve) {
			return false
		}
		h := j.writeShard(d, write, record)
		admitted = admitted && !h.notAdmitted
		for i, handover := range h.onward {
			// A new post goes one way. What supersedes must reach every shard that the old version may be in.
			if i > 0 && (record.Kind == posting.Post || i == maxRivals) {
				break
			}
			next := write
			next.Shard, next.Hinted = write.Shard.Child(handover, record.ID.Order()), h.hinted
			if h.saved = follow(next, depth+1); !h.saved {
				d.direct = true
				break
			}
		}
		return h.saved
	}
	d.saved = follow(wire.Write{Shard: d.term.Shard, Record: record.Raw, Admission: *admission}, 0)
	return admitted
}

func (j *job) writeShard(d *delivery, write wire.Write, record *posting.Record) (h hop) {
	ctx, cancel := context.WithTimeout(j.ctx, quorum.RoundTime)
	hints := write.Shard.IsHome() && !d.direct && record.Kind == posting.Post
	routes := d.routes
	if d.routes = nil; routes == nil {
		routes = j.Overlay.Route(ctx, write.Shard.Position(), j.routeOptions(record, hints))
	}
	round := quorum.Start(ctx, j.Client, routes, quorum.Call(j.Client, wire.WriteMethod, write))
	usable := func(offered []shard.Handover) []shard.Handover {
		return slices.DeleteFunc(shard.Covering(offered, record.ID.Order()), func(h shard.Handover) bool { return !write.Shard.Allows(h) })
	}
	if hints {
		round.Divert = func(route overlay.Route) bool {
			if round.Asked() == 0 {
				h.onward = usable(wire.DecodeNote[wire.Advice](route.Note).Lanes)
				h.hinted = len(h.onward) > 0
			}
			return h.hinted
		}
	}
	for repeated := (time.Time{}); round.Next() && !h.hinted; {
		answers := round.Answers()
		stored := quorum.Agreeing(answers, comesTo(wire.Stored))
		j.noteAcks(d, stored)
		h.saved = len(stored) >= ring.Quorum
		h.onward = usable(redirects(answers))
		h.notAdmitted = quorum.Count(answers, comesTo(wire.NotAdmitted)) >= ring.Quorum
		if h.saved || len(h.onward) > 0 || h.notAdmitted || quorum.Count(answers, comesTo(wire.Unconfirmed)) >= ring.Quorum {
			break
		}
		if len(answers) >= ring.Quorum && time.Since(repeated) > disagreementPause {
			// The replicas are between two sets, or some have a hand-over that the rest soon will.
			repeated = time.Now()
			round.Again(2*disagreementPause, func(written) bool { return true })
			round.WakeAt(repeated.Add(4 * disagreementPause))
		}
	}
	for _, a := range round.Answers() {
		if len(a.Body.Other) > 0 && record.Kind == posting.Profile {
			d.met = append(d.met, a.Body.Other)
		}
	}
	if !h.saved {
		round.Close()
		cancel()
		return h
	}
	round.Linger()
	j.lingering.Go(func() {
		defer cancel()
		defer round.Close()
		for len(round.Answers()) < ring.Replicas && round.Waiting() && round.Next() {
			j.noteAcks(d, quorum.Agreeing(round.Answers(), comesTo(wire.Stored)))
		}
	})
	return hop{saved: true}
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
