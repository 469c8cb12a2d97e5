package node_test

import (
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/transport"
)

func TestAShortPostDoesNotWaitForALongOne(t *testing.T) {
	inWorld(t, 7, 1000, func(t *testing.T, w *world) {
		writer := w.addWriter(transport.DefaultUploadBitsPerSecond)
		w.save(writer, api.Draft{Text: "hello"})
		time.Sleep(10 * time.Second)
		var text []rune
		for i := range rune(120) {
			text = append(text, '一'+i) // each is a word
		}
		start := time.Now()
		var long time.Duration
		var publishing sync.WaitGroup
		publishing.Go(func() {
			id := must(writer.Publish(w.ctx, api.Draft{Text: string(text)})).ID
			w.eventually("the long post is saved", func() bool { return must(writer.Receipt(w.ctx, id)).State == api.Saved })
			long = time.Since(start)
		})
		time.Sleep(300 * time.Millisecond)
		w.save(writer, api.Draft{Text: "rain again"})
		short := time.Since(start)
		publishing.Wait()
		if short > long/2 {
			t.Errorf("the short post was saved after %v of virtual time, and the long one after %v", short, long)
		}
	})
}
