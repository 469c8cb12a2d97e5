// Package localnet runs a network on this machine, one process for each peer, on loopback.
// It is behind `murmur up` and the tests that need real processes, sockets and disks.
package localnet

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/ring"
)

const (
	// MinPeers is the smallest network in which a post can be saved.
	MinPeers = ring.Quorum
	// MaxPeers is a few gigabytes of processes.
	MaxPeers = 1000

	// joinsAtOnce keeps a large start from swamping the machine, which would make the peers
	// take each other for dead.
	joinsAtOnce = 20

	pollInterval = 50 * time.Millisecond
)

// Config describes a network.
type Config struct {
	// Binary is the path of the murmur program.
	Binary string
	// Dir gets a folder for each peer. Peers that are already there start again.
	Dir   string
	Peers int
	// Rate and Work are the network's rules, as for `murmur node`.
	Rate string
	Work int
	// AnyRate and AnyWork let a network that is already there keep its own.
	AnyRate, AnyWork bool
}

// ruleFlags returns those with which the peers start.
func (c Config) ruleFlags(founderDir string) (flags []string) {
	_, err := os.Stat(filepath.Join(founderDir, "store.db"))
	if err != nil || !c.AnyRate {
		flags = append(flags, "--rate", c.Rate)
	}
	if err != nil || !c.AnyWork {
		flags = append(flags, "--work", strconv.Itoa(c.Work))
	}
	return flags
}

func (c Config) peerDir(index int) string { return filepath.Join(c.Dir, "peer-"+strconv.Itoa(index)) }

// Kept returns the number of peers that are already in Dir.
func (c Config) Kept() (peers int) {
	for ; c.Dir != ""; peers++ {
		if _, err := os.Stat(filepath.Join(c.peerDir(peers), "store.db")); err != nil {
			break
		}
	}
	return peers
}

// Check reports a number of peers or a rule that is out of bounds.
func (c Config) Check() error {
	if c.Peers < MinPeers || c.Peers > MaxPeers {
		return fmt.Errorf("a local network has %d to %d peers", MinPeers, MaxPeers)
	}
	rate, period, err := network.ParseRate(c.Rate)
	if err != nil {
		return err
	}
	return network.Rules{Rate: rate, Period: period, Work: c.Work}.Check()
}

// Network owns the processes of its peers. They also end if this process dies.
type Network struct {
	// Peers starts with the founder.
	Peers []*Peer
	dir   string

	mu    sync.Mutex
	event *event // the latest, or nil
}

// Start founds a network and returns when every peer is ready and stores shards.
// ctx bounds only that wait.
func Start(ctx context.Context, config Config) (*Network, error) {
	if err := config.Check(); err != nil {
		return nil, err
	}
	n, rules := &Network{dir: config.Dir}, config.ruleFlags(config.peerDir(0))
	for i := range config.Peers {
		n.Peers = append(n.Peers, &Peer{
			Index:  i,
			Dir:    config.peerDir(i),
			binary: config.Binary,
			rules:  rules,
		})
	}
	if err := n.boot(ctx); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

func (n *Network) boot(ctx context.Context) error {
	founder := n.Peers[0]
	_, err := os.Stat(founder.Dir)
	resumed := err == nil
	if err := founder.start(ctx); err != nil {
		return err
	}
	group, starting := errgroup.WithContext(ctx)
	// Peers that have run before all start at once, because each may need the others to catch up.
	if !resumed {
		group.SetLimit(joinsAtOnce)
	}
	for _, peer := range n.Peers[1:] {
		group.Go(func() error {
			if err := peer.start(starting, "--join", founder.Address()); err != nil {
				return err
			}
			return peer.waitReady(starting)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return n.WaitReady(ctx)
}

// WaitReady returns when every peer that has not been killed or paused is ready and stores shards.
func (n *Network) WaitReady(ctx context.Context) error {
	for _, peer := range n.Peers {
		if err := peer.waitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (p *Peer) waitReady(ctx context.Context) error {
	for p.State() != Killed && p.State() != Paused {
		if p.State() == Exited {
			return p.exitError()
		}
		status, err := p.Client().Status(ctx)
		if err == nil && status.Ready && status.Role == api.Storing {
			break
		}
		if cause := pause(ctx); cause != nil {
			return fmt.Errorf("peer %d is not ready (role %q, problems %v): %w", p.Index, status.Role, status.Problems, cause)
		}
	}
	return nil
}

// Close stops every peer and waits for it.
func (n *Network) Close() {
	n.stopEvent()
	var stopping sync.WaitGroup
	for _, peer := range n.Peers {
		stopping.Go(peer.retire)
	}
	stopping.Wait()
}

func pause(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(pollInterval):
		return nil
	}
}
