package run

import (
	"os"
	"runtime"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/pace"
	"github.com/murmur-search/murmur/internal/lab/scenario"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/lab/slowclock"
)

// startPacing slows the clock once every machine has loaded its peers. That settles when their traffic starts.
func (r *runner) startPacing() (err error) {
	if !r.Paced {
		return nil
	}
	r.Progress.enter("waiting for the other machines", 0)
	slowclock.Collect() // what loading left
	r.pacer, err = pace.Start(pace.Config{
		Council: r.Council, Lateness: r.fleet.Net.Lateness, Lost: r.cancel,
		Timing: r.timing.Load, Floor: r.Slow, Lag: r.Lag,
	})
	if err == nil && len(r.Hosts) > 0 {
		r.Epoch = r.pacer.Began.Add(bootTime + r.Settings.Idle + r.Settings.Warmup)
	}
	return err
}

// awaitOtherAudits keeps this machine's peers up while other machines need them.
func (r *runner) awaitOtherAudits() {
	r.Progress.enter("waiting for the other machines", 0)
	if r.Paced {
		r.pacer.AwaitOthers(r.ctx)
	} else {
		r.Audited(r.ctx)
	}
}

// stageUpTo names the stage of the second that has just ended.
func (r *runner) stageUpTo(at time.Duration) history.Stage {
	switch s := &r.Settings; {
	case at <= -s.Idle-s.Warmup:
		return history.Starting
	case at <= 0:
		return history.WarmUp
	case at <= s.For:
		return history.Traffic
	case r.auditFrom.Load() > 0 && at > time.Duration(r.auditFrom.Load()):
		return history.Audit
	}
	return history.Recovery
}

// effort is the machine's counters at one moment.
type effort struct {
	real        time.Time
	cpu, paused time.Duration
	stolen      time.Duration
	late        simnet.Lateness
	datagrams   simnet.Datagrams
	// processes has the CPU time of each peer that runs outside the lab's own.
	processes map[int]time.Duration
}

func (e effort) cpuSince(before effort) time.Duration {
	used := e.cpu - before.cpu
	for pid, cpu := range e.processes {
		used += max(cpu-before.processes[pid], 0) // one that has just ended reads as zero
	}
	return used
}

func (r *runner) readEffort() effort {
	e := effort{real: slowclock.Real(), cpu: processCPU(os.Getpid()), stolen: stolenCPU(), late: r.fleet.Net.Lateness()}
	if r.Settings.Mode == scenario.Process {
		e.processes = r.readProcesses()
	}
	if e.datagrams = r.fleet.Net.Datagrams(); r.pacer != nil {
		e.paused = r.pacer.Paused()
	}
	return e
}

func (s *sampler) sampleStrain(at time.Duration) {
	before, now := s.effort, s.readEffort()
	s.effort = now
	late := now.late.Since(before.late)
	strain := history.Strain{
		At: at, Stage: s.stageUpTo(at), Machine: s.Machine, Peers: len(s.fleet.Peers), Cores: runtime.GOMAXPROCS(0),
		Real: now.real.Sub(before.real), CPU: now.cpuSince(before), Paused: now.paused - before.paused,
		Stolen:  now.stolen - before.stolen,
		Packets: late.Packets, VeryLate: late.Very, Waited: late.Sum,
		Datagrams: now.datagrams.Sent - before.datagrams.Sent, Lost: now.datagrams.Lost - before.datagrams.Lost,
		Outages: now.datagrams.Outages - before.datagrams.Outages, LiveBytes: liveBytes(),
	}
	s.Progress.strain.Store(&strain)
	if s.rec.Add(strain); late.Packets > 0 {
		s.rec.Add(history.Gauge{At: at, Name: history.PacketLateness, Value: late.Mean().Seconds() * 1000})
	}
}
