package posting

import "encoding/binary"

// fieldReader takes fields off the front of a record's body. Once one does not fit, failed is set.
type fieldReader struct {
	rest   []byte
	failed bool
}

func (in *fieldReader) require(holds bool) { in.failed = in.failed || !holds }

func (in *fieldReader) take(size int) (taken []byte) {
	if in.require(size <= len(in.rest)); !in.failed {
		taken, in.rest = in.rest[:size:size], in.rest[size:]
	}
	return taken
}

// number reads a big-endian number of some bytes.
func (in *fieldReader) number(size int) (n uint64) {
	for _, b := range in.take(size) {
		n = n<<8 | uint64(b)
	}
	return n
}

// field reads what appendField has written.
func (in *fieldReader) field() []byte { return in.take(int(in.number(2))) }

// appendField appends some bytes after their length (2).
func appendField(b, field []byte) []byte {
	return append(binary.BigEndian.AppendUint16(b, uint16(len(field))), field...)
}

// cutField takes off a string that follows its length.
func cutField(b []byte) (field string, rest []byte, ok bool) {
	in := fieldReader{rest: b}
	field = string(in.field())
	return field, in.rest, !in.failed
}
