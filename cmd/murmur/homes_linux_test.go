package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
)

// routerRules make a NAT that lets in only replies, and what miniupnpd adds to its chains.
const routerRules = `table inet filter {
	chain input { type filter hook input priority 0; iifname wan drop; }
	chain miniupnpd {}
	chain forward {
		type filter hook forward priority 0; policy drop;
		iifname lan accept; ct state established accept; jump miniupnpd;
	}
	chain prerouting_miniupnpd {}
	chain prerouting { type nat hook prerouting priority -100; jump prerouting_miniupnpd; }
	chain postrouting_miniupnpd {}
	chain postrouting { type nat hook postrouting priority 100; jump postrouting_miniupnpd; oifname wan masquerade; }
}`

// namespace is a network namespace, named by the process that holds it.
type namespace int

func newNamespace(t *testing.T) namespace {
	holder := exec.CommandContext(t.Context(), "sleep", "infinity")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	check(t, holder.Start())
	t.Cleanup(func() { _ = holder.Wait() })
	return namespace(holder.Process.Pid)
}

func (n namespace) entry() []string { return []string{"nsenter", "--net", "--target", fmt.Sprint(n)} }

func (n namespace) shell(t *testing.T, script string) *exec.Cmd {
	return exec.CommandContext(t.Context(), "nsenter", append(n.entry()[1:], "sh", "-ec", script)...)
}

func (n namespace) run(t *testing.T, format string, args ...any) string {
	t.Helper()
	out, err := n.shell(t, fmt.Sprintf(format, args...)).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", format, err, out)
	}
	return string(out)
}

// addHome puts a device behind a router at 198.20.n.2, which runs miniupnpd with some settings.
func addHome(t *testing.T, n int, settings string) (router, device namespace) {
	router, device = newNamespace(t), newNamespace(t)
	namespace(os.Getpid()).run(t, `ip link add name home%[1]d up type veth peer name wan netns %[2]d
		ip address add 198.20.%[1]d.1/24 dev home%[1]d; echo 1 >/proc/sys/net/ipv4/ip_forward`, n, router)
	router.run(t, `ip link set wan up; ip address add 198.20.%[1]d.2/24 dev wan; ip route add default via 198.20.%[1]d.1
		ip link add name lan up type veth peer name eth netns %[2]d; ip address add 192.168.1.1/24 dev lan
		echo 1 >/proc/sys/net/ipv4/ip_forward; echo '%[3]s' | nft -f -`, n, device, routerRules)
	device.run(t, `ip link set lo up; ip link set eth up
		ip address add 192.168.1.2/24 dev eth; ip route add default via 192.168.1.1`)

	file := filepath.Join(t.TempDir(), "miniupnpd")
	check(t, os.WriteFile(file, []byte("ext_ifname=wan\nlistening_ip=lan\nsecure_mode=yes\n"+settings+"\n"), 0o600))
	daemon := router.shell(t, fmt.Sprintf("exec miniupnpd -d -f %[1]s -P %[1]s.pid", file))
	check(t, daemon.Start())
	t.Cleanup(func() { _ = daemon.Wait() })
	return router, device
}

func needs(t *testing.T, programs ...string) {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip("needs", program)
		}
	}
}

func TestDevicesBehindRoutersThatMapPortsStore(t *testing.T) {
	needs(t, "miniupnpd", "nft", "nsenter")
	if !isolated(t, "198.20.0.1/32") {
		return
	}
	const (
		seed       = "198.20.0.1:7707"
		natPMP     = "enable_natpmp=yes\nenable_upnp=no"
		upnp       = "enable_natpmp=no\nenable_upnp=yes"
		otherPorts = "\nallow 8000-65535 192.168.1.0/24 0-65535\ndeny 0-65535 0.0.0.0/0 0-65535"
	)
	kinds := []string{natPMP, upnp, natPMP + otherPorts, upnp + otherPorts}
	founder := peerOn(t, seed)
	awaitStoring(founder)
	var devices []user
	var stops []func()
	for n := range 12 {
		router, device := addHome(t, 1+n, kinds[n%len(kinds)])
		u := newUser(t, t.TempDir())
		u.through = device.entry()
		node, _ := u.start("node", "--join", seed)
		devices, stops = append(devices, u), append(stops, func() {
			stopCleanly(t, node, syscall.SIGTERM)
			if rules := router.run(t, "nft list ruleset"); strings.Contains(rules, "dnat") {
				t.Errorf("the mapping has outlived its peer:\n%s", rules)
			}
		})
	}
	awaitStoring(devices...)
	postAndFind(founder, devices...)
	for _, stop := range stops[:2] {
		stop()
	}
}

// The narrow hop lies between two routers, which say nothing of the packets that are too large for it.
func TestPagesCrossAPathWithASmallMTU(t *testing.T) {
	needs(t, "nft", "nsenter")
	if !isolated(t, "10.0.0.1/32") {
		return
	}
	const mute = `echo 1 >/proc/sys/net/ipv4/ip_forward
		echo 'table ip mute { chain out { type filter hook output priority 0; ip protocol icmp drop; }; }' | nft -f -
		`
	outer, inner, device := newNamespace(t), newNamespace(t), newNamespace(t)
	hops := []namespace{namespace(os.Getpid()), outer, inner, device}
	for i, mtu := range []int{1500, 600, 1500} {
		hops[i].run(t, `ip link add name inward mtu %[2]d up type veth peer name outward mtu %[2]d netns %[3]d
			ip address add 10.1.%[1]d.1/24 dev inward; ip route add 10.1.0.0/16 via 10.1.%[1]d.2`, i, mtu, hops[i+1])
		hops[i+1].run(t, mute+`ip link set lo up; ip link set outward up
			ip address add 10.1.%[1]d.2/24 dev outward; ip route add default via 10.1.%[1]d.1`, i)
	}
	const seed = "10.0.0.1:7000"
	author := peerOn(t, seed)
	awaitStoring(author, peerOn(t, "10.0.0.1:7001", "--join", seed), peerOn(t, "10.0.0.1:7002", "--join", seed))
	const posts = 12
	for i := range posts {
		author.run(0, "saved", "post", fmt.Sprint("lighthouse keeper", i))
	}
	guest := newUser(t, t.TempDir())
	guest.through = device.entry()
	guest.start("node", "--client-only", "--join", seed)
	guest.awaitOutput("State     ready", "status")
	if answer := runJSON[api.Answer[api.Post]](guest, "search", "lighthouse"); len(answer.Results) != posts {
		t.Errorf("%d results", len(answer.Results))
	}
}
