package store

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
)

// The log holds the small commits since bbolt's last. It has a fixed size, so that a sync changes no
// metadata, and each record begins a block, so that a torn write cannot harm an earlier one.
//
//	block 0  the bbolt transaction that the records follow(8) salt(4) checksum(4)
//	record   checksum(4) length(4) edits
//	edit     table(1) key length(2) value length, or deletedLength(4) key value
//
// A record's checksum starts from the salt and the record's place. So neither an older record nor a
// post made to look like one can pass for a new one.
const (
	logBlockBytes     = 4096
	logRecords        = 64
	logBytes          = (1 + logRecords) * logBlockBytes
	logHeaderBytes    = 16
	recordHeaderBytes = 8
	editHeaderBytes   = 7
	deletedLength     = math.MaxUint32
)

// commitLog is the write-ahead log. Its file is made for the first small commit, and removed on closing.
type commitLog struct {
	path string
	file *os.File
	// opened is the file that was at path, or nil while none is open. Unlike the other fields, any goroutine may read it.
	opened atomic.Pointer[fs.FileInfo]
	// sync is syncData, except in tests.
	sync func(*os.File) error
	base int // The transaction that the header names.
	salt uint32
	end  int // Where the next record goes.
}

func appendEdit(record []byte, t Table, k, v []byte) []byte {
	length := uint32(len(v))
	if v == nil {
		length = deletedLength
	}
	record = binary.BigEndian.AppendUint16(append(record, byte(t)), uint16(len(k)))
	return append(append(binary.BigEndian.AppendUint32(record, length), k...), v...)
}

func parseEdits(edits []byte, apply func(t Table, k, v []byte)) bool {
	for len(edits) >= editHeaderBytes {
		t, keyLength, length := Table(edits[0]), uint64(binary.BigEndian.Uint16(edits[1:])), uint64(binary.BigEndian.Uint32(edits[3:]))
		deleted := length == deletedLength
		if edits = edits[editHeaderBytes:]; deleted {
			length = 0
		}
		if keyLength+length > uint64(len(edits)) || CheckEntry(t, edits[:keyLength], nil) != nil {
			return false
		}
		v := edits[keyLength:][:length]
		if deleted {
			v = nil
		}
		apply(t, edits[:keyLength], v)
		edits = edits[keyLength+length:]
	}
	return len(edits) == 0
}

func wholeBlocks(n int) int { return (n + logBlockBytes - 1) / logBlockBytes * logBlockBytes }

func (l *commitLog) checksum(at int, rest []byte) uint32 {
	return crc32.Update(l.salt+uint32(at), castagnoli(), rest)
}

// replay passes on the edits that follow a transaction of bbolt's. It writes nothing.
func (l *commitLog) replay(txID int, apply func(t Table, k, v []byte)) error {
	data, err := os.ReadFile(l.path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case len(data) != logBytes || binary.BigEndian.Uint32(data[12:]) != crc32.Checksum(data[:12], castagnoli()):
		return damaged("%s has a bad header or length", l.path)
	}
	base := binary.BigEndian.Uint64(data)
	if base > uint64(txID) {
		return damaged("it is older than its log; if it is a restored backup, remove %s", l.path)
	}
	l.base, l.salt, l.end = int(base), binary.BigEndian.Uint32(data[8:]), logBlockBytes
	// A log that follows an earlier transaction is already in bbolt.
	for at := logBlockBytes; at < logBytes && l.base == txID; at += logBlockBytes {
		record := data[at:]
		length := uint64(binary.BigEndian.Uint32(record[4:])) + recordHeaderBytes
		if at < l.end || length == recordHeaderBytes || length > uint64(len(record)) || binary.BigEndian.Uint32(record) != l.checksum(at, record[4:length]) {
			continue
		}
		// Each record is synced before the next is written, so only the last can be torn.
		if at > l.end || !parseEdits(record[recordHeaderBytes:length], apply) {
			return damaged("%s has a bad record", l.path)
		}
		l.end += wholeBlocks(int(length))
	}
	return nil
}

