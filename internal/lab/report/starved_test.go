package report

import (
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

func TestAStarvedRunIsInvalid(t *testing.T) {
	for gauge, starved := range map[history.Gauge]bool{
		{At: time.Second, Name: history.PacketLateness, Value: 1}:     false,
		{At: -time.Second, Name: history.PacketLateness, Value: 500}:  false,
		{At: time.Second, Name: history.PacketLateness, Value: 10}:    true,
		{At: time.Second, Name: history.VeryLatePackets, Value: 0.05}: true,
	} {
		record := goodRun()
		record.Add(gauge)
		if r := New(record); r.Passed(false) == starved || strings.Contains(r.Summary(), "INVALID") != starved {
			t.Errorf("%+v: %s", gauge, r.Summary())
		}
	}
}
