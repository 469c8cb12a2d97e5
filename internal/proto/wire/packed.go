package wire

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"

	"github.com/murmur-search/murmur/internal/base/codec"
	"github.com/murmur-search/murmur/internal/net/transport"
)

const (
	// opaqueBytes is the start of a post, up to its text. It is mostly a signature and a
	// key, which would only spoil the text's compression.
	opaqueBytes = 110
	// The bytes from alikeFrom to alikeTo are much the same in all posts, and so go with the text:
	// the text rules, the flags and the start of the time.
	alikeFrom, alikeTo = 97, 102
	// maxRecords is several times what any reply holds.
	maxRecords = 2048
)

var errOutOfBounds = errors.New("a list of records or references is out of bounds")

// Records travel with their texts under one Huffman code. Deflate would take another twentieth
// off a page, but needs a megabyte of tables.
type Records [][]byte

type packedRecords struct {
	_            struct{} `cbor:",toarray"`
	Lengths      []uint16
	Opaque, Text []byte
	// Coded says that Text is a Huffman table and one stream, as in Zstandard (RFC 8878, 4.2).
	Coded bool
}

var coders = sync.Pool{New: func() any { return &huff0.Scratch{Reuse: huff0.ReusePolicyNone} }}

// exchangeAlike swaps those bytes with the end of the salt, which follows the opaque ones. Doing so twice undoes it.
func exchangeAlike(record []byte) []byte {
	const saltEnd = opaqueBytes + alikeTo - alikeFrom
	if len(record) < saltEnd {
		return record
	}
	return slices.Concat(record[:alikeFrom], record[opaqueBytes:saltEnd], record[alikeTo:opaqueBytes],
		record[alikeFrom:alikeTo], record[saltEnd:])
}

// MarshalCBOR packs the records.
func (r Records) MarshalCBOR() ([]byte, error) {
	size := 0
	for _, record := range r {
		size += len(record)
	}
	packed := packedRecords{Lengths: make([]uint16, len(r)), Opaque: make([]byte, 0, len(r)*opaqueBytes), Text: make([]byte, 0, size)}
	for i, record := range r {
		record = exchangeAlike(record)
		cut := min(len(record), opaqueBytes)
		packed.Lengths[i], packed.Opaque, packed.Text = uint16(len(record)), append(packed.Opaque, record[:cut]...), append(packed.Text, record[cut:]...)
	}
	coder, _ := coders.Get().(*huff0.Scratch)
	defer coders.Put(coder)
	// It fails for text that it cannot shorten.
	if coded, _, err := huff0.Compress1X(packed.Text, coder); err == nil {
		packed.Text, packed.Coded = coded, true
	}
	return codec.Marshal(&packed)
}

// UnmarshalCBOR unpacks no more than a message may hold.
func (r *Records) UnmarshalCBOR(encoded []byte) error {
	var packed packedRecords
	if err := codec.Unmarshal(encoded, &packed); err != nil {
		return err
	}
	opaqueSize, textSize := 0, 0
	for _, length := range packed.Lengths {
		opaqueSize, textSize = opaqueSize+min(int(length), opaqueBytes), textSize+max(int(length)-opaqueBytes, 0)
	}
	if len(packed.Lengths) > maxRecords || opaqueSize+textSize > transport.MaxMessageBytes {
		return errOutOfBounds
	}
	opaque, text := packed.Opaque, packed.Text
	if packed.Coded {
		var err error
		if text, err = decode(text, textSize); err != nil {
			return err
		}
	}
	if len(opaque) != opaqueSize || len(text) != textSize {
		return errOutOfBounds
	}
	*r = slices.Grow(Records(nil), len(packed.Lengths))
	for _, length := range packed.Lengths {
		cut := min(int(length), opaqueBytes)
		rest := int(length) - cut
		*r, opaque, text = append(*r, exchangeAlike(slices.Concat(opaque[:cut], text[:rest]))), opaque[cut:], text[rest:]
	}
	return nil
}

func decode(coded []byte, most int) ([]byte, error) {
	coder, _ := coders.Get().(*huff0.Scratch)
	defer coders.Put(coder)
	table, stream, err := huff0.ReadTable(coded, coder)
	if err != nil {
		return nil, err
	}
	return table.Decoder().Decompress1X(make([]byte, 0, most), stream)
}

// Refs travel with each order as a varint: how far it lies below the one before.
type Refs []Ref

const refSumBytes = len(Ref{}) - 8

// MarshalBinary packs the references.
func (r Refs) MarshalBinary() ([]byte, error) {
	packed, above := make([]byte, 0, len(r)*len(Ref{})), uint64(0)
	for _, ref := range r {
		packed, above = append(binary.AppendUvarint(packed, above-ref.Order()), ref[8:]...), ref.Order()
	}
	return packed, nil
}

// UnmarshalBinary reverses MarshalBinary.
func (r *Refs) UnmarshalBinary(packed []byte) error {
	*r = nil
	for order := uint64(0); len(packed) > 0; {
		below, n := binary.Uvarint(packed)
		if n <= 0 || len(packed) < n+refSumBytes {
			return errOutOfBounds
		}
		order -= below
		var ref Ref
		binary.BigEndian.PutUint64(ref[:], order)
		copy(ref[8:], packed[n:])
		*r, packed = append(*r, ref), packed[n+refSumBytes:]
	}
	return nil
}
