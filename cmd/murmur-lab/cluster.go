package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/run"
	"github.com/murmur-search/murmur/internal/lab/scenario"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

const (
	// firstPort is below the ports that systems hand out by themselves.
	firstPort        = "10000"
	historyExtension = ".history"
)

// clusterOptions place one machine in a run on several.
type clusterOptions struct {
	hosts []string
	index int
	epoch string
}

func (o *clusterOptions) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&o.hosts, "hosts", nil, "the `MACHINES` of a run on several, each HOST or HOST:FIRSTPORT, with commas")
	cmd.Flags().IntVar(&o.index, "index", 0, "this machine's place in --hosts, from 0")
	cmd.Flags().StringVar(&o.epoch, "epoch", "",
		"without --slow, the `TIME` at which all machines start the traffic: Unix seconds or RFC 3339")
	cmd.MarkFlagsRequiredTogether("hosts", "index")
}

func (o *clusterOptions) checkCluster(s *scenario.Settings) error {
	switch {
	case len(o.hosts) == 0 && o.epoch != "":
		return errors.New("--epoch needs --hosts")
	case len(o.hosts) == 0:
		return nil
	case s.Mode != scenario.Packed:
		return errors.New("a run on several machines needs the packed mode")
	case s.Peers < len(o.hosts):
		return errors.New("a run on several machines needs --peers, at least one for each")
	case o.index < 0 || o.index >= len(o.hosts):
		return fmt.Errorf("--index must be 0 to %d", len(o.hosts)-1)
	}
	return nil
}

// place fills in the machines' addresses and their common start.
func (o *clusterOptions) place(ctx context.Context, config *run.Config) error {
	if len(o.hosts) == 0 {
		return nil
	}
	config.Machine = o.index
	if err := o.setEpoch(config); err != nil {
		return err
	}
	p, err := plan.New(config.Settings)
	if err != nil {
		return err
	}
	layout := simnet.Layout{Hosts: len(p.Peers), Machines: make([]netip.AddrPort, len(o.hosts))}
	for _, host := range o.hosts {
		first, err := resolve(ctx, host)
		if err != nil {
			return fmt.Errorf("--hosts: %w", err)
		}
		if int(first.Port())+layout.Ports()-1 > math.MaxUint16 {
			return fmt.Errorf("--hosts: %s has too few ports for its peers", host)
		}
		config.Hosts = append(config.Hosts, first)
	}
	return nil
}

func (o *clusterOptions) setEpoch(config *run.Config) error {
	if config.Paced == (o.epoch != "") {
		return errors.New("--hosts needs either --epoch, or --slow, with which the machines start when all are ready")
	}
	if config.Paced {
		return nil
	}
	if seconds, err := strconv.ParseInt(o.epoch, 10, 64); err == nil {
		config.Epoch = time.Unix(seconds, 0)
	} else if config.Epoch, err = time.Parse(time.RFC3339, o.epoch); err != nil {
		return fmt.Errorf("--epoch %q is neither Unix seconds nor an RFC 3339 time", o.epoch)
	}
	if time.Since(config.Epoch) > config.Settings.For+config.Settings.Settle+run.AuditWindow {
		return errors.New("--epoch is so far past that the run is over")
	}
	return nil
}

func resolve(ctx context.Context, host string) (netip.AddrPort, error) {
	name, port, err := net.SplitHostPort(host)
	if err != nil {
		name, port = host, firstPort
	}
	number, err := strconv.ParseUint(port, 10, 16)
	if err != nil || number == 0 {
		return netip.AddrPort{}, fmt.Errorf("%q has no valid port", host)
	}
	addrs, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", name)
	if err != nil {
		return netip.AddrPort{}, err
	}
	return netip.AddrPortFrom(addrs[0].Unmap(), uint16(number)), nil
}

// createHistory opens the file for a run's record. On several machines each
// start gets a file of its own, and every write is synced, so that the record
// outlives a loss of power. Simulated disks do not, so with them there is no second start.
func (o *clusterOptions) createHistory(out string, config *run.Config) (*os.File, error) {
	if len(o.hosts) == 0 {
		return os.Create(filepath.Join(out, "run"+historyExtension))
	}
	flags := os.O_WRONLY | os.O_CREATE | os.O_EXCL
	if !config.Settings.InMemory() {
		flags |= os.O_SYNC
	}
	for start := 1; ; start++ {
		name := fmt.Sprintf("%s-start%d%s", machinePrefix(config), start, historyExtension)
		file, err := os.OpenFile(filepath.Join(out, name), flags, 0o644)
		if errors.Is(err, fs.ErrExist) && config.Settings.InMemory() {
			return nil, errors.New("this machine has been in the run before, and its peers' simulated disks are gone: choose a new --epoch")
		}
		if errors.Is(err, fs.ErrExist) {
			continue
		}
		if err != nil {
			return nil, err
		}
		if folder, err := os.Open(out); err == nil {
			_ = folder.Sync() // not every system can sync a folder
			folder.Close()
		}
		return file, nil
	}
}
