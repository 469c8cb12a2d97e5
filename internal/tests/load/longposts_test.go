package load_test

import (
	"bytes"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// It runs alone, since it counts the process's goroutines.
func TestLongPostsDoNotTakeAGoroutineForEveryTerm(t *testing.T) {
	const posts, characters = 10, 400
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, 5, 100)
		phone := w.Phone()
		Offline(phone, true)
		before := runtime.NumGoroutine()
		var publishing sync.WaitGroup
		defer publishing.Wait()
		for i := range posts {
			publishing.Go(func() { Must(phone.Publish(w.Ctx, api.Draft{Text: manyTerms(i, characters)})) })
			time.Sleep(time.Millisecond)
		}
		time.Sleep(500 * time.Millisecond)
		if more := runtime.NumGoroutine() - before; more > posts*characters {
			t.Errorf("%d posts took %d goroutines", posts, more)
		}
	})
}

// Goroutines stand for memory.
func TestOnlyTheDeliveriesThatRunHaveGoroutines(t *testing.T) {
	const posts, characters, places = 8, 490, 256
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, 5, 100)
		w.Tune = func(cfg *node.Config) { cfg.ClientOnly, cfg.UploadBitsPerSecond = true, 400_000 }
		phone, most, stacks := w.Add(), 0, make([]byte, 16<<20)
		for i := range posts {
			Must(phone.Publish(w.Ctx, api.Draft{Text: manyTerms(i, characters)}))
			most = max(most, bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte("enqueue.func")))
		}
		if most == 0 || most > places {
			t.Errorf("%d pending posts had %d goroutines for their deliveries", posts, most)
		}
	})
}

// manyTerms returns the nth of some texts that share no character.
func manyTerms(n, characters int) string {
	text := make([]rune, characters)
	for k := range text {
		text[k] = rune(0x4e00 + n*characters + k)
	}
	return string(text)
}
