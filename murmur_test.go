package murmur_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur"
	"github.com/murmur-search/murmur/internal/lab/long"
)

const loopback = "127.0.0.1:0"

func must[T any](v T, err error) T {
	check(err)
	return v
}

func await(what string, done func() bool) {
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			check(fmt.Errorf("gave up waiting until %s", what))
		}
	}
}

// localNetwork starts three peers, and returns one of them once all store shards.
func localNetwork() (_ *murmur.Peer, stop func()) {
	ctx, dir := context.Background(), must(os.MkdirTemp("", "murmur"))
	var peers []*murmur.Peer
	var join []string
	for i := range 3 {
		peer := must(murmur.Start(ctx, murmur.Config{Dir: filepath.Join(dir, fmt.Sprint(i)), Listen: loopback, Join: join, Work: new(0)}))
		peers, join = append(peers, peer), append(join, peer.Addr().String())
	}
	await("all peers store", func() bool {
		return !slices.ContainsFunc(peers, func(p *murmur.Peer) bool { return must(p.Status(ctx)).Role != murmur.Storing })
	})
	return peers[0], func() {
		for _, peer := range peers {
			check(peer.Close())
		}
		check(os.RemoveAll(dir))
	}
}

// publish returns once the post is saved.
func publish(peer *murmur.Peer, draft murmur.Draft) {
	id := must(peer.Publish(context.Background(), draft)).ID
	await("the post is saved", func() bool { return must(peer.Receipt(context.Background(), id)).State == murmur.Saved })
}

func start(t *testing.T, cfg murmur.Config) *murmur.Peer {
	t.Helper()
	cfg.Listen, cfg.Work = loopback, new(0)
	peer, err := murmur.Start(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { peer.Close() })
	return peer
}

func TestABadConfigIsRefusedBeforeAnythingIsWritten(t *testing.T) {
	for name, cfg := range map[string]murmur.Config{
		"negative work":          {Listen: loopback, Work: new(-1)},
		"endless work":           {Listen: loopback, Work: new(256)},
		"a rate without a span":  {Listen: loopback, Rate: "30"},
		"a port that is too big": {Listen: "127.0.0.1:70000"},
		"a seed without a port":  {Listen: loopback, Join: []string{"127.0.0.1"}},
		"advertising no port":    {Listen: loopback, Advertise: loopback},
	} {
		cfg.Dir = filepath.Join(t.TempDir(), "peer")
		if _, err := murmur.Start(t.Context(), cfg); !errors.Is(err, murmur.ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
		if _, err := os.Stat(cfg.Dir); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s: the folder was made", name)
		}
	}
}

func TestAFolderIsOnePeerAtATimeAndTheSameOneAgain(t *testing.T) {
	long.Test(t)
	t.Parallel()
	ctx, cfg := t.Context(), murmur.Config{Dir: t.TempDir(), Listen: loopback}
	peer := start(t, cfg)
	if _, err := murmur.Start(ctx, cfg); !errors.Is(err, murmur.ErrLocked) {
		t.Errorf("a second peer on the folder: %v", err)
	}
	// Alone, the peer cannot save the post.
	before, receipt, secret := must(peer.Status(ctx)), must(peer.Publish(ctx, murmur.Draft{Text: "storm"})), must(peer.Secret(ctx, ""))
	check(errors.Join(peer.Close(), peer.Close()))
	if _, err := peer.Publish(ctx, murmur.Draft{Text: "calm"}); !errors.Is(err, murmur.ErrUnavailable) {
		t.Errorf("publishing on a closed peer: %v", err)
	}

	peer = start(t, cfg)
	if after := must(peer.Status(ctx)); after.Peer != before.Peer || after.Network != before.Network || must(peer.Secret(ctx, "")) != secret {
		t.Errorf("it was %+v, and is %+v", before, after)
	}
	if state := must(peer.Receipt(ctx, receipt.ID)).State; receipt.State != murmur.Pending || state != murmur.Pending {
		t.Fatalf("the post was %s, and is %s", receipt.State, state)
	}
	for range 2 {
		start(t, murmur.Config{Dir: t.TempDir(), Join: []string{peer.Addr().String()}})
	}
	await("the post is saved", func() bool { return must(peer.Receipt(ctx, receipt.ID)).State == murmur.Saved })
}

func TestAFailedStartLeavesTheFolderFitForAnother(t *testing.T) {
	t.Parallel()
	founder := start(t, murmur.Config{Dir: t.TempDir(), Rate: "5/1m"})
	dir, join := t.TempDir(), []string{founder.Addr().String()}
	silent := must(net.ListenPacket("udp", loopback))
	defer silent.Close()

	var inUse *net.OpError
	if _, err := murmur.Start(t.Context(), murmur.Config{Dir: dir, Listen: silent.LocalAddr().String()}); !errors.As(err, &inUse) {
		t.Errorf("on a port that is taken: %v", err)
	}
	soon, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := murmur.Start(soon, murmur.Config{Dir: dir, Listen: loopback, Join: []string{silent.LocalAddr().String()}}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with a silent seed: %v", err)
	}
	for name, cfg := range map[string]murmur.Config{
		"another rate":          {Dir: dir, Listen: loopback, Join: join, Rate: "6/1m"},
		"other work":            {Dir: dir, Listen: loopback, Join: join, Work: new(1)},
		"a client-only founder": {Dir: dir, Listen: loopback, ClientOnly: true},
	} {
		if _, err := murmur.Start(t.Context(), cfg); !errors.Is(err, murmur.ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
	joiner := start(t, murmur.Config{Dir: dir, Join: join, Rate: "5/60s"})
	if got, want := must(joiner.Status(t.Context())).Network, must(founder.Status(t.Context())).Network; got != want {
		t.Errorf("it joined network %s, not %s", got, want)
	}
}

// pinnedSecret holds the Ed25519 seed of 32 bytes 0x01. Members keep their secrets for years.
const pinnedSecret = "murmur1-AQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQExn8xi"

func TestASecretFromTheFirstReleaseImports(t *testing.T) {
	const key = "8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c"
	identity, err := start(t, murmur.Config{Dir: t.TempDir()}).CreateIdentity(t.Context(), "me", pinnedSecret+"\n")
	if err != nil || identity.Key != key {
		t.Errorf("got %+v, %v", identity, err)
	}
}

func TestANameServerThatIsAwayIsNoMistakeInTheConfig(t *testing.T) {
	defer func(usual *net.Resolver) { net.DefaultResolver = usual }(net.DefaultResolver)
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return nil, errors.New("the network is down")
	}}
	_, err := murmur.Start(t.Context(), murmur.Config{Dir: t.TempDir(), Join: []string{"seed.example:7707"}})
	if !errors.Is(err, murmur.ErrUnavailable) {
		t.Errorf("got %v, want ErrUnavailable", err)
	}
}

func FuzzSecret(f *testing.F) {
	ctx := context.Background()
	peer := must(murmur.Start(ctx, murmur.Config{Dir: f.TempDir(), Listen: loopback, Work: new(0)}))
	defer peer.Close()
	f.Add(pinnedSecret)
	imported := 0
	f.Fuzz(func(t *testing.T, secret string) {
		name := fmt.Sprint("identity", imported)
		if _, err := peer.CreateIdentity(ctx, name, secret); err != nil {
			if !errors.Is(err, murmur.ErrInvalid) {
				t.Fatalf("unexpected kind of error: %v", err)
			}
			return
		}
		imported++
		if exported := must(peer.Secret(ctx, name)); secret != "" && exported != strings.TrimSpace(secret) {
			t.Fatalf("%q was imported as %q", secret, exported)
		}
	})
}
