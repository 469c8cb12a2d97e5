package transport

// Most requests run on a new goroutine, whose stack is too small. Go doubles a stack when it runs
// out, and then adjusts every frame on it. Growing it once, while it holds few frames, costs less.

// growForHandler leaves a stack of at least 16 KiB.
//
//go:noinline
func growForHandler(at int) byte {
	var frame [10 << 10]byte
	frame[at] = 1
	return frame[at/2]
}

// growForCall leaves a stack of at least 8 KiB.
//
//go:noinline
func growForCall(at int) byte {
	var frame [4 << 10]byte
	frame[at] = 1
	return frame[at/2]
}
