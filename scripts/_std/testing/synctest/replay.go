// scripts/lab-runtime adds this file to Go's testing/synctest, for scripts/replay-tests.

package synctest

import (
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"internal/synctest"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"testing"
)

// labBubbles lets one bubble replay at a time, and counts each test's.
var labBubbles = struct {
	sync.Mutex
	begun map[string]int
}{begun: map[string]int{}}

// labRun runs f in a bubble. If MURMUR_TEST_SEED is set, all that happens there follows from it and the test's name.
func labRun(t *testing.T, f func()) {
	given := os.Getenv("MURMUR_TEST_SEED")
	if given == "" {
		synctest.Run(f)
		return
	}
	labBubbles.Lock()
	defer labBubbles.Unlock()
	labBubbles.begun[t.Name()]++
	seed := sha256.Sum256(fmt.Appendln(nil, given, t.Name(), labBubbles.begun[t.Name()]))

	system := cryptorand.Reader
	cryptorand.Reader = rand.NewChaCha8(seed) // only one goroutine runs at a time
	defer func() { cryptorand.Reader = system }()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer runtime.LabEndReplay()
	runtime.LabMoveClock(os.Getenv("MURMUR_TEST_CLOCK") == "moving")
	synctest.Run(func() {
		synctest.Wait()
		runtime.LabReplay(binary.BigEndian.Uint64(seed[:]))
		f()
	})
}
