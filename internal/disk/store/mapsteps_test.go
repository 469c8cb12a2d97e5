package store

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/long"
)

func TestTheLargestMapWithinALimit(t *testing.T) {
	for limit, want := range map[int64]int64{1: 32 << 10, 16 << 20: 16 << 20, 20 << 20: 16 << 20, 1<<30 - 1: 512 << 20, 1 << 30: 1 << 30, 3<<30 + 5: 3 << 30} {
		if got := largestMapWithin(limit); got != want {
			t.Errorf("within %d it is %d, not %d", limit, got, want)
		}
	}
}

func scatteredKey(i int) []byte { return fmt.Appendf(nil, "%02d%08d", i%97, i) }

// On Windows the file has the size of the map. Elsewhere the test asks for the same limit.
func TestAFileThatGrowsInMapStepsKeepsItsLimitAndTakesDeletes(t *testing.T) {
	long.Test(t)
	const limit, step = 20 << 20, 16 << 20
	path, next := tempPath(t), 0
	const perUpdate = 100
	putMany := func(w Writer, update int) (err error) {
		for i := range perUpdate {
			err = errors.Join(err, w.Put(Postings, scatteredKey(update*perUpdate+i), make([]byte, 600)))
		}
		return err
	}
	for run := range 2 {
		s, err := Open(path, Options{MaxBytes: limit})
		must(t, err)
		if runtime.GOOS != "windows" {
			s.(*committer).Medium.(*file).limitInMapSteps(0)
		}
		for ; err == nil; next++ {
			err = s.Update(func(w Writer) error { return putMany(w, next) })
		}
		wantError(t, err, ErrFull)
		for i := range 5 {
			must(t, s.Update(func(w Writer) error { return w.Delete(Postings, scatteredKey(10*i+run)) }))
		}
		must(t, s.Close())
		info, err := os.Stat(path)
		must(t, err)
		if info.Size() > step || info.Size() < step/2 {
			t.Fatalf("the file has %d bytes, at a limit of %d", info.Size(), limit)
		}
	}
}

func TestAFileAtItsLastMapStepRefusesMoreButTakesADelete(t *testing.T) {
	s := openFile(t, tempPath(t), Options{})
	s.(*committer).Medium.(*file).maxFile = 4 << 20
	var err error
	for i := 0; err == nil; i++ {
		err = s.Update(func(w Writer) error { return w.Put(Postings, fmt.Appendf(nil, "%08d", i), make([]byte, 60_000)) })
	}
	wantError(t, err, ErrFull)
	must(t, s.Update(func(w Writer) error { return w.Delete(Postings, []byte("00000010")) }))
}
