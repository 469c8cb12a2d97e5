package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The types here are flag.Values, one for each kind of setting.

type count struct{ n *int }

func (c count) String() string { return strconv.Itoa(*c.n) }

func (c count) Set(s string) error {
	n, err := strconv.ParseUint(s, 10, 31)
	if err != nil {
		return errors.New("it must be a whole number, 0 or more")
	}
	*c.n = int(n)
	return nil
}

type span struct{ d *time.Duration }

func (v span) String() string { return v.d.String() }

func (v span) Set(s string) error {
	d, err := time.ParseDuration(s)
	if err != nil || d < 0 {
		return errors.New("it must be a duration, such as 90s or 5m")
	}
	*v.d = d
	return nil
}

type share struct {
	p    *float64
	most float64
}

func (v share) String() string { return strconv.FormatFloat(*v.p*100, 'g', 10, 64) + "%" }

func (v share) Set(s string) error {
	number, marked := strings.CutSuffix(s, "%")
	percent, err := strconv.ParseFloat(number, 64)
	if inRange := percent >= 0 && percent <= v.most*100; err != nil || !inRange || !marked && percent != 0 {
		return fmt.Errorf("it must be a percentage from 0%% to %g%%", v.most*100)
	}
	*v.p = percent / 100
	return nil
}

type toggle struct{ on *bool }

func (v toggle) String() string {
	if *v.on {
		return "on"
	}
	return "off"
}

func (v toggle) Set(s string) error {
	if s != "on" && s != "off" {
		return errors.New("it must be on or off")
	}
	*v.on = s == "on"
	return nil
}

type choice struct {
	chosen *string
	among  []string
}

func (v choice) String() string { return *v.chosen }

func (v choice) Set(s string) error {
	if !slices.Contains(v.among, s) {
		return fmt.Errorf("it must be one of %s", strings.Join(v.among, ", "))
	}
	*v.chosen = s
	return nil
}

type list struct{ items *[]string }

func (v list) String() string {
	if len(*v.items) == 0 {
		return "none"
	}
	return strings.Join(*v.items, ",")
}

func (v list) Set(s string) error {
	*v.items = nil
	if s != "none" {
		*v.items = strings.FieldsFunc(s, func(r rune) bool { return r == ',' || r == ' ' })
	}
	return nil
}
