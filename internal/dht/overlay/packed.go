package overlay

import (
	"encoding/binary"

	"github.com/murmur-search/murmur/internal/dht/standing"
)

// Hashes travel as one string of bytes, since CBOR would add a byte to each.
type Hashes[T uint16 | uint32] []T

// MarshalBinary packs the hashes.
func (h Hashes[T]) MarshalBinary() ([]byte, error) {
	return binary.Append(nil, binary.BigEndian, []T(h))
}

// UnmarshalBinary reverses MarshalBinary.
func (h *Hashes[T]) UnmarshalBinary(packed []byte) error {
	size := binary.Size(T(0))
	if len(packed)%size != 0 {
		return errBadRequest
	}
	*h = make([]T, len(packed)/size)
	_, err := binary.Decode(packed, binary.BigEndian, []T(*h))
	return err
}

// Motions travel as varints: how far each lies above the one before. In rising order that is two or three bytes.
type Motions []standing.Motion

// MarshalBinary packs the motions.
func (m Motions) MarshalBinary() ([]byte, error) {
	packed, last := make([]byte, 0, 4*len(m)), standing.Motion(0)
	for _, motion := range m {
		packed, last = binary.AppendUvarint(packed, uint64(motion-last)), motion
	}
	return packed, nil
}

// UnmarshalBinary reverses MarshalBinary.
func (m *Motions) UnmarshalBinary(packed []byte) error {
	*m = make(Motions, 0, min(len(packed), standing.MaxMotions))
	for last := standing.Motion(0); len(packed) > 0; {
		above, n := binary.Uvarint(packed)
		if n <= 0 || len(*m) == standing.MaxMotions {
			return errBadRequest
		}
		last += standing.Motion(above)
		*m, packed = append(*m, last), packed[n:]
	}
	return nil
}
