package load_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/net/upload"
)

func TestAShortPostDoesNotWaitForALongOne(t *testing.T) {
	InWorld(t, 7, 1000, func(t *testing.T, w *World) {
		writer := w.AddWriter(transport.DefaultUploadBitsPerSecond)
		w.Save(writer, api.Draft{Text: "hello"})
		time.Sleep(10 * time.Second)
		var text []rune
		for i := range rune(200) {
			text = append(text, '一'+i) // each is a word
		}
		start := time.Now()
		var long time.Duration
		var publishing sync.WaitGroup
		publishing.Go(func() {
			id := Must(writer.Publish(w.Ctx, api.Draft{Text: string(text)})).ID
			w.Eventually("the long post is saved", func() bool { return Must(writer.Receipt(w.Ctx, id)).State == api.Saved })
			long = time.Since(start)
		})
		time.Sleep(300 * time.Millisecond)
		w.Save(writer, api.Draft{Text: "rain again"})
		short := time.Since(start)
		publishing.Wait()
		const halfOfUncarried = 850 * time.Millisecond // the long post takes 1.7 s if its writer sends all of it
		if short > halfOfUncarried || short >= long {
			t.Errorf("the short post was saved after %v of virtual time, and the long one after %v", short, long)
		}
	})
}

func TestALongPostIsSavedAtOnceInASmallNetwork(t *testing.T) {
	InWorld(t, 7, 1000, func(t *testing.T, w *World) {
		writer := w.AddWriter(transport.DefaultUploadBitsPerSecond)
		w.Save(writer, api.Draft{Text: "hello"})
		time.Sleep(10 * time.Second)
		var text []rune
		for i := range rune(140) {
			text = append(text, '一'+i) // each is a word
		}
		post := Must(writer.Publish(w.Ctx, api.Draft{Text: string(text)}))
		if post.State != api.Saved {
			t.Fatalf("the post is %s after the usual wait", post.State)
		}
		w.Expect(string(text[139]), post)
	})
}

func TestABacklogDoesNotMakeABusyPeerCallItselfStrained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, 7, 1000)
		writer := w.AddWriter(transport.DefaultUploadBitsPerSecond)
		endpoint, replica := writer.Client().Endpoint, peerid.Peer{ID: w.Peers[0].Client().Endpoint.ID(), Addr: w.Peers[0].Addr()}
		other := transport.Method[[]byte, struct{}]{Code: 200, Class: transport.Search}
		other.Handle(w.Peers[0].Client().Endpoint, func(context.Context, peerid.Peer, []byte) (struct{}, error) { return struct{}{}, nil })
		var work sync.WaitGroup
		defer work.Wait()
		work.Go(func() { w.SaveAll(writer, 100, "one two three four five six seven eight") })
		backlogged := 0
		for range 1500 { // other traffic takes most of its budget
			work.Go(func() { Must(other.Call(w.Ctx, endpoint, replica, make([]byte, 1100))) })
			time.Sleep(20 * time.Millisecond)
			if endpoint.Pressed(upload.Pages) || endpoint.Pressed(upload.Storing) || endpoint.Pressed(upload.Guiding) {
				t.Fatal("its answers would be flagged")
			}
			if endpoint.Pressed(upload.Posting) {
				backlogged++
			}
		}
		if backlogged == 0 {
			t.Error("its writes never had to wait")
		}
	})
}

func TestAClientWhoseLinkBecomesSlowerKeepsItsPace(t *testing.T) {
	InWorld(t, 7, 1000, func(t *testing.T, w *World) {
		phone := w.Phone()
		phone.Host.SetLink(simnet.Link{Delay: 5 * time.Millisecond})
		w.SaveAll(phone, 20, "one two three")
		phone.Host.SetLink(simnet.Link{Delay: 50 * time.Millisecond})
		if took := w.SaveAll(phone, 100, "four five six seven eight"); took > 30*time.Second {
			t.Errorf("the posts took %v of virtual time", took)
		}
	})
}
