package run

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"path/filepath"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/client/heavy"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/preload"
	"github.com/murmur-search/murmur/internal/lab/scenario"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
)

const (
	// bootTime is what the machines of a run allow their peers for getting ready.
	bootTime = 10 * time.Second
	// readyWithin is how long one machine waits for its peers before it gives up.
	readyWithin = 3 * time.Minute
	// doublingTime is how often a machine's peers double while they join. The earlier ones are the seeds of the later.
	doublingTime = 6 * time.Second
	// startedFile marks a machine's folder once its peers are loaded and their past is on record.
	startedFile = "started"
)

// isResuming reports whether this machine was already part of the run, and then stopped.
func (r *runner) isResuming() bool {
	_, err := os.Stat(filepath.Join(r.Dir, startedFile))
	return r.mayResume() && err == nil
}

// mayResume reports whether this machine's peers outlive it.
func (r *runner) mayResume() bool { return len(r.Hosts) > 0 && !r.Paced && !r.Settings.InMemory() }

func (r *runner) markStarted() error {
	if err := r.rec.Flush(); err != nil || !r.mayResume() {
		return err
	}
	if err := os.WriteFile(filepath.Join(r.Dir, startedFile), nil, 0o600); err != nil {
		return err
	}
	// The folders' own entries must outlive a loss of power too.
	return filepath.Walk(r.Dir, func(path string, info os.FileInfo, err error) error {
		if err != nil || !info.IsDir() {
			return nil // a peer's temporary file may have just gone
		}
		if folder, err := os.Open(path); err == nil {
			_ = folder.Sync() // not every system can sync a folder
			folder.Close()
		}
		return nil
	})
}

// prepare writes the tables and the past of this machine's first peers.
func (r *runner) prepare() error {
	s := &r.Settings
	if s.Start != scenario.PreparedStart || r.isResuming() {
		return nil
	}
	net, err := r.firstNetwork()
	if err != nil {
		return err
	}
	net.Shrunken = s.Shrunken
	r.placeHostile(net.From)
	r.watchInsides(net)
	if r.awake = net.Awake(); s.Blackout > 0 {
		r.first = net
	}
	peers := r.fleet.Select(func(p *fleet.Peer) bool { return p.Joins == 0 })
	index, err := r.signPast(net)
	if err != nil {
		return err
	}
	r.Progress.enter("loading the stores", int64(len(peers)))
	var shared *simdisk.Run
	if s.Mode == scenario.Virtual {
		if shared, err = simdisk.NewRun(index.Entries(ring.Arc{})); err != nil {
			return err
		}
	}
	net.Counts = heavy.CountsOf(r.load.Shares())
	return preload.Parallel(len(peers), func(i int) error {
		return errors.Join(loadPeer(peers[i], net, index, shared), r.step())
	})
}

func loadPeer(p *fleet.Peer, net *preload.Network, index *preload.Index, shared *simdisk.Run) (err error) {
	if err := p.Disk.Wipe(); err != nil {
		return err
	}
	arc, stores := net.Holds(p.Index)
	disk, inMemory := p.Disk.(*fleet.MemoryDisk)
	if stores && inMemory {
		if err := index.Fill(disk.Device(), arc, shared); err != nil {
			return err
		}
	}
	opened, err := p.Disk.Open()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, opened.Close()) }()
	if stores && !inMemory {
		if err := simdisk.Load(opened, store.Postings, index.Entries(arc)); err != nil {
			return err
		}
	}
	return net.Prepare(opened, p.Index)
}

// firstRules are those of a prepared network.
func (r *runner) firstRules() network.Rules {
	s := &r.Settings
	rules := network.Rules{Work: s.Work, Sparse: s.Cold || s.Sparse, Far: s.Cold, Wide: s.FullTables}
	rules.SmallShards = s.SmallShards
	rules.Rate, rules.Period, _ = network.ParseRate(s.Rate) // checked with the settings
	_, _ = r.plan.Source("network", 0).Read(rules.Nonce[:]) // it cannot fail
	return rules
}

