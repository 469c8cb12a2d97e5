package search

import (
	"os"
	"strings"
)

// off names the hedges that a measurement leaves out (journal/read-path.md).
var off = func() map[string]bool {
	names := map[string]bool{}
	for name := range strings.SplitSeq(os.Getenv("MURMUR_WITHOUT"), ",") {
		names[name] = true
	}
	return names
}()
