package publish

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// dutyPause, times a replica's rank and one, gives the author's own device the first go.
const dutyPause = 2 * time.Second

var errExcused = errors.New("the author's device has done this duty")

// Owe records, as part of an update, the duty to take winner to the shards of loser.
func (p *Publisher) Owe(w store.Writer, winner, loser *posting.Record, rank int) error {
	t := task{Record: winner.Finished().Raw, Former: [][]byte{loser.Raw}, Pause: time.Duration(rank+1) * dutyPause}
	if winner.IsEdit() { // whose retraction needs no slot
		t.Record, t.Homes = winner.Retraction().Raw, shard.Dropped(winner, loser)
	}
	return t.put(w, dutyKey(loser.ID, loser.Sum))
}

func dutyKey(id posting.ID, loser posting.Sum) []byte { return append(taskKey(id, loser), 0) }

// placeDuties starts those that wait on disk, in free places and in those that others give up. It needs p.mu.
func (p *Publisher) placeDuties(tx store.Reader) {
	var jobs []*job
	var running []bid
	s := shares{}
	place := func(j *job) {
		jobs, running = append(jobs, j), append(running, bid{j.record.ID.Author(), j.turn, j.stuck.Load()})
		s[j.record.ID.Author()]++
	}
	for key, j := range p.jobs {
		if isDuty([]byte(key)) && j.ctx.Err() == nil {
			place(j)
		}
	}
	for unreadable := map[string]bool{}; ; {
		key, waiting := p.nextDuty(tx, s, unreadable)
		if key == nil {
			return
		}
		t, record, err := decodeTask(tx.Get(store.Outbox, key))
		if unreadable[string(key)] = err != nil; err != nil {
			continue
		}
		if len(jobs) >= maxDuties {
			at := s.yielder(running, waiting)
			if at < 0 {
				return
			}
			jobs[at].stop()
			s[running[at].author]--
			jobs, running = slices.Delete(jobs, at, at+1), slices.Delete(running, at, at+1)
		}
		delete(p.turnsOnDisk, string(key))
		p.resumeTask(key, t, record)
		place(p.jobs[string(key)])
	}
}

// nextDuty returns the one on disk that is first in line, or nil. It needs p.mu.
func (p *Publisher) nextDuty(tx store.Reader, s shares, passedOver map[string]bool) (key []byte, first bid) {
	tx.Ascend(store.Outbox, nil, nil, func(k, _ []byte) bool {
		if !isDuty(k) || p.jobs[string(k)] != nil || passedOver[string(k)] {
			return true
		}
		if b := (bid{author: posting.ID(k).Author(), turn: p.turnsOnDisk[string(k)]}); key == nil || s.before(b, first) {
			key, first = append(key[:0], k...), b
		}
		return !s.isFirst(first)
	})
	return key, first
}

// yieldIfStuck ends the rest of a duty whose last attempt got nowhere, if others wait for a place.
// One whose first tries have only waited in line is not stuck.
func (j *job) yieldIfStuck() {
	isUntried := func(d *delivery) bool { return !d.saved && !d.tried && !d.queued.IsZero() }
	if !j.isDuty() || !j.retrying {
		return
	}
	j.stuck.Store(!slices.ContainsFunc(j.progress, isUntried))
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.stuck.Load() && len(j.jobs) >= maxDuties && j.hasBacklog() {
		j.stop()
	}
}

// Excuse lets the duties go that the author's device has seen to.
func (p *Publisher) Excuse(cleared *wire.Cleared) {
	for _, loser := range cleared.Losers[:min(len(cleared.Losers), wire.MaxOthers)] {
		p.excuseDuty(dutyKey(cleared.ID, loser), cleared)
	}
}

