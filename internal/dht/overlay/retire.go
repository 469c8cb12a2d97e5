package overlay

import (
	"context"
	"slices"
	"sync"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// WordMethod asks which members a peer knows to be gone for good.
var WordMethod = transport.Method[Empty, WordReply]{Code: opcode.Word, Class: transport.Membership}

// WordReply has no Word if the peer stores nothing.
type WordReply struct {
	Status Status         `cbor:"1,keyasint,omitzero"`
	Word   *standing.Word `cbor:"2,keyasint,omitzero"`
}

func (r WordReply) status() Status { return r.Status }

// wordWave is how many peers are asked for their word at once.
const wordWave = 128

// Retire takes the operator's word that some members are gone for good, and syncs it. If any of them
// still answers as a storing peer, it does nothing and returns those.
func (o *Overlay) Retire(ctx context.Context, gone []peerid.Peer) (running []peerid.Peer, err error) {
	words := o.gatherWords(ctx, gone)
	var ids []peerid.ID
	for _, p := range gone {
		if _, answers := words[p.ID]; answers {
			running = append(running, p)
		}
		ids = append(ids, p.ID)
	}
	if len(running) > 0 || ctx.Err() != nil {
		return running, ctx.Err()
	}
	o.mu.Lock()
	o.baseline().TakeWord(ids...)
	o.revival.retired = append(o.revival.retired, ids...)
	o.mu.Unlock()
	o.wakeRounds.Raise()
	return nil, o.save(false)
}

// retire follows a census, and reports whether it has changed the baseline. alone says that nobody answered.
func (o *Overlay) retire(ctx context.Context, alone bool) bool {
	o.mu.Lock()
	state := o.baseline()
	due := o.storing() && state.MayRetire(alone, o.now())
	var voters []peerid.Peer
	if due {
		voters = o.voters()
	}
	o.mu.Unlock()
	if !due {
		return false
	}
	words := o.gatherWords(ctx, voters)

	o.mu.Lock()
	defer o.mu.Unlock()
	if ctx.Err() != nil || state != o.baseline() {
		return false
	}
	retired := state.Retire(words, o.now())
	if len(retired) == 0 {
		return false
	}
	o.log.Warn("going on without members that are gone for good", "retired", len(retired))
	for _, m := range retired {
		o.table.remove(m.ID, m.Pos)
	}
	o.tableChanged()
	o.standingChanged()
	o.saveSoon()
	return true
}

// gatherWords returns the words of those that answer as storing peers.
func (o *Overlay) gatherWords(ctx context.Context, peers []peerid.Peer) map[peerid.ID]standing.Word {
	words := map[peerid.ID]standing.Word{}
	var mu sync.Mutex
	for wave := range slices.Chunk(peers, wordWave) {
		var asking sync.WaitGroup
		for _, p := range wave {
			asking.Go(func() {
				reply, err := ask(ctx, o.router, WordMethod, p, Empty{}, o.shortPass())
				mu.Lock()
				defer mu.Unlock()
				if err == nil && reply.Word != nil {
					words[p.ID] = *reply.Word
				} else if err != nil && answered(err) {
					words[p.ID] = standing.Word{}
				}
			})
		}
		asking.Wait()
	}
	return words
}

func (o *Overlay) serveWord(peerid.Peer, Empty) (WordReply, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	reply := WordReply{Status: o.status()}
	if o.storing() {
		reply.Word = new(o.baseline().Word(o.now()))
	}
	return reply, nil
}
