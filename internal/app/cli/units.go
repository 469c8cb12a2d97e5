package cli

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// quantity is a flag that takes a number with a unit, such as 2GB or 500kbit.
type quantity struct {
	value   int64
	units   map[string]float64 // by lower-case suffix
	example string
}

func sizeFlag() *quantity {
	return &quantity{example: "500MB or 2GiB", units: map[string]float64{
		"": 1, "b": 1, "kb": 1e3, "mb": 1e6, "gb": 1e9, "tb": 1e12,
		"kib": 1 << 10, "mib": 1 << 20, "gib": 1 << 30, "tib": 1 << 40,
	}}
}

func bitRateFlag() *quantity {
	return &quantity{example: "500kbit or 2Mbit", units: map[string]float64{
		"": 1, "bit": 1, "kbit": 1e3, "mbit": 1e6, "gbit": 1e9,
		"bit/s": 1, "kbit/s": 1e3, "mbit/s": 1e6, "gbit/s": 1e9,
	}}
}

// Set implements pflag.Value.
func (q *quantity) Set(s string) error {
	s = strings.ToLower(s)
	unit := strings.TrimLeft(s, "0123456789.")
	number, err := strconv.ParseFloat(strings.TrimSuffix(s, unit), 64)
	value := number * q.units[strings.TrimSpace(unit)]
	if err != nil || value < 1 || value >= math.MaxInt {
		return errors.New("give an amount such as " + q.example)
	}
	q.value = int64(value)
	return nil
}

// String implements pflag.Value.
func (q *quantity) String() string { return strconv.FormatInt(q.value, 10) }

// Type implements pflag.Value.
func (q *quantity) Type() string { return "amount" }

func formatBytes[N int64 | uint64](n N) string {
	if n < 1000 {
		return fmt.Sprintf("%d B", n)
	}
	value, prefixes := float64(n)/1000, "kMGTPE"
	for value >= 999.95 {
		value, prefixes = value/1000, prefixes[1:]
	}
	return fmt.Sprintf("%.1f %cB", value, prefixes[0])
}
