package store

import (
	"bytes"
	"iter"

	"github.com/fxamacker/cbor/v2"
)

// Read is View for a function that has a result, and cannot fail itself.
func Read[T any](s Store, f func(Reader) T) (result T, err error) {
	err = s.View(func(tx Reader) error {
		result = f(tx)
		return nil
	})
	return result, err
}

// Peek is Read for a caller to which a failed store is as good as an empty one. It will fail any write that follows.
func Peek[T any](s Store, f func(Reader) T) T {
	result, _ := Read(s, f)
	return result
}

// Get returns a copy of one value, or nil.
func Get(s Store, t Table, key []byte) ([]byte, error) {
	return Read(s, func(tx Reader) []byte { return bytes.Clone(tx.Get(t, key)) })
}

// Under yields the entries whose keys begin with a prefix, as Ascend does.
func Under(tx Reader, t Table, prefix []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(k, v []byte) bool) {
		tx.Ascend(t, prefix, nil, func(k, v []byte) bool { return bytes.HasPrefix(k, prefix) && yield(k, v) })
	}
}

// PutCBOR stores the encoding of a value.
func PutCBOR(w Writer, t Table, key []byte, value any) error {
	encoded, err := cbor.Marshal(value)
	if err != nil {
		return err
	}
	return w.Put(t, key, encoded)
}
