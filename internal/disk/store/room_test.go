package store

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/lab/long"
)

func TestAStoreThatHasMadeRoomStillHasItAfterARestart(t *testing.T) {
	path, options := tempPath(t), Options{MaxBytes: 256 << 10}
	s := openFile(t, path, options)
	filled := fill(t, s)
	must(t, s.Update(func(w Writer) (err error) {
		for k := range filled {
			err = errors.Join(err, w.Delete(Postings, []byte(k)))
		}
		return err
	}))
	must(t, s.Close())
	must(t, Load(openFile(t, path, options), Postings, numberedModel(0, len(filled)/2).Entries))
}

func TestSmallerValuesMakeRoom(t *testing.T) {
	long.Test(t)
	s := openFile(t, tempPath(t), Options{MaxBytes: 512 << 10})
	filled := fill(t, s)
	for k := range numberedModel(0, len(filled)).Entries {
		must(t, put(s, string(k), "gone"))
	}
	for n := len(filled); n < len(filled)*3/2; n += 20 {
		must(t, Load(s, Postings, numberedModel(n, n+20).Entries))
	}
}

func TestASmallRefusalDoesNotHideALargerOne(t *testing.T) {
	s := openFile(t, tempPath(t), Options{MaxBytes: 512 << 10})
	putMany := func(from, to int) error {
		return s.Update(func(w Writer) (err error) {
			for i := from; i < to; i++ {
				err = errors.Join(err, w.Put(Postings, []byte{byte(i)}, make([]byte, 10_000)))
			}
			return err
		})
	}
	must(t, putMany(0, 20))
	wantError(t, putMany(20, 50), ErrFull)
	wantError(t, putMany(20, 35), ErrFull)
	must(t, s.Update(func(w Writer) (err error) {
		for i := range 20 {
			err = errors.Join(err, w.Delete(Postings, []byte{byte(i)}))
		}
		return err
	}))
	if !s.Full() {
		t.Error("the store is not called full")
	}
	wantError(t, putMany(20, 50), ErrFull)
}

// failLogSyncs opens a store whose small commits find no room at the log's sync.
func failLogSyncs(t *testing.T, path string) (s Store, f *file) {
	s = openFile(t, path, Options{})
	must(t, errors.Join(put(s, "a", "1"), put(s, "b", "2")))
	f = s.(*committer).Medium.(*file)
	f.log.sync = func(*os.File) error { return noRoom[0] }
	return s, f
}

func TestAnUpdateThatFindsNoRoomAtItsSyncIsNotInTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := tempPath(t)
		s, f := failLogSyncs(t, path)
		wantError(t, put(s, "refused", "3"), ErrFull)
		crashed, err := filesOf(t, path).open(t, tempPath(t))
		must(t, err)
		wantContents(t, crashed, model{"a": "1", "b": "2"})
		must(t, crashed.Close())

		f.log.sync = syncData
		time.Sleep(reserveRetry)
		must(t, put(s, "c", "4"))
		crashed, err = filesOf(t, path).open(t, tempPath(t))
		must(t, err)
		wantContents(t, crashed, model{"a": "1", "b": "2", "c": "4"})
		must(t, crashed.Close())
	})
}

func TestAStoreThatHasFailedForGoodIsNotCalledFull(t *testing.T) {
	s, f := failLogSyncs(t, tempPath(t))
	f.log.sync = func(log *os.File) error {
		must(t, log.Close()) // So the record cannot be taken back either.
		return noRoom[0]
	}
	for _, err := range []error{put(s, "unsure", "3"), put(s, "later", "4"), s.Check()} {
		if err == nil || errors.Is(err, ErrFull) {
			t.Errorf("got error %v", err)
		}
	}
	f.log.file = nil
}
