package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
)

// reader is a member who types the guide's commands into a shell, in a folder of their own.
type reader struct {
	user
	node *exec.Cmd
}

func newReader(t *testing.T, device namespace) *reader {
	r := &reader{user: newUser(t, "")}
	r.through = device.entry()
	check(t, os.Mkdir(filepath.Join(r.home, "bin"), 0o700))
	check(t, os.Symlink(self, filepath.Join(r.home, "bin", "murmur")))
	return r
}

// follow types one step of the guide, and returns what it printed.
func (r *reader) follow(step string) (printed string) {
	r.t.Helper()
	for line := range strings.Lines(step) {
		cmd := r.command("sh", "-c", "PATH=bin:$PATH exec "+line)
		cmd.Args = append(cmd.Args[:len(r.through)], cmd.Args[len(r.through)+1:]...) // the shell, in place of murmur
		cmd.Dir = r.home
		if strings.HasPrefix(line, "murmur node") {
			cmd.Stderr = r.t.Output()
			check(r.t, cmd.Start())
			r.t.Cleanup(func() { _ = cmd.Wait() })
			r.node = cmd
			continue
		}
		r.awaitOutput("State     ready", "status")
		output, err := cmd.CombinedOutput()
		if printed += string(output); err != nil {
			r.t.Fatalf("%s%v\n%s", line, err, output)
		}
	}
	return printed
}

func (r *reader) send(file string, to *reader) {
	check(r.t, os.WriteFile(filepath.Join(to.home, file), []byte(readFile(r.t, r.home, file)), 0o600))
}

// guideSteps returns the commands of each step under "A closed community".
func guideSteps(t *testing.T) (steps []string) {
	_, guide, _ := strings.Cut(readFile(t, "../../docs/operate", "operating.md"), "## A closed community")
	guide, _, _ = strings.Cut(guide, "\n##")
	for _, block := range regexp.MustCompile("(?s)```sh\n#.*?\n(.*?)```").FindAllStringSubmatch(guide, -1) {
		steps = append(steps, block[1])
	}
	if len(steps) != 7 {
		t.Fatalf("the guide has %d steps", len(steps))
	}
	return steps
}

func TestAFounderFollowsTheGuide(t *testing.T) {
	needs(t, "miniupnpd", "nft", "nsenter")
	const homes, founderAt = 12, "198.20.1.2"
	if !isolated(t, "198.20.0.1/32") {
		return
	}
	steps := guideSteps(t)
	found, invite, join, greet := steps[0], steps[1], steps[2], steps[3]
	backUp, retire, replace := steps[4], steps[5], steps[6]
	var readers []*reader
	var devices []namespace
	for n := range homes {
		router, device := addHome(t, 1+n, "enable_natpmp=yes\nenable_upnp=no")
		if n == 0 {
			router.run(t, `nft add rule inet filter prerouting ip daddr %s udp dport 7707 dnat ip to 192.168.1.2
				nft add rule inet filter forward udp dport 7707 accept`, founderAt)
		}
		readers, devices = append(readers, newReader(t, device)), append(devices, device)
	}

	founder := readers[0]
	founder.follow(strings.Replace(found, "home.example", founderAt, 1))
	founder.follow(invite)
	for _, r := range readers[1:] {
		founder.send("invitation.txt", r)
		r.follow(join)
	}
	for _, r := range readers {
		awaitStoring(r.user)
	}
	for _, r := range readers {
		if printed := r.follow(greet); !strings.Contains(printed, "closed") || !strings.Contains(printed, "our house") {
			t.Errorf("a member saw:\n%s", printed)
		}
	}
	for _, r := range readers { // in a round of its own, since each export would wait for the post just before it
		r.follow(backUp)
		if exported := readFile(t, r.home, "posts.jsonl"); !strings.Contains(exported, "our house") {
			t.Errorf("a member exported:\n%s", exported)
		}
	}
	stranger := newUser(t, t.TempDir())
	stranger.start("node", "--listen", "198.20.0.1:7707", "--api", "127.0.0.1:0", "--join", founderAt+":7707")
	stranger.awaitOutput("answers only to an invitation", "status")

	// It is the founder's machine that dies, which nothing may depend on.
	dead := founder.peerID()[:8]
	check(t, founder.node.Process.Kill())
	for _, r := range readers[1:] {
		r.follow(strings.Replace(retire, "3fa29c01", dead, 1))
	}
	successor := newReader(t, devices[0])
	founder.send("invitation.txt", successor)
	founder.send("default.secret", successor)
	if printed := successor.follow(replace); !strings.Contains(printed, "our house") {
		t.Errorf("the new machine saw:\n%s", printed)
	}
	awaitStoring(successor.user)
	successor.run(0, "saved", "post", "Back again #neighbours")
	answer := runJSON[api.Answer[api.Post]](readers[1].user, "search", "#neighbours")
	if answer.Partial || len(answer.Results) != homes+1 {
		t.Errorf("%d posts, partial %v", len(answer.Results), answer.Partial)
	}
}
