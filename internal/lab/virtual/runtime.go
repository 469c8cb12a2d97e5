//go:build labruntime

package virtual

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"testing/synctest"
)

func (o Options) apply() {
	runtime.LabSetTick(max(1, int64(o.Tick)))
	if !o.Replay {
		return
	}
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], o.Seed)
	cryptorand.Reader = rand.NewChaCha8(seed) // only one goroutine runs at a time
	runtime.GOMAXPROCS(1)
	synctest.Wait()
	runtime.LabReplay(o.Seed)
}
