package store

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	bolt "go.etcd.io/bbolt"

	"github.com/murmur-search/murmur/internal/lab/long"
)

func readFile(tb testing.TB, path string) []byte {
	tb.Helper()
	data, err := os.ReadFile(path)
	must(tb, err)
	return data
}

func TestOnlyOneOfRivalOpenersWins(t *testing.T) {
	path := tempPath(t)
	var wg sync.WaitGroup
	var stores [8]Store
	for i := range stores {
		wg.Go(func() {
			var err error
			if stores[i], err = Open(path, Options{}); err != nil && !errors.Is(err, ErrLocked) {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	winners := slices.DeleteFunc(stores[:], func(s Store) bool { return s == nil })
	if len(winners) != 1 {
		t.Fatalf("%d winners", len(winners))
	}
	_, err := Open(path, Options{})
	wantError(t, err, ErrLocked)
	must(t, winners[0].Close())
	openFile(t, path, Options{})
}

func TestNewerFormatIsRefused(t *testing.T) {
	path := tempPath(t)
	must(t, openFile(t, path, Options{}).Close())
	db, err := bolt.Open(path, fileMode, nil)
	must(t, err)
	must(t, db.Update(func(tx *bolt.Tx) error {
		return tx.Bucket([]byte(headerBucket)).Put([]byte(versionKey), []byte{0, 0, 0, formatVersion + 1})
	}))
	must(t, db.Close())
	_, err = Open(path, Options{})
	wantError(t, err, ErrVersion)
}

func TestAnOlderFormatOpensAndIsRaisedByTheFirstWrite(t *testing.T) {
	for release, version := range map[string]byte{"8135c49": 1, "e1afeaa": 2, "4aacf34": 3} {
		t.Run(release, func(t *testing.T) { expectRaised(t, version) })
	}
}

func expectRaised(t *testing.T, version byte) {
	path := tempPath(t)
	must(t, openFile(t, path, Options{}).Close())
	db, err := bolt.Open(path, fileMode, nil)
	must(t, err)
	must(t, db.Update(func(tx *bolt.Tx) error {
		header := tx.Bucket([]byte(headerBucket))
		return errors.Join(
			header.Put([]byte(versionKey), []byte{0, 0, 0, version}),
			header.Put([]byte(totalsKey), make([]byte, 8*(Sieves+1))), tx.DeleteBucket([]byte{byte(Sieves)}),
		)
	}))
	must(t, db.Close())

	s := openFile(t, path, Options{})
	must(t, s.Update(func(w Writer) error {
		w.Descend(Sieves, nil, nil, func(_, _ []byte) bool { panic("it has a sieve") })
		return errors.Join(w.Put(Postings, []byte("k"), []byte("v")), w.Put(Sieves, []byte("k"), []byte("v")))
	}))
	crashed, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path+".copy", crashed, fileMode))
	db, err = bolt.Open(path+".copy", fileMode, nil)
	must(t, err)
	defer db.Close()
	must(t, db.View(func(tx *bolt.Tx) error {
		if outdated(tx) || tx.Bucket([]byte(headerBucket)).Get([]byte(versionKey))[3] <= version {
			t.Error("after a crash an older program would read the new entry")
		}
		return nil
	}))
}

// fill puts numbered entries until the store is full, and returns those that it took.
func fill(t *testing.T, s Store) model {
	const step = 20
	for n := 0; n < 100_000; n += step {
		if err := Load(s, Postings, numberedModel(n, n+step).Entries); err != nil {
			wantError(t, err, ErrFull)
			return numberedModel(0, n)
		}
	}
	t.Fatal("the store never filled")
	return nil
}

func TestMaxBytes(t *testing.T) {
	const limit = 256 << 10
	s := openFile(t, tempPath(t), Options{MaxBytes: limit})
	want := fill(t, s)
	if s.Bytes() > limit || s.Bytes() < limit/4 {
		t.Fatalf("full at %d bytes", s.Bytes())
	}
	own := []byte("own post")
	must(t, s.Update(func(w Writer) error { return w.Put(Outbox, own, own) }))
	wantError(t, s.Update(func(w Writer) error { return w.Put(Outbox, own, make([]byte, limit/ownShare)) }), ErrFull)
	must(t, s.Update(func(w Writer) error { return w.Delete(Outbox, own) }))
	wantShrinks(t, s, want)
	for k := range numberedModel(0, 200) {
		must(t, remove(s, k))
	}
	must(t, Load(s, Postings, numberedModel(0, 20).Entries))
}

func TestDeletedTextLeavesTheFile(t *testing.T) {
	path := tempPath(t)
	s := openFile(t, path, Options{})
	gone := func(text string) bool { return !bytes.Contains(readFile(t, path), []byte(text)) }
	texts := model{}
	for k := range numberedModel(0, 2000) {
		texts[k] = "regrettable " + k
	}
	must(t, Load(s, Postings, texts.Entries))
	must(t, s.Close())

	s = openFile(t, path, Options{})
	must(t, remove(s, "0007"))
	if !gone("regrettable 0007") || gone("regrettable 0008") {
		t.Fatal("the first delete was not scrubbed")
	}
	for k := range texts {
		texts[k] = "tombstone"
	}
	must(t, Load(s, Postings, texts.Entries))
	must(t, s.Close())
	if !gone("regrettable") {
		t.Fatal("closing did not scrub")
	}
	wantContents(t, openFile(t, path, Options{}), texts)
}

// sampleFile returns a small store's file, without its unused end, and its contents.
func sampleFile(tb testing.TB) ([]byte, model) {
	path, want := tempPath(tb), numberedModel(0, 120)
	want["long"] = string(bytes.Repeat([]byte("x"), 9000))
	s := openFile(tb, path, Options{})
	must(tb, Load(s, Postings, want.Entries))
	// bbolt falls back on the commit before if the last meta page is torn, so give that the same contents.
	must(tb, s.Update(func(w Writer) error {
		return errors.Join(w.Put(Meta, []byte("k"), nil), w.Delete(Meta, []byte("k")))
	}))
	must(tb, s.Close())
	s = openFile(tb, path, Options{})
	var used int64
	must(tb, s.View(func(r Reader) error { used = r.(*mergedReader).base.tx.Size(); return nil }))
	must(tb, s.Close())
	return readFile(tb, path)[:used], want
}

// wantIntactOrRefused reports whether data was refused.
func wantIntactOrRefused(t *testing.T, path string, data []byte, want model) bool {
	t.Helper()
	must(t, os.WriteFile(path, data, fileMode))
	s, err := Open(path, Options{})
	if err != nil {
		if !errors.Is(err, ErrVersion) {
			wantError(t, err, ErrDamaged)
		}
		if !bytes.Equal(readFile(t, path), data) {
			t.Fatal("the damaged file was changed")
		}
		return true
	}
	wantContents(t, s, want)
	want = maps.Clone(want)
	delete(want, "0050")
	must(t, remove(s, "0050"))
	wantContents(t, s, want)
	must(t, s.Close())
	return false
}

func TestTruncatedFileIsRefused(t *testing.T) {
	data, want := sampleFile(t)
	path := tempPath(t)
	for size := 0; size < len(data); size += 1024 {
		if !wantIntactOrRefused(t, path, data[:size], want) {
			t.Fatalf("opened with %d bytes of %d", size, len(data))
		}
	}
	if !wantIntactOrRefused(t, path, bytes.Repeat([]byte("not a store "), 5000), nil) {
		t.Fatal("opened another kind of file")
	}
}

func TestFlippedBitsAreRefusedOrHarmless(t *testing.T) {
	long.Test(t)
	data, want := sampleFile(t)
	rng, path, pageSize := rand.New(rand.NewPCG(1, 0)), tempPath(t), os.Getpagesize()
	for range 400 {
		// The structure is at the start of each page.
		at := rng.IntN(len(data)/pageSize)*pageSize + rng.IntN(pageSize>>rng.IntN(8))
		flipped := bytes.Clone(data)
		flipped[at] ^= 1 << rng.IntN(8)
		wantIntactOrRefused(t, path, flipped, want)
	}
}

func FuzzDamagedFile(f *testing.F) {
	data, want := sampleFile(f)
	f.Add(uint8(3), uint16(8), []byte{1, 0, 0xFF})
	f.Add(uint8(0), uint16(0), make([]byte, 100))
	f.Fuzz(func(t *testing.T, page uint8, offset uint16, patch []byte) {
		patched := bytes.Clone(data)
		copy(patched[(int(page)*4096+int(offset)%4096)%len(data):], patch)
		wantIntactOrRefused(t, tempPath(t), patched, want)
	})
}

func TestDamageWhileOpen(t *testing.T) {
	data, _ := sampleFile(t)
	metaBytes := metaPages * os.Getpagesize()
	for name, spoiled := range map[string][]byte{
		"emptied":     nil,
		"truncated":   data[:metaBytes],
		"zeroed":      make([]byte, len(data)),
		"zeroed tree": slices.Concat(data[:metaBytes], make([]byte, len(data))),
		"altered":     bytes.ReplaceAll(data, []byte("00000007"), []byte("00000008")),
	} {
		for _, order := range [][2]int{{0, 1}, {1, 0}} {
			t.Run(name, func(t *testing.T) {
				path := tempPath(t)
				must(t, os.WriteFile(path, data, fileMode))
				s := openFile(t, path, Options{})
				must(t, os.WriteFile(path, spoiled, fileMode))
				calls := [2]func() error{
					func() error { _, err := contents(s); return err },
					func() error { return put(s, "0007", "new") },
				}
				wantError(t, calls[order[0]](), ErrDamaged)
				wantError(t, calls[order[1]](), ErrDamaged)
				must(t, s.Close())
				if !bytes.Equal(readFile(t, path), spoiled) {
					t.Fatal("the damaged file was changed")
				}
			})
		}
	}
}

// TestKilledWriterLosesNothingSaved runs itself as the writer.
func TestKilledWriterLosesNothingSaved(t *testing.T) {
	const variable = "MURMUR_TEST_STORE"
	if path := os.Getenv(variable); path != "" {
		s := openFile(t, path, Options{})
		var next atomic.Int64
		var wg sync.WaitGroup
		for range 8 {
			wg.Go(func() {
				for key := ""; put(s, "latest", key) == nil; fmt.Println(key) {
					key = fmt.Sprint(os.Getpid(), "-", next.Add(1))
					must(t, put(s, key, key))
				}
			})
		}
		wg.Wait()
		return
	}
	path, saved := tempPath(t), []string{}
	for round := range 5 {
		writer := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		writer.Env = append(os.Environ(), variable+"="+path)
		out, err := writer.StdoutPipe()
		must(t, err)
		must(t, writer.Start())
		for lines := bufio.NewScanner(out); lines.Scan(); {
			if saved = append(saved, lines.Text()); len(saved)%(50+round) == 0 {
				must(t, writer.Process.Kill())
			}
		}
		if writer.Wait() == nil {
			t.Fatal("the writer was not killed")
		}
		s := openFile(t, path, Options{})
		for _, key := range saved {
			if get(t, s, key) != key {
				t.Fatalf("lost %q", key)
			}
		}
		must(t, s.Close())
	}
}
