package store

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"

	bolterrors "go.etcd.io/bbolt/errors"
)

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// classify gives the errors of bbolt and the system their names in this package.
func classify(err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, bolterrors.ErrTimeout) {
		return ErrLocked
	}
	if errors.Is(err, bolterrors.ErrMaxSizeReached) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	for _, full := range noRoom {
		// bbolt passes some of these on only as text.
		if errors.Is(err, full) || strings.HasSuffix(err.Error(), full.Error()) {
			return fmt.Errorf("%w: %w", ErrFull, err)
		}
	}
	return err
}

// guard turns a wrong checksum, a fault in the mapped file or a panic in bbolt into ErrDamaged, after
// which the store stays failed. A panic in the caller's own code goes on its way.
func (f *file) Guard(run func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		cause := recover()
		if cause == nil {
			return
		}
		_, fault := cause.(interface{ Addr() uintptr })
		switch reported, _ := cause.(error); {
		case errors.Is(reported, ErrDamaged):
			err = f.fail(reported)
		case fault:
			err = f.fail(damaged("part of it cannot be read"))
		case panickedInBolt():
			err = f.fail(damaged("%v", cause))
		default:
			panic(cause)
		}
	}()
	if err := run(); err != nil {
		return err
	}
	return f.failed()
}

// panickedInBolt reports whether the innermost code outside the standard library, at the panic that
// is being recovered, is bbolt's.
func panickedInBolt() bool {
	var callers [32]uintptr
	const ownFrames = 3 // Callers, this function and the deferred one.
	frames := runtime.CallersFrames(callers[:runtime.Callers(ownFrames, callers[:])])
	for {
		frame, more := frames.Next()
		host, _, hasPath := strings.Cut(frame.Function, "/")
		if (hasPath && strings.Contains(host, ".")) || !more {
			return strings.HasPrefix(frame.Function, "go.etcd.io/bbolt")
		}
	}
}
