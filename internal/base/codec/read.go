package codec

import (
	"bytes"
	"encoding"
	"fmt"
	"math"
	"reflect"
	"slices"
	"unicode/utf8"

	"github.com/fxamacker/cbor/v2"
)

// reader keeps its first error. Its input is then empty, so every loop soon ends.
type reader struct {
	in  []byte
	err error
	// memory is the bytes that lists and pointers may still take.
	memory int
}

func (r *reader) check(err error) {
	if err != nil && r.err == nil {
		r.in, r.err = nil, err
	}
}

func (r *reader) fail(problem string) {
	if r.err == nil {
		r.check(fmt.Errorf("%w: %s", ErrMalformed, problem))
	}
}

func (r *reader) take(n uint64) (taken []byte) {
	if n > uint64(len(r.in)) {
		r.fail("cut short")
		return nil
	}
	taken, r.in = r.in[:n:n], r.in[n:]
	return taken
}

// head reads an item's type and its number: a value, a length or a count.
func (r *reader) head() (major byte, n uint64) {
	first := r.take(1)
	if first == nil {
		return majorUint, 0
	}
	switch major, n = first[0]&^31, uint64(first[0]&31); {
	case major == majorTag || n > 27:
		r.fail("a tag, or an item of no fixed length")
		return majorUint, 0
	case n >= 24:
		digits := r.take(1 << (n - 24))
		n = 0
		for _, digit := range digits {
			n = n<<8 | uint64(digit)
		}
	}
	return major, n
}

func (r *reader) expect(want byte) uint64 {
	major, n := r.head()
	if major != want {
		r.fail("an item of the wrong type")
		return 0
	}
	return n
}

// bounded checks the count of a list at some depth, before anything is allocated for it.
func (r *reader) bounded(n uint64, most, depth int) int {
	if n > uint64(min(most, len(r.in))) || depth >= maxDepth {
		r.fail("a list that is too long or too deep")
		return 0
	}
	return int(n)
}

// affords pays for n values of the type that v holds or points to, before they are allocated.
func (r *reader) affords(n int, v reflect.Value) bool {
	if r.memory -= n * int(v.Type().Elem().Size()); r.memory < 0 {
		r.fail("too much memory for its size")
	}
	return r.err == nil
}

// skip passes over one item, and returns it.
func (r *reader) skip(depth int) []byte {
	item, items := r.in, 0
	switch major, n := r.head(); major {
	case majorBytes, majorText:
		r.take(n)
	case majorArray:
		items = r.bounded(n, maxElements, depth)
	case majorMap:
		items = 2 * r.bounded(n, maxPairs, depth)
	case majorSimple:
		if item[0]&31 == 24 && n < 32 {
			r.fail("a simple value in the wrong form")
		}
	}
	for ; items > 0 && r.err == nil; items-- {
		r.skip(depth + 1)
	}
	if r.err != nil {
		return nil
	}
	return item[:len(item)-len(r.in)]
}

func (r *reader) value(p *plan, v reflect.Value, depth int) {
	if len(r.in) > 0 && r.in[0] == itemNull && p.shape != selfCBOR {
		r.take(1)
		v.SetZero()
		return
	}
	switch p.shape {
	case foreign, dynamic:
		r.check(foreignDecoding.Unmarshal(r.skip(depth), v.Addr().Interface()))
	case boolean:
		if item := r.take(1); item != nil && (item[0] == itemTrue || item[0] == itemFalse) {
			v.SetBool(item[0] == itemTrue)
		} else {
			r.fail("no boolean")
		}
	case unsigned, signed:
		r.integer(v)
	case text:
		s := r.take(r.expect(majorText))
		if v.SetString(string(s)); !utf8.Valid(s) {
			r.fail("text that is not UTF-8")
		}
	case byteSlice:
		v.SetBytes(bytes.Clone(r.take(r.expect(majorBytes))))
	case byteArray:
		if b := r.take(r.expect(majorBytes)); copy(v.Bytes(), b) != max(len(b), v.Len()) {
			r.fail("bytes of the wrong length")
		}
	case slice, array, tuple:
		r.list(p, v, depth)
	case pointer:
		if r.affords(1, v) {
			v.Set(reflect.New(v.Type().Elem()))
			r.value(p.elem, v.Elem(), depth)
		}
	case numbered:
		r.numbered(p.fields, v, depth)
	case selfCBOR:
		if item := r.skip(depth); r.err == nil {
			r.check(as[cbor.Unmarshaler](v).UnmarshalCBOR(item))
		}
	case selfBinary:
		if b := r.take(r.expect(majorBytes)); r.err == nil {
			r.check(as[encoding.BinaryUnmarshaler](v).UnmarshalBinary(b))
		}
	}
}

func (r *reader) integer(v reflect.Value) {
	switch major, n := r.head(); {
	case major == majorUint && v.CanUint() && !v.OverflowUint(n):
		v.SetUint(n)
	case major > majorNegative || n > math.MaxInt64 || !v.CanInt() || v.OverflowInt(int64(n)):
		r.fail("no integer that fits")
	case major == majorNegative:
		v.SetInt(^int64(n))
	default:
		v.SetInt(int64(n))
	}
}

func (r *reader) list(p *plan, v reflect.Value, depth int) {
	n := r.bounded(r.expect(majorArray), maxElements, depth)
	switch {
	case p.shape == slice && r.affords(n, v):
		v.Set(reflect.MakeSlice(v.Type(), n, n))
	case p.shape == tuple && n != len(p.fields) || p.shape == array && n != v.Len():
		r.fail("a list of the wrong length")
	}
	for i := 0; i < n && r.err == nil; i++ {
		if p.shape == tuple {
			r.value(p.fields[i].plan, v.Field(p.fields[i].index), depth+1)
		} else {
			r.value(p.elem, v.Index(i), depth+1)
		}
	}
}

// numbered skips the fields that it does not know, which a later version has added.
func (r *reader) numbered(fields []field, v reflect.Value, depth int) {
	var seen uint64
	for n := r.bounded(r.expect(majorMap), maxPairs, depth); n > 0 && r.err == nil; n-- {
		number := r.expect(majorUint)
		switch i := slices.IndexFunc(fields, func(f field) bool { return f.number == number }); {
		case number > math.MaxInt64:
			r.fail("a field's number that is too large")
		case i < 0:
			r.skip(depth + 1)
		case seen>>i&1 == 1:
			r.fail("a field twice")
		default:
			seen |= 1 << i
			r.value(fields[i].plan, v.Field(fields[i].index), depth+1)
		}
	}
}
