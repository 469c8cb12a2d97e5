package hostile

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// twinPosts have one ID, and the second supersedes the first. Their salts took 375 million tries.
func twinPosts(w *world) (signer posting.Signer, first, second *posting.Record) {
	signer = posting.Signer{Network: w.rules.ID(), Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	salted := func(text string, salt uint64) *posting.Record {
		raw := must(signer.InEpoch(1).Post(time.Date(1999, 1, 1, 0, 0, 0, 0, time.UTC), text)).Raw
		binary.BigEndian.PutUint64(raw[len(raw)-len(text)-8:], salt)
		copy(raw, ed25519.Sign(signer.Secret, must(posting.Parse(raw)).Signed(signer.Network)))
		return must(posting.Parse(raw))
	}
	first, second = salted("ferry runs", 0x8710989e101a00), salted("ferry sank", 0xf2add81b1878cb)
	if first.Supersedes(second) {
		first, second = second, first
	}
	return signer, first, second
}

// relabelled returns a post, and an edit of it with another label.
func relabelled(w *world) (signer posting.Signer, post, edit *posting.Record) {
	signer = w.writersKey()
	at := time.Now().Add(-time.Hour)
	post = must(signer.WithLabels([]string{"lang:en"}).Post(at, "ferry runs"))
	other := must(signer.WithLabels([]string{"lang:fr"}).Post(at, "ferry runs"))
	other.ID = post.ID
	return signer, post, must(signer.Edit(other, time.Now(), "ferry sank"))
}

// fetchAfterSwap has an author publish two versions in turn, with a slot each, and returns what their ID then gives.
// The accomplices are replicas of the author's shard, which offer the second to their fellows.
func fetchAfterSwap(w *world, accomplices int, signer posting.Signer, first, second *posting.Record) api.Post {
	home := shard.Author(first.Author, shard.Posts)
	var swapped atomic.Bool
	w.corrupt(w.replicas(home)[:accomplices], peddle(func(*agent, ring.Arc) []wire.Stocked {
		if !swapped.Load() {
			return nil
		}
		return []wire.Stocked{stocked(shard.Entry{Shard: home, Record: second})}
	}))
	w.corrupt([]*device{w.writer})
	w.start()
	a := w.writer.agent
	a.signer = signer
	var shown api.Post
	for i, version := range []*posting.Record{first, second} {
		swapped.Store(version == second)
		slot := posting.Slot{Period: a.period(), Number: uint32(i)}
		admission := a.claim(w.ctx, version, wire.Admission{Slot: slot}, a.honest(a.gateReplicas(w.ctx)))
		for _, term := range shard.TermsOf(version) {
			a.write(w.ctx, term.Shard, version, admission)
		}
		time.Sleep(due)
		answer := must(w.reader.Post(w.ctx, first.ID.String()))
		if answer.Partial || len(answer.Results) != 1 || version == first && answer.Results[0].Text != first.Text {
			w.Fatalf("after version %d the ID gives %+v", i, answer)
		}
		shown = answer.Results[0]
	}
	return shown
}

func aloneAndWithAReplica(t *testing.T, test func(w *world, accomplices int)) {
	for accomplices, name := range []string{"alone", "with a replica"} {
		t.Run(name, func(t *testing.T) { simulate(t, 12, func(w *world) { test(w, accomplices) }) })
	}
}

func TestKnownBugAnAuthorSwapsAPostForItsTwin(t *testing.T) {
	aloneAndWithAReplica(t, func(w *world, accomplices int) {
		signer, first, second := twinPosts(w)
		shown := fetchAfterSwap(w, accomplices, signer, first, second)
		knownbug.Always(w.T, func() error {
			if shown.Text != first.Text && shown.Edited.IsZero() {
				return errors.New("the ID gives another text, which is not marked as edited")
			}
			return nil
		})
	})
}

func TestKnownBugAnEditChangesAPostsLabels(t *testing.T) {
	aloneAndWithAReplica(t, func(w *world, accomplices int) {
		signer, post, edit := relabelled(w)
		shown := fetchAfterSwap(w, accomplices, signer, post, edit)
		knownbug.Always(w.T, func() error {
			if !slices.Equal(shown.Labels, post.Labels) {
				return errors.New("the ID gives other labels")
			}
			return nil
		})
	})
}
