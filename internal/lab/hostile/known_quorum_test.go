package hostile

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestKnownBugFourReplicasHidePosts(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.corrupt(w.replicas(wordShard())[:ring.Quorum+1], emptyPages())
		post := must(w.signerOf(w.writer).Post(time.Now().Add(-time.Hour), word))
		w.plantIn(wordShard(), post)
		w.start()
		w.cutReaderFromHonestHolders()
		knownbug.Always(w.T, func() error { return w.silentlyWrong([]string{post.ID.String()}) })
	})
}

func TestKnownBugReplicasThatSignExcusesKeepAWordPending(t *testing.T) {
	simulate(t, 12, func(w *world) {
		refusal := refusals()[slices.IndexFunc(refusals(), func(b behaviour) bool { return b.name == "excuses" })]
		underWord := siege{text: word, prepare: func(*world) shard.Shard { return wordShard() }}
		ids, took := w.besiege(underWord, ring.Replicas-1, refusal.tricks)
		knownbug.Always(w.T, func() error {
			if must(w.writer.Receipt(w.ctx, ids[0])).State == api.Pending {
				return fmt.Errorf("a post is pending after %v", took.Round(time.Second))
			}
			return nil
		})
	})
}

// The post is saved on one honest disk, whose peer crashes before its fellows have copied it.
func TestKnownBugTwoReplicasAndACrashLoseASavedPost(t *testing.T) {
	simulate(t, 12, func(w *world) {
		holders := w.from(wordShard().Position())
		w.corrupt(holders[:2], dropWrites(), falseSummaries())
		w.start()
		w.net.Cut(addresses(w.writer), addresses(holders[3:7]...))
		heal := w.net.Cut(addresses(holders[2]), addresses(slices.Concat(holders[:2], holders[3:])...))
		saved := w.publish(1)
		holders[2].host.Unplug()
		w.writer.host.Unplug()
		heal()
		time.Sleep(due)
		knownbug.Always(w.T, func() error { return w.silentlyWrong(saved) })
	})
}

func TestKnownBugTwoReplicasAndACrashKeepAWordFlagged(t *testing.T) {
	simulate(t, 12, func(w *world) {
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[3:], refuseCopies())
		w.start()
		w.publish(3)
		time.Sleep(due)
		replicas[0].host.Unplug()
		time.Sleep(4 * time.Minute)
		knownbug.Always(w.T, func() error {
			if _, partial := w.search(w.reader, word); partial {
				return errors.New("the word is flagged four minutes after the crash")
			}
			return nil
		})
	})
}

// refuseCopies always has something to compare, and then fails in a way that proves no lie.
func refuseCopies() []trick {
	return append(shun(transport.ErrTooLarge, always, wire.CompareMethod.Code), endlessSummaries()...)
}
