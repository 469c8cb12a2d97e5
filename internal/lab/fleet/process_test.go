package fleet

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/scenario"
)

func TestAProcessHasTheBudgetOfARealNetwork(t *testing.T) {
	for upload, want := range map[int]string{0: "--max-upload 800kbit", 5000: "--max-upload 5000kbit"} {
		s := scenario.Defaults()
		s.Mode, s.Peers, s.Upload = scenario.Process, 8, upload
		p, err := plan.New(s)
		if err != nil {
			t.Fatal(err)
		}
		fleet, err := New(Config{Plan: p, Dir: t.TempDir()})
		if err != nil {
			t.Fatal(err)
		}
		d := process{peer: fleet.Peers[0]}
		if got := strings.Join(d.arguments(netip.MustParseAddrPort("127.0.0.1:7000"), nil), " "); !strings.Contains(got, want) {
			t.Errorf("upload = %d runs murmur %s", upload, got)
		}
		if err := fleet.Close(); err != nil {
			t.Error(err)
		}
	}
}
