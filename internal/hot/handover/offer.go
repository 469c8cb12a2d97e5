package handover

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// View is what a replica knows about one shard.
type View struct {
	// Stranger says that its history of the shard does not go back to the founding.
	Stranger bool
	// Absent says that it has had a break, so that peers whom it never met may have signed hand-overs and left.
	Absent bool
	// Small says that the network is one in which three members may have gone on by themselves.
	Small bool
	// Replicas are those of the sets that it has named and not retired.
	Replicas []peerid.ID
}

// Stage is how an offer bears on the reports of the partners that make it, the mildest first.
type Stage uint8

const (
	// PassedOver means that nobody relied on the hand-over, so their reports count.
	PassedOver Stage = iota
	// Open means that their data is not all here yet.
	Open
	// Stalled means that the hand-over can be neither proven nor ruled out, so they are as good as silent.
	Stalled
)

// offer is a hand-over that some partners have and we lack.
type offer struct {
	// The entry's seal has the signatures of holders that have been verified.
	entry shard.Entry
	at    ring.Position
	from  []peerid.ID
	stage Stage
	// since is when the last of them showed it, and due when the holders are next asked to sign it.
	since, due time.Duration
	// overdue says that the range has long had no whole lease without their reports.
	overdue bool
	// heard says that the holders have been asked, copying that its children's records are being copied,
	// and emptied that they have been. copyAt is when that is next tried.
	heard, copying, emptied bool
	copyAt                  time.Duration
	// noticed is when a notice was last seen to name its lanes.
	noticed time.Duration
}

func (o *offer) endorse(more shard.Seal) {
	for _, e := range more {
		if !o.entry.Seal.Has(e.Signer) {
			o.entry.Seal = append(o.entry.Seal, e)
		}
	}
}

// support counts the holders that have signed the hand-over, or the replicas that have it.
// Any fellow can make us poll its accomplices, so other partners do not count.
func (o *offer) support(v View) int {
	replicas := 0
	for _, id := range o.from {
		if slices.Contains(v.Replicas, id) {
			replicas++
		}
	}
	return max(len(o.entry.Seal), replicas)
}

func (o *offer) proven(v View) bool { return o.support(v) >= ring.Quorum }

// believable reports whether a replica that cannot know the signers takes the hand-over unproven, if no witness
// denies it. A true one that it left would be lost. Its signers may be across a cut, or two of them have crashed.
// That leaves a single holder only in a small network. In a large one, every liar would be believed after a split.
func (o *offer) believable(v View) bool {
	survived := o.support(v) > 1 || len(o.from) >= ring.Quorum || v.Small && len(o.entry.Seal) > 0
	return o.overdue && (v.Stranger || v.Absent && survived)
}
