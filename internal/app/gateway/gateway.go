// Package gateway serves a peer's reads and app-signed writes to callers that run no peer, such as browsers.
//
// It is meant for a peer of its own, which has no identities and no mutes to give away.
package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/data/posting"
)

const (
	readTimeout = 10 * time.Second
	idleTimeout = time.Minute
	// stopTimeout lets requests finish that wait their full 2 s on the network.
	stopTimeout = 3 * time.Second
	// maxHeaderBytes holds a query of a thousand authors.
	maxHeaderBytes = 96 << 10
)

// Peer is the one that a gateway's callers share.
type Peer interface {
	api.Peer
	// Verify returns the record of a signed write.
	Verify(signed api.Prepared) (*posting.Record, error)
	// HasTaken reports whether such a write, or its request, is known to be pending or made.
	HasTaken(record *posting.Record, requestID string) bool
	// Weight returns how many shards the write of a record must reach.
	Weight(*posting.Record) int
	// HasRequest reports whether a request id has made a post of this one's author.
	HasRequest(post *posting.Record, requestID string) bool
	// ForgetRequestIDs erases those whose posts are dated before a time, and counts the rest.
	ForgetRequestIDs(before time.Time) (kept int)
	// SurplusProfiles returns those of keys that do not write here, if they take more than so many bytes.
	SurplusProfiles(maxBytes int64) []*posting.Record
	// ForgetProfiles erases those of some versions that no later one has replaced.
	ForgetProfiles([]*posting.Record)
	// MakeRoom frees disk, and loses no pending write.
	MakeRoom() error
}

// Status is all that a gateway says about itself.
type Status struct {
	Ready   bool   `json:"ready"`
	Network string `json:"network"`
	Rate    string `json:"rate"`
}

// Server is a running gateway.
type Server struct {
	http        *http.Server
	stopStreams context.CancelFunc
	served      chan error
	chores      sync.WaitGroup
}

// Listen returns a listener for Serve, on which a dead stream soon gives up its caller's place.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{Control: limitUnacked}
	config.SetMultipathTCP(false) // it lacks that timeout
	return config.Listen(context.Background(), "tcp", address)
}

// Serve runs a gateway until Close, which also closes the listener.
func Serve(listener net.Listener, peer Peer, sites Sites, log *slog.Logger) *Server {
	streams, stopStreams := context.WithCancel(context.Background())
	s := &Server{stopStreams: stopStreams, served: make(chan error, 1), http: &http.Server{
		Handler:        handler(streams, peer, sites, log),
		ReadTimeout:    readTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       slog.NewLogLogger(log.Handler(), slog.LevelDebug), // strangers cause these
	}}
	s.http.ConnState = newConnections(sites.Proxies).note
	s.chores.Go(func() { limitProfiles(streams, peer, maxProfileBytes) })
	go func() { s.served <- s.http.Serve(listener) }()
	return s
}

// Close ends live searches, gives other requests a moment to finish, and stops.
func (s *Server) Close() error {
	s.stopStreams()
	defer s.chores.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	if s.http.Shutdown(ctx) != nil {
		_ = s.http.Close() // it can only repeat that the listener is closed
	}
	if err := <-s.served; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func handler(streams context.Context, peer Peer, sites Sites, log *slog.Logger) http.Handler {
	status := func(r *http.Request) (int, any, error) {
		status, err := peer.Status(r.Context())
		return http.StatusOK, Status{Ready: status.Ready, Network: status.Network, Rate: status.Rate}, err
	}
	callers, routes := newCallers(sites.Proxies), map[string]httpapi.Route{"GET /v1/status": status}
	config := httpapi.Config{Peer: newThrifty(peer), Routes: routes, Log: log}
	public := httpapi.Public(streams, config, callers.admit)
	return forSites(sites, underToken(sites.Token, sites.Proxies.warnOfOthers(log, public)))
}

// forSites refuses all others, and is all of CORS for an API that needs neither cookies nor headers.
func forSites(sites Sites, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := sites.check(r); err != nil {
			httpapi.WriteError(w, err)
			return
		}
		header := w.Header()
		header.Set("Access-Control-Allow-Origin", "*")
		header.Set("Access-Control-Expose-Headers", "Retry-After")
		if r.Method != http.MethodOptions {
			next.ServeHTTP(w, r)
			return
		}
		header.Set("Access-Control-Allow-Methods", "GET, POST")
		header.Set("Access-Control-Allow-Headers", "Content-Type")
		header.Set("Access-Control-Max-Age", "86400")
		w.WriteHeader(http.StatusNoContent)
	})
}
