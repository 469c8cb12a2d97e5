package reach

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

var (
	addrs = map[string]netip.AddrPort{
		"home": netip.MustParseAddrPort("10.0.0.1:7707"), "away": netip.MustParseAddrPort("10.0.0.2:7707"),
		"away:nat": netip.MustParseAddrPort("10.0.0.2:4000"), "local": netip.MustParseAddrPort("127.0.0.1:7707"), "seen": {},
	}
	outcomes = map[string]Outcome{"void": Void, "silent": Silent, "blocked": Blocked, "alone": Alone, "familiar": Familiar, "passed": Passed}
)

func nameOf(addr netip.AddrPort) string {
	for name, a := range addrs {
		if a == addr {
			return name
		}
	}
	return addr.String()
}

// play runs a transcript. A line is an event, or a round: "plan | findings | verdict and pause".
func play(t *testing.T, j Judge, members int, transcript string) {
	t.Helper()
	var now time.Duration
	for line := range strings.Lines(strings.TrimSpace(transcript)) {
		switch words := strings.Fields(line); words[0] {
		case "advertise":
			j.Advertise(addrs[words[1]], now)
			continue
		case "peer": // peer N sees ADDR, and then "quiet" or "due"
			if due := j.Observe(peerid.ID{words[1][0]}, addrs[words[3]], false, now); due != (words[4] == "due") || due && j.Due() > now {
				t.Fatalf("%s: due %v", line, due)
			}
			continue
		}
		now = max(now, j.Due())
		plan, parts := j.Plan(now, members), strings.Split(line, "|")
		var got []string
		for _, addr := range plan.Addrs {
			got = append(got, nameOf(addr))
		}
		if plan.Disguise {
			got = append(got, "disguised")
		}
		if plan.Routine {
			got = append(got, "routine")
		}
		var findings []Finding
		for _, finding := range strings.Fields(parts[1]) {
			name, outcome, _ := strings.Cut(finding, "=")
			findings = append(findings, Finding{Addr: addrs[name], Outcome: outcomes[outcome], Disguised: plan.Disguise})
		}
		j.Conclude(now, findings)
		verdict := j.Verdict().String()
		if j.Verdict().Stores() {
			verdict += " " + nameOf(j.Addr())
		}
		if got := fmt.Sprint(strings.Join(got, " "), " |", parts[1], "| ", verdict, " ", j.Due()-now); !slices.Equal(strings.Fields(got), strings.Fields(line)) {
			t.Fatalf("\n got %s\nwant %s", got, strings.TrimSpace(line))
		}
	}
}

func TestTranscripts(t *testing.T) {
	home, assumed := addrs["home"], Judge{verdict: Assumed, addr: addrs["home"]}
	for _, c := range []struct {
		name       string
		judge      Judge
		members    int
		transcript string
	}{
		{"a pass is tested again, and takes three failures to undo", Judge{}, 100, `
			seen         | home=passed  | reachable home 10m0s
			home routine | home=blocked | reachable home 1s
			home         | home=passed  | reachable home 10m0s
			home routine | home=blocked | reachable home 1s
			home         | home=void    | reachable home 2s
			home         | home=blocked | reachable home 1s
			home         | home=blocked | unreachable 1s`},
		{"a NAT is tested ever more rarely, until its port is opened", Judge{}, 100, `
			seen | home=blocked | unreachable 1s
			seen | home=blocked | unreachable 2s
			seen | home=void    | unreachable 4s
			seen | home=blocked | unreachable 8s
			seen | home=passed  | unreachable 1s
			seen disguised | home=passed | reachable home 10m0s`},
		{"a knocker that a NAT still remembers does not clear it", Judge{}, 100, `
			seen           | home=blocked | unreachable 1s
			seen           | home=passed  | unreachable 1s
			seen disguised | home=void    | unreachable 2s
			seen disguised | home=blocked | unreachable 4s`},
		{"familiar knocks never clear a NAT, but one from a new port does", Judge{}, 3, `
			seen           | home=blocked  | unreachable 1s
			seen           | home=silent   | unreachable 2s
			seen           | home=familiar | unreachable 1s
			seen disguised | home=familiar | unreachable 2s
			seen disguised | home=familiar | unreachable 4s
			seen disguised | home=blocked  | unreachable 8s
			seen disguised | home=passed   | reachable home 10m0s`},
		{"a round in which nobody was blocked is soon repeated", Judge{verdict: Unreachable, blocked: true,
			noStrangers: true, pause: time.Minute}, 5, `
			seen disguised | home=blocked  | unreachable 2m0s
			seen disguised | home=familiar | unreachable 16s
			seen disguised | home=familiar | unreachable 32s`},
		{"a firewall that closes is found with no stranger left", Founder(home, 0), 6, `
			home routine           | home=familiar | reachable home 1s
			home disguised routine | home=blocked  | reachable home 1s
			home disguised         | home=blocked  | reachable home 1s
			home disguised         | home=blocked  | unreachable 1s`},
		{"where nobody has a spare port, a pass stands", Founder(home, 0), 6, `
			home routine           | home=familiar | reachable home 1s
			home disguised routine | home=familiar | reachable home 10m0s`},
		{"one stall changes nothing, and what two do is soon undone", assumed, 3, `
			home           | home=silent   | assumed home 1s
			home           | home=familiar | assumed home 1s
			home           | home=silent   | assumed home 1s
			home           | home=silent   | unreachable 1s
			seen disguised | home=familiar | unreachable 2s
			seen disguised | home=familiar | unreachable 4s
			seen disguised | home=familiar | assumed home 1s`},
		{"a familiar knock does not excuse a stranger's failure", assumed, 3, `
			home | home=blocked  | assumed home 1s
			home | home=familiar | assumed home 1s
			home | home=blocked  | unreachable 1s`},
		{"a first joiner gets the benefit of the doubt", Judge{}, 1, `
			seen           | home=alone | untested 1s
			seen disguised | home=alone | assumed home 1s`},
		{"at once on loopback", Judge{}, 1, `
			seen | local=alone | assumed local 1s`},
		{"a restart distrusts the NAT's old holes", Resume(Unreachable, home, 5, 0, 0.5), 5, `
			seen disguised | home=familiar | unreachable 1s
			seen disguised | home=passed   | reachable home 10m0s`},
		{"a move needs two witnesses and a dead address", Founder(home, 0), 6, `
			peer 1 sees away quiet
			peer 1 sees away quiet
			peer 2 sees away due
			home away           | home=passed                | reachable home 1m0s
			home away           | home=blocked away=familiar | reachable home 1s
			home away           | home=silent away=familiar  | assumed away 1s
			away disguised      | away=passed                | reachable away 10m0s`},
		{"a forwarded port follows the router's address", Founder(home, 0), 6, `
			advertise home
			peer 1 sees away:nat quiet
			peer 2 sees away:nat due
			home      | home=silent             | reachable home 1s
			home away | home=silent away=passed | reachable away 1m0s
			home away | home=passed             | reachable home 10m0s`},
		{"a new advertised address is taken even if the old one works", assumed, 3, `
			advertise away
			away home | away=familiar | assumed away 1s`},
	} {
		t.Run(c.name, func(t *testing.T) { play(t, c.judge, c.members, c.transcript) })
	}
}

