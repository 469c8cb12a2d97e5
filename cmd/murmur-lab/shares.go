package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/exchange"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/pace"
	"github.com/murmur-search/murmur/internal/lab/run"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

const (
	summaryExtension = ".summary"
	// lostAfter is how long a machine may be out of reach before the others go on without it.
	lostAfter = time.Minute
	// timingFor is how long the machines are timed.
	timingFor = 3 * time.Second
)

// What the machines offer each other, in this order.
const (
	auditedOffer = "audited"
	writesOffer  = "writes"
	summaryOffer = "summary"
	mergedOffer  = "merged" // only by machine 0
)

// share is one machine's part in checking a run on several. Each checks its own answers against
// the writes of all, and machine 0 merges the summaries.
type share struct {
	*exchange.Exchange
	prefix string // of its files
}

// openShare also has the run keep its peers up until every machine has done its audit.
func openShare(ctx context.Context, config *run.Config) (*share, error) {
	common := config.Settings
	common.Posts = "" // a path on this machine
	name := sha256.Sum256(fmt.Append(nil, common.File(), config.Epoch.Unix(), len(config.Hosts)))
	x, err := exchange.Open(exchange.Config{
		Run: hex.EncodeToString(name[:8]), Hosts: config.Hosts, Machine: config.Machine, Patience: lostAfter,
	})
	if err != nil {
		return nil, err
	}
	config.Audited = func(ctx context.Context) {
		_ = x.Offer(auditedOffer, true) // a bool can be encoded
		exchange.Gather[bool](ctx, x, auditedOffer)
	}
	if config.Paced {
		if err := meet(ctx, x, config); err != nil {
			return nil, errors.Join(err, x.Close())
		}
	}
	return &share{x, machinePrefix(config)}, nil
}

// meet has paced machines time themselves, and agree on who takes which peers and on the date of the past.
func meet(ctx context.Context, x *exchange.Exchange, config *run.Config) (err error) {
	type terms struct {
		Speeds []float64
		Now    time.Time
	}
	if config.Council, err = x.Convene(ctx); err != nil {
		return err
	}
	agreed, err := exchange.Decide(config.Council, pace.Speed(timingFor), lostAfter, func(speeds []float64) terms {
		return terms{speeds, time.Now().Round(0)}
	})
	if err != nil || len(agreed.Speeds) < len(x.Hosts) {
		return cmp.Or(err, errors.New("a machine was lost before the run began"))
	}
	config.Deal, config.Epoch = simnet.DealBySpeed(agreed.Speeds), agreed.Now
	return nil
}

// finish does this machine's part once its peers have stopped. Machine 0 then gives the verdict on the run.
func (s *share) finish(ctx context.Context, o *verdictOptions, stdout, progress io.Writer) error {
	// A run that was interrupted is checked as far as it went.
	summaries, err := s.check(context.WithoutCancel(ctx), o.out, progress)
	switch {
	case err != nil:
		return err
	case s.Machine == 0:
		return o.judgeSummaries(stdout, summaries)
	}
	_, err = fmt.Fprintf(stdout, "machine %d of %d has checked its answers; machine 0 has the report\n", s.Machine, len(s.Hosts))
	return err
}

// check returns the summaries of all machines on machine 0, and none on the others.
func (s *share) check(ctx context.Context, out string, progress io.Writer) ([]*check.Summary, error) {
	paths, err := findFiles([]string{out}, historyExtension)
	if err != nil {
		return nil, err
	}
	record, err := history.Load(slices.DeleteFunc(paths, func(path string) bool { return !strings.HasPrefix(filepath.Base(path), s.prefix+"-") })...)
	if err != nil {
		return nil, err
	}
	record.Lost = slices.DeleteFunc(record.Lost, func(machine int) bool { return machine != s.Machine })
	if err := errors.Join(s.Offer(auditedOffer, true), s.Offer(writesOffer, record.Writes())); err != nil {
		return nil, err
	}
	fmt.Fprintln(progress, "fetching the other machines' writes")
	for machine, writes := range exchange.Gather[history.Record](ctx, s.Exchange, writesOffer) {
		if writes != nil {
			record.Others = append(record.Others, *writes)
		} else if machine != s.Machine {
			record.Lost = append(record.Lost, machine)
		}
	}
	fmt.Fprintln(progress, "checking this machine's answers")
	summary := check.Summarize(record)
	if err := writeSummary(filepath.Join(out, s.prefix+summaryExtension), summary); err != nil {
		return nil, err
	}
	if s.Machine != 0 {
		err := s.Offer(summaryOffer, summary)
		if err == nil && exchange.Fetch[bool](ctx, s.Exchange, 0, mergedOffer) == nil {
			err = errors.New("machine 0 is lost: bring the machines' summaries together, and run `murmur-lab merge` on them")
		}
		return nil, err
	}
	fmt.Fprintln(progress, "fetching the other machines' summaries")
	summaries := exchange.Gather[check.Summary](ctx, s.Exchange, summaryOffer)
	summaries[0] = summary
	return slices.DeleteFunc(summaries, func(s *check.Summary) bool { return s == nil }), s.OfferLast(mergedOffer, true)
}

func machinePrefix(config *run.Config) string {
	return fmt.Sprintf("%d-machine%d", config.Epoch.Unix(), config.Machine)
}

func writeSummary(path string, summary *check.Summary) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(summary), file.Close())
}

func loadSummaries(paths []string) ([]*check.Summary, error) {
	summaries := make([]*check.Summary, len(paths))
	for i, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(gob.NewDecoder(file).Decode(&summaries[i]), file.Close()); err != nil {
			return nil, fmt.Errorf("summary %s: %w", path, err)
		}
	}
	return summaries, nil
}
