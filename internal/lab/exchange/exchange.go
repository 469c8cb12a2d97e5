// Package exchange lets the machines of a run read each other's records. A machine offers values
// under names, and a request for one waits until it has been offered.
package exchange

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// fetchesAtOnce keeps a machine from being asked by all the others at the same moment.
const fetchesAtOnce = 8

// Config places a machine among those of a run.
type Config struct {
	// Run names the run, so that what is left of another on the same ports is not taken for it.
	Run string
	// Hosts are the TCP addresses of all machines, and Machine is this one's place among them.
	Hosts   []netip.AddrPort
	Machine int
	// Patience is how long a machine may be out of reach. One that is only slow is waited for without limit.
	Patience time.Duration
}

// Exchange is one machine's side.
type Exchange struct {
	Config
	server *http.Server
	client *http.Client
	lost   []atomic.Bool
	// callers are the machines that have come for the council.
	callers chan line

	mu     sync.Mutex
	offers map[string]*offer
}

type offer struct {
	once    sync.Once
	made    chan struct{}
	encoded []byte
	taken   chan struct{} // has a token for each time that it was served
}

// Open starts serving on this machine's address.
func Open(config Config) (*Exchange, error) {
	listener, err := net.Listen("tcp", config.Hosts[config.Machine].String())
	if err != nil {
		return nil, err
	}
	x := &Exchange{Config: config, lost: make([]atomic.Bool, len(config.Hosts)), offers: map[string]*offer{}}
	x.client = &http.Client{Transport: &http.Transport{DialContext: (&net.Dialer{Timeout: config.Patience}).DialContext, DisableKeepAlives: true}}
	x.callers = make(chan line, len(config.Hosts))
	routes := http.NewServeMux()
	routes.HandleFunc("GET /"+config.Run+"/{name}", x.serve)
	routes.HandleFunc("GET /"+config.Run+"/line/{machine}", x.acceptLine)
	x.server = &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute}
	go func() { _ = x.server.Serve(listener) }() // it ends with Close
	return x, nil
}

// Close lets the transfers under way finish, for as long as its patience lasts.
func (x *Exchange) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), x.Patience)
	defer cancel()
	_ = x.server.Shutdown(ctx) // those that wait for what was never offered are cut off below
	return x.server.Close()
}

func (x *Exchange) offerOf(name string) *offer {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.offers[name] == nil {
		x.offers[name] = &offer{made: make(chan struct{}), taken: make(chan struct{}, len(x.Hosts))}
	}
	return x.offers[name]
}

// Offer makes a value known to the other machines. Only the first under a name counts.
func (x *Exchange) Offer(name string, value any) error {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(value); err != nil {
		return err
	}
	o := x.offerOf(name)
	o.once.Do(func() {
		o.encoded = encoded.Bytes()
		close(o.made)
	})
	return nil
}

// OfferLast is Offer for a machine that is about to close, which those that have yet to ask would take for lost.
// It returns once each machine that is not lost has taken the value, or its patience has run out.
func (x *Exchange) OfferLast(name string, value any) error {
	if err := x.Offer(name, value); err != nil {
		return err
	}
	taken, giveUp := x.offerOf(name).taken, time.After(x.Patience)
	for machine := range x.Hosts {
		if machine == x.Machine || x.lost[machine].Load() {
			continue
		}
		select {
		case <-taken:
		case <-giveUp:
			return nil
		}
	}
	return nil
}

func (x *Exchange) serve(w http.ResponseWriter, r *http.Request) {
	o := x.offerOf(r.PathValue("name"))
	select {
	case <-o.made:
		_, _ = w.Write(o.encoded) // the reader asks again
		select {
		case o.taken <- struct{}{}:
		default:
		}
	case <-r.Context().Done():
	}
}

// Gather returns what each of the other machines offers under a name. It is nil for this one, and for those that are lost.
func Gather[T any](ctx context.Context, x *Exchange, name string) []*T {
	values := make([]*T, len(x.Hosts))
	var fetches errgroup.Group
	fetches.SetLimit(fetchesAtOnce)
	for i := 1; i < len(x.Hosts); i++ {
		machine := (x.Machine + i) % len(x.Hosts)
		fetches.Go(func() error {
			values[machine] = Fetch[T](ctx, x, machine, name)
			return nil
		})
	}
	_ = fetches.Wait() // none fails
	return values
}

// Fetch returns what one machine offers under a name, or nil if that machine is lost or ctx ends.
func Fetch[T any](ctx context.Context, x *Exchange, machine int, name string) *T {
	for giveUp := (time.Time{}); ctx.Err() == nil && !x.lost[machine].Load(); time.Sleep(x.Patience / 50) {
		value := new(T)
		switch err := x.get(ctx, machine, name, value); {
		case err == nil:
			return value
		case giveUp.IsZero():
			giveUp = time.Now().Add(x.Patience)
		case time.Now().After(giveUp):
			x.lost[machine].Store(true)
		}
	}
	return nil
}

func (x *Exchange) get(ctx context.Context, machine int, name string, value any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%s/%s/%s", x.Hosts[machine], x.Run, name), nil)
	if err != nil {
		return err
	}
	response, err := x.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return gob.NewDecoder(response.Body).Decode(value)
}
