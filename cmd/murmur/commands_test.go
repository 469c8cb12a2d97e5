package main

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
)

func TestPostSearchAndDeleteFromAnotherDevice(t *testing.T) {
	peers := sharedPeers(t)
	laptop, phone, reader := newUser(t, peers[0].Dir), newUser(t, peers[1].Dir), newUser(t, peers[2].Dir)

	first := runJSON[api.Receipt](laptop, "post", "Herons", "on", "the", "#weir")
	laptop.typing("Herons again,\r\nby the weir\r\n").run(0, "saved", "post", "-")
	laptop.run(0, "saved "+first.ID, "receipt", first.ID)
	laptop.run(0, "saved @birder [", "profile", "--username", "birder")

	reader.run(0, "  │ Herons again,\n  │ by the weir\n", "search", "HERONS", "weir")
	reader.run(0, "#weir responded", "search", "#weir")
	reader.run(0, "Nothing matches", "search", "herons -weir")
	page := runJSON[api.Answer[api.Post]](reader, "search", "herons", "--limit", "1")
	if page.Next == nil {
		t.Fatalf("no second page after %+v", page)
	}
	reader.run(0, first.ID, "search", "herons", "--cursor", *page.Next)

	phone.run(0, "key", "identity", "create", "stranger")
	phone.run(1, "", "delete", "--as", "stranger", first.ID)
	phone.typing(laptop.run(0, "", "identity", "export")).run(0, page.Results[0].Author, "identity", "import", "mine")
	phone.run(0, "mine [", "identity")
	phone.run(0, "deleted", "delete", "--as", "mine", first.ID)
	phone.run(0, "deleted", "delete", "--as", "mine", first.ID)
	eventually(t, "the post is gone", func() bool {
		return !strings.Contains(reader.run(0, "", "search", "herons"), first.ID)
	})
}

func TestProfilesAndMuting(t *testing.T) {
	peers := sharedPeers(t)
	author, reader := newUser(t, peers[3].Dir), newUser(t, peers[4].Dir)

	author.run(0, "no profile yet", "profile")
	author.run(2, "needs a username", "profile", "--bio", "nameless")
	key := runJSON[api.ProfileReceipt](author, "profile", "--username", "Tidepool", "--bio", "Mostly crabs.").Key
	author.run(0, "saved", "profile", "--display-name", "Tide Pool")
	author.run(0, "saved", "post", "limpets")

	name := "@Tidepool [" + key[:4] + "-" + key[4:8]
	reader.run(0, "Tide Pool\n  │ Mostly crabs.", "profile", key)
	reader.run(0, name, "people", "tid")
	reader.run(0, name, "people", "pool", "ti")
	reader.run(0, "murmur people", "search", "@tidepool")
	eventually(t, "the post shows its author's name", func() bool {
		return strings.Contains(reader.run(0, "", "search", "from:"+key), name)
	})

	reader.run(0, "muted", "mute", key)
	reader.run(0, key, "mute")
	reader.run(0, "Nothing matches", "search", "limpets")
	reader.run(0, "you have muted them: "+key, "people", "tidepool")
	reader.run(0, "unmuted", "unmute", key)
	reader.run(0, "1 result", "search", "limpets")
}

func TestTextCannotSteerTheTerminal(t *testing.T) {
	u := newUser(t, sharedPeers(t)[5].Dir)
	const text = "escapade \x1b[2J\u009b\u202e\rend"
	u.run(0, "saved", "post", text)
	u.run(0, "saved", "profile", "--username", "escapade", "--display-name", text, "--bio", text)
	for _, args := range [][]string{{"search"}, {"search", "--json"}, {"people"}, {"people", "--json"}} {
		if out := u.run(0, "end", append(args, "escapade")...); strings.ContainsAny(out, "\x1b\u009b\u202e\r") {
			t.Errorf("%v printed %q", args, out)
		}
	}
	if got := runJSON[api.Answer[api.Post]](u, "search", "escapade").Results[0].Text; got != text {
		t.Errorf("JSON holds %q", got)
	}
}

