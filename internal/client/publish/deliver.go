package publish

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// newsFor is how long a post is new.
	newsFor = 5 * time.Second
	// A record with more than fewTerms shards is bulk.
	fewTerms = 32
	// writeOverhead is what a write to one replica takes besides the record, and offerBytes what an offer takes.
	// Each includes a part of the lookup.
	writeOverhead, offerBytes = 520, 210
	// lookupBytes is what a shard's whole lookup takes, and admitBytes what a round of an admission takes.
	lookupBytes, admitBytes = 270, ring.Replicas * 300
	// maxHinted bounds the hand-overs that a tombstone follows on contacts' word.
	maxHinted = 4
	// maxRivals is the number of a shard's hand-overs that can contain one record.
	maxRivals = 64 + shard.MaxWidth
	// After so many false hints the home is asked itself. No other failure sends a writer there, or a slow lane would swamp it.
	maxRefuted = 2
	// maxLaneTries is how often a post is tried at a lane before its way there is checked.
	maxLaneTries = 4
	// After this many divided rounds a hand-over is not about to spread. Readers read its parent too, so the record may stay there.
	insistAfter = 2
)

// delivery is the writing of a record to one term. Publisher.mu guards replicas, acked and obstacle.
type delivery struct {
	term shard.Term
	// opens is set if a tombstone is to be stored as unfinished.
	opens bool
	// refuted counts the tries in a row at which a lane has denied a contact's hint.
	refuted int
	// lane is where the last try led, so that a backlog does not swamp the term's contacts, and laneTries counts the tries there.
	lane       shard.Shard
	laneHinted bool
	laneTries  int
	// reached are the shards that have saved a record which goes several ways, and replaced says that one held its post.
	reached  []shard.Shard
	replaced bool
	// divided counts the rounds that a minority's hand-over has spoilt at one shard.
	divided   int
	dividedAt shard.Shard
	// thrifty is set if the record is to go to three replicas at first. The others can copy it from those.
	thrifty bool
	// parcel is set if a member is to carry the first try.
	parcel *parcel
	class  class
	// pause is the last wait between two tries.
	pause time.Duration
	// queued is when the coming try got in line. It keeps that place while its admission is renewed.
	queued time.Time
	// handicap puts the first try further back, so that a short post does not wait for all of a long one.
	handicap time.Duration
	// setback is the last round's.
	setback *setback
	// tried is set once a try has failed.
	tried    bool
	saved    bool
	replicas []peerid.Peer
	acked    uint8
	obstacle api.Obstacle
	// met are the other versions of the record that the replicas said they held.
	met [][]byte
	// metAll says that one of them lacks no saved version.
	metAll bool
}

func (d *delivery) hasQuorum() bool { return bits.OnesCount8(d.acked) >= ring.Quorum }

// nextPause is the wait before a try.
func (d *delivery) nextPause() time.Duration {
	if !d.queued.IsZero() || !d.tried {
		return 0
	}
	d.pause = longer(d.pause)
	return d.pause
}

// isThrifty reports whether a record's first tries should spare bytes rather than time. The quorum's writes leave
// first, so only those must fit the budget. Nobody else needs a client's upload, so a client does not spare it.
func (j *job) isThrifty(deliveries []*delivery, record *posting.Record) bool {
	_, stores := j.Overlay.Self()
	fits := j.Endpoint.AffordsPosting(len(deliveries) * writeCost(record, true))
	return j.follows() || !fits || stores && j.Endpoint.Strained()
}

// isNews reports whether this is the first try at a hashtag of a post that has just been written.
func (d *delivery) isNews(record *posting.Record, now time.Time) bool {
	return !d.tried && record.Kind == posting.Post && strings.HasPrefix(d.term.Name, "#") && now.Sub(record.ID.Time()) < newsFor
}

// writeCost is the bytes that it takes to save a record in one shard.
func writeCost(record *posting.Record, thrifty bool) int {
	if thrifty {
		return ring.Quorum * (len(record.Raw) + writeOverhead)
	}
	return ring.Replicas * (len(record.Raw) + writeOverhead)
}

// cost is the bytes that the next round takes of this peer's upload.
func (d *delivery) cost(record *posting.Record, t *ticket) int {
	if d.parcel != nil {
		return lookupBytes + (len(record.Raw)+writeOverhead+lookupBytes)/len(d.parcel.Homes)
	}
	if t.referred.Load() {
		return ring.Replicas * offerBytes
	}
	return writeCost(record, d.thrifty)
}

func (j *job) classOf(own class) class {
	if j.follows() {
		return duties
	}
	return own
}

// handicap is the least time that a record takes to go to some shards.
func (p *Publisher) handicap(shards int, record *posting.Record) time.Duration {
	return p.timeFor(shards * writeCost(record, true))
}