// lengthAfter returns the bytes of the records that follow a transaction of bbolt's.
func (l *commitLog) lengthAfter(txID int) int {
	if l.end == 0 || l.base != txID {
		return 0
	}
	return l.end - logBlockBytes
}

// resume opens the log that replay has found, if any.
func (l *commitLog) resume() (err error) {
	if l.end == 0 {
		return nil
	}
	if l.file, err = os.OpenFile(l.path, os.O_RDWR, fileMode); err != nil {
		return err
	}
	opened, err := l.file.Stat()
	if err != nil {
		return errors.Join(err, l.Close())
	}
	l.opened.Store(&opened)
	return syncData(l.file) // A killed process may have left its last record written but not synced.
}

// gone reports whether the log is open, and a restart would not find it.
func (l *commitLog) gone() bool {
	opened := l.opened.Load()
	return opened != nil && !isAt(l.path, *opened)
}

// create builds the log beside its path, so that a crash leaves no half-made one.
func (l *commitLog) create(txID int) (err error) {
	temp := l.path + ".new"
	defer os.Remove(temp)
	if l.file, err = os.OpenFile(temp, os.O_RDWR|os.O_CREATE|os.O_TRUNC, fileMode); err != nil {
		return err
	}
	l.base = 0
	if err := errors.Join(writeZeros(l.file, 0, logBytes), l.follow(txID), l.file.Sync(), l.Close()); err != nil {
		return err
	}
	if err := errors.Join(os.Rename(temp, l.path), SyncDir(filepath.Dir(l.path))); err != nil {
		return err
	}
	return l.resume()
}

// follow empties the log, unless it already follows this transaction.
func (l *commitLog) follow(txID int) error {
	if l.file == nil || l.base == txID {
		return nil
	}
	header := make([]byte, logHeaderBytes)
	binary.BigEndian.PutUint64(header, uint64(txID))
	rand.Read(header[8:12])
	binary.BigEndian.PutUint32(header[12:], crc32.Checksum(header[:12], castagnoli()))
	if _, err := l.file.WriteAt(header, 0); err != nil {
		return err
	}
	l.base, l.salt, l.end = txID, binary.BigEndian.Uint32(header[8:]), logBlockBytes
	return nil
}

// write adds a record, whose header is left blank, and does not sync it. If it reports false, the
// log holds no more than before.
func (l *commitLog) write(txID int, record []byte) bool {
	if l.file == nil && l.create(txID) != nil || l.follow(txID) != nil || l.end+len(record) > logBytes {
		return false
	}
	binary.BigEndian.PutUint32(record[4:], uint32(len(record)-recordHeaderBytes))
	binary.BigEndian.PutUint32(record, l.checksum(l.end, record[4:]))
	if _, err := l.file.WriteAt(record, int64(l.end)); err != nil {
		return false
	}
	l.end += wholeBlocks(len(record))
	return true
}

// takeBack undoes the last write, whose sync has failed. The system may have dropped what it had yet to write, so that is written anew.
func (l *commitLog) takeBack(record []byte) error {
	end := l.end
	if l.end -= wholeBlocks(len(record)); l.end == logBlockBytes {
		l.base = 0 // The header may have been a part of it.
	}
	return errors.Join(writeZeros(l.file, int64(l.end), int64(end)), l.file.Sync())
}

// wipe zeroes the records, which bbolt must have.
func (l *commitLog) wipe() error {
	if l.file == nil {
		return nil
	}
	l.end = logBlockBytes
	return errors.Join(writeZeros(l.file, logBlockBytes, logBytes), l.file.Sync())
}

func (l *commitLog) Close() error {
	file := l.file
	l.opened.Store(nil)
	if l.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

// writeZeros goes block by block: Linux caches a long write in large units, which make later syncs dearer.
func writeZeros(file *os.File, from, to int64) error {
	zeros := make([]byte, logBlockBytes)
	for at := from; at < to; at += logBlockBytes {
		if _, err := file.WriteAt(zeros, at); err != nil {
			return err
		}
	}
	return nil
}
