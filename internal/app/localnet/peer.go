package localnet

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
)

// LifelineFlag makes `murmur node` stop when its standard input ends. We hold the other end of
// that pipe, and the system closes it however this process dies.
const LifelineFlag = "stop-with-stdin"

const anyPort = "127.0.0.1:0"

// stopPatience is how long a peer may take to stop before it is killed.
const stopPatience = 10 * time.Second

// State is what has become of a peer's process.
type State string

// The states of a peer.
const (
	Running State = "running"
	Paused  State = "paused"
	Killed  State = "killed"
	Exited  State = "exited" // by itself; its log says why
)

// Peer is one `murmur node` process, across restarts. It is safe for concurrent use.
type Peer struct {
	Index int
	// Dir is the peer's folder. Its log is there too.
	Dir string

	binary string
	rules  []string

	// lifecycle makes kills, pauses and starts take turns. It is taken before mu.
	lifecycle sync.Mutex
	retired   bool

	mu       sync.Mutex
	process  *os.Process
	lifeline io.Closer
	ended    chan struct{} // closed once process has been reaped
	state    State
	address  string
	client   *httpapi.Client
	load     load
}

// Client talks to the peer. It stays valid across restarts.
func (p *Peer) Client() *httpapi.Client {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.client
}

// Address is where other peers reach this one.
func (p *Peer) Address() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.address
}

// State reports on the peer's process.
func (p *Peer) State() State {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.state
}

// Kill ends the peer without warning, as a crash would, and waits until it has gone.
func (p *Peer) Kill() {
	p.lifecycle.Lock()
	defer p.lifecycle.Unlock()
	p.kill()
}

// Pause freezes the peer, as a sleeping laptop would.
func (p *Peer) Pause() error { return p.setPaused(true) }

// Resume wakes a paused peer.
func (p *Peer) Resume() error { return p.setPaused(false) }

// Restart kills the peer if it runs, starts it on the same folder and ports, and returns when
// its API is up. It is not told whom to join: it has to remember.
func (p *Peer) Restart(ctx context.Context) error {
	p.lifecycle.Lock()
	defer p.lifecycle.Unlock()
	if p.retired {
		return api.Errorf(api.ErrUnavailable, "the network is stopping")
	}
	p.kill()
	return p.launch(ctx, "--listen", p.Address(), "--api", p.Client().Address())
}

func (p *Peer) start(ctx context.Context, flags ...string) error {
	p.lifecycle.Lock()
	defer p.lifecycle.Unlock()
	return p.launch(ctx, append(flags, "--listen", anyPort, "--api", anyPort)...)
}

// retire stops the peer for good. It may first close its store, which erases the text that has been deleted.
func (p *Peer) retire() {
	p.lifecycle.Lock()
	defer p.lifecycle.Unlock()
	p.retired = true
	p.mu.Lock()
	process, ended, lifeline, paused := p.process, p.ended, p.lifeline, p.state == Paused
	p.state = Killed
	p.mu.Unlock()
	if process != nil && (!paused || freeze(process, false) == nil) {
		_ = lifeline.Close() // fails only if it has ended already
		select {
		case <-ended:
		case <-time.After(stopPatience):
		}
	}
	p.kill()
}

func (p *Peer) kill() {
	p.mu.Lock()
	process, ended, client := p.process, p.ended, p.client
	p.state = Killed
	p.mu.Unlock()
	if process == nil {
		return
	}
	_ = process.Kill() // fails only if it has ended already
	<-ended
	if client != nil {
		client.Close()
		os.Remove(filepath.Join(p.Dir, httpapi.AddressFile))
	}
}

func (p *Peer) setPaused(paused bool) error {
	p.lifecycle.Lock()
	defer p.lifecycle.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.state != Running && p.state != Paused {
		return api.Errorf(api.ErrInvalid, "peer %d is not running; restart it first", p.Index)
	}
	if err := freeze(p.process, paused); err != nil {
		return err
	}
	p.state = Running
	if paused {
		p.state = Paused
	}
	return nil
}

// launch starts the process and waits for it to write its addresses.
func (p *Peer) launch(ctx context.Context, flags ...string) error {
	if err := p.spawn(flags); err != nil {
		return fmt.Errorf("cannot start peer %d: %w", p.Index, err)
	}
	for {
		if p.State() == Exited {
			return p.exitError()
		}
		client, err := httpapi.Dial(p.Dir)
		if address, _ := httpapi.ReadLine(p.Dir, httpapi.PeerAddressFile); err == nil && address != "" {
			p.mu.Lock()
			defer p.mu.Unlock()
			if p.client == nil {
				p.client, p.address = client, address
			}
			return nil
		}
		if err := pause(ctx); err != nil {
			return fmt.Errorf("peer %d did not start: %w", p.Index, err)
		}
	}
}

func (p *Peer) spawn(flags []string) error {
	if err := os.MkdirAll(p.Dir, 0o700); err != nil {
		return err
	}
	os.Remove(filepath.Join(p.Dir, httpapi.AddressFile)) // a crash leaves it behind
	log, err := os.OpenFile(p.logPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()

	cmd := exec.Command(p.binary, "node", "--dir", p.Dir, "--"+LifelineFlag)
	cmd.Args = append(append(cmd.Args, p.rules...), flags...)
	cmd.Stdout, cmd.Stderr = log, log
	detach(cmd)
	// cmd keeps our end of the lifeline open until Wait returns.
	lifeline, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	ended := make(chan struct{})
	p.mu.Lock()
	p.process, p.lifeline, p.ended, p.state = cmd.Process, lifeline, ended, Running
	p.mu.Unlock()
	go func() {
		defer close(ended)
		_ = cmd.Wait() // the log has the reason
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.state != Killed {
			p.state = Exited
		}
	}()
	return nil
}

func (p *Peer) logPath() string { return filepath.Join(p.Dir, "log") }

// exitError quotes the end of the log, since the folder may be gone when the error is read.
func (p *Peer) exitError() error {
	const tailBytes = 4000
	log, _ := os.ReadFile(p.logPath())
	return fmt.Errorf("peer %d exited: %s", p.Index, strings.TrimSpace(string(log[max(0, len(log)-tailBytes):])))
}
