package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/long"
)

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func wantError(tb testing.TB, err, want error) {
	tb.Helper()
	if !errors.Is(err, want) {
		tb.Fatalf("got error %v, want %v", err, want)
	}
}

func openFile(tb testing.TB, path string, options Options) Store {
	tb.Helper()
	s, err := Open(path, options)
	must(tb, err)
	tb.Cleanup(func() { must(tb, s.Close()) })
	return s
}

func tempPath(tb testing.TB) string { return filepath.Join(tb.TempDir(), "store") }

// onBoth runs a test on a file and on a simulated disk. Each call of open gives the same contents.
func onBoth(t *testing.T, test func(t *testing.T, open func() Store)) {
	t.Run("file", func(t *testing.T) {
		path := tempPath(t)
		test(t, func() Store { return openFile(t, path, Options{}) })
	})
	t.Run("disk", func(t *testing.T) { test(t, Simulated()) })
}

func put(s Store, key, value string) error {
	return s.Update(func(w Writer) error { return w.Put(Postings, []byte(key), []byte(value)) })
}

func remove(s Store, key string) error {
	return s.Update(func(w Writer) error { return w.Delete(Postings, []byte(key)) })
}

func get(tb testing.TB, s Store, key string) (value string) {
	tb.Helper()
	must(tb, s.View(func(r Reader) error { value = string(r.Get(Postings, []byte(key))); return nil }))
	return value
}

// model is what one table should hold.
type model map[string]string

func (m model) Entries(yield func(k, v []byte) bool) {
	for _, k := range slices.Sorted(maps.Keys(m)) {
		if !yield([]byte(k), []byte(m[k])) {
			return
		}
	}
}

func (m model) bytes() (n int64) {
	for k, v := range m {
		n += int64(len(k) + len(v))
	}
	return n
}

func numbered(i int) string { return fmt.Sprintf("%04d", i) }

func numberedModel(from, to int) model {
	m := model{}
	for i := from; i < to; i++ {
		m[numbered(i)] = fmt.Sprintf("%0200d", i)
	}
	return m
}

func contents(s Store) (model, error) {
	m := model{}
	return m, s.View(func(r Reader) error {
		r.Ascend(Postings, nil, nil, func(k, v []byte) bool { m[string(k)] = string(v); return true })
		return nil
	})
}

func wantContents(tb testing.TB, s Store, want model) {
	tb.Helper()
	got, err := contents(s)
	must(tb, err)
	if !maps.Equal(got, want) || s.Count(Postings) != len(want) || s.Bytes() != want.bytes() {
		tb.Fatalf("holds %d entries and counts %d in %d bytes, want %d in %d",
			len(got), s.Count(Postings), s.Bytes(), len(want), want.bytes())
	}
}

const modelKeys = 600

func checkRandomRead(t *testing.T, rng *rand.Rand, r Reader, m model) {
	t.Helper()
	key := numbered(rng.IntN(modelKeys))
	value, present := m[key]
	if got := r.Get(Postings, []byte(key)); (got != nil) != present || string(got) != value {
		t.Fatalf("Get(%s) = %q, want %q", key, got, value)
	}
	var bounds [2][]byte
	for i := range bounds {
		if rng.IntN(4) > 0 {
			bounds[i] = []byte(numbered(rng.IntN(modelKeys)))
		}
	}
	var got, want []string
	for k, v := range m.Entries {
		if bytes.Compare(bounds[0], k) <= 0 && (bounds[1] == nil || bytes.Compare(k, bounds[1]) <= 0) {
			want = append(want, string(k)+string(v))
		}
	}
	scan, limit := r.Ascend, 1+rng.IntN(modelKeys)
	if rng.IntN(2) == 0 {
		scan = r.Descend
		slices.Reverse(want)
	}
	scan(Postings, bounds[0], bounds[1], func(k, v []byte) bool {
		got = append(got, string(k)+string(v))
		return len(got) < limit
	})
	if want = want[:min(limit, len(want))]; !slices.Equal(got, want) {
		t.Fatalf("scan of %q gave %d entries, want %d", bounds, len(got), len(want))
	}
}

// writeRandomly puts or deletes a stretch of keys, at times long enough to empty whole pages.
func writeRandomly(t *testing.T, rng *rand.Rand, w Writer, m model) {
	first, count, deleting := rng.IntN(modelKeys), 1+rng.IntN(1<<rng.IntN(10)), rng.IntN(2) == 0
	for i := range count {
		key := numbered((first + i) % modelKeys)
		if deleting {
			must(t, w.Delete(Postings, []byte(key)))
			delete(m, key)
			continue
		}
		value := bytes.Repeat([]byte{byte(rng.Uint32())}, rng.IntN(4)*100)
		m[key] = string(value)
		must(t, w.Put(Postings, []byte(key), value))
		clear(value) // The store must have its own copy.
	}
}

