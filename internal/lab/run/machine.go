package run

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// The readings here come from Linux's /proc. Elsewhere the report goes without them.

// cpuTicks is the machine's CPU time since it started.
type cpuTicks struct{ busy, all float64 }

func readCPU() (cpuTicks, bool) {
	const idle, waiting, counted = 3, 4, 8 // columns of /proc/stat
	fields := procFields("/proc/stat", "cpu ")
	if len(fields) < counted {
		return cpuTicks{}, false
	}
	var t cpuTicks
	for i, ticks := range fields[:counted] {
		if t.all += float64(ticks); i != idle && i != waiting {
			t.busy += float64(ticks)
		}
	}
	return t, true
}

// stolenCPU is the time for which the machine's cores have waited for their host.
func stolenCPU() time.Duration {
	const stolen, tick = 7, 10 * time.Millisecond // a column of /proc/stat, and its unit
	if fields := procFields("/proc/stat", "cpu "); len(fields) > stolen {
		return time.Duration(fields[stolen]) * tick
	}
	return 0
}

// procFields returns the numbers after prefix on the first line that starts with it.
func procFields(path, prefix string) []int64 {
	content, _ := os.ReadFile(path) // absent is as good as empty
	for line := range strings.Lines(string(content)) {
		if rest, found := strings.CutPrefix(line, prefix); found {
			var numbers []int64
			for field := range strings.FieldsSeq(rest) {
				if n, err := strconv.ParseInt(field, 10, 64); err == nil {
					numbers = append(numbers, n)
				}
			}
			return numbers
		}
	}
	return nil
}

// processCPU is the scheduler's run time of all threads. Sampled ticks would miss half of a light load.
func processCPU(pid int) time.Duration {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
	var total time.Duration
	for _, thread := range threads {
		if fields := procFields(thread, ""); len(fields) > 0 {
			total += time.Duration(fields[0])
		}
	}
	return total
}

// readProcesses returns the CPU time of each peer process, by its id.
func (r *runner) readProcesses() map[int]time.Duration {
	used := map[int]time.Duration{}
	for _, p := range r.fleet.Peers {
		if pid := p.PID(); pid != 0 {
			used[pid] = processCPU(pid)
		}
	}
	return used
}

// recordProcesses records the cost of the processes that lasted through the traffic.
func (r *runner) recordProcesses(before map[int]time.Duration) {
	for _, p := range r.fleet.Peers {
		pid := p.PID()
		used, lasted := before[pid]
		if !lasted {
			continue
		}
		if dirty := procFields(fmt.Sprintf("/proc/%d/smaps_rollup", pid), "Private_Dirty:"); len(dirty) > 0 {
			r.rec.Add(history.Process{Peer: p.Index, DirtyBytes: dirty[0] << 10, CPU: processCPU(pid) - used, Span: r.now()})
		}
	}
}
