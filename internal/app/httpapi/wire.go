// Package httpapi is a peer's local HTTP API, both the server and a client for it.
//
// Either side is an [api.Peer] seen through JSON, so callers get the same methods and the same
// kinds of error whether the peer is in their process or not.
package httpapi

import (
	"context"
	"errors"
	"math"
	"net/http"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

// The errors that only arise over HTTP. Test for them with errors.Is.
var (
	// ErrUnauthorized means that the token is missing or wrong.
	ErrUnauthorized = errors.New("unauthorized")
	// ErrUnreachable means that no reply came, so a write may or may not have been made.
	// Such an error is also an api.ErrUnavailable.
	ErrUnreachable = api.Errorf(api.ErrUnavailable, "the peer does not answer")

	errMethod   = errors.New("method not allowed")
	errTooLarge = api.Errorf(api.ErrInvalid, "request too large")
	errInternal = errors.New("internal error")
)

const codeRateLimited, codeUnavailable = "rate_limited", "unavailable"

// errorKinds maps errors to replies and back. The first match counts.
var errorKinds = []struct {
	kind   error
	status int
	code   string
}{
	{errTooLarge, http.StatusRequestEntityTooLarge, "too_large"},
	{api.ErrInvalid, http.StatusBadRequest, "invalid"},
	{ErrUnauthorized, http.StatusUnauthorized, "unauthorized"},
	{api.ErrForbidden, http.StatusForbidden, "forbidden"},
	{api.ErrNotFound, http.StatusNotFound, "not_found"},
	{errMethod, http.StatusMethodNotAllowed, "method_not_allowed"},
	{api.ErrExists, http.StatusConflict, "exists"},
	{api.ErrConflict, http.StatusConflict, "conflict"},
	{api.ErrDiskFull, http.StatusInsufficientStorage, "disk_full"},
	{api.ErrUnavailable, http.StatusServiceUnavailable, codeUnavailable},
	{context.Canceled, http.StatusServiceUnavailable, codeUnavailable},
	{context.DeadlineExceeded, http.StatusServiceUnavailable, codeUnavailable},
}

// ErrorBody is the JSON form of an error.
type ErrorBody struct {
	Error ErrorDetail `json:"error"`
}

// ErrorDetail is a code for programs and a message for people.
type ErrorDetail struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	// RetryAfter is in seconds, and is only set for a refusal by the rate or by a busy peer.
	RetryAfter int `json:"retry_after,omitempty"`
	// Overtaken marks the one conflict after which an app prepares its write again.
	Overtaken bool `json:"overtaken,omitempty"`
}

// EncodeError returns the HTTP status and the JSON form of err.
func EncodeError(err error) (int, ErrorBody) {
	body := func(code string, retryAfter int) ErrorBody {
		return ErrorBody{ErrorDetail{code, err.Error(), retryAfter, errors.Is(err, api.ErrOvertaken)}}
	}
	if limited, ok := errors.AsType[*api.RateLimitError](err); ok {
		return http.StatusTooManyRequests, body(codeRateLimited, wholeSeconds(limited.RetryAfter))
	}
	if busy, ok := errors.AsType[*api.BusyError](err); ok {
		return http.StatusServiceUnavailable, body(codeUnavailable, wholeSeconds(busy.RetryAfter))
	}
	for _, k := range errorKinds {
		if errors.Is(err, k.kind) {
			return k.status, body(k.code, 0)
		}
	}
	return http.StatusInternalServerError, body("internal", 0)
}

func wholeSeconds(d time.Duration) int { return max(1, int(math.Ceil(d.Seconds()))) }

// decode reverses EncodeError.
func (b ErrorBody) decode() error {
	switch wait := time.Duration(b.Error.RetryAfter) * time.Second; {
	case b.Error.Overtaken:
		return api.ErrOvertaken
	case b.Error.Code == codeRateLimited:
		return &api.RateLimitError{RetryAfter: wait}
	case b.Error.Code == codeUnavailable && wait > 0:
		return &api.BusyError{RetryAfter: wait}
	}
	for _, k := range errorKinds {
		if k.code == b.Error.Code {
			return api.Errorf(k.kind, "%s", b.Error.Message)
		}
	}
	return api.Errorf(errInternal, "%s", b.Error.Message)
}

// The bodies that have no type of their own in package api.
type (
	identityRequest struct {
		Name   string `json:"name"`
		Secret string `json:"secret,omitempty"`
	}
	identitiesReply struct {
		Identities []api.Identity `json:"identities"`
	}
	secretReply struct {
		Secret string `json:"secret"`
	}
	stateReply struct {
		State api.State `json:"state"`
	}
)
