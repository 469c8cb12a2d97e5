package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
)

// scriptedPublisher answers the nth offer of a text as its script says.
type scriptedPublisher struct {
	importTarget // only Publish and Search are called
	script       func(text string, offer int) (api.State, error)

	mu     sync.Mutex
	offers map[string]int
}

func newScriptedPublisher(script func(text string, offer int) (api.State, error)) *scriptedPublisher {
	return &scriptedPublisher{script: script, offers: map[string]int{}}
}

func (p *scriptedPublisher) Publish(_ context.Context, draft api.Draft) (api.Receipt, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.offers[draft.Text]++
	state, err := p.script(draft.Text, p.offers[draft.Text])
	return api.Receipt{State: state}, err
}

func (p *scriptedPublisher) Search(context.Context, api.Request) (api.Answer[api.Post], error) {
	return api.Answer[api.Post]{}, nil
}

func (p *scriptedPublisher) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var reply any = api.Status{Peer: "peer", Rate: "30/1m"}
	if r.URL.Path == "/v1/identities" {
		reply = api.Identity{Key: "key"}
	} else if r.Method == http.MethodPost {
		var draft api.Draft
		err := json.NewDecoder(r.Body).Decode(&draft)
		if err == nil {
			reply, err = p.Publish(r.Context(), draft)
		}
		if err != nil {
			var status int
			status, reply = httpapi.EncodeError(err)
			w.WriteHeader(status)
		}
	}
	_ = json.NewEncoder(w).Encode(reply) // an interrupted import hangs up
}

// numberedPostsFile holds the posts p0, p1, ... and then the lines in more. They date
// from before 2000, which is the present in a synctest bubble.
func numberedPostsFile(t *testing.T, posts int, more string) string {
	t.Helper()
	content := []byte("text,time,visibility\n")
	for i := range posts {
		content = fmt.Appendf(content, "p%d,1999-01-02,public\n", i)
	}
	path := filepath.Join(t.TempDir(), "posts.csv")
	if err := os.WriteFile(path, append(content, more...), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func importNumberedPosts(t *testing.T, posts int, peer importTarget) (importState, error) {
	t.Helper()
	found, err := importFlags{}.survey(t.Context(), numberedPostsFile(t, posts, ""), io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	im := newImporter(peer, "key", "")
	err = im.run(t.Context(), found)
	return im.snapshot(), err
}

func TestImportWaitsOutTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const posts, rate = 300, 30
		start, used, refusals := time.Now(), map[time.Duration]int{}, 0
		state, err := importNumberedPosts(t, posts, newScriptedPublisher(func(string, int) (api.State, error) {
			period := time.Since(start).Truncate(time.Minute)
			if used[period]++; used[period] > rate {
				refusals++
				return "", &api.RateLimitError{RetryAfter: time.Minute - time.Since(start) + period}
			}
			return api.Saved, nil
		}))
		if err != nil || state.saved != posts {
			t.Errorf("%+v, %v", state, err)
		}
		if len(used) != posts/rate || refusals > importWorkers*len(used) {
			t.Errorf("took %d periods and %d refusals", len(used), refusals)
		}
	})
}

func TestImportOffersAPostUntilItIsSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer := newScriptedPublisher(func(text string, offer int) (api.State, error) {
			switch {
			case text == "p0":
				return api.Deleted, nil
			case offer == 1:
				return "", &api.RateLimitError{RetryAfter: time.Hour}
			case offer == 2:
				return "", httpapi.ErrUnreachable
			}
			return []api.State{api.Pending, api.Refused, api.Saved}[offer-3], nil
		})
		state, err := importNumberedPosts(t, 3, peer)
		if err != nil || state.saved != 2 || state.deleted != 1 || peer.offers["p2"] != 5 {
			t.Errorf("%+v, %v after %v", state, err, peer.offers)
		}
	})
}

func TestImportNamesThePostThatFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state, err := importNumberedPosts(t, 100, newScriptedPublisher(func(text string, _ int) (api.State, error) {
			if text == "p40" {
				return "", httpapi.ErrUnreachable
			}
			return api.Saved, nil
		}))
		if !errors.Is(err, api.ErrUnavailable) || !strings.Contains(err.Error(), "line 42") || state.saved != 99 {
			t.Errorf("%+v, %v", state, err)
		}
	})
}

// importThrough returns a function that runs `murmur import` against peer, over HTTP.
func importThrough(t *testing.T, peer http.Handler) func(args ...string) (code int, stdout, stderr string) {
	server := servePeer(t, peer)
	t.Cleanup(server.Close)
	return func(args ...string) (int, string, string) {
		var stdout, stderr strings.Builder
		args = append([]string{"import", "--api", server.Listener.Addr().String()}, args...)
		code := Run(t.Context(), args, nil, &stdout, &stderr)
		return code, stdout.String(), stderr.String()
	}
}

