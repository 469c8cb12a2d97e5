package httpapi

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/quietio"
)

const (
	readTimeout  = 30 * time.Second
	writeTimeout = 30 * time.Second
	idleTimeout  = 2 * time.Minute
	// stopTimeout lets requests finish that wait their full 2 s on the network.
	stopTimeout = 3 * time.Second
)

// Server serves the API of the peer in one folder, and tells that folder where.
type Server struct {
	http        *http.Server
	handler     atomic.Pointer[handler]
	key         *RunKey
	client      *Client
	dir         string
	stopStreams context.CancelFunc
	done        chan struct{}
	err         error // why serving ended; read after done
}

// Listen serves the API on address, whose port may be 0. It makes a token, in place
// of config.Token, and writes that and the address that it got to dir.
func Listen(dir, address string, config Config) (*Server, error) {
	var err error
	if config.metricsToken, err = loadMetricsToken(dir); err != nil {
		return nil, fmt.Errorf("API token: %w", err)
	}
	listeners, err := Bind(address)
	if err != nil {
		return nil, fmt.Errorf("cannot serve the API: %w", err)
	}
	bound := Dialable(addressOf(listeners[0]))
	s := &Server{dir: dir, done: make(chan struct{})}
	if s.key, err = NewRunKey(bound.Addr()); err == nil {
		config.Token, s.client = s.key.Token, NewClient(bound.String(), s.key.Token)
		err = s.Announce(dir)
	}
	if err != nil {
		return nil, errors.Join(err, CloseAll(listeners))
	}
	config.Host = hostOf(address)
	h := newHandler(config)
	h.streams, s.stopStreams = context.WithCancel(context.Background())
	s.handler.Store(h)
	s.http = &http.Server{
		Handler:     http.HandlerFunc(s.serve),
		ReadTimeout: readTimeout,
		IdleTimeout: idleTimeout,
		ErrorLog:    slog.NewLogLogger(h.Log.Handler(), slog.LevelWarn),
		// "OPTIONS *" gets a JSON error like any other unknown route.
		DisableGeneralOptionsHandler: true,
	}
	go s.run(listeners)
	return s, nil
}

// run serves until Close, or until a listener fails.
func (s *Server) run(listeners []net.Listener) {
	defer close(s.done)
	var serving errgroup.Group
	for _, listener := range listeners {
		serving.Go(func() error {
			defer func() { _ = CloseAll(listeners) }() // ends the others; Serve closes its own
			return s.http.Serve(optionalTLS{quietio.Listener(listener), s.key.TLS()})
		})
	}
	s.err = serving.Wait()
}

// Announce writes the token to a folder, and then the address, for which other programs wait.
// It first removes the address that a crash has left, so that no script sends the new token there.
func (s *Server) Announce(dir string) error {
	if err := os.Remove(filepath.Join(dir, AddressFile)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	err := errors.Join(WriteLine(dir, certificateFile, s.key.certificatePEM()), WriteLine(dir, TokenFile, s.key.Token))
	if err != nil {
		return fmt.Errorf("API token: %w", err)
	}
	return WriteLine(dir, AddressFile, s.client.address)
}

// Retract takes the address out of a folder, unless a later server has taken that over.
func (s *Server) Retract(dir string) {
	if address, _ := ReadLine(dir, AddressFile); address == s.client.address {
		os.Remove(filepath.Join(dir, AddressFile))
	}
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) {
	s.key.answerChallenge(w, r)
	s.handler.Load().ServeHTTP(w, r)
}

// SetPeer serves the API of a peer that has joined since the server started without one.
func (s *Server) SetPeer(peer api.Peer) {
	before := s.handler.Load()
	config := before.Config
	config.Peer = peer
	h := newHandler(config)
	h.streams = before.streams
	s.handler.Store(h)
}

// Client returns a client for this server.
func (s *Server) Client() *Client { return s.client }

// Done is closed when the server has stopped, which before Close means that it has failed.
func (s *Server) Done() <-chan struct{} { return s.done }

// Close ends live searches, gives other requests a moment to finish, and stops.
func (s *Server) Close() error {
	s.Retract(s.dir)
	s.client.Close()
	s.stopStreams()
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	if s.http.Shutdown(ctx) != nil {
		s.http.Close()
	}
	<-s.done
	if errors.Is(s.err, http.ErrServerClosed) {
		return nil
	}
	return s.err
}

// Dialable turns the address that a socket is bound to into one that reaches it from this machine.
func Dialable(bound netip.AddrPort) netip.AddrPort {
	addr := bound.Addr().Unmap()
	if addr.IsUnspecified() {
		addr = netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	return netip.AddrPortFrom(addr, bound.Port())
}
