package cli

import "testing"

func TestQuantities(t *testing.T) {
	for _, test := range []struct {
		flag *quantity
		text string
		want int64 // 0 if refused
	}{
		{sizeFlag(), "1500", 1500}, {sizeFlag(), "1.5GB", 1_500_000_000}, {sizeFlag(), "2 MiB", 2 << 20},
		{sizeFlag(), "", 0}, {sizeFlag(), "0", 0}, {sizeFlag(), "-1MB", 0}, {sizeFlag(), "1Mbit", 0}, {sizeFlag(), "99999999999TB", 0},
		{bitRateFlag(), "500kbit", 500_000}, {bitRateFlag(), "2Mbit/s", 2_000_000}, {bitRateFlag(), "2MB", 0},
	} {
		if err := test.flag.Set(test.text); test.flag.value != test.want || (err != nil) != (test.want == 0) {
			t.Errorf("%q: %d, %v; want %d", test.text, test.flag.value, err, test.want)
		}
	}
}

func TestFormatBytes(t *testing.T) {
	for n, want := range map[uint64]string{0: "0 B", 999: "999 B", 1500: "1.5 kB", 999_999: "1.0 MB", 1<<64 - 1: "18.4 EB"} {
		if got := formatBytes(n); got != want {
			t.Errorf("%d: %q, want %q", n, got, want)
		}
	}
}
