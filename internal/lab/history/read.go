package history

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
)

// maxMachines bounds what a damaged header can make Read list as lost.
const maxMachines = 1 << 16

// Load reads and merges the history files of a run's machines.
func Load(paths ...string) (*Record, error) {
	m := newMerger()
	for _, path := range paths {
		f, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(m.read(f), f.Close()); err != nil {
			return nil, fmt.Errorf("history %s: %w", path, err)
		}
	}
	return m.finish()
}

// Read merges the histories of a run's machines. One that was cut short by a
// crash is read as far as it goes, and its machine is listed in Record.Lost,
// even if it then started again and wrote another.
func Read(histories ...io.Reader) (*Record, error) {
	m := newMerger()
	for i, r := range histories {
		if err := m.read(r); err != nil {
			return nil, fmt.Errorf("history %d: %w", i, err)
		}
	}
	return m.finish()
}

type merger struct {
	record Record
	// By machine: how many files it left, and whether one of them reached its end.
	files map[int]int
	whole map[int]bool
}

func newMerger() *merger { return &merger{files: map[int]int{}, whole: map[int]bool{}} }

func (m *merger) read(r io.Reader) error {
	in := gob.NewDecoder(r)
	var head frame
	if err := in.Decode(&head); err != nil || head.Format != format || head.Run == nil {
		return fmt.Errorf("not a file of the format %q", format)
	}
	if err := m.admit(*head.Run); err != nil {
		return err
	}
	var known frame
	for {
		var f frame
		if err := in.Decode(&f); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("damaged: %w", err)
		}
		known.Posts = append(known.Posts, f.Posts...)
		known.Profiles = append(known.Profiles, f.Profiles...)
		known.PeerIDs = append(known.PeerIDs, f.PeerIDs...)
		ok := true
		f.Entries.walk(
			func(l *[]*Post) { ok = ok && restore(l, known.Posts, &f.Refs) },
			func(l *[]*Profile) { ok = ok && restore(l, known.Profiles, &f.Refs) },
			func(l *[]string) { ok = ok && restore(l, known.PeerIDs, &f.Refs) },
		)
		if !ok {
			return errBadRef
		}
		m.record.Merge(&f.Entries)
		if f.End {
			if m.whole[head.Run.Machine] {
				return fmt.Errorf("machine %d was given twice", head.Run.Machine)
			}
			m.whole[head.Run.Machine] = true
			return nil
		}
	}
}

func (m *merger) admit(run Run) error {
	if run.Machines > maxMachines {
		return fmt.Errorf("damaged: %d machines", run.Machines)
	}
	if len(m.files) == 0 {
		m.record.Run = run
	}
	if !run.Same(&m.record.Run) {
		return errors.New("it is of another run: the scenario, seed, start or --slow differs")
	}
	m.files[run.Machine]++
	return nil
}

func (m *merger) finish() (*Record, error) {
	if len(m.files) == 0 {
		return nil, errors.New("no history to read")
	}
	for machine := range max(m.record.Run.Machines, 1) {
		if !m.whole[machine] || m.files[machine] > 1 {
			m.record.Lost = append(m.record.Lost, machine)
		}
	}
	return &m.record, nil
}

// Merge adds the entries of another part of the same run.
func (r *Record) Merge(o *Record) {
	r.Lost = appendNew(r.Lost, o.Lost)
	r.Members = append(r.Members, o.Members...)
	r.Faults = append(r.Faults, o.Faults...)
	r.Events = appendNew(r.Events, o.Events)
	r.Phases = appendNew(r.Phases, o.Phases)
	if o.Past.Authors > 0 { // every machine records the same
		r.Past = o.Past
	}
	r.Publishes = append(r.Publishes, o.Publishes...)
	r.Polls = append(r.Polls, o.Polls...)
	r.Deletes = append(r.Deletes, o.Deletes...)
	r.Edits = append(r.Edits, o.Edits...)
	r.Follows = append(r.Follows, o.Follows...)
	r.Listings = append(r.Listings, o.Listings...)
	r.Updates = append(r.Updates, o.Updates...)
	r.Searches = append(r.Searches, o.Searches...)
	r.Lookups = append(r.Lookups, o.Lookups...)
	r.Uploads = append(r.Uploads, o.Uploads...)
	r.Stores = append(r.Stores, o.Stores...)
	r.Tables = append(r.Tables, o.Tables...)
	r.Copies = append(r.Copies, o.Copies...)
	r.Losses = append(r.Losses, o.Losses...)
	r.Processes = append(r.Processes, o.Processes...)
	r.Strains = append(r.Strains, o.Strains...)
	if len(o.Ring) > 0 {
		r.Ring = o.Ring
	}
	r.Duties = append(r.Duties, o.Duties...)
	r.Excuses = append(r.Excuses, o.Excuses...)
	r.Levels = append(r.Levels, o.Levels...)
	r.Costs = append(r.Costs, o.Costs...)
	r.Gauges = append(r.Gauges, o.Gauges...)
	r.Handovers = append(r.Handovers, o.Handovers...)
}

// appendNew is for what every machine records alike.
func appendNew[T comparable](list, more []T) []T {
	for _, v := range more {
		if !slices.Contains(list, v) {
			list = append(list, v)
		}
	}
	return list
}
