package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/lab/long"
)

// files is what a crash would leave of a store.
type files struct{ db, log []byte }

func filesOf(t *testing.T, path string) files {
	log, _ := os.ReadFile(path + ".log") // There is none before the first small commit.
	return files{readFile(t, path), log}
}

// open opens the files at path, and makes sure that they stay as they are if refused.
func (f files) open(t *testing.T, path string) (Store, error) {
	t.Helper()
	must(t, os.WriteFile(path, f.db, fileMode))
	if os.Remove(path + ".log"); f.log != nil {
		must(t, os.WriteFile(path+".log", f.log, fileMode))
	}
	s, err := Open(path, Options{})
	if left := filesOf(t, path); err != nil && (!bytes.Equal(left.db, f.db) || !bytes.Equal(left.log, f.log)) {
		t.Fatal("the refused files were changed")
	}
	return s, err
}

// editRandomly makes one small update, at times of several blocks, and returns what the store then holds.
func editRandomly(t *testing.T, rng *rand.Rand, s Store, m model) model {
	m = maps.Clone(m)
	must(t, s.Update(func(w Writer) error {
		for range 1 + rng.IntN(3) {
			key := numbered(rng.IntN(modelKeys) / 10 * 10)
			if rng.IntN(3) == 0 {
				delete(m, key)
				must(t, w.Delete(Postings, []byte(key)))
			} else {
				m[key] = strings.Repeat(fmt.Sprint(rng.IntN(10)), rng.IntN(4)*rng.IntN(1000))
				must(t, w.Put(Postings, []byte(key), []byte(m[key])))
			}
			checkRandomRead(t, rng, w, m)
		}
		return nil
	}))
	return m
}

// tear returns a file on which any of the sectors that differ have been written.
func tear(rng *rand.Rand, before, after []byte) []byte {
	const sector = 512
	torn := bytes.Clone(before)
	for at := 0; at < len(torn); at += sector {
		if rng.IntN(4) > 0 {
			copy(torn[at:at+sector], after[at:])
		}
	}
	return torn
}

func TestPowerLossKeepsEveryUpdateButTheOneInProgress(t *testing.T) {
	long.Test(t)
	rng, path, crashed := rand.New(rand.NewPCG(1, 0)), tempPath(t), tempPath(t)
	s, want := openFile(t, path, Options{}), numberedModel(100, 300)
	must(t, Load(s, Postings, want.Entries))
	outcomes := map[bool]int{}
	for range 150 {
		old, before := want, filesOf(t, path)
		want = editRandomly(t, rng, s, want)
		left := filesOf(t, path)
		whole := rng.IntN(2) == 0 || before.log == nil
		if !whole {
			left.log = tear(rng, before.log, left.log)
		}
		reopened, err := left.open(t, crashed)
		must(t, err)
		got, err := contents(reopened)
		must(t, err)
		kept := maps.Equal(got, want)
		if outcomes[kept]++; !kept && (whole || !maps.Equal(got, old)) {
			t.Fatal("the store holds neither the state before nor the one after")
		}
		wantContents(t, reopened, got)
		wantContents(t, reopened, editRandomly(t, rng, reopened, got))
		must(t, reopened.Close())
	}
	if outcomes[false] == 0 {
		t.Fatal("no record was torn")
	}
}

// loggedFiles returns a crashed store whose log holds the entries from 1 to 4, a block each.
func loggedFiles(t *testing.T) files {
	path := tempPath(t)
	s := openFile(t, path, Options{})
	for k, v := range numberedModel(0, 5).Entries {
		must(t, put(s, string(k), string(v)))
	}
	left := filesOf(t, path)
	if !bytes.Contains(left.log[4*logBlockBytes:], []byte("0004")) {
		t.Fatal("the entries are not in the log")
	}
	return left
}

func TestDamagedLogIsRefused(t *testing.T) {
	sound, path := loggedFiles(t), tempPath(t)
	spoiled := [][]byte{{}, sound.log[:3*logBlockBytes], make([]byte, logBytes)}
	flip := func(at int) {
		log := bytes.Clone(sound.log)
		log[at] ^= 1 << (at % 8)
		spoiled = append(spoiled, log)
	}
	for at := range logHeaderBytes {
		flip(at)
	}
	for block := 1; block < 4; block++ { // The last record would pass for a torn one.
		for at := range 24 {
			flip(block*logBlockBytes + at)
		}
	}
	for _, log := range spoiled {
		_, err := files{sound.db, log}.open(t, path)
		wantError(t, err, ErrDamaged)
	}
}

