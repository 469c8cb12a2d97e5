package transport

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/upload"
)

const (
	// pairBytes make a request of two full datagrams. The slowest link on their way sets the gap between them.
	pairBytes = 2*pieceBytes - 3
	// pairSpacing lets one pair leave a link of 64 kbit/s before the next is sent. Up to half as much is added
	// at random, or all of a round's pairs could fall in step with the answers that fill the link's queue.
	pairSpacing = 320 * time.Millisecond
)

var pairMethod = Method[[]byte, pairReply]{Code: opcode.Pair, Class: Membership, Quick: true, Prompts: true}

type pairReply struct {
	_ struct{} `cbor:",toarray"`
	// GapMicros is zero unless both datagrams came at the first try.
	GapMicros uint32
	// Budget is the server's, in bytes a second.
	Budget uint32
}

func (e *Endpoint) servePair(ctx context.Context, _ peerid.Peer, _ []byte) (pairReply, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	reply := pairReply{Budget: DefaultUploadBitsPerSecond / 8}
	if !e.outflow.Unlimited() {
		reply.Budget = uint32(min(e.outflow.Budget(), float64(reply.Budget)))
	}
	if p, ok := ctx.Value(promptingKey{}).(prompting); ok && p.x.startedAt != 0 {
		reply.GapMicros = uint32(max((e.now() - p.x.startedAt).Microseconds(), 1))
	}
	return reply, nil
}

// DoubtsLink reports whether our uplink may carry less than the budget, so that GaugeLink is worth its bytes.
func (e *Endpoint) DoubtsLink() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.outflow.DoubtsLink()
}

// AfterDoubt calls f in a goroutine of its own as soon as DoubtsLink is true. It replaces any that still waits.
func (e *Endpoint) AfterDoubt(f func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.outflow.afterDoubt = f
	e.tellDoubt()
}

// tellDoubt follows whatever may raise one. The caller holds e.mu.
func (e *Endpoint) tellDoubt() {
	if o := &e.outflow; o.afterDoubt != nil && o.DoubtsLink() {
		go o.afterDoubt()
		o.afterDoubt = nil
	}
}

// GaugeLink measures our uplink with as many of the partners as that takes, and fits the budget to it.
func (e *Endpoint) GaugeLink(ctx context.Context, partners []peerid.Peer) upload.Reading {
	ctx, proven := context.WithCancel(ctx)
	defer proven()
	e.mu.Lock()
	e.outflow.BeginRound(e.now())
	e.mu.Unlock()
	var samples []upload.Sample
	var pairs sync.WaitGroup
	for _, partner := range partners {
		pairs.Go(func() {
			sample, err := e.sendPair(ctx, partner)
			if err != nil {
				return
			}
			e.mu.Lock()
			defer e.mu.Unlock()
			if samples = append(samples, sample); e.outflow.ProvesBudget(samples) {
				proven()
			}
		})
		select {
		case <-time.After(pairSpacing + rand.N(pairSpacing/2)):
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			break
		}
		e.mu.Lock()
		e.outflow.MakeRoom(e.now(), samples)
		e.mu.Unlock()
	}
	pairs.Wait()
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.outflow.FitLink(e.now(), samples)
}

// PassesPair reports whether a partner can time one pair, so that GaugeLink may now get a reading.
func (e *Endpoint) PassesPair(ctx context.Context, partner peerid.Peer) bool {
	sample, err := e.sendPair(ctx, partner)
	return err == nil && sample.Speed > 0
}

func (e *Endpoint) sendPair(ctx context.Context, to peerid.Peer) (upload.Sample, error) {
	ctx, cancel := context.WithTimeout(ctx, maxResendDelay)
	defer cancel()
	pair := pairMethod.outgoing(must(encode(make([]byte, pairBytes))))
	pair.share = upload.Asking // on a thin link it would take seconds of the upkeep that leases need
	answer, err := e.call(ctx, to, pair)
	if err != nil {
		return upload.Sample{}, err
	}
	reply, err := decodeReply[pairReply](answer)
	sample := upload.Sample{Budget: min(float64(reply.Budget), DefaultUploadBitsPerSecond/8)}
	if gap := time.Duration(reply.GapMicros) * time.Microsecond; gap > 0 {
		sample.Speed = float64(maxDatagram) / gap.Seconds()
	}
	return sample, err
}
