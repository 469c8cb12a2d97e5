package node_test

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

// It runs alone, since it counts the process's goroutines.
func TestLongPostsDoNotTakeAGoroutineForEveryTerm(t *testing.T) {
	const posts, characters = 10, 400
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 5, 100)
		phone := w.phone()
		offline(phone, true)
		before := runtime.NumGoroutine()
		var publishing sync.WaitGroup
		defer publishing.Wait()
		for i := range posts {
			text := make([]rune, characters)
			for k := range text {
				text[k] = rune(0x4e00 + i*characters + k)
			}
			publishing.Go(func() { must(phone.Publish(w.ctx, api.Draft{Text: string(text)})) })
			time.Sleep(time.Millisecond)
		}
		time.Sleep(500 * time.Millisecond)
		if more := runtime.NumGoroutine() - before; more > posts*characters {
			t.Errorf("%d posts took %d goroutines", posts, more)
		}
	})
}
