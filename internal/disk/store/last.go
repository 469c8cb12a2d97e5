package store

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
)

// lastCommit is a note of how far the store has been synced: bbolt's transaction(8), the length of the log's records(4) and a checksum(4).
// Without it, damage to the newest commit looks like a write that a power cut has torn, and a lost log like none.
// It is written after a commit's sync, so it is never ahead, and synced before the update returns. Closing removes it.
type lastCommit struct {
	path string
	file *os.File
	sync func(*os.File) error
}

const lastCommitBytes = 16

func (f *file) noteCommit() {
	txID := f.state.Load().txID
	f.last.note(txID, f.log.lengthAfter(txID))
}

// note is best effort: the commit is saved without it.
func (l *lastCommit) note(txID, logged int) {
	if l.file == nil {
		var err error
		if l.file, err = os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE, fileMode); err != nil {
			return
		}
		_ = SyncDir(filepath.Dir(l.path))
	}
	data := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(make([]byte, 0, lastCommitBytes), uint64(txID)), uint32(logged))
	if _, err := l.file.WriteAt(binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoli())), 0); err == nil {
		_ = l.sync(l.file)
	}
}

// check refuses a store that has lost a commit which was synced. One with two sound meta pages that is older
// than the note is a backup, which somebody has put there on purpose.
func (l *lastCommit) check(txID, logged int, tornMeta bool) error {
	data, _ := os.ReadFile(l.path) // A note that is missing or torn says nothing.
	if len(data) != lastCommitBytes || binary.BigEndian.Uint32(data[12:]) != crc32.Checksum(data[:12], castagnoli()) {
		return nil
	}
	const advice = "; to go on without the last writes, remove %s"
	switch noted := binary.BigEndian.Uint64(data); {
	case noted == uint64(txID) && int(binary.BigEndian.Uint32(data[8:])) > logged:
		return damaged("its log is missing or has lost its last record"+advice, l.path)
	case noted == uint64(txID)+1 && tornMeta:
		return damaged("its last commit cannot be read"+advice, l.path)
	}
	return nil
}

func (l *lastCommit) Close() error {
	file := l.file
	if l.file = nil; file == nil {
		return nil
	}
	return file.Close()
}