func TestImportResumes(t *testing.T) {
	peer := newScriptedPublisher(func(text string, offer int) (api.State, error) {
		if text == "p0" && offer == 1 {
			return "", api.ErrDiskFull
		}
		return api.Saved, nil
	})
	run := importThrough(t, peer)
	path := numberedPostsFile(t, 100, "secret,1999-01-02,private\n")
	if code, _, stderr := run(path); code != exitFailed || !strings.Contains(stderr, "line 2: disk full") {
		t.Fatalf("exit %d: %s", code, stderr)
	}

	code, stdout, stderr := run("--json", path)
	if want := `{"posts":100,"saved":100,"deleted":0,"left_out":{"not public":1},"name":"posts.csv-`; code != exitOK || !strings.HasPrefix(stdout, want) {
		t.Errorf("exit %d: %s%s", code, stdout, stderr)
	}
	peer.mu.Lock()
	defer peer.mu.Unlock()
	if peer.offers["p0"] != 2 || peer.offers["p99"] == 0 || peer.offers["secret"] != 0 {
		t.Errorf("offers: %v", peer.offers)
	}
}

func TestImportChecksTheWholeFileFirst(t *testing.T) {
	peer := newScriptedPublisher(func(string, int) (api.State, error) { return api.Saved, nil })
	run := importThrough(t, peer)
	path := numberedPostsFile(t, 1, "bad,soon,public\n\x1b[2J,1999-01-03,public\n")
	if code, _, stderr := run(path); code != exitUsage || !strings.Contains(stderr, `line 3: "soon" is not a time`) {
		t.Errorf("exit %d: %s", code, stderr)
	}
	const preview = "1999-01-02T00:00:00Z\n  │ p0\n1999-01-03T00:00:00Z\n  │ \ufffd[2J\n"
	if code, stdout, stderr := run("--dry-run", "--skip-bad", path); code != exitOK || stdout != preview || !strings.Contains(stderr, "1 unreadable") {
		t.Errorf("exit %d: %s%s", code, stdout, stderr)
	}
	if len(peer.offers) > 0 {
		t.Errorf("published %v", peer.offers)
	}
	if code, stdout, stderr := run("--skip-bad", path); code != exitOK || stdout != "imported 2 posts\n" {
		t.Errorf("exit %d: %s%s", code, stdout, stderr)
	}
}

func TestImportStopsAtATwitterAccountThatMayHaveBeenProtected(t *testing.T) {
	const unprotected = `{"protectedHistory":{"protectedAt":"2021-02-01T00:00:00.000Z","action":"Unprotect"}}`
	for name, c := range map[string]struct {
		history, user    string
		flags            []string
		stops, publishes bool
	}{
		"silent archive":      {stops: true},
		"flags for other use": {flags: []string{"--yes", "--skip-bad", "--no-circle"}, stops: true},
		"lines to import":     {flags: []string{"--dry-run", "--json"}, stops: true},
		"preview":             {flags: []string{"--dry-run"}},
		"the member's word":   {flags: []string{"--was-public"}, publishes: true},
		"the archive's word":  {history: unprotected, publishes: true},
		"the tweet's word":    {user: `"protected":false`, publishes: true},
		"known to be private": {history: strings.Replace(unprotected, "Unprotect", "Protect", 1), flags: []string{"--was-public"}},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			if err := os.CopyFS(dir, fstest.MapFS{
				"protected-history.js": {Data: []byte("window.YTD.protected_history.part0 = [" + c.history + "]")},
				"tweets.js": {Data: []byte(`window.YTD.tweets.part0 = [{"tweet":{"id_str":"1","full_text":"hello",
					"created_at":"Wed Jan 01 10:00:00 +0000 2020","user":{` + c.user + `}}}]`)},
			}); err != nil {
				t.Fatal(err)
			}
			peer := newScriptedPublisher(func(string, int) (api.State, error) { return api.Saved, nil })
			code, stdout, stderr := importThrough(t, peer)(append(c.flags, dir)...)
			stopped := code == exitUsage && !strings.Contains(stdout, "hello") && strings.Contains(stderr, "--was-public")
			if stopped != c.stops || !stopped && code != exitOK || (len(peer.offers) > 0) != c.publishes {
				t.Errorf("exit %d after offering %v: %s%s", code, peer.offers, stdout, stderr)
			}
		})
	}
}
