package wire

import (
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/net/upload"
)

// The map of heavy terms is made from these replies. None of them is believed by itself.
var (
	// CountsMethod asks a member for the commonest terms among the posts that it stores.
	CountsMethod = spareMethod[struct{}, string](opcode.Counts)
	// WidthsMethod asks a member for the widths that it has collected from all over the ring.
	WidthsMethod = spareMethod[struct{}, Widths](opcode.Widths)
	// NoticedMethod asks a member for the widths on an arc of which it has had notice itself.
	NoticedMethod = spareMethod[ring.Arc, Widths](opcode.Noticed)
)

// Widths has, for each term with lanes, the high 32 bits of its home and then its width, in the order of those bytes.
type Widths []byte

// spareMethod is answered from upload that nothing else needs.
func spareMethod[Req, Rep any](code uint8) transport.Method[Req, Rep] {
	return transport.Method[Req, Rep]{
		Code: code, Class: transport.Repair, Habitual: true,
		Sort: func(peerid.Peer, *Req) upload.Work { return upload.Work{Share: upload.Spare} },
	}
}
