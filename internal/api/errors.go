package api

import (
	"errors"
	"fmt"
	"time"
)

// The kinds of error that a peer returns. Test for them with errors.Is.
var (
	ErrInvalid   = errors.New("invalid request")
	ErrNotFound  = errors.New("not found")
	ErrForbidden = errors.New("forbidden")
	ErrExists    = errors.New("already exists")
	// ErrConflict means that it is too late to cancel a write, or that a request id has made another post.
	ErrConflict = errors.New("conflict")
	// ErrOvertaken is the ErrConflict of an app's profile that is to be prepared again.
	ErrOvertaken = Errorf(ErrConflict, "the profile has changed since this write was prepared; prepare it again")
	// ErrUnavailable means that the peer cannot do this now: it has not joined, is closing, is busy or has a full outbox.
	ErrUnavailable = errors.New("unavailable")
	ErrDiskFull    = errors.New("disk full")
)

// ErrStopped is the ErrUnavailable of a peer in this process that has been closed, so that waiting cannot help.
var ErrStopped = Errorf(ErrUnavailable, "the peer has stopped")

// Errorf returns an error of one of the kinds above that reads as its message alone.
func Errorf(kind error, format string, args ...any) error {
	return &kindError{kind, fmt.Errorf(format, args...)}
}

type kindError struct{ kind, cause error }

func (e *kindError) Error() string   { return e.cause.Error() }
func (e *kindError) Unwrap() []error { return []error{e.kind, e.cause} }

// RateLimitError refuses a publish beyond the identity's rate. The post never appears.
type RateLimitError struct{ RetryAfter time.Duration }

func (e *RateLimitError) Error() string {
	return fmt.Sprintf("over this identity's rate; try again in %s", e.RetryAfter.Truncate(time.Second)+time.Second)
}

// BusyError refuses a very long query while the peer has too many of those. It is also an ErrUnavailable.
type BusyError struct{ RetryAfter time.Duration }

func (e *BusyError) Error() string {
	return fmt.Sprintf("the peer has more searches than it can answer in time; try again in %s", e.RetryAfter)
}

func (e *BusyError) Unwrap() error { return ErrUnavailable }