func FuzzLoggedEdits(f *testing.F) {
	f.Add(appendEdit(appendEdit(nil, Postings, []byte("k"), []byte{}), Meta, []byte("gone"), nil))
	f.Fuzz(func(t *testing.T, edits []byte) {
		var again []byte
		if parseEdits(edits, func(t Table, k, v []byte) { again = appendEdit(again, t, k, v) }) && !bytes.Equal(again, edits) {
			t.Fatalf("parsed as %x", again)
		}
	})
}

func TestLogOfAnotherStateIsNotReplayed(t *testing.T) {
	early, path := loggedFiles(t), tempPath(t)
	s, err := early.open(t, path)
	must(t, err)
	must(t, remove(s, "0004"))
	must(t, remove(s, "0003"))
	late := filesOf(t, path)
	must(t, s.Close())
	if filesOf(t, path).log != nil {
		t.Fatal("closing left the log")
	}

	s, err = files{late.db, early.log}.open(t, path)
	must(t, err)
	wantContents(t, s, numberedModel(0, 4))
	must(t, s.Close())

	_, err = files{early.db, late.log}.open(t, path)
	wantError(t, err, ErrDamaged)
	must(t, os.Remove(path))
	wantContents(t, openFile(t, path, Options{}), model{})
}

func TestDeletedTextLeavesTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := tempPath(t)
		held := func(text string) (found bool) {
			names, _ := filepath.Glob(path + "*")
			for _, name := range names {
				found = found || bytes.Contains(readFile(t, name), []byte(text))
			}
			return found
		}
		s := openFile(t, path, Options{})
		must(t, errors.Join(put(s, "first", ""), put(s, "a", "regrettable"), put(s, "b", "ill-advised")))
		if !held("regrettable") {
			t.Fatal("the text was never written")
		}
		must(t, remove(s, "a"))
		time.Sleep(scrubInterval)
		must(t, put(s, "c", "rash"))
		if held("regrettable") {
			t.Fatal("the text outlived a scrub")
		}

		must(t, errors.Join(put(s, "d", "hasty"), remove(s, "d"), remove(s, "b")))
		left := filesOf(t, path)
		must(t, s.Close())
		if held("hasty") || held("ill-advised") {
			t.Fatal("the text outlived closing")
		}
		s, err := left.open(t, path)
		must(t, err)
		defer s.Close()
		must(t, put(s, "e", ""))
		if held("hasty") || held("ill-advised") || !held("rash") {
			t.Fatal("the text outlived the first commit after a crash")
		}
	})
}

func TestReadersSeeWholeUpdatesAcrossCheckpoints(t *testing.T) {
	long.Test(t)
	const updates = 10 * maxLoggedEdits
	s := openFile(t, tempPath(t), Options{})
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for seen := 0; seen < updates && !t.Failed(); {
				m, err := contents(s)
				if n := len(m) - 1; err != nil || n >= 0 && (n < seen || m["last"] != numbered(n-1)) {
					t.Errorf("after %d entries, saw %d up to %q: %v", seen, n, m["last"], err)
				}
				seen = len(m) - 1
			}
		})
	}
	for i := range updates {
		key := []byte(numbered(i))
		must(t, s.Update(func(w Writer) error {
			return errors.Join(w.Put(Postings, key, nil), w.Put(Postings, []byte("last"), key))
		}))
	}
	readers.Wait()
}

// bbolt shows a commit while its last sync is still under way, which on a slow disk is for seconds.
func TestReadersNeitherSeeNorWaitForAnUnsyncedCheckpoint(t *testing.T) {
	long.Test(t)
	rng, s, m := rand.New(rand.NewPCG(1, 1)), openFile(t, tempPath(t), Options{}), model{}
	for range maxLoggedEdits {
		m = editRandomly(t, rng, s, m)
	}
	f := s.(*committer).Medium.(*file)
	tx, err := f.Begin()
	must(t, err)
	for key := range m {
		tx.Set(Postings, []byte(key), nil, true)
	}
	tx.Set(Postings, []byte("new"), []byte("unsynced"), false)
	tx.Abort()
	_, err = f.commitToBolt(tx.(*fileWriter).next)
	must(t, err)
	wantContents(t, s, m)
}
