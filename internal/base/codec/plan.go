package codec

import (
	"encoding"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
)

// shape is how a type's values stand in CBOR.
type shape uint8

const (
	foreign shape = iota // left to the library
	boolean
	unsigned
	signed
	text
	byteSlice
	byteArray
	slice
	array
	pointer
	dynamic    // an interface
	tuple      // a struct tagged toarray
	numbered   // a struct whose fields are tagged keyasint
	selfCBOR   // it has MarshalCBOR
	selfBinary // it has MarshalBinary, and stands as a byte string
)

// plan is all that must be known of a type.
type plan struct {
	shape  shape
	elem   *plan
	fields []field
}

type field struct {
	*plan
	index  int
	number uint64
	// omit is nil unless a zero is left out.
	omit func(reflect.Value) bool
}

// maxFields lets a decoder note those that it has seen in one word.
const maxFields = 64

var plans sync.Map // of *plan, by reflect.Type

func planOf(t reflect.Type) *plan {
	known, ok := plans.Load(t)
	if !ok {
		known, _ = plans.LoadOrStore(t, planner{}.plan(t))
	}
	p, _ := known.(*plan)
	return p
}

// planner holds the plans that are under way, since a type may contain itself.
type planner map[reflect.Type]*plan

func has[Methods any](t reflect.Type) bool {
	return reflect.PointerTo(t).Implements(reflect.TypeFor[Methods]())
}

func (known planner) plan(t reflect.Type) *plan {
	if p := known[t]; p != nil {
		return p
	}
	p := &plan{}
	known[t] = p
	switch kind := t.Kind(); {
	case t == reflect.TypeFor[time.Time]():
	case has[cbor.Marshaler](t) || has[cbor.Unmarshaler](t):
		if has[cbor.Marshaler](t) && has[cbor.Unmarshaler](t) {
			p.shape = selfCBOR
		}
	case has[encoding.BinaryMarshaler](t) || has[encoding.BinaryUnmarshaler](t):
		if has[encoding.BinaryMarshaler](t) && has[encoding.BinaryUnmarshaler](t) {
			p.shape = selfBinary
		}
	case kind == reflect.Bool:
		p.shape = boolean
	case kind >= reflect.Int && kind <= reflect.Int64:
		p.shape = signed
	case kind >= reflect.Uint && kind <= reflect.Uint64:
		p.shape = unsigned
	case kind == reflect.String:
		p.shape = text
	case kind == reflect.Slice && t.Elem().Kind() == reflect.Uint8:
		p.shape = byteSlice
	case kind == reflect.Array && t.Elem().Kind() == reflect.Uint8:
		p.shape = byteArray
	case kind == reflect.Slice:
		p.shape, p.elem = slice, known.plan(t.Elem())
	case kind == reflect.Array:
		p.shape, p.elem = array, known.plan(t.Elem())
	case kind == reflect.Pointer:
		p.shape, p.elem = pointer, known.plan(t.Elem())
	case kind == reflect.Interface:
		p.shape = dynamic
	case kind == reflect.Struct:
		p.shape, p.fields = known.fields(t)
	}
	return p
}

func (known planner) fields(t reflect.Type) (shape, []field) {
	var fields []field
	form := numbered
	if blank, ok := t.FieldByName("_"); ok && blank.Tag.Get("cbor") == ",toarray" {
		form = tuple
	}
	for i := range t.NumField() {
		declared := t.Field(i)
		tag := declared.Tag.Get("cbor")
		if tag == "-" || !declared.IsExported() && !declared.Anonymous {
			continue
		}
		f := field{plan: known.plan(declared.Type), index: i}
		tag, omits := strings.CutSuffix(tag, ",omitzero")
		digits, isNumbered := strings.CutSuffix(tag, ",keyasint")
		var err error
		if f.number, err = strconv.ParseUint(digits, 10, 31); omits {
			f.omit = zeroTest(declared.Type)
		}
		if declared.Anonymous || len(fields) == maxFields || form == numbered && (!isNumbered || err != nil) {
			return foreign, nil
		}
		fields = append(fields, f)
	}
	return form, fields
}

type zeroer interface{ IsZero() bool }

func zeroTest(t reflect.Type) func(reflect.Value) bool {
	switch {
	case has[zeroer](t):
		return func(v reflect.Value) bool { return as[zeroer](v).IsZero() }
	case t.Kind() == reflect.Pointer && has[zeroer](t.Elem()):
		return func(v reflect.Value) bool { return v.IsNil() || as[zeroer](v.Elem()).IsZero() }
	default:
		return reflect.Value.IsZero
	}
}

// as returns the methods of an addressable value, which its plan has shown it to have.
func as[Methods any](v reflect.Value) Methods {
	methods, _ := reflect.TypeAssert[Methods](v.Addr())
	return methods
}

// The library's modes, for foreign values.
var (
	foreignEncoding = must(cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode())
	foreignDecoding = must(cbor.DecOptions{
		MaxNestedLevels:  maxDepth,
		MaxArrayElements: maxElements,
		MaxMapPairs:      maxPairs,
		DupMapKey:        cbor.DupMapKeyEnforcedAPF,
		IndefLength:      cbor.IndefLengthForbidden,
		TagsMd:           cbor.TagsForbidden,
	}.DecMode())
)

// must is for constructors whose arguments are constants.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