func TestMatchesModel(t *testing.T) {
	long.Test(t)
	errGiveUp := errors.New("give up")
	for seed := range uint64(4) {
		onBoth(t, func(t *testing.T, open func() Store) {
			t.Log("seed", seed)
			rng, s, m := rand.New(rand.NewPCG(seed, 0)), open(), model{}
			for _, part := range []model{numberedModel(300, 500), numberedModel(50, 200), numberedModel(190, 210)} {
				must(t, Load(s, Postings, part.Entries))
				maps.Copy(m, part)
			}
			for range 150 {
				next, outcome := maps.Clone(m), []error{nil, nil, errGiveUp}[rng.IntN(3)]
				wantError(t, s.Update(func(w Writer) error {
					for range 3 {
						writeRandomly(t, rng, w, next)
						checkRandomRead(t, rng, w, next)
					}
					return outcome
				}), outcome)
				if outcome == nil {
					m = next
				}
				if rng.IntN(10) == 0 {
					must(t, s.Close())
					s = open()
				}
				must(t, s.View(func(r Reader) error { checkRandomRead(t, rng, r, m); return nil }))
				wantContents(t, s, m)
			}
		})
	}
}

func TestConcurrentUpdatesAreSerialAndFailAlone(t *testing.T) {
	errOdd := errors.New("odd")
	onBoth(t, func(t *testing.T, open func() Store) {
		s, runs := open(), 0
		var wg sync.WaitGroup
		for i := range 600 {
			wg.Go(func() {
				want := []error{nil, errOdd}[i%2]
				err := s.Update(func(w Writer) error {
					runs++
					tally := slices.Concat(w.Get(Postings, []byte("tally")), []byte{'0' + byte(i%2)})
					return errors.Join(w.Put(Postings, []byte("tally"), tally), want)
				})
				seen, viewErr := contents(s)
				if !errors.Is(err, want) || viewErr != nil || slices.Contains([]byte(seen["tally"]), '1') {
					t.Errorf("update %d: %v, %v, saw %q", i, err, viewErr, seen)
				}
			})
		}
		wg.Wait()
		wantContents(t, s, model{"tally": fmt.Sprintf("%0300d", 0)})
		if runs != 600 {
			t.Fatalf("%d runs", runs)
		}
	})
}

func TestCallersPanicIsItsOwn(t *testing.T) {
	onBoth(t, func(t *testing.T, open func() Store) {
		s := open()
		defer func() {
			if recover() != "bug" {
				t.Error("the panic did not reach the caller")
			}
			must(t, put(s, "b", "2"))
			wantContents(t, s, model{"b": "2"})
		}()
		must(t, s.Update(func(w Writer) error {
			must(t, w.Put(Postings, []byte("a"), nil))
			panic("bug")
		}))
	})
}

func TestMisuseIsRefused(t *testing.T) {
	onBoth(t, func(t *testing.T, open func() Store) {
		s, key := open(), []byte("k")
		unsorted := func(yield func(k, v []byte) bool) { _ = yield(key, nil) && yield([]byte("a"), nil) }
		wantError(t, Load(s, Postings, unsorted), ErrBadEntry)
		must(t, s.Update(func(w Writer) error {
			wantError(t, w.Put(Meta, nil, nil), ErrBadEntry)
			wantError(t, w.Put(Meta, make([]byte, MaxKeyBytes+1), nil), ErrBadEntry)
			wantError(t, w.Put(Meta, key, make([]byte, MaxValueBytes+1)), ErrBadEntry)
			wantError(t, w.Put(TableCount, key, nil), ErrBadEntry)
			must(t, w.Put(Muted, key, nil))
			w.Ascend(Muted, nil, nil, func(k, _ []byte) bool { wantError(t, w.Delete(Muted, k), errIterating); return true })
			return nil
		}))
		if s.Count(Muted) != 1 || s.Count(Postings) != 0 || get(t, s, "k") != "" {
			t.Fatal("the tables are not separate")
		}
		must(t, s.Close())
		wantError(t, put(s, "a", "1"), ErrClosed)
		wantError(t, s.View(func(Reader) error { return nil }), ErrClosed)
	})
}

func TestCommitsRiseAsWritesAppear(t *testing.T) {
	onBoth(t, func(t *testing.T, open func() Store) {
		s := open()
		for i := range 3 * logRecords { // past some checkpoints
			before := s.Commits()
			must(t, s.Update(func(w Writer) error {
				err := w.Put(Postings, []byte(numbered(i)), nil)
				if s.Commits() != before {
					t.Errorf("update %d counted before its sync", i)
				}
				return err
			}))
			if after := s.Commits(); after != before+1 {
				t.Fatalf("update %d took the count from %d to %d", i, before, after)
			}
		}
	})
}

// wantShrinks checks that a full store can put a tombstone in a post's place, and delete.
func wantShrinks(t *testing.T, s Store, want model) {
	t.Helper()
	must(t, put(s, numbered(0), "tombstone"))
	want[numbered(0)] = "tombstone"
	for i := len(want) - 1; i > 0; i -= 2 {
		must(t, remove(s, numbered(i)))
		delete(want, numbered(i))
	}
	wantContents(t, s, want)
}
