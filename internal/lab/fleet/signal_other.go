//go:build !unix

package fleet

import "os"

// setStopped has no signal to use here, so a pause only holds the peer's packets.
func setStopped(*os.Process, bool) {}
