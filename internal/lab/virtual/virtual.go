// Package virtual runs a function in the virtual time of testing/synctest from
// an ordinary program.
package virtual

import (
	"flag"
	"testing"
	"testing/synctest"
	"time"
)

// Options take effect only in a lab that scripts/build-lab built.
type Options struct {
	// Tick, if set, makes every timer fire on a multiple of it.
	Tick time.Duration
	// Replay makes all that happens follow from Seed, on one core.
	Replay bool
	Seed   uint64
}

// Run calls f in a bubble, where time moves only when every goroutine waits. It
// returns when f and all that it started have ended, and panics if they never
// can. A program may call it only once.
//
// A bubble needs a *testing.T, and only testing.Main makes one. That would exit
// the program when its test returned, so the test never does.
func Run(options Options, f func()) {
	testing.Init()
	_ = flag.CommandLine.Parse(nil) // keeps testing from reading the program's arguments
	done := make(chan struct{})
	test := testing.InternalTest{Name: "virtual", F: func(t *testing.T) {
		synctest.Test(t, func(*testing.T) {
			options.apply()
			f()
		})
		close(done)
		select {}
	}}
	matchAll := func(_, _ string) (bool, error) { return true, nil }
	go testing.Main(matchAll, []testing.InternalTest{test}, nil, nil)
	<-done
}
