package wire

import (
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// TrendsMethod asks a member for the hashtags that it has lately stored most. The reply is only a hint.
var TrendsMethod = transport.Method[struct{}, Trends]{Code: opcode.Trends, Class: transport.Search, ReplyBytes: 768}

// Trends lists hashtags, the busiest first.
type Trends struct {
	Tags []string `cbor:"1,keyasint,omitempty"`
}
