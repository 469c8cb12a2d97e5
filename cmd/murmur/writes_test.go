package main

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/localnet"
)

func TestPendingWritesAreListedChangedAndCancelled(t *testing.T) {
	t.Parallel()
	network, err := localnet.Start(t.Context(), localnet.Config{Binary: self, Dir: t.TempDir(), Peers: 3, Rate: "4/720h"})
	check(t, err)
	defer network.Close()
	u := newUser(t, network.Peers[0].Dir)
	u.run(0, "saved", "profile", "--username", "heron", "--display-name", "Grey")
	u.run(0, "Nothing is pending", "pending")
	network.Peers[1].Kill()
	network.Peers[2].Kill()

	post := runJSON[api.Receipt](u, "post", "--request-id", "1", "Second thoughts\x1b[2J")
	u.run(0, "pending "+post.ID, "post", "--request-id", "1", "Second thoughts\x1b[2J")
	u.run(0, "pending", "profile", "--username", "egret")
	u.run(0, "pending", "profile", "--bio", "Wades.")
	u.run(4, "over this identity's rate", "post", "One too many")
	listed := u.run(0, "@egret Grey\n  │ Wades.", "pending")
	if strings.Count(listed, "Second thoughts") != 1 || strings.Contains(listed, "\x1b") {
		t.Errorf("the list is %q", listed)
	}

	u.run(0, "cancelled "+post.ID, "cancel", post.ID)
	u.run(1, "no write with this id is pending", "cancel", post.ID)
	for _, write := range runJSON[struct{ Pending []api.PendingWrite }](u, "pending").Pending {
		u.run(0, "cancelled", "cancel", write.ID)
	}
	u.run(0, "Nothing is pending", "pending")
}

func TestCommandsSignWithAKeyFile(t *testing.T) {
	public, secret, err := ed25519.GenerateKey(nil)
	check(t, err)
	encoded, err := x509.MarshalPKCS8PrivateKey(secret)
	check(t, err)
	file, key := filepath.Join(t.TempDir(), "key.pem"), hex.EncodeToString(public)
	check(t, os.WriteFile(file, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), 0o600))
	peers := sharedPeers(t)
	here, there := newUser(t, peers[1].Dir), newUser(t, peers[2].Dir)

	post := runJSON[api.Receipt](here, "post", "--key", file, "Signed elsewhere")
	here.run(0, "saved", "profile", "--key", file, "--username", "keyholder", "--payload", "\x1b[2Jpicture")
	there.run(0, "Signed elsewhere", "search", "from:"+key)
	there.run(0, "@keyholder", "profile", "--key", file)
	there.run(0, `payload "\x1b[2Jpicture"`, "people", "keyholder")
	there.run(0, "Signed elsewhere", "search", "--key", file, "from:me")
	there.run(0, "deleted", "delete", "--key", file, post.ID)
	here.run(0, "saved", "post", "--key", file, "--payload", "parent", "A reply")
	there.run(0, `payload "parent"`, "search", "from:"+key)
	there.run(2, "add --yes", "leave", "--key", file)
	there.run(0, "deleted 1 post and the profile", "leave", "--key", file, "--yes")
	here.run(0, "Nothing matches", "search", "from:"+key)
	here.run(0, "Nothing matches", "profile", key)
	if listed := here.run(0, "", "identity"); strings.Contains(listed, key) {
		t.Errorf("the peer holds the key: %s", listed)
	}
	here.run(2, "holds no unencrypted Ed25519 key", "post", "--key", filepath.Join(peers[1].Dir, "api-address"), "No key")
	here.run(2, "[key as]", "post", "--key", file, "--as", "default", "Two authors")
}

func TestTheExampleAppRepliesAndSearchesAmongFollows(t *testing.T) {
	dir, seed := t.TempDir(), sharedPeers(t)[0].Address()
	binary := filepath.Join(dir, "chirp.exe")
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", binary, filepath.Join("..", "..", "examples", "chirp")).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	chirp := func(member string, args ...string) string {
		t.Helper()
		flags := []string{"-dir", filepath.Join(dir, member), "-listen", "127.0.0.1:0", "-join", seed}
		out, err := exec.CommandContext(t.Context(), binary, append(flags, args...)...).CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %q: %v: %s", member, args, err, out)
		}
		return string(out)
	}
	saved := func(member string, args ...string) string {
		t.Helper()
		id, ok := strings.CutPrefix(strings.TrimSpace(chirp(member, args...)), "saved ")
		if !ok {
			t.Fatalf("%s: %q: %s", member, args, id)
		}
		return id
	}

	ann, bob, cyd := saved("ann", "name", "annchirps"), saved("bob", "name", "bobchirps"), saved("cyd", "name", "cydchirps")
	question := saved("cyd", "post", "Has the kingfisher come back?")
	reply := saved("bob", "reply", question, "The kingfisher is by the weir")
	saved("bob", "post", "Lunch")
	own := saved("ann", "post", "No kingfisher here")
	chirp("ann", "follow", bob)

	want := fmt.Sprintf(`%s "annchirps" [%.16s]: "No kingfisher here"
%s "bobchirps" [%.16s]: "The kingfisher is by the weir"
  in reply to "cydchirps" [%.16s]: "Has the kingfisher come back?"
`, own, ann, reply, bob, cyd)
	if got := chirp("ann", "feed", "kingfisher"); got != want {
		t.Errorf("the feed is\n%swant\n%s", got, want)
	}
	if all := chirp("ann", "feed"); !strings.Contains(all, "Lunch") || strings.Contains(all, question) {
		t.Errorf("the whole feed is\n%s", all)
	}
}
