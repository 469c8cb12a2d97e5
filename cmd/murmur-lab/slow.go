package main

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/murmur-search/murmur/internal/lab/run"
	"github.com/murmur-search/murmur/internal/lab/scenario"
	"github.com/murmur-search/murmur/internal/lab/slowclock"
)

const maxSlow = 100

// setPace reads --slow and --lag.
func setPace(flag string, lag time.Duration, config *run.Config) error {
	factor, err := strconv.ParseFloat(flag, 64)
	if flag == "auto" {
		factor = 1
	} else if err != nil || !(factor >= 1 && factor <= maxSlow) {
		return fmt.Errorf("--slow takes auto or a factor from 1 to %d", maxSlow)
	}
	config.Slow, config.Paced = factor, flag == "auto" || factor > 1
	config.Lag = lag
	switch {
	case lag <= 0:
		return errors.New("--lag must be more than 0")
	case config.Paced && config.Settings.Mode != scenario.Packed:
		return errors.New("--slow needs the packed mode")
	case config.Paced && !slowclock.Available:
		return errors.New("to slow the clock, build the lab with scripts/build-lab")
	}
	return nil
}
