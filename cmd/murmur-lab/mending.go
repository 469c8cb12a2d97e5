package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check"
)

type seededMending struct {
	seed uint64
	check.Mending
}

// mendings is how long each schedule took to recover once every peer was back.
type mendings []seededMending

// readMending returns nil for a run that did not measure it, or left no report.
func readMending(dir string) *check.Mending {
	var report struct{ Mending *check.Mending }
	content, err := os.ReadFile(filepath.Join(dir, "report.json"))
	if err != nil || json.Unmarshal(content, &report) != nil {
		return nil
	}
	return report.Mending
}

func (m mendings) write(w io.Writer) {
	if len(m) == 0 {
		return
	}
	spread := func(what string, of func(seededMending) time.Duration) {
		slices.SortFunc(m, func(a, b seededMending) int { return cmp.Compare(of(a), of(b)) })
		worst := m[len(m)-1]
		fmt.Fprintf(w, "With every peer back, %s lasted %.1f s in the median schedule, and at most %.1f s, with seed %d\n",
			what, of(m[len(m)/2]).Seconds(), of(worst).Seconds(), worst.seed)
	}
	spread("flags", func(s seededMending) time.Duration { return s.Flags })
	spread("pending posts", func(s seededMending) time.Duration { return s.Writes })
}
