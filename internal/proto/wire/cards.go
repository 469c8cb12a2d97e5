package wire

import (
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// CardsMethod asks a member how far the cards for the first release's posts have been saved.
var CardsMethod = transport.Method[struct{}, CardsSaved]{Code: opcode.Cards, Class: transport.Repair, Habitual: true}

// CardsSaved is what a member knows of that.
type CardsSaved struct {
	// Own says that it owes none itself.
	Own bool `cbor:"1,keyasint,omitzero"`
	// Ahead is the distance after its place within which no member does either.
	Ahead ring.Position `cbor:"2,keyasint,omitzero"`
}
