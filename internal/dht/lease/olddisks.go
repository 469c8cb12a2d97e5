package lease

import "slices"

// A peer that answers a roll call may have lost what it saved. These rules count such peers.

// restoredSince counts those that have been put back to a copy or a snapshot since a time. The original may have saved writes
// under a set that the copy never knew, so it does not matter what history they have of the range, if any.
func restoredSince(present []Present, since int64, lone bool) (n int) {
	for i := range present {
		n += btoi(present[i].restoredSince(present, since, lone))
	}
	return n
}

func (p *Present) restoredSince(present []Present, since int64, lone bool) bool {
	return p.CopyUntil != 0 && p.CopyUntil >= since || p.fellBack(present, lone)
}

// fellBack reports whether the caller or two others, or a lone other, know that p's disk has gone back in a run since the break.
// A snapshot cannot know that itself.
func (p *Present) fellBack(present []Present, lone bool) bool {
	if p.Starts == 0 {
		return false
	}
	lost := func(h Heard) bool { return h.Peer == Tag(p.From) && !p.Disk.Holds(h.Last) }
	lostSince := func(h Heard) bool { return lost(h) && !p.Disk[:p.Starts].Lacks(h.Fell) }
	witnesses := 0
	for i := range present {
		if memory := &present[i].Memory; slices.ContainsFunc(memory.Fellows, lost) || slices.ContainsFunc(memory.Unshown, lostSince) {
			if witnesses++; i == 0 || lone || witnesses > 1 {
				return true
			}
		}
	}
	return false
}

// distrusted counts the restarted peers that may have lost writes: the copies and their originals, and one more. If a disk
// has gone back and does not know it, as after a snapshot of its volume, so may all of theirs.
// Those that are pushed out are worth waiting on only while somebody may yet bring what they lost.
// Nor is the one more once all the unheard are retired.
func distrusted(present []Present, someUnheard, allRetired bool) int {
	restarted, copies, unaware := 0, 0, false
	for i := range present {
		p := &present[i]
		if !p.Restarted || p.PushedOut && !someUnheard {
			continue
		}
		restarted++
		if p.copied() {
			copies++
			continue
		}
		behind, explained := p.objections(present)
		copies, unaware = copies+btoi(behind), unaware || !explained
	}
	if unaware {
		return restarted
	}
	return min(restarted, copies+btoi(!allRetired))
}

// mostlyCopies reports whether copies are a majority of a set. They may have replaced it with one that nobody here knows of.
func (roll *Roll) mostlyCopies(s Set) bool {
	copies := 0
	for i := range roll.Present {
		p := &roll.Present[i]
		copies += btoi(s.Has(p.From) && p.Restarted && p.copied())
	}
	return copies >= s.Majority()
}

// objections reports whether some fellow remembers more than p's disk holds, and whether copies of it explain all of that.
func (p *Present) objections(fellows []Present) (behind, explained bool) {
	explained = true
	for i := range fellows {
		memory := &fellows[i].Memory
		for _, h := range memory.Fellows {
			if p.wentBack(h) {
				behind, explained = true, explained && p.isOriginal(h, memory.Forks)
			}
		}
	}
	return behind, explained
}
