package store

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/lab/long"
)

func TestAStoreThatRefusesPostingsAtItsLimitIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openFile(t, tempPath(t), Options{MaxBytes: 1 << 20})
		filled := fill(t, s)
		must(t, s.Update(func(w Writer) error { return w.Put(Outbox, []byte("own post"), nil) }))
		if !s.Full() {
			t.Error("it has refused postings, and is not full")
		}
		must(t, s.Update(func(w Writer) (err error) {
			for k := range filled {
				err = errors.Join(err, w.Delete(Postings, []byte(k)))
			}
			return err
		}))
		if s.Full() {
			t.Error("it is empty, and still full")
		}
	})
}

// freezing is a file whose next transaction waits for a thaw before it comes to any commit.
type freezing struct {
	Medium
	thaw chan struct{}
}

func (f freezing) Begin() (Transaction, error) {
	<-f.thaw
	return f.Medium.Begin()
}

func TestAFullDiskThatFreezesIsCalledFullAndStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openFile(t, tempPath(t), Options{MaxBytes: 256 << 10}).(*committer)
		fill(t, s)
		thaw := make(chan struct{})
		s.Medium = freezing{s.Medium, thaw}
		time.AfterFunc(time.Minute, func() { close(thaw) })
		began := time.Now()
		if full := s.Full(); !full || time.Since(began) > time.Second {
			t.Errorf("full is %t after %v", full, time.Since(began))
		}
		time.Sleep(StallTime + time.Second)
		if !s.Stalled() || !s.Full() {
			t.Errorf("stalled is %t, and full %t", s.Stalled(), s.Full())
		}
	})
}

func TestExtrasLeaveRoomForPostingsEvenInAnUpdateFromTheReserve(t *testing.T) {
	long.Test(t)
	const limit, deletes = 1 << 20, 400
	s := openFile(t, tempPath(t), Options{MaxBytes: limit})
	for k := range numberedModel(0, deletes).Entries {
		must(t, UpdateFromReserve(s, func(w Writer) error {
			extra := func(w Writer) error { return w.Put(Meta, k, make([]byte, 4000)) }
			return errors.Join(w.IfRoom(extra), w.Put(Receipts, k, nil))
		}))
	}
	if extras := s.Count(Meta); extras < deletes/8 || s.Bytes() > limit || s.Count(Receipts) != deletes || s.Full() {
		t.Errorf("%d extras in %d bytes, and full is %t", extras, s.Bytes(), s.Full())
	}
	must(t, put(s, "a", "posting"))
}

func TestUpkeepGoesOnInAFullStoreAndLeavesRoomForOwnWrites(t *testing.T) {
	s := openFile(t, tempPath(t), Options{MaxBytes: 1 << 20})
	filled := len(fill(t, s))
	var err error
	for k, v := range numberedModel(filled, 2*filled).Entries {
		if err = s.Update(func(w Writer) error {
			w.MarkUpkeep()
			return w.Put(Postings, k, v)
		}); err != nil {
			break
		}
	}
	wantError(t, err, ErrFull)
	wantError(t, put(s, "a", "posting"), ErrFull)
	if taken := s.Count(Postings) - filled; taken < 50 {
		t.Errorf("it took only %d entries", taken)
	}
	must(t, s.Update(func(w Writer) error { return w.Put(Outbox, []byte("own post"), make([]byte, 4000)) }))
}
