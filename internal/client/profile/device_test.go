package profile

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/lab/long"
)

// device drives a Device as the outbox does. Each of its steps is one that others can come between.
type device struct {
	Device
	isApp bool
	// signed has what each edit is expected to give, or has gone out as.
	signed map[uint64]posting.Fields
}

// story is some devices, the network's version, and what their user knows.
type story struct {
	*testing.T
	rng     *rand.Rand
	devices []*device
	network posting.Fields
	// asked has the step at which each value was asked for or confirmed. No two changes have the same value.
	step  int
	asked map[string]int
	owner map[string]*device
	// saw has the profile that its device knew at that step.
	saw map[string]posting.Fields
	// cancelled and made are the values that the user has given up, and those that the network has shown.
	cancelled, made map[string]bool
	// replaceable are the values that a later change of their field may have replaced.
	replaceable map[string]bool
}

func (s *story) change(d *device) {
	value := func(field int) *string {
		if s.rng.IntN(3) > 0 {
			return nil
		}
		return new(fmt.Sprintf("f%dv%d", field, s.step))
	}
	change := api.ProfileChange{Username: value(0), DisplayName: value(1), Bio: value(2)}
	if s.rng.IntN(8) == 0 {
		change = api.ProfileChange{Remove: true}
	}
	// The clock is unknown, or any at all.
	e, fields, err := d.Accept(change, s.rng.Uint64N(2)*s.rng.Uint64N(1000))
	if err != nil || e.IsEmpty() {
		return
	}
	if d.isApp {
		e = d.AcceptSigned(fields)
	}
	for i, setting := range e.Settings {
		if setting.By == e.ID {
			s.asked[string(setting.Value)], s.owner[string(setting.Value)] = s.step, d
			s.saw[string(setting.Value)] = d.Public
			s.allowReplacing(d, i, e)
		}
	}
	d.Edits, d.signed[e.ID] = append(d.Edits, Pending{Edit: e}), fields
}

// allowReplacing notes that the user has set a field on a device, over the values that it has pending.
func (s *story) allowReplacing(d *device, field int, e Edit) {
	for _, earlier := range d.Edits {
		for i, setting := range earlier.Settings {
			if i == field || e.Removes() {
				s.replaceable[string(setting.Value)] = true
			}
		}
	}
}

// advance takes one step of an edit, and reports whether that has ended.
func (s *story) advance(d *device, e *Pending) (ended bool) {
	if e.Sent {
		s.arrive(d.signed[e.ID])
		d.Public = d.Public.Merge(s.network)
		e.Edit = d.Sent.Left(e.Edit).Lost(s.network)
		e.Sent, e.Held = false, true
		return e.IsEmpty()
	}
	d.Public = d.Public.Merge(s.network)
	plan, ok := d.Plan(e.Edit, 0)
	if d.isApp {
		plan, ok = d.PlanSigned(e.Edit, d.signed[e.ID])
	}
	if e.Held = !ok; !ok || plan.Edit.IsEmpty() {
		return ok
	}
	s.expectNoLaterValueReplaced(d, plan)
	d.Sent, d.Public = d.Sent.After(plan.Edit, plan.Fields), d.Public.Merge(plan.Fields)
	e.Edit, e.Sent, d.signed[e.ID] = plan.Edit, true, plan.Fields
	return false
}

func (s *story) expectNoLaterValueReplaced(d *device, plan Plan) {
	shown := d.Public.Shown()
	for i, setting := range plan.Edit.Settings {
		old, own := shown[i].Value, string(setting.Value)
		isUnknown := s.owner[old] != d && s.saw[own][i].Value != old
		if setting.By != 0 && old != "" && own != "" && s.asked[old] > s.asked[own] && isUnknown {
			s.Errorf("%s replaces the later %s unasked", own, old)
		}
		if setting.By != 0 && !d.isApp && plan.Fields.Merge(s.network)[i].Counter != plan.Fields[i].Counter {
			s.Errorf("%s goes out below the network's %s", own, old)
		}
	}
}

func (s *story) arrive(fields posting.Fields) {
	before := s.network
	s.network = s.network.Merge(fields)
	for i, field := range s.network.Shown() {
		if s.made[field.Value] = true; s.cancelled[field.Value] && before.Shown()[i].Value != field.Value {
			s.Errorf("%s shows after it was cancelled", field.Value)
		}
	}
}

// answer confirms or cancels an unsent edit, and reports whether that has ended.
func (s *story) answer(d *device, e *Pending, confirms bool) (ended bool) {
	if e.Sent || !confirms && d.IsCarried(e.Edit) {
		return false
	}
	for _, setting := range d.Sent.Left(e.Edit).Settings {
		if value := string(setting.Value); confirms {
			s.asked[value], s.saw[value] = s.step, d.Public
		} else if s.replaceable[value] = true; value != "" && setting.By == e.ID && d.Sent.hasNever(e.ID) {
			s.cancelled[value] = !s.made[value]
		}
	}
	e.Seen, e.Held = MarksOf(d.Public), false
	return !confirms
}

func (s Sent) hasNever(id uint64) bool {
	return !slices.ContainsFunc(s[:], func(f sentField) bool { return f.With >= id })
}

func (s *story) act(settles bool) {
	s.step++
	d, what := s.devices[s.rng.IntN(len(s.devices))], s.rng.IntN(10)
	switch {
	case what < 3 && !settles:
		s.change(d)
	case what == 3:
		d.Public = d.Public.Merge(s.network)
	case len(d.Edits) > 0:
		i, ended := s.rng.IntN(len(d.Edits)), false
		if e := &d.Edits[i]; e.Held || what == 4 && !settles {
			ended = s.answer(d, e, e.Held && s.rng.IntN(2) == 0)
		} else {
			ended = s.advance(d, e)
		}
		if ended {
			d.Edits = slices.Delete(d.Edits, i, i+1)
		}
	}
}

func TestEachEditIsMadeOrCancelledOrReplacedByItsOwnDevice(t *testing.T) {
	long.Test(t)
	for seed := range uint64(5000) {
		s := &story{
			T: t, rng: rand.New(rand.NewPCG(seed, 1)), asked: map[string]int{}, owner: map[string]*device{},
			saw:       map[string]posting.Fields{},
			cancelled: map[string]bool{}, made: map[string]bool{}, replaceable: map[string]bool{},
		}
		for _, isApp := range []bool{false, false, true} {
			s.devices = append(s.devices, &device{isApp: isApp, signed: map[uint64]posting.Fields{}})
		}
		for range 80 {
			s.act(false)
		}
		for slices.ContainsFunc(s.devices, func(d *device) bool { return len(d.Edits) > 0 }) && s.step < 10_000 {
			s.act(true)
		}
		for value := range s.asked {
			if value != "" && !s.made[value] && !s.replaceable[value] {
				t.Errorf("%s was dropped", value)
			}
		}
		if s.step >= 10_000 || t.Failed() {
			t.Fatalf("seed %d, after %d steps", seed, s.step)
		}
	}
}
