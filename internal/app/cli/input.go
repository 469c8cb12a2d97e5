package cli

import (
	"context"
	"errors"
)

var errInterrupted = errors.New("interrupted; nothing was changed")

// awaitInput waits for a read from a keyboard or a pipe, or for an interrupt, which such a read does not notice.
// After an interrupt the read is left to end with the process, and what it got counts for nothing:
// the same Ctrl-C may have cut short the program that feeds the pipe.
func awaitInput[T any](ctx context.Context, read func() (T, error)) (T, error) {
	var value, none T
	ended := make(chan error, 1)
	go func() {
		var err error
		value, err = read()
		ended <- err
	}()
	select {
	case err := <-ended:
		if ctx.Err() == nil {
			return value, err
		}
	case <-ctx.Done():
	}
	return none, errInterrupted
}
