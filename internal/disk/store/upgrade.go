package store

import (
	"encoding/binary"

	bolt "go.etcd.io/bbolt"
)

// This file recognises the files of earlier releases. Their first commit brings them up to date.

// outdated reports whether an older program would still open the file.
func outdated(tx *bolt.Tx) bool {
	return binary.BigEndian.Uint32(tx.Bucket([]byte(headerBucket)).Get([]byte(versionKey))) < formatVersion
}

// predatesSieves reports whether the header counts only the tables before that one, and the bytes.
func predatesSieves(tx *bolt.Tx) bool {
	return len(tx.Bucket([]byte(headerBucket)).Get([]byte(totalsKey))) == 8*(int(Sieves)+1)
}
