package wire

import "github.com/fxamacker/cbor/v2"

// Note is what rides on a lookup, which the overlay carries as bytes.
type Note interface{ Errand | Advice }

// EncodeNote returns a note's bytes.
func EncodeNote[T Note](note T) []byte {
	encoded, _ := cbor.Marshal(note) // these types always encode
	return encoded
}

// DecodeNote reads a note. One that is absent or malformed says nothing.
func DecodeNote[T Note](encoded []byte) T {
	var note, empty T
	if cbor.Unmarshal(encoded, &note) != nil {
		return empty
	}
	return note
}
