package main

import (
	"errors"
	"fmt"
	"runtime"
	"strconv"
	"time"

	"github.com/murmur-search/murmur/internal/lab/run"
	"github.com/murmur-search/murmur/internal/lab/scenario"
	"github.com/murmur-search/murmur/internal/lab/slowclock"
)

const maxSlow = 1000

// slowFactor reads --slow for a run on so many machines like this one.
func slowFactor(flag string, s *scenario.Settings, machines int) (float64, error) {
	factor, err := strconv.ParseFloat(flag, 64)
	switch {
	case flag == "auto":
		factor = run.SlowFactor(s, max(1, machines)*runtime.GOMAXPROCS(0))
	case err != nil || !(factor >= 1 && factor <= maxSlow):
		return 0, fmt.Errorf("--slow takes auto or a factor from 1 to %d", maxSlow)
	case factor == 1:
		return 1, nil
	}
	if s.Mode != scenario.Packed {
		return 0, errors.New("--slow needs the packed mode")
	}
	if factor > 1 && !slowclock.Available {
		return 0, fmt.Errorf("to slow the clock %g times, build the lab with scripts/build-lab", factor)
	}
	return factor, nil
}

// realSpan is when the peers of a run on several machines start and stop, in real time.
func realSpan(config *run.Config) (start, end time.Time) {
	before, after := run.Timetable(&config.Settings, config.Slow)
	return config.Epoch.Add(-slowclock.Length(before)), config.Epoch.Add(slowclock.Length(after))
}

func describeSlowing(config *run.Config) string {
	line := fmt.Sprintf("slowed %g times, so the traffic takes %v", config.Slow, time.Duration(float64(config.Settings.For)*config.Slow))
	if len(config.Hosts) > 0 {
		start, end := realSpan(config)
		line += fmt.Sprintf("; loading must be done by %s, and the run ends at %s", start.Format(time.TimeOnly), end.Format(time.TimeOnly))
	}
	return line
}
