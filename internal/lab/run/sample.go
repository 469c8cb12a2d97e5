package run

import (
	"context"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/scenario"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
)

const (
	readyGauge history.GaugeName = "seconds until every peer was ready"
	// Stores and tables change slowly, and are sampled once in this many seconds.
	slowSamples = 10
	// What tables list is sampled once in this many seconds, until the traffic starts.
	tableSamples = 5
)

// sampler reads the fleet once a second.
type sampler struct {
	*runner
	readings []reading      // one for each of the fleet's peers
	duties   []history.Duty // the last recorded for each
	last     time.Duration
	cpu      cpuTicks
	effort   effort
}

// reading is what the sampler last saw of a peer.
type reading struct {
	session *fleet.Session
	status  api.Status
	sent    int64 // by its link's meter
	syncing time.Duration
	stores  bool // it has been seen storing in this session

	upload          history.Upload // since the reading before
	requests, first uint64
}

func (r *runner) startSampling() (stop func()) {
	peers := len(r.fleet.Peers)
	s := &sampler{runner: r, readings: make([]reading, peers), duties: make([]history.Duty, peers)}
	ctx, cancel := context.WithCancel(r.ctx)
	var running sync.WaitGroup
	if r.Settings.Mode != scenario.Virtual {
		// Apart from the rest, so that a peer that hangs cannot keep the machine from being judged.
		s.effort = r.readEffort()
		running.Go(func() { r.everySecond(ctx, s.sampleMachine) })
	}
	running.Go(func() {
		s.readPeers()
		s.last = r.now()
		r.everySecond(ctx, s.sample)
	})
	return func() {
		cancel()
		running.Wait()
		s.recordMembers()
		r.losses.giveUp(r)
	}
}

// everySecond keeps to whole seconds, so that the samples of several machines add up.
func (r *runner) everySecond(ctx context.Context, sample func(at time.Duration)) {
	for {
		at := r.now().Truncate(time.Second)
		if at <= r.now() {
			at += time.Second
		}
		if !async.Sleep(ctx, at-r.now()) {
			return
		}
		sample(at)
	}
}

func (s *sampler) sample(at time.Duration) {
	s.recordMembers()
	now := s.now()
	s.readPeers()
	s.noteCaughtUp(now)
	// The audit is no part of the load that upload is judged under.
	if s.last < s.Settings.For {
		s.recordUploads(at, now-s.last)
	}
	s.last = now
	s.sampleCopies(at)
	s.recordDuties(at)
	s.recordLevels(at)
	if at/time.Second%slowSamples == 0 {
		s.recordStores(at)
		s.recordFirstContacts(at)
	}
	if at <= 0 && at/time.Second%tableSamples == 0 {
		s.recordTables(at)
	}
	s.fail("recording", s.rec.Flush())
}

func (s *sampler) recordMembers() {
	for _, member := range s.fleet.TakeMembers() {
		s.rec.Add(member)
	}
}

func (s *sampler) sampleMachine(at time.Duration) {
	s.rec.Add(history.Gauge{At: at, Name: history.Lateness, Value: (s.now() - at).Seconds() * 1000})
	s.sampleStrain(at)
	cpu, ok := readCPU()
	if ok && s.cpu.all > 0 && cpu.all > s.cpu.all {
		s.rec.Add(history.Gauge{At: at, Name: history.MachineLoad, Value: (cpu.busy - s.cpu.busy) / (cpu.all - s.cpu.all)})
	}
	s.cpu = cpu
}

func (s *sampler) readPeers() {
	ctx, cancel := context.WithTimeout(s.ctx, 500*time.Millisecond)
	defer cancel()
	var all sync.WaitGroup
	for i, p := range s.fleet.Peers {
		if s.Settings.Mode == scenario.Process {
			all.Go(func() { s.readings[i].update(ctx, p) })
		} else {
			s.readings[i].update(s.ctx, p)
		}
	}
	all.Wait()
}

