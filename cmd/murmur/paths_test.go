package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur"
	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/app/localnet"
)

// benchPosts hold the word "common". They fill its home shard and several ranges that it hands over.
const benchPosts = 12_000

// A step is one request, as a call and as a command line.
type step struct {
	call func(api.Peer) error
	args []string
}

// bench is a client-only peer in this process, on a network of seven processes on loopback.
type bench struct {
	ctx         context.Context
	peer        *murmur.Peer
	client      *httpapi.Client
	binary, dir string
}

func must(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func newBench(b *testing.B) *bench {
	// The test binary takes longer to start than the real one.
	n := &bench{ctx: b.Context(), binary: filepath.Join(b.TempDir(), "murmur"), dir: b.TempDir()}
	must(b, exec.Command("go", "build", "-o", n.binary, ".").Run())
	network, err := localnet.Start(n.ctx, localnet.Config{Binary: n.binary, Dir: b.TempDir(), Peers: 7, Rate: "100000/1m"})
	must(b, err)
	b.Cleanup(network.Close)
	n.peer, err = murmur.Start(n.ctx, murmur.Config{Dir: n.dir, Listen: "127.0.0.1:0", Join: []string{network.Peers[0].Address()}, ClientOnly: true})
	must(b, err)
	b.Cleanup(func() { n.peer.Close() })
	server, err := httpapi.Listen(n.dir, "127.0.0.1:0", httpapi.Config{Peer: n.peer})
	must(b, err)
	b.Cleanup(func() { server.Close() })
	n.client = server.Client()

	var filling errgroup.Group
	filling.SetLimit(8)
	for i := range benchPosts {
		filling.Go(func() error { return n.fill(i) })
	}
	must(b, filling.Wait())
	time.Sleep(10 * time.Second) // for the hand-overs
	return n
}

func (n *bench) fill(i int) error {
	text := "common " + []string{"north wind", "south wind", "north rain", "东京地震"}[i%4]
	_, err := n.peer.Publish(n.ctx, api.Draft{Text: text, Time: time.Now().Add(-time.Duration(i) * time.Minute)})
	if name := fmt.Sprint("ana", i); err == nil && i < 200 {
		if _, err = n.peer.CreateIdentity(n.ctx, name, ""); err == nil {
			_, err = n.peer.SetProfile(n.ctx, api.ProfileDraft{Username: name, As: name})
		}
	}
	return err
}

func wantSaved(state api.State, err error) error {
	if err == nil && state != api.Saved {
		return fmt.Errorf("the write is %s", state)
	}
	return err
}

func wantResults[T any](answer api.Answer[T], err error, want int) error {
	if err == nil && (answer.Partial || len(answer.Results) != want) {
		return fmt.Errorf("%d results of %d, partial: %v", len(answer.Results), want, answer.Partial)
	}
	return err
}

func (n *bench) post(text string) step {
	return step{args: []string{"post", text}, call: func(p api.Peer) error {
		receipt, err := p.Publish(n.ctx, api.Draft{Text: text})
		return wantSaved(receipt.State, err)
	}}
}

func (n *bench) remove(b *testing.B, text string) step {
	receipt, err := n.peer.Publish(n.ctx, api.Draft{Text: text})
	must(b, wantSaved(receipt.State, err))
	return step{args: []string{"delete", "--", receipt.ID}, call: func(p api.Peer) error { return wantSaved(p.Delete(n.ctx, receipt.ID, "")) }}
}

func (n *bench) search(r api.Request, want int) step {
	return step{args: []string{"search", r.Query, "--limit", strconv.Itoa(r.Limit), "--cursor", r.Cursor}, call: func(p api.Peer) error {
		answer, err := p.Search(n.ctx, r)
		return wantResults(answer, err, want)
	}}
}

func (n *bench) people(query string, want int) step {
	return step{args: []string{"people", query}, call: func(p api.Peer) error {
		answer, err := p.People(n.ctx, api.Request{Query: query})
		return wantResults(answer, err, want)
	}}
}

// cursorAfter pages through most of a word's posts.
func (n *bench) cursorAfter(b *testing.B, posts int) (cursor string) {
	for range posts / api.MaxLimit {
		answer, err := n.peer.Search(n.ctx, api.Request{Query: "common", Limit: api.MaxLimit, Cursor: cursor})
		must(b, wantResults(answer, err, api.MaxLimit))
		cursor = *answer.Next
	}
	return cursor
}

func words(count int) string {
	var text strings.Builder
	for range count {
		fmt.Fprintf(&text, "w%04d ", rand.IntN(10_000))
	}
	return text.String()
}

func hanzi(count int) string {
	text := make([]rune, count)
	for i := range text {
		text[i] = '嘀' + rand.Int32N(3000)
	}
	return string(text)
}

// BenchmarkPaths times each kind of request through the Go package, the HTTP API and the command line.
func BenchmarkPaths(b *testing.B) {
	n := newBench(b)
	deep := n.cursorAfter(b, benchPosts*5/6)
	for _, c := range []struct {
		name string
		next func(*testing.B) step
	}{
		{"status", func(*testing.B) step {
			return step{args: []string{"status"}, call: func(p api.Peer) error { _, err := p.Status(n.ctx); return err }}
		}},
		{"one-word", func(*testing.B) step { return n.search(api.Request{Query: "wind", Limit: 20}, 20) }},
		{"three-words", func(*testing.B) step { return n.search(api.Request{Query: "common south wind", Limit: 20}, 20) }},
		{"unspaced-word", func(*testing.B) step { return n.search(api.Request{Query: "地震", Limit: 20}, 20) }},
		{"100-results", func(*testing.B) step { return n.search(api.Request{Query: "wind", Limit: 100}, 100) }},
		{"deep-page", func(*testing.B) step { return n.search(api.Request{Query: "common", Limit: 20, Cursor: deep}, 20) }},
		{"words-never-together", func(*testing.B) step { return n.search(api.Request{Query: "south rain", Limit: 20}, 0) }},
		{"phrase-never-found", func(*testing.B) step { return n.search(api.Request{Query: `"wind common"`, Limit: 20}, 0) }},
		{"people-exact", func(*testing.B) step { return n.people("ana123", 1) }},
		{"people-prefix", func(*testing.B) step { return n.people("a", 20) }},
		{"post-short", func(*testing.B) step { return n.post(words(8)) }},
		{"post-long", func(*testing.B) step { return n.post(words(83)) }},
		{"post-unspaced-short", func(*testing.B) step { return n.post(hanzi(30)) }},
		{"post-unspaced-long", func(*testing.B) step { return n.post(hanzi(500)) }},
		{"delete-short", func(b *testing.B) step { return n.remove(b, words(8)) }},
		{"delete-long", func(b *testing.B) step { return n.remove(b, words(83)) }},
	} {
		for _, path := range []struct {
			name string
			take func(step) error
		}{
			{"package", func(s step) error { return s.call(n.peer) }},
			{"http", func(s step) error { return s.call(n.client) }},
			{"cli", func(s step) error {
				return exec.Command(n.binary, append([]string{s.args[0], "--dir", n.dir}, s.args[1:]...)...).Run()
			}},
		} {
			b.Run(c.name+"/"+path.name, func(b *testing.B) {
				for b.Loop() {
					b.StopTimer()
					time.Sleep(20 * time.Millisecond) // lest the query count as hot
					s := c.next(b)
					b.StartTimer()
					must(b, path.take(s))
				}
			})
		}
	}
}
