package archive

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A DateOrder says which of the first two numbers of 01/02/2024 is the day.
type DateOrder int

// The orders of a date. With UnknownOrder such a date is an error.
const (
	UnknownOrder DateOrder = iota
	DayFirst
	MonthFirst
)

// timeLayouts are the spellings that mean the same everywhere. Go reads a fraction
// after the seconds without being told.
var timeLayouts = func() []string {
	layouts := []string{time.RFC3339, time.RubyDate, time.RFC1123Z}
	for _, date := range []string{"2006-1-2", "2006/1/2", "2 Jan 2006", "2 January 2006", "Jan 2, 2006", "January 2, 2006"} {
		layouts = append(layouts, date)
		for _, clock := range []string{" 15:04:05", " 15:04", "T15:04:05", "T15:04", " 3:04:05 PM", " 3:04 PM"} {
			for _, offset := range []string{"", "Z07:00", "Z0700", "Z07", " Z07:00", " Z0700"} {
				layouts = append(layouts, date+clock+offset)
			}
		}
	}
	for _, clock := range []string{"", "1504", "150405", "T1504", "T150405", "T150405Z0700", " 1504", " 150405", " 15:04", " 15:04:05"} {
		layouts = append(layouts, "20060102"+clock)
	}
	return layouts
}()

// firstUnixTime is 1990. A smaller number is more likely a date without its separators, such as 202401310930.
const firstUnixTime = 631152000

var (
	yearLast = regexp.MustCompile(`^(\d\d?)([./-])(\d\d?)[./-](\d{4}),?(.*)$`)
	// Fewer digits would be a year, a compact date or a spreadsheet's day number.
	unixTime = regexp.MustCompile(`^(\d{9,10})(?:\.(\d{1,9})|(\d{3}))?$`)
	// Other abbreviations are ambiguous, and Go would silently read them as UTC.
	namedUTC = strings.NewReplacer(" +0000 UTC", " +0000", " UTC", " +0000", " GMT", " +0000")
)

// parseTime reads a time at which a post can have been made elsewhere.
func parseTime(value string, zone *time.Location, order DateOrder) (time.Time, error) {
	t, err := readTime(value, zone, order)
	switch {
	case err != nil:
	case t.After(time.Now()):
		err = fmt.Errorf("the time %q lies in the future", value)
	case t.Unix() <= 0:
		err = errTooEarly(value)
	}
	return t, err
}

func errTooEarly(value string) error {
	return fmt.Errorf("the time %q is too early: posts date from 1970 on", value)
}

func readTime(value string, zone *time.Location, order DateOrder) (time.Time, error) {
	if parts := unixTime.FindStringSubmatch(value); parts != nil {
		seconds, _ := strconv.ParseInt(parts[1], 10, 64) // the pattern admits only numbers
		nanoseconds, _ := strconv.ParseInt((parts[2] + parts[3] + "000000000")[:9], 10, 64)
		if seconds >= firstUnixTime {
			return time.Unix(seconds, nanoseconds).In(zone), nil
		}
	}
	plain := namedUTC.Replace(strings.ToUpper(strings.Join(strings.Fields(value), " ")))
	if parts := yearLast.FindStringSubmatch(plain); parts != nil {
		day, month := parts[1], parts[3]
		switch {
		case order == MonthFirst:
			day, month = month, day
		case order == UnknownOrder && parts[2] != ".": // dots always put the day first
			return time.Time{}, fmt.Errorf("cannot tell the day from the month in dates like %.40q: add --day-first or --month-first", value)
		}
		plain = parts[4] + "-" + month + "-" + day + parts[5]
	}
	for _, layout := range timeLayouts {
		if t, err := time.ParseInLocation(layout, plain, zone); err == nil {
			return t, nil
		}
	}
	return time.Time{}, fmt.Errorf("%.40q is not a time: write it like 2024-01-31T09:30:00Z or 2024-01-31", value)
}

// A Dating says whether a record's time is more than a day.
type Dating int

// The kinds of time that a record can have.
const (
	Timed Dating = iota
	// Midnight may be a time, or how a program has written a day.
	Midnight
	DayAlone
)

func isMidnight(t time.Time) bool { return t.Format(time.TimeOnly) == "00:00:00" }

// datingOf judges a draft's time. It returns a zone in which that can be written, and will be judged alike.
func (r *reader) datingOf(d draft, at time.Time) (Dating, *time.Location) {
	if _, offset := at.Zone(); offset == 0 && !isMidnight(at) {
		at = at.In(r.Zone)
	}
	switch {
	case !isMidnight(at):
	case !hasClock(d.time):
		return DayAlone, at.Location()
	case d.anyonesTime:
		return Midnight, at.Location()
	}
	if isMidnight(at.UTC()) {
		return Timed, time.FixedZone("", int(time.Hour.Seconds()))
	}
	return Timed, time.UTC
}

// parseZone reads a zone's name or its offset. Abbreviations are ambiguous.
func parseZone(name string) (*time.Location, error) {
	offset := strings.TrimPrefix(strings.TrimPrefix(strings.ToUpper(name), "UTC"), "GMT")
	for _, layout := range []string{"", "Z07:00", "Z0700", "Z07"} {
		if t, err := time.Parse(layout, offset); err == nil {
			_, seconds := t.Zone()
			return time.FixedZone(name, seconds), nil
		}
	}
	if zone, err := time.LoadLocation(name); err == nil && strings.Contains(name, "/") {
		return zone, nil
	}
	return nil, fmt.Errorf("%.40q is not a zone: write it like Europe/Berlin or +01:00, or give --zone and name the field in --ignore-field", name)
}

// dependsOnZone reports whether value is a time that names no offset.
func dependsOnZone(value string, order DateOrder) bool {
	west, _ := parseTime(value, time.UTC, order) // what is no time depends on nothing
	east, _ := parseTime(value, time.FixedZone("", 1), order)
	return !west.Equal(east)
}

// isTime reports whether value is a time in either order of day and month.
func isTime(value string) bool {
	return strings.ContainsAny(value, "0123456789") && slices.ContainsFunc([]DateOrder{DayFirst, MonthFirst}, func(order DateOrder) bool {
		_, err := parseTime(value, time.UTC, order)
		return err == nil
	})
}