func (p *Publisher) excuseDuty(key []byte, cleared *wire.Cleared) {
	p.mu.Lock()
	j := p.jobs[string(key)]
	delete(p.turnsOnDisk, string(key))
	p.mu.Unlock()
	if j != nil {
		if cleared.Excuses(j.record, p.Verifier) {
			j.excuse(errExcused)
		}
		return
	}
	var queued bool
	isQueued := func(tx store.Reader) error {
		t, record, err := decodeTask(tx.Get(store.Outbox, key))
		queued = err == nil && len(t.Former) == 1 && cleared.Excuses(record, p.Verifier)
		return nil
	}
	if p.Store.View(isQueued) == nil && queued {
		_ = p.Store.Update(func(w store.Writer) error { // or else the duty is done
			if err := isQueued(w); err != nil || !queued {
				return err
			}
			return w.Delete(store.Outbox, key)
		})
	}
}

// excuseReplicas follows a saved delete or rename, which the author's replicas would otherwise repeat and finish.
func (j *job) excuseReplicas() {
	if j.isDuty() || len(j.progress) == 0 {
		return
	}
	if opened := j.progress[0]; opened.opens {
		finished := &delivery{term: opened.term}
		if j.tryOnce(finished, j.subject, j.ticket.pass); !finished.saved {
			return
		}
	}
	author, signs := j.secretOf(j.record.Author)
	if !signs || len(j.Former) == 0 {
		return
	}
	cleared := wire.Cleared{Winner: posting.SumOf(j.Record), ID: j.record.ID}
	if j.subject.IsEdit() {
		cleared.Winner = j.subject.Retraction().Sum
	}
	for _, former := range j.Former {
		cleared.Losers = append(cleared.Losers, posting.SumOf(former))
	}
	cleared.Signature = network.Sign(author.Secret, cleared.Message(author.Network))
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, replica := range j.progress[0].replicas {
		j.lingering.Go(func() {
			ctx, cancel := context.WithTimeout(j.ctx, dutyPause)
			defer cancel()
			_, _ = wire.ClearedMethod.Call(ctx, j.Endpoint, replica, cleared) // or else it does its duty
		})
	}
}

// relieved reports whether this is a duty that is excused, or that the author's first three replicas have done. Three, so that two may lie.
// Until then every holder keeps it, so that whichever of them are left can tell a repeated delete that it is not saved.
func (j *job) relieved() bool {
	if errors.Is(context.Cause(j.unexcused), errExcused) && len(j.Former) == 1 {
		return true
	}
	if j.Pause <= ring.Quorum*dutyPause || j.retrying || len(j.Former) != 1 {
		return false
	}
	winner, content := j.subject, shard.Posts
	if winner.Kind == posting.Profile {
		content = shard.People
	}
	owes := wire.Owes{At: shard.Author(winner.Author, content).Home, Loser: posting.SumOf(j.Former[0]), ID: winner.ID}
	round := quorum.Begin(j.ctx, j.Client, owes.At, overlay.RouteOptions{Class: transport.Publish, Sparing: true}, quorum.Call(j.Client, wire.OwesMethod, owes))
	defer round.Close()
	for round.Next() {
		answers := round.Answers()
		if quorum.Count(answers, func(a quorum.Answer[bool]) bool { return a.Body }) >= ring.Quorum {
			return true
		}
		if len(answers) >= ring.Replicas {
			break
		}
	}
	return false
}

// needed ends when the job is to begin no more tries. An excuse covers only the version that a duty began with.
func (j *job) needed() context.Context {
	if len(j.Former) == 1 {
		return j.unexcused
	}
	return j.ctx
}

// inLine returns the place of a round that has waited since some time. While writes queue, an author's
// device is far likelier to be slow than gone, so the holders that would repeat its work go last.
// Among themselves they take turns by author.
func (j *job) inLine(since time.Time) time.Time {
	if !j.follows() {
		return since
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, other := range j.jobs {
		if other.turn < j.turn && other.record.Author == j.record.Author {
			since = since.Add(dutyPause)
		}
	}
	return since.Add(dutyLasts)
}

// follows reports whether this is a duty at which somebody else has had the first go.
func (j *job) follows() bool { return j.Pause >= dutyPause }
