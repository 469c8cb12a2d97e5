// Package codec turns messages into CBOR and back. It writes the same bytes as fxamacker/cbor, from the same
// tags, but works out a plan for each type once and then reads its input in one pass.
//
// It knows the shapes that messages have: integers, booleans, strings, slices, arrays, pointers, structs that
// are tagged toarray or keyasint, and types that marshal themselves. It hands any other value to that library.
package codec

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"sync"
)

// Bounds on input, which comes from strangers.
const (
	maxDepth    = 16
	maxElements = 16384
	maxPairs    = 4096
	// One byte can stand for a large empty value. So lists and pointers may take only so much
	// memory for each byte of a message, and so much more in all.
	memoryPerByte = 32
	spareMemory   = 16 << 10
)

// The major types of CBOR, as they stand in an item's first byte, and the simple values in use.
const (
	majorUint = iota << 5
	majorNegative
	majorBytes
	majorText
	majorArray
	majorMap
	majorTag
	majorSimple

	itemFalse, itemTrue, itemNull = majorSimple | 20, majorSimple | 21, majorSimple | 22
)

// ErrMalformed is the cause of every error in this package's own decoding.
var ErrMalformed = errors.New("malformed message")

var writers = sync.Pool{New: func() any { return new(writer) }}

// Marshal encodes v. A pointer spares it a copy.
func Marshal(v any) ([]byte, error) {
	w, _ := writers.Get().(*writer)
	defer writers.Put(w)
	w.out, w.err = w.out[:0], nil
	if w.dynamic(reflect.ValueOf(v)); w.err != nil {
		return nil, w.err
	}
	return bytes.Clone(w.out), nil
}

// Unmarshal decodes one item into what the pointer into points to. The result shares no memory with encoded.
func Unmarshal(encoded []byte, into any) error {
	v := reflect.ValueOf(into)
	if v.Kind() != reflect.Pointer || v.IsNil() {
		return fmt.Errorf("codec: cannot decode into %T", into)
	}
	r := reader{in: encoded, memory: spareMemory + memoryPerByte*len(encoded)}
	if r.value(planOf(v.Type().Elem()), v.Elem(), 0); len(r.in) > 0 {
		r.fail("bytes after its end")
	}
	return r.err
}