// turnOf returns that of a delivery's next try. One that has failed goes to the end of the line, so that a
// shard which is down holds up no other.
func (j *job) turnOf(d *delivery, record *posting.Record) *turn {
	if d.queued.IsZero() {
		if d.queued = j.inLine(time.Now()); !d.tried {
			d.queued = cmp.Or(j.place, d.queued).Add(d.handicap)
		}
	}
	if d.isNews(record, j.Verifier.Now()) {
		return &turn{class: news, since: d.queued}
	}
	return &turn{class: j.classOf(d.class), since: d.queued, last: d.setback}
}

// try takes a turn that has been called. It reports false if usable has ended, or the admission is of no use.
func (j *job) try(usable context.Context, d *delivery, called *turn, record *posting.Record, t *ticket) bool {
	record = recordFor(d.term.Shard, record)
	if !j.current(&t.pass) || !j.pay(usable, called, d.cost(record, t)) || !j.current(&t.pass) {
		j.queue.end(called, ending{})
		return false
	}
	d.queued = time.Time{}
	admitted := j.deliver(d, record, t, func() bool { return j.pay(j.ctx, called, d.cost(record, t)) })
	j.queue.end(called, ending{d.setback, d.saved && j.hasSpareUpload()})
	return admitted
}

func (j *job) tryOnce(d *delivery, record *posting.Record, pass wire.Pass) {
	if turn := j.turnOf(d, record); j.queue.await(j.ctx, turn) {
		j.try(j.ctx, d, turn, record, &ticket{pass: pass})
	}
}

// finishOf returns the author's word that a tombstone is finished, if there is no post to show its author's replicas.
func (j *job) finishOf(record *posting.Record, d *delivery) []byte {
	signer, signs := j.Signer(record.Author)
	finishes := record.Kind == posting.Tombstone && !d.opens && d.term.Shard.Content() == shard.Posts
	if !signs || !finishes || j.shownPost != nil {
		return nil
	}
	return signer.Endorse(record.Sum)
}

// current reports whether a pass will last for another round.
func (p *Publisher) current(pass *wire.Pass) bool {
	const spare = wire.AdmissionGrace - quorum.RoundTime - posting.ClockSlack
	return p.Verifier.Now().Before(wire.PeriodEnd(pass.Slot.Period, p.Rules.Period).Add(spare))
}

// deliver makes one try at a term, and reports false if its replicas will not take the admission. It must pay for each further round.
func (j *job) deliver(d *delivery, record *posting.Record, t *ticket, pay func() bool) (admitted bool) {
	admitted = true
	paid := true
	var follow func(to shard.Shard, hinted bool, depth int) bool
	follow = func(to shard.Shard, hinted bool, depth int) (saved bool) {
		if slices.Contains(d.reached, to) {
			return true
		}
		if depth > shard.LongestChain || !paid && !pay() {
			return false
		}
		w := &writing{job: j, delivery: d, ticket: t, subject: record, doubted: d.tried || j.follows(), write: wire.Write{Shard: to, Record: record.Raw, Hinted: hinted}}
		// A card fits no child, and earlier releases let strangers split its home.
		w.write.Insists = record.Kind == posting.Card || d.dividedAt == to && d.divided >= insistAfter
		if w.isAtAuthor() {
			w.write.Unheard, w.write.Unfinished = j.unheard(record), d.opens
			w.write.Wary = w.write.Unheard != 0 && j.isWary()
			w.displaced, w.write.Finish = j.shownPost, j.finishOf(record, d)
		}
		h := w.run()
		paid = h.hinted // then the round has ended with its lookup
		if h.divided {
			if d.dividedAt != to {
				d.dividedAt, d.divided = to, 0
			}
			d.divided++
		}
		if h.unconfirmed {
			d.refuted++
		} else if !h.hinted {
			d.refuted = 0
		}
		admitted, d.replaced = admitted && !h.notAdmitted, d.replaced || h.replaced
		if h.saved && len(h.onward) == 0 && depth > 0 {
			d.reached = append(d.reached, to)
		}
		if depth == 1 && record.IsOriginal() && to.InLane() && !h.unconfirmed {
			d.lane, d.laneHinted = to, hinted
		}
		for i, handover := range h.onward {
			// A new post goes one way. What supersedes must reach every shard that the old version may be in.
			if i > 0 && (record.IsOriginal() || h.hinted && i == maxHinted) {
				break
			}
			if h.saved = follow(to.Child(handover, record.ID.Order()), h.hinted, depth+1); !h.saved {
				break
			}
		}
		if h.saved && h.hinted && !record.IsOriginal() && !d.replaced {
			d.refuted = maxRefuted // the post is somewhere that the contact did not name
			return follow(to, false, depth)
		}
		return h.saved
	}
	lane := d.lane
	if d.lane = (shard.Shard{}); lane.InLane() && d.laneTries < maxLaneTries {
		d.laneTries++
		d.saved = follow(lane, d.laneHinted, 1)
	} else {
		d.laneTries = 0
		d.saved = follow(d.term.Shard, false, 0)
	}
	// What a carrier has left unproven gets a first try of its own.
	d.tried, d.parcel = d.parcel == nil, nil
	if !d.tried {
		d.setback = nil
	}
	return admitted
}