// Whatever has gone before, a peer comes to the right verdict in a few rounds once the findings are steady.
func FuzzNoHistoryIsFinal(f *testing.F) {
	f.Add([]byte{2, 2, 1, 4, 4, 0, 5, 1, 3, 2})
	f.Add([]byte{5, 2, 4, 2, 4, 1, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, history []byte) {
		var j Judge
		round := func(j *Judge, o Outcome) {
			now := j.Due()
			j.Conclude(now, []Finding{{Addr: addrs["home"], Outcome: o}})
			if pause := j.Due() - now; pause < firstPause || pause > restPause {
				t.Fatalf("a pause of %v", pause)
			}
		}
		for _, b := range history {
			round(&j, Outcome(b)%(Passed+1))
		}
		for steady, want := range map[Outcome]Verdict{Passed: Reachable, Blocked: Unreachable, Silent: Unreachable} {
			later := j
			for range failuresToFall[Reachable] {
				round(&later, steady)
			}
			if later.Verdict() != want {
				t.Errorf("steady findings of %v end in %v", steady, later.Verdict())
			}
		}
	})
}

// A host with several addresses may always be seen at another than its own.
func TestARestartedPeerThatIsSeenElsewhereIsAstrayUntilAKnockArrives(t *testing.T) {
	for outcome, astray := range map[Outcome]bool{Void: true, Silent: true, Blocked: true, Alone: false, Familiar: false, Passed: false} {
		j := Resume(Reachable, addrs["home"], 5, 0, 0.5)
		j.Observe(peerid.ID{1}, addrs["away"], false, 0)
		j.Observe(peerid.ID{2}, addrs["away"], false, 0)
		if !j.Astray() || j.Due() > 0 {
			t.Fatalf("astray %t, with a test due at %v", j.Astray(), j.Due())
		}
		if j.Conclude(0, []Finding{{Addr: addrs["home"], Outcome: outcome}}); j.Astray() != astray || astray && j.Due() > openPause {
			t.Errorf("after outcome %d: astray %t, with a test due at %v", outcome, j.Astray(), j.Due())
		}
	}
}

// Some NATs give each partner another port, so that no two agree.
func TestARestartedPeerThatTwoSeeAtDifferentAddressesIsAstray(t *testing.T) {
	j := Resume(Reachable, addrs["home"], 5, 0, 0.5)
	for port, by := range []byte{1, 1, 2, 1} {
		j.Observe(peerid.ID{by}, netip.AddrPortFrom(addrs["away"].Addr(), uint16(1000+port)), false, 0)
		if want := port >= 2; j.Astray() != want || want && j.Due() > 0 {
			t.Errorf("after sighting %d: astray %t, with a test due at %v", port, j.Astray(), j.Due())
		}
	}
	if j.Observe(peerid.ID{3}, addrs["home"], false, 0); j.Astray() {
		t.Error("it is astray, though seen at its own address")
	}
}
