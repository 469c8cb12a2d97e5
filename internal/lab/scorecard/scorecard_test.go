package scorecard

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/report"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

// madeUpRuns gives each job one search of each kind, which takes 100 ms times its seed.
func madeUpRuns(t *testing.T) (runs []run) {
	t.Helper()
	jobs, err := (&Config{Seed: 1, Cores: fullCores, Scale: 1}).jobs()
	if err != nil {
		t.Fatal(err)
	}
	for _, j := range jobs {
		r := run{job: j, result: &check.Result{}}
		r.record.Add(history.Costs{})
		for _, s := range append([]workload.Sample{{Name: string(check.OneWord)}}, workload.Samples...) {
			wait := 100 * time.Millisecond * time.Duration(j.settings.Seed)
			r.result.Answers = append(r.result.Answers, check.Outcome{Class: check.Class(s.Name), Wait: wait})
		}
		r.report = report.Of(&r.record, r.result)
		if j.isTail() {
			r.sampled = []report.SampledSearch{{Part: j.settings.Part, Class: check.OneWord, Weight: 1, Wait: 100}}
		}
		r.report.Upload = &report.Upload{}
		runs = append(runs, r)
	}
	return runs
}

func TestAllRunsFitTheMachineInTwoTurns(t *testing.T) {
	for isTail, mostMemory := range map[bool]int{false: 112, true: 60} {
		cores, memory := 0, 0
		for _, r := range madeUpRuns(t) {
			if r.isTail() == isTail {
				cores, memory = cores+r.cores, memory+r.memory
			}
		}
		if cores > fullCores || memory > mostMemory {
			t.Errorf("one turn takes %d cores and %d GiB", cores, memory)
		}
	}
}

func TestTwoCardsSideBySide(t *testing.T) {
	good, runs := &Card{Label: "old", Rows: rowsOf(madeUpRuns(t))}, madeUpRuns(t)
	runs[1].report.Starved, runs[len(runs)-1].failure = "late packets", errors.New("killed")
	path := filepath.Join(t.TempDir(), "card.json")
	saveErr := (&Card{Label: "new", Rows: rowsOf(runs)}).Save(path)
	bad, err := Load(path)
	if err = errors.Join(saveErr, err); err != nil {
		t.Fatal(err)
	}
	var table strings.Builder
	if err := WriteTable(&table, good, bad); err != nil || !good.Sound() || bad.Sound() || table.Len() >= 1900 {
		t.Errorf("sound %v and %v, in %d characters: %v", good.Sound(), bad.Sound(), table.Len(), err)
	}
	for _, want := range []string{
		"storm search p50/p99 ms 200/300 200/300 STARVED", "tail, one word 100/100 0.0% 0 100/100 0.0% 0",
		"- DID NOT FINISH",
	} {
		if !strings.Contains(strings.Join(strings.Fields(table.String()), " "), want) {
			t.Errorf("no %q in\n%s", want, &table)
		}
	}
}