// update takes the upload from the link's meter. The peer's own word only divides it among the kinds.
func (r *reading) update(ctx context.Context, p *fleet.Peer) {
	if session := p.Session(); session != r.session {
		*r = reading{session: session, sent: r.sent, syncing: r.syncing}
	}
	before := r.status.BytesSent
	if r.session != nil && p.Awake() {
		if status, err := p.Status(ctx); err == nil {
			r.status = status
		}
	}
	sent, after := p.Host.Sent(), r.status.BytesSent
	total := float64(sent - r.sent)
	search, publish, repair := after.Search-before.Search, after.Publish-before.Publish, after.Repair-before.Repair
	scale := min(1, total/float64(max(1, search+publish+repair+after.Membership-before.Membership)))
	part := func(bytes uint64) uint32 { return uint32(float64(bytes) * scale) }
	r.sent, r.upload = sent, history.Upload{Peer: int32(p.Index), Search: part(search), Publish: part(publish), Repair: part(repair)}
	r.upload.Peak = p.Host.TakePeak()
	r.upload.Membership = uint32(int64(total) - r.upload.Total())
	if disk, ok := p.Disk.(*fleet.MemoryDisk); ok {
		syncing := disk.Device().Syncing()
		r.upload.Syncing, r.syncing = max(0, syncing-r.syncing), syncing // a new disk starts from zero
	}
}

// noteCaughtUp tells the baseline's model when peers begin to store, which no plan can foresee.
func (s *sampler) noteCaughtUp(now time.Duration) {
	for i := range s.readings {
		if r := &s.readings[i]; !r.stores && r.status.Role == api.Storing {
			r.stores = true
			if now > 0 {
				s.changes.add(plan.Change{At: now, Peer: i, Stores: true})
			}
		}
	}
}

func (s *sampler) recordUploads(at, span time.Duration) {
	uploads := history.Uploads{At: at, Span: span}
	for i := range s.readings {
		if r := &s.readings[i]; r.session != nil || r.upload.Total() > 0 {
			uploads.Peers = append(uploads.Peers, r.upload)
		}
	}
	s.rec.Add(uploads)
}

func (s *sampler) recordStores(at time.Duration) {
	stores, neighbours := history.Stores{At: at}, 0
	for i, p := range s.fleet.Peers {
		if status := &s.readings[i].status; status.Peer != "" && !p.Link.NAT {
			stores.Peers = append(stores.Peers, history.Store{Peer: p.Index, Bytes: status.StoreBytes, Postings: int64(status.Postings)})
			neighbours += status.Neighbours
		}
	}
	if len(stores.Peers) > 0 {
		s.rec.Add(stores, history.Gauge{At: at, Name: history.TableSize, Value: float64(neighbours) / float64(len(stores.Peers))})
	}
}

func (s *sampler) recordTables(at time.Duration) {
	tables := history.Tables{At: at}
	for i := range s.readings {
		n := nodeOf(s.readings[i].session)
		if n == nil {
			continue
		}
		view, member := n.Client().Overlay.View(), false
		table := history.Table{From: uint64(view.Arc.From), To: uint64(view.Arc.To)}
		for _, m := range view.Members {
			if m.ID == n.Client().Endpoint.ID() {
				table.Place, member = uint64(m.Pos), true
			}
			if view.Arc.Contains(m.Pos) {
				table.Listed, table.Sum = table.Listed+1, table.Sum+uint64(m.Pos)
			}
		}
		if member {
			tables.Members = append(tables.Members, table)
		}
	}
	s.rec.Add(tables)
}

// recordFirstContacts covers the requests of searches and publishes, which are the ones that members wait for.
func (s *sampler) recordFirstContacts(at time.Duration) {
	var requests, first uint64
	for i := range s.readings {
		r := &s.readings[i]
		if n := nodeOf(r.session); n != nil {
			stats := n.Stats()
			allRequests := stats.Requests[transport.Search] + stats.Requests[transport.Publish]
			allFirst := stats.FirstContacts[transport.Search] + stats.FirstContacts[transport.Publish]
			requests, first = requests+allRequests-r.requests, first+allFirst-r.first
			r.requests, r.first = allRequests, allFirst
		}
	}
	if requests > 0 && at <= s.Settings.For {
		s.rec.Add(history.Gauge{At: at, Name: history.FirstContacts, Value: float64(first) / float64(requests)})
	}
}

// nodeOf returns a running peer's insides, or nil if it is down or in another process.
func nodeOf(session *fleet.Session) *node.Node {
	if session == nil {
		return nil
	}
	n, _ := session.Client.(*node.Node)
	return n
}
