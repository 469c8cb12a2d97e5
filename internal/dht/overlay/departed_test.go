package overlay

import (
	"context"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/jury"
	"github.com/murmur-search/murmur/internal/lab/long"
)

func (w *world) resignationOf(key ed25519.PrivateKey, self peerid.Peer, incarnation uint64) Fact {
	r := SignRecord(w.rules.ID(), key, self, incarnation)
	return Fact{Record: r, Votes: []Vote{SignVote(w.rules.ID(), key, r)}, Evicted: true}
}

// resignStrangers has a client resign in the name of n keys that never were members.
func (w *world) resignStrangers(client *peer, n int) (keys []ed25519.PrivateKey) {
	var facts []Fact
	for range n {
		key := testKey(w.rng)
		self := peerid.Peer{ID: peerid.ID(key.Public().(ed25519.PublicKey)), Addr: client.host.Addr()}
		keys, facts = append(keys, key), append(facts, w.resignationOf(key, self, 1))
	}
	for batch := range slices.Chunk(facts, 2*nearRanks) {
		client.tellAll(batch...)
		time.Sleep(time.Second)
	}
	return keys
}

func TestKeysThatNeverWereMembersNeitherSignNorVote(t *testing.T) {
	simulate(t, 36, func(w *world) {
		w.prepared(7, 1)
		judge, victim, client := w.peers[0], w.peers[1], w.peers[7]
		keys := w.resignStrangers(client, jury.Size)

		ban := jury.Ban{Place: judge.Place(victim.peer())}
		var votes []Vote
		for _, key := range keys {
			ban.Votes = append(ban.Votes, jury.Sign(judge.network, key, ban.Place, jury.Sentence{}.Next(time.Now())))
			votes = append(votes, SignVote(judge.network, key, victim.record()))
		}
		judge.mu.Lock()
		if judge.enoughVotes(votes, ban.Place) {
			t.Error("their votes evict")
		}
		judge.mu.Unlock()
		if _, err := BanMethod.Call(context.Background(), client.endpoint, judge.peer(), ban); err != nil || judge.Banned(victim.peer()) {
			t.Errorf("their votes ban a member (%v)", err)
		}

		for range 2 {
			if signers, _ := judge.Signers(0); len(signers) != 7 {
				t.Errorf("%d may sign, of 7 members", len(signers))
			}
			if judge.Remembers(0, []peerid.ID{votes[0].Voter}) {
				t.Error("one is remembered as a signer")
			}
			time.Sleep(2 * saveEvery)
			judge.kill()
			judge.start()
			time.Sleep(roundTime)
		}
	})
}

func TestADepartedMemberSignsOnlyForAWhile(t *testing.T) {
	long.Test(t)
	simulate(t, 37, func(w *world) {
		w.prepared(7, 1)
		judge, leaver, client := w.peers[0], w.peers[1], w.peers[7]
		leaver.catchingUp.Lock()
		leaver.Resign()
		signs := func() bool {
			signers, _ := judge.Signers(0)
			return slices.Contains(signers, leaver.id)
		}
		time.Sleep(time.Second)
		w.resignStrangers(client, maxGone+1)
		judge.mu.Lock()
		if !judge.buried(leaver.record()) {
			t.Error("strangers have pushed its eviction out")
		}
		judge.mu.Unlock()
		if !signs() {
			t.Error("it may not sign just after it has left")
		}

		time.Sleep(vouchMemory)
		client.tellAll(w.resignationOf(leaver.key, leaver.peer(), leaver.record().Incarnation+1))
		time.Sleep(2 * saveEvery)
		if signs() {
			t.Error("another resignation lets it sign again")
		}
		judge.kill()
		judge.start()
		time.Sleep(roundTime)
		if signs() || !judge.Remembers(0, []peerid.ID{leaver.id}) {
			t.Error("a restart changes what it may do")
		}
	})
}

// A far record is admitted without proof, so a stranger must have no way to make one of its own far.
func TestAPushedRecordIsNeverAdmittedWithoutProof(t *testing.T) {
	long.Test(t)
	simulate(t, 38, func(w *world) {
		w.prepared(60, 1)
		judge, client := w.peers[0], w.peers[60]
		judge.mu.Lock()
		edge := judge.table.side(judge.self.Pos, ahead, nearRanks)[nearRanks-2:]
		judge.mu.Unlock()
		on := func(arc ring.Arc) (ed25519.PrivateKey, Fact) {
			for {
				key := testKey(w.rng)
				self := peerid.Peer{ID: peerid.ID(key.Public().(ed25519.PublicKey)), Addr: client.host.Addr()}
				if arc.Contains(judge.Place(self)) {
					return key, Fact{Record: SignRecord(judge.network, key, self, 1)}
				}
			}
		}
		// The nearer ones take up the proofs, so that the last waits unasked while a true member pushes it out.
		var facts []Fact
		for range maxProofs {
			_, f := on(ring.Arc{From: judge.self.Pos, To: edge[0].pos})
			facts = append(facts, f)
		}
		_, last := on(ring.Arc{From: edge[0].pos, To: edge[1].pos})
		joiner := w.device(false)
		joiner.key, _ = on(ring.Arc{From: judge.self.Pos, To: edge[0].pos})
		for batch := range slices.Chunk(append(facts, last), nearRanks) {
			judge.absorbPushed(context.Background(), client.peer(), batch)
		}
		judge.mu.Lock()
		judge.admit(&entry{Record: SignRecord(judge.network, joiner.key, joiner.peer(), 1), pos: judge.Place(joiner.peer())})
		judge.settle()
		listed := judge.lists(last.Record.Peer)
		judge.mu.Unlock()
		if listed {
			t.Error("a key that never answered is a member")
		}
	})
}