func TestFollowPrintsOldAndNewMatches(t *testing.T) {
	peers := sharedPeers(t)
	author := newUser(t, peers[6].Dir)
	author.run(0, "saved", "post", "#tide is out")
	_, lines := newUser(t, peers[0].Dir).start("search", "--follow", "--json", "#tide")
	expect := func(text string) {
		if !lines.Scan() || !strings.Contains(lines.Text(), text) {
			t.Fatalf("got %q, want %q", lines.Text(), text)
		}
	}
	expect("#tide is out")
	author.run(0, "saved", "post", "#tide is in")
	expect("#tide is in")
}

func TestFollowReportsDeletesOfAlternatives(t *testing.T) {
	u := newUser(t, sharedPeers(t)[5].Dir)
	u.run(0, "", "identity", "create", "otter")
	u.run(0, "saved", "post", "--as", "otter", "otters below the weir")
	_, lines := u.start("search", "--follow", "--json", "--events", "--as", "otter", "otters OR beavers from:me")
	next := func(kind api.EventKind) (event api.Event) {
		if !lines.Scan() || json.Unmarshal(lines.Bytes(), &event) != nil || event.Kind != kind {
			t.Fatalf("got %q, want a %s event", lines.Text(), kind)
		}
		return event
	}
	id := next(api.EventPost).Post.ID
	next(api.EventCurrent)
	u.run(0, "deleted", "delete", "--as", "otter", id)
	if deleted := next(api.EventDeleted); deleted.ID != id {
		t.Errorf("deleted %s, want %s", deleted.ID, id)
	}
	u.run(2, "no site: operator", "search", "otters site:en")
}

func TestAPostOverTheRateIsRefused(t *testing.T) {
	u := newUser(t, sharedPeers(t)[1].Dir)
	u.run(0, "", "identity", "create", "chatty")
	// If the hour turns meanwhile, the allowance is granted twice.
	for i := range 2*sharedRate + 1 {
		word := "chatter" + strconv.Itoa(i)
		out, err := u.command("post", "--as", "chatty", word).CombinedOutput()
		if err == nil {
			continue
		}
		exit, _ := errors.AsType[*exec.ExitError](err)
		if i < sharedRate || exit == nil || exit.ExitCode() != 4 || !strings.Contains(string(out), "refused") || !strings.Contains(string(out), "try again in") {
			t.Fatalf("post %d: %v: %s", i, err, out)
		}
		u.run(0, "Nothing matches", "search", word)
		return
	}
	t.Error("no post was refused")
}

func TestBadInputGetsAClearError(t *testing.T) {
	peer := sharedPeers(t)[2]
	u := newUser(t, peer.Dir)
	for _, test := range []struct {
		says string
		args []string
	}{
		{"empty", []string{"post", " "}},
		{"500", []string{"post", strings.Repeat("é", 501)}},
		{"UTF-8", []string{"post", "caf\xe9"}},
		{"future", []string{"post", "--time", "2999-01-01", "soon"}},
		{"--time", []string{"post", "--time", "yesterday", "then"}},
		{"word", []string{"search", "?!"}},
		{"query", []string{"search", strings.Repeat("long ", 2000)}},
		{"UTF-8", []string{"search", "caf\xe9"}},
		{"cursor", []string{"search", "storm", "--cursor", "nonsense"}},
		{`"code":"invalid"`, []string{"search", "--json", "storm", "--limit", "0"}},
		{"quote the whole query", []string{"search", "storm", "-wind"}},
		{"follow", []string{"search", "storm", "--follow", "--cursor", "x"}},
		{"hex", []string{"mute", "nonsense"}},
		{"murmur people NAME", []string{"mute", "2bd3-89c0-0b40-6733"}},
		{"murmur people NAME", []string{"profile", "@birder"}},
		{"username", []string{"profile", "--username", "two words"}},
		{"no secret", []string{"identity", "import", "empty"}},
		{"unknown command", []string{"serch"}},
	} {
		u.run(2, test.says, test.args...)
	}
	u.run(1, "nobody", "post", "--as", "nobody", "hello")
	u.run(1, "not a post id", "delete", "nonsense")

	check(t, httpapi.WriteLine(u.home, httpapi.TokenFile, "wrong"))
	u.run(1, "token", "status", "--dir", u.home, "--api", peer.Client().Address())
	u.run(0, "ready", "status", "--api", peer.Client().Address())
	newUser(t, "").run(3, "murmur up", "search", "storm")
}

