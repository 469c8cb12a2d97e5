package transport

import "github.com/murmur-search/murmur/internal/base/codec"

// Decode reads a message that has come inside another, under the same limits as any.
func Decode(message []byte, into any) error { return codec.Unmarshal(message, into) }
