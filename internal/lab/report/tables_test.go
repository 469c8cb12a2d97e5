package report

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

func TestTablesAreComparedWithTheTrueRing(t *testing.T) {
	whole := history.Table{Place: 10, From: 5, To: 5, Listed: 4, Sum: 100}
	pastZero := history.Table{Place: 40, From: 30, To: 10, Listed: 2, Sum: 50}
	inner := history.Table{Place: 20, From: 10, To: 30, Listed: 2, Sum: 50}
	lacking := history.Table{Place: 20, From: 10, To: 30, Listed: 1, Sum: 20}
	stranger := history.Table{Place: 30, From: 20, To: 40, Listed: 2, Sum: 65}
	record := &history.Record{}
	record.Add(
		history.Tables{At: -15 * time.Second, Members: []history.Table{whole}},
		history.Tables{At: -10 * time.Second, Members: []history.Table{whole, pastZero, lacking, stranger}},
		history.Tables{At: -5 * time.Second, Members: []history.Table{whole, pastZero, inner, stranger}},
		history.Tables{Members: []history.Table{whole, pastZero}},
		history.Tables{Members: []history.Table{inner, stranger}},
	)
	want := Tables{Members: 4, Exact: 3, Listed: 2.5, Due: 2.5, JoinedAfter: 5 * time.Second, ExactAfter: 10 * time.Second}
	if got := measureTables(record); *got != want {
		t.Errorf("got %v, want %v", got, &want)
	}
}
