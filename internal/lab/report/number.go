package report

import (
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check"
)

// Number is a figure that may be infinite, which JSON gets as the string "inf".
type Number float64

// MarshalJSON implements json.Marshaler.
func (n Number) MarshalJSON() ([]byte, error) {
	if !n.finite() {
		return []byte(`"inf"`), nil
	}
	return strconv.AppendFloat(nil, float64(n), 'g', 7, 64), nil
}

func (n Number) finite() bool { return !math.IsInf(float64(n), 0) && !math.IsNaN(float64(n)) }

var infinite = Number(math.Inf(1))

func inMillis(d time.Duration) Number {
	if d == check.Never {
		return infinite
	}
	return Number(d) / Number(time.Millisecond)
}

// ratio is zero when there is nothing to divide by.
func ratio[T int | int64 | Number](part, whole T) Number {
	if whole == 0 {
		return 0
	}
	return Number(part) / Number(whole)
}

// Unit is what a Number counts.
type Unit string

const (
	plain     Unit = ""
	share     Unit = "share" // from 0 to 1, shown as a percentage
	millis    Unit = "ms"
	seconds   Unit = "s"
	times     Unit = "times"
	kbits     Unit = "kbit/s"
	kilobytes Unit = "kB"
	megabytes Unit = "MB"
	mbPerDay  Unit = "MB a day"
	msPerSec  Unit = "ms a second"
)

func (u Unit) format(n Number) string {
	switch {
	case !n.finite():
		return "infinite"
	case u == share:
		return digits(n*100, 4) + "%"
	case u == plain:
		return digits(n, 3)
	}
	return digits(n, 3) + " " + string(u)
}

// digits rounds a fraction to so many significant digits, and never uses an exponent.
func digits(n Number, significant int) string {
	if n == 0 {
		return "0"
	}
	decimals := max(0, significant-1-int(math.Floor(math.Log10(math.Abs(float64(n))))))
	scale := math.Pow10(decimals)
	return strconv.FormatFloat(math.Round(float64(n)*scale)/scale, 'f', -1, 64)
}

// Spread describes a set of waits, in milliseconds.
type Spread struct {
	Name     string `json:"name"`
	Count    int    `json:"count"`
	Infinite int    `json:"infinite"`
	P50      Number `json:"p50_ms"`
	P95      Number `json:"p95_ms"`
	P99      Number `json:"p99_ms"`
	P999     Number `json:"p99_9_ms"`
	Max      Number `json:"max_ms"`

	sorted []time.Duration
}

func spreadOf(name string, waits []time.Duration) Spread {
	s := Spread{Name: name, Count: len(waits), sorted: slices.Sorted(slices.Values(waits))}
	finite, _ := slices.BinarySearch(s.sorted, check.Never)
	s.Infinite = s.Count - finite
	s.P50, s.P95, s.P99, s.P999, s.Max = s.at(500), s.at(950), s.at(990), s.at(999), s.at(1000)
	return s
}

// at gives the least wait that so many in a thousand do not exceed.
func (s Spread) at(thousandths int) Number {
	if s.Count == 0 {
		return 0
	}
	return inMillis(s.sorted[max(0, (s.Count*thousandths+999)/1000-1)])
}
