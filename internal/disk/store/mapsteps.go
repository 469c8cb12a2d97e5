package store

import (
	"math"
	"math/bits"
	"runtime"
)

// On Windows bbolt makes the file as large as its map, which doubles up to 1 GiB and then grows by that much.
const (
	smallestMap, largestMapStep = 32 << 10, 1 << 30
	// freeShare is the part of such a file, as a divisor, that is left for free pages. Even a delete writes new pages first.
	freeShare = 8
)

// mapSizes are those to try in turn, since a process's addresses may be limited. They leave the file room to grow,
// because bbolt blocks new reads while it waits to move its map.
func mapSizes(fileBytes int64) []int {
	switch {
	case runtime.GOOS == "windows":
		return []int{0}
	case bits.UintSize == 32:
		return []int{math.MaxInt32 / 16}
	}
	const room = 32 << 30                                  // It takes neither memory nor disk.
	return []int{int(fileBytes + room), largestMapStep, 0} // the last lets bbolt choose
}

// limitInMapSteps keeps a file on Windows within maxBytes, or at the size that it has if that is more.
func (f *file) limitInMapSteps(fileBytes int64) {
	largest := largestMapWithin(f.maxBytes)
	f.maxBytes = largest - largest/freeShare
	f.maxFile = max(largest, fileBytes)
}

func largestMapWithin(limit int64) int64 {
	if limit >= largestMapStep {
		return limit - limit%largestMapStep
	}
	return max(int64(1)<<(bits.Len64(uint64(limit))-1), smallestMap)
}

// mayGrowTo guards our own writes past the file's end, which the next start would round up to a whole step.
func (f *file) mayGrowTo(end int64) bool { return f.maxFile == 0 || end <= f.maxFile }