// firstNetwork makes the keys of the first peers of all machines.
func (r *runner) firstNetwork() (*preload.Network, error) {
	s := &r.Settings
	r.Progress.enter("making keys", int64(s.Peers))
	devices := make([]preload.Device, s.Peers)
	err := preload.Parallel(s.Peers, func(i int) (err error) {
		defer r.Progress.advance(1)
		var key ed25519.PrivateKey
		key, err = network.NewKey(context.Background(), r.plan.Source("key", i), s.Work)
		link := r.plan.Peers[i].Link
		devices[i] = preload.Device{
			Key: key, Addr: r.fleet.Addr(i), Storing: !link.NAT, Asleep: r.plan.StartsAsleep(i), Delay: link.Delay,
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	r.introduceAccomplices(devices)
	net, err := preload.NewNetwork(r.firstRules(), devices)
	if err == nil && s.StandIns {
		net.AddStandIns(r.plan.AllNaps)
	}
	return net, err
}

// introduceAccomplices lets this machine's hostile peers work with those of the others.
func (r *runner) introduceAccomplices(devices []preload.Device) {
	conspirator, ok := r.Adversary.(fleet.Conspirator)
	if !ok {
		return
	}
	abroad := fleet.Abroad{Rules: r.firstRules(), Tell: r.fleet.Net.Whisper}
	for i, d := range devices {
		accomplice := fleet.Accomplice{Machine: r.fleet.MachineOf(i), Key: d.Key, Addr: d.Addr, Storing: d.Storing}
		if r.plan.Peers[i].Hostile > 0 && accomplice.Machine != r.Machine {
			abroad.Accomplices = append(abroad.Accomplices, accomplice)
		}
	}
	r.fleet.Net.OnWhisper(conspirator.Conspire(abroad))
}

// boot starts a run on one machine: it returns when all the first peers are
// ready, and says how long that took.
func (r *runner) boot() (time.Duration, error) {
	s, start := &r.Settings, time.Now()
	first := r.fleet.Select(func(p *fleet.Peer) bool { return p.Joins == 0 && !r.plan.StartsAsleep(p.Index) })
	waves := [][]*fleet.Peer{first}
	if s.Start == scenario.JoinStart {
		waves = [][]*fleet.Peer{first[:1], first[1:]}
	}
	for _, wave := range waves {
		r.Progress.enter("starting the peers", int64(len(wave)))
		fleet.Each(wave, (*fleet.Peer).Boot)
		for _, p := range wave {
			for p.Session() == nil && p.Behaviour == "" {
				if time.Since(start) > readyWithin {
					return 0, notReady(p, fmt.Sprint("within ", readyWithin))
				}
				if !r.sleep(20 * time.Millisecond) {
					return 0, context.Cause(r.ctx)
				}
			}
			r.Progress.advance(1)
		}
	}
	r.Epoch, r.resumed = time.Now().Add(s.Idle+s.Warmup), -s.Idle-s.Warmup
	return time.Since(start), nil
}

func notReady(p *fleet.Peer, when string) error {
	return errors.Join(fmt.Errorf("peer %d was not ready %s", p.Index, when), p.Problem())
}

// bootInStep starts this machine's peers at the same time as the other machines
// start theirs, or at once if it comes late to the run.
func (r *runner) bootInStep() {
	start := -r.Settings.Idle - r.Settings.Warmup - bootTime
	r.wait("waiting for the common start", start)
	r.resumed = r.now()
	swaps := 0
	for _, f := range r.plan.Faults {
		if f.At < r.resumed && (f.Kind == plan.DiskEmpty || f.Kind == plan.DiskOld || f.Kind == plan.DiskOldThree) {
			swaps++
		}
	}
	for i, p := range r.fleet.Peers {
		// Which peers' disks were swapped before this machine stopped is forgotten.
		for range swaps {
			_ = p.SwapDisk(func() error { return nil })
		}
		switch {
		case p.Leaves <= r.resumed:
			p.Leave()
		case r.plan.StartsAsleep(p.Index): // it starts when it wakes
		case p.Joins == 0 && r.Settings.Start == scenario.JoinStart:
			r.at(start+time.Duration(bits.Len(uint(i)))*doublingTime, p.Boot)
		case p.Joins <= max(0, r.resumed):
			p.Boot()
		}
	}
}
