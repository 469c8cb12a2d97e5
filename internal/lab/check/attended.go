package check

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// AttendedFor is the time in which a write should be saved, however bad its link.
const AttendedFor = 30 * time.Second

// Write is how long a post or a delete took to be saved.
type Write struct {
	Peer      int
	Due, Wait time.Duration
	IsDelete  bool
}

// attendedWrites chooses writes without regard to their fate. Saves leaves out a post whose peer went away
// before it was saved, and so in the end every post that is stuck.
func (c *checker) attendedWrites() (writes []Write) {
	stayed := c.stayedAfter()
	for _, publish := range c.Publishes {
		saved, deleted := Never, Never
		if p := c.posts.find(publish.Receipt.ID); p != nil {
			saved, deleted = p.saved, p.deleteSent
		}
		if stayed(publish.Op) && !isRefused(publish) && deleted >= min(saved, publish.Due+AttendedFor) {
			writes = append(writes, Write{publish.Peer, publish.Due, since(publish.Due, saved), false})
		}
	}
	tried := map[string]bool{}
	for _, d := range c.Deletes {
		if p := c.posts.find(d.ID); p != nil && !tried[d.ID] && stayed(d.Op) {
			writes = append(writes, Write{d.Peer, d.Due, since(d.Due, p.deleteSaved), true})
		}
		tried[d.ID] = true
	}
	return writes
}

// stayedAfter returns a test of whether a request is of the traffic, and its peer then ran on but for stalls.
func (c *checker) stayedAfter() func(history.Op) bool {
	faults := map[int][]history.Fault{}
	for _, f := range c.Faults {
		if f.Kind != history.Stall && f.Kind != history.SlowLink {
			for _, peer := range f.Peers {
				faults[peer] = append(faults[peer], f)
			}
		}
	}
	return func(op history.Op) bool {
		return !op.Audit && op.Due >= 0 && !slices.ContainsFunc(faults[op.Peer], func(f history.Fault) bool {
			return f.At <= min(op.Due+AttendedFor, c.Run.Duration) && (f.Until == 0 || f.Until > op.Due)
		})
	}
}
