package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// ErrCrashed marks the Problem of a peer process that ended without being killed.
var ErrCrashed = errors.New("its process ended by itself")

// process runs a peer as `murmur node`, behind the fleet's relay.
type process struct {
	peer *Peer
	dir  string

	exited chan struct{}
	crash  error // set before exited is closed
	client *httpapi.Client

	mu      sync.Mutex
	running *os.Process // nil once killed
	paused  bool
}

func (d *process) start(ctx context.Context, join []netip.AddrPort) (Client, error) {
	listen, err := d.peer.fleet.unusedPort()
	if err != nil {
		return nil, err
	}
	_ = os.Remove(filepath.Join(d.dir, httpapi.AddressFile)) // a killed peer leaves its address behind
	d.peer.fleet.relay.Attach(d.peer.Host, listen)
	if err := d.spawn(d.arguments(listen, join)); err != nil {
		return nil, err
	}
	for async.Sleep(ctx, 10*time.Millisecond) {
		select {
		case <-d.exited:
			return nil, fmt.Errorf("it did not start; see %s", d.logPath())
		default:
		}
		// Not httpapi.Dial, whose proof an earlier release cannot give: the lab also measures those.
		address, _ := httpapi.ReadLine(d.dir, httpapi.AddressFile)
		if token, _ := httpapi.ReadLine(d.dir, httpapi.TokenFile); address != "" && token != "" {
			d.client = httpapi.NewClient(address, token)
			return d.client, nil
		}
	}
	return nil, ctx.Err()
}

func (d *process) logPath() string { return d.dir + ".log" }

func (d *process) arguments(listen netip.AddrPort, join []netip.AddrPort) []string {
	s := &d.peer.fleet.config.Plan.Settings
	args := []string{
		"node", "--dir", d.dir, "--listen", listen.String(), "--api", "127.0.0.1:0",
		"--rate", s.Rate, "--work", strconv.Itoa(s.Work),
		// Left to itself, a peer on loopback has no budget.
		"--max-upload", fmt.Sprintf("%dkbit", cmp.Or(s.Upload, transport.DefaultUploadBitsPerSecond/1000)),
	}
	if !d.peer.Link.NAT {
		args = append(args, "--advertise", d.peer.Host.Addr().String())
	}
	if len(join) > 0 {
		seeds := make([]string, len(join))
		for i, addr := range join {
			seeds[i] = addr.String()
		}
		args = append(args, "--join", strings.Join(seeds, ","))
	}
	return args
}

func (d *process) spawn(args []string) error {
	log, err := os.OpenFile(d.logPath(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(d.peer.fleet.config.Binary, args...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, childAttributes()
	// A limit on the lab's own threads would give every peer that many.
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "GOMAXPROCS=") })

	d.mu.Lock()
	defer d.mu.Unlock()
	if err := cmd.Start(); err != nil {
		return err
	}
	if d.running = cmd.Process; d.paused {
		setStopped(d.running, true)
	}
	exited := make(chan struct{})
	d.exited, d.crash = exited, nil
	go func() {
		defer close(exited)
		_ = cmd.Wait() // any end but our kill is a crash, whatever its status
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.running != nil {
			d.running = nil
			d.crash = fmt.Errorf("%w (%s); see %s", ErrCrashed, cmd.ProcessState, d.logPath())
		}
	}()
	return nil
}

func (d *process) halt() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.running != nil {
		_ = d.running.Kill() // it may have just ended
		d.running = nil
	}
	d.peer.Host.Unplug()
}

func (d *process) stop() error {
	if d.exited != nil {
		<-d.exited
	}
	if d.client == nil {
		return nil
	}
	d.client.Close()
	d.client = nil
	return d.crash
}

func (d *process) pause(paused bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.paused = paused; d.running != nil {
		setStopped(d.running, paused)
	}
}

// PID is the id of the peer's process, or 0 if it has none of its own.
func (p *Peer) PID() int {
	d, ok := p.device.(*process)
	if !ok {
		return 0
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.running == nil {
		return 0
	}
	return d.running.Pid
}

// unusedPort never gives a port twice. One is free until its process binds it, and the relay tells senders by it.
func (f *Fleet) unusedPort() (netip.AddrPort, error) {
	for {
		port, err := freeUDPPort()
		if _, given := f.ports.LoadOrStore(port, nil); err != nil || !given {
			return port, err
		}
	}
}

// freeUDPPort finds a port for a process. If another takes it first, the start fails and is retried.
func freeUDPPort() (netip.AddrPort, error) {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return netip.AddrPort{}, err
	}
	defer conn.Close()
	return netip.ParseAddrPort(conn.LocalAddr().String())
}
