package codec

import (
	"cmp"
	"encoding"
	"encoding/binary"
	"math"
	"math/bits"
	"reflect"

	"github.com/fxamacker/cbor/v2"
)

// writer keeps its first error, after which its output means nothing.
type writer struct {
	out []byte
	err error
}

func (w *writer) head(major byte, n uint64) {
	switch {
	case n < 24:
		w.out = append(w.out, major|byte(n))
	case n <= math.MaxUint8:
		w.out = append(w.out, major|24, byte(n))
	case n <= math.MaxUint16:
		w.out = binary.BigEndian.AppendUint16(append(w.out, major|25), uint16(n))
	case n <= math.MaxUint32:
		w.out = binary.BigEndian.AppendUint32(append(w.out, major|26), uint32(n))
	default:
		w.out = binary.BigEndian.AppendUint64(append(w.out, major|27), n)
	}
}

func (w *writer) bytes(b []byte, err error) {
	w.head(majorBytes, uint64(len(b)))
	w.raw(b, err)
}

func (w *writer) raw(b []byte, err error) { w.out, w.err = append(w.out, b...), cmp.Or(w.err, err) }

// dynamic writes a value that has no plan yet, and may have no address.
func (w *writer) dynamic(v reflect.Value) {
	if v.Kind() == reflect.Pointer {
		v = v.Elem()
	}
	if !v.IsValid() {
		w.out = append(w.out, itemNull)
		return
	}
	if !v.CanAddr() {
		addressable := reflect.New(v.Type()).Elem()
		addressable.Set(v)
		v = addressable
	}
	w.value(planOf(v.Type()), v)
}

func (w *writer) value(p *plan, v reflect.Value) {
	if (p.shape == byteSlice || p.shape == slice || p.shape == pointer) && v.IsNil() {
		w.out = append(w.out, itemNull)
		return
	}
	switch p.shape {
	case foreign:
		w.raw(foreignEncoding.Marshal(v.Addr().Interface()))
	case boolean:
		item := byte(itemFalse)
		if v.Bool() {
			item = itemTrue
		}
		w.out = append(w.out, item)
	case unsigned:
		w.head(majorUint, v.Uint())
	case signed:
		if n := v.Int(); n < 0 {
			w.head(majorNegative, uint64(^n))
		} else {
			w.head(majorUint, uint64(n))
		}
	case text:
		w.head(majorText, uint64(v.Len()))
		w.out = append(w.out, v.String()...)
	case byteSlice, byteArray:
		w.bytes(v.Bytes(), nil)
	case slice, array:
		w.head(majorArray, uint64(v.Len()))
		for i := range v.Len() {
			w.value(p.elem, v.Index(i))
		}
	case pointer:
		w.value(p.elem, v.Elem())
	case dynamic:
		w.dynamic(v.Elem())
	case tuple:
		w.head(majorArray, uint64(len(p.fields)))
		for _, f := range p.fields {
			w.value(f.plan, v.Field(f.index))
		}
	case numbered:
		w.numbered(p.fields, v)
	case selfCBOR:
		w.raw(as[cbor.Marshaler](v).MarshalCBOR())
	case selfBinary:
		w.bytes(as[encoding.BinaryMarshaler](v).MarshalBinary())
	}
}

func (w *writer) numbered(fields []field, v reflect.Value) {
	var present uint64
	for i, f := range fields {
		if f.omit == nil || !f.omit(v.Field(f.index)) {
			present |= 1 << i
		}
	}
	w.head(majorMap, uint64(bits.OnesCount64(present)))
	for ; present != 0; present &= present - 1 {
		f := &fields[bits.TrailingZeros64(present)]
		w.head(majorUint, f.number)
		w.value(f.plan, v.Field(f.index))
	}
}