func TestVersionAndCompletion(t *testing.T) {
	u := newUser(t, "")
	u.run(0, "murmur version", "--version")
	u.run(0, "__start_murmur", "completion", "bash")
}

func TestTheNodeJSClientChecksSignatures(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil && os.Getenv("CI") == "" {
		t.Skip("Node.js is not installed")
	}
	peer := sharedPeers(t)[4]
	newUser(t, peer.Dir).run(0, "saved", "post", "Polyglot 言葉 🦜")
	_, err := peer.Client().Publish(t.Context(), api.Draft{Text: "Polyglot reply", Payload: []byte("parent")})
	check(t, err)
	newUser(t, peer.Dir).run(0, "saved", "post", "--label", "lang:en,has:image", "--payload", "hash", "Polyglot picture")
	search := func(dir string) (string, error) {
		out, err := exec.CommandContext(t.Context(), "node", filepath.Join("..", "..", "examples", "node", "search.mjs"), dir, "polyglot").CombinedOutput()
		return string(out), err
	}
	if out, err := search(peer.Dir); err != nil || !strings.HasPrefix(out, "verified ") || !strings.Contains(out, "Polyglot reply") || !strings.Contains(out, "Polyglot 言葉 🦜") {
		t.Fatalf("%v: %s", err, out)
	}

	for name, alter := range map[string]func(*api.Post){
		"text":      func(post *api.Post) { post.Text = "言葉 🦜" },
		"labels":    func(post *api.Post) { post.Labels = []string{"has:lie"} },
		"payload":   func(post *api.Post) { post.Payload = []byte("another") },
		"signature": func(post *api.Post) { post.Signature[0] ^= 1 },
	} {
		answer, err := peer.Client().Search(t.Context(), api.Request{Query: "polyglot"})
		check(t, err)
		alter(&answer.Results[0])
		liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(answer) }))
		defer liar.Close()
		dir := t.TempDir()
		check(t, httpapi.WriteLine(dir, httpapi.AddressFile, liar.Listener.Addr().String()))
		check(t, httpapi.WriteLine(dir, httpapi.TokenFile, "any"))
		if out, err := search(dir); err == nil || !strings.Contains(out, "forged") {
			t.Errorf("altered %s: %v: %s", name, err, out)
		}
	}
}

func TestTheEmbeddingExamplePostsAndSearches(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), "go", "run", filepath.Join("..", "..", "examples", "embed"), "-dir", t.TempDir(),
		"-listen", "127.0.0.1:0", "-join", sharedPeers(t)[0].Address(), "-post", "Embedded at last", "embedded").CombinedOutput()
	if err != nil || !strings.HasPrefix(string(out), "saved ") || !strings.Contains(string(out), `"Embedded at last"`) {
		t.Errorf("%v: %s", err, out)
	}
}

func TestABusyPeerIsCouldNotAsk(t *testing.T) {
	dir := t.TempDir()
	server, err := httpapi.Listen(dir, "127.0.0.1:0", httpapi.Config{Peer: busyPeer{}})
	check(t, err)
	defer server.Close()
	u := newUser(t, dir)
	u.run(3, "more searches than it can answer in time; try again in 1s", "search", "storm")
	u.run(3, `"retry_after":1`, "search", "storm", "--json")
}

type busyPeer struct{ api.Peer }

func (busyPeer) Status(context.Context) (api.Status, error) { return api.Status{Ready: true}, nil }

func (busyPeer) Search(context.Context, api.Request) (api.Answer[api.Post], error) {
	return api.Answer[api.Post]{}, &api.BusyError{RetryAfter: time.Second}
}
