package wire

import (
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// RefoundedMethod tells a new member the Unix time at which its network may have taken the place of another.
var RefoundedMethod = transport.Method[int64, struct{}]{Code: opcode.Refounded, Class: transport.Membership}
