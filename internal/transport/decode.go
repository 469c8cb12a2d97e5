package transport

// Decode reads a message that has come inside another, under the same limits as any.
func Decode(message []byte, into any) error { return decoding.Unmarshal(message, into) }
