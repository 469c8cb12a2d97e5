package upgrades_test

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

func unpack(archive, dir string) {
	files := tar.NewReader(Must(gzip.NewReader(bytes.NewReader(Must(os.ReadFile(archive))))))
	for {
		header, err := files.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		path := filepath.Join(dir, Must(header, err).Name)
		Must(0, os.MkdirAll(filepath.Dir(path), 0o700))
		Must(0, os.WriteFile(path, Must(io.ReadAll(files)), 0o600))
	}
}

func printed[T any](dir, name string) (values []T) {
	for lines := json.NewDecoder(bytes.NewReader(Must(os.ReadFile(filepath.Join(dir, name))))); lines.More(); {
		var value T
		Must(0, lines.Decode(&value))
		values = append(values, value)
	}
	return values
}

func outboxKeys(st store.Store) (keys []string) {
	Must(0, st.View(func(tx store.Reader) error {
		tx.Ascend(store.Outbox, nil, nil, func(key, _ []byte) bool {
			keys = append(keys, string(key))
			return true
		})
		return nil
	}))
	return keys
}

// testdata/make-first-release tells the story of these folders.
func TestTheFirstReleasesFoldersOpenWholeAndTheirOutboxIsSaved(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	unpack("testdata/first-release.tar.gz", dir)
	receipts := printed[api.Receipt](dir, "receipts.jsonl")
	kept, imported, deleted, regretted := receipts[0], receipts[1], receipts[2], receipts[3]
	halfway, waiting, withdrawn := receipts[4:8], receipts[8], receipts[9]

	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, 0, 0)
		ahead := time.Until(withdrawn.Time.Add(time.Hour))
		open := func(i int) store.Store {
			return Must(store.Open(filepath.Join(dir, fmt.Sprint(i), "store.db"), store.Options{}))
		}
		reopen := func(i int, st store.Store) *Peer {
			addr := netip.MustParseAddrPort(fmt.Sprint("127.0.0.1:1710", i))
			p := &Peer{Host: Must(w.Net.AddAt(addr, simnet.Link{Delay: 5 * time.Millisecond})), Disk: simdisk.NewDisk(), Up: true}
			p.Node = Must(node.Start(w.Ctx, node.Config{
				Store: st, Conn: p.Host.Listen(), Wall: func() time.Time { return time.Now().Add(ahead) },
			}))
			w.Peers = append(w.Peers, p)
			return p
		}
		// Once it runs, the peer adds duties of its own to the outbox: the cards that the first release did not publish.
		folder := open(0)
		left := outboxKeys(folder)
		author := reopen(0, folder)
		synctest.Wait()
		before, now := printed[api.Status](dir, "status.json")[0], Must(author.Status(w.Ctx))
		identities := printed[struct{ Identities []api.Identity }](dir, "identities.json")[0].Identities
		switch {
		case now.Peer != before.Peer || now.Network != before.Network || now.Postings != before.Postings:
			t.Fatalf("the status is %+v, and was %+v", now, before)
		case len(left) != before.Outbox || slices.ContainsFunc(left, func(key string) bool { return !slices.Contains(outboxKeys(folder), key) }):
			t.Fatalf("the outbox had %d tasks, was opened with %x, and now has %x", before.Outbox, left, outboxKeys(folder))
		case !slices.Equal(Must(author.Identities(w.Ctx)), identities), len(Must(author.Muted(w.Ctx))) != 1,
			Must(author.Secret(w.Ctx, "ann")) != printed[struct{ Secret string }](dir, "secret.json")[0].Secret:
			t.Fatal("an identity, a secret or the muted key has changed")
		case !reflect.DeepEqual(Must(author.Receipt(w.Ctx, kept.ID)).Shards[0].Replicas, kept.Shards[0].Replicas):
			t.Fatal("a receipt has changed")
		}
		want := append([]string{"delete storm regretted", "delete storm withdrawn", "post storm waiting", "profile egret/wades"},
			slices.Repeat([]string{"post storm halfway alpha beta gamma delta epsilon"}, len(halfway))...)
		if got := w.Listed(author); !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
			t.Fatalf("pending are %q", got)
		}

		for i := 1; i < 7; i++ {
			reopen(i, open(i))
		}
		w.Settle()
		w.Drain(author)
		time.Sleep(Due)
		w.Expect("storm", append([]api.Receipt{kept, imported, waiting}, halfway...)...)
		for _, word := range []string{"alpha", "beta", "gamma", "delta", "epsilon"} {
			w.Expect(word, halfway...)
		}
		w.Expect("#weather 東京 zürich", imported)
		for _, post := range []api.Receipt{deleted, regretted, withdrawn} {
			if state := Must(author.Receipt(w.Ctx, post.ID)).State; state != api.Deleted {
				t.Errorf("a deleted post is %s", state)
			}
		}
		for name, want := range map[string]int{"heron": 0, "egret": 1, "ann": 1} {
			if found := Must(w.Peers[3].People(w.Ctx, api.Request{Query: name})); len(found.Results) != want || found.Partial {
				t.Errorf("%q finds %+v", name, found)
			}
		}
		time.Sleep(time.Minute)
		if answer := Must(w.Peers[3].Profile(w.Ctx, identities[0].Key)); len(answer.Results) != 1 || answer.Results[0].Signed[len("murmur")+16] != 0x23 {
			t.Errorf("the profile of %s has not been saved again under all its names: %+v", identities[0].Name, answer)
		}
		// A repeated import must make the same post as it did then.
		again := api.Draft{Text: "storm kept from Zürich, 東京 #weather", Time: imported.Time, As: "ann"}
		if id := Must(author.Publish(w.Ctx, again)).ID; id != imported.ID {
			t.Errorf("the same draft made %s, and now %s", imported.ID, id)
		}
	})
}
