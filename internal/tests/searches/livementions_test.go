package searches_test

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAStreamOfMentionsFollowsTheIdentity(t *testing.T) {
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		member, friend := w.Peers[1], w.Peers[2]
		greet := func(key string) api.Receipt {
			return w.Save(friend, api.Draft{Text: "hello", Labels: []string{"to:" + key}})
		}
		makeIdentity := func() string {
			w.Save(member, api.Draft{Text: "first"})
			time.Sleep(Due)
			return Must(member.Identities(w.Ctx))[0].Key
		}
		toZeros := greet(strings.Repeat("0", 64))
		mentions, others := w.Watch(member, "to:me"), w.Watch(member, "hello -to:me")
		mentions.Expect(t, "current", nil)
		others.Expect(t, "current", []api.Receipt{toZeros})

		toFirst := greet(makeIdentity())
		mentions.Expect(t, "current", []api.Receipt{toFirst})
		others.Expect(t, "current", []api.Receipt{toZeros})

		if err := member.RemoveIdentity(w.Ctx, api.DefaultIdentity); err != nil {
			t.Fatal(err)
		}
		toSecond := greet(makeIdentity())
		Must(friend.Delete(w.Ctx, toFirst.ID, ""))
		mentions.Expect(t, "current", []api.Receipt{toSecond})
		others.Expect(t, "current", []api.Receipt{toZeros})
	})
}

func TestAStoppedPeerSaysSoToStreamsAndExports(t *testing.T) {
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		phone := w.Phone()
		w.Save(phone, api.Draft{Text: "hello"})
		stopped := phone.Node
		w.Kill(phone)
		var last error
		for _, err := range stopped.Watch(w.Ctx, api.Request{Query: "hello"}) {
			last = err
		}
		if !errors.Is(last, api.ErrUnavailable) {
			t.Errorf("the stream ended with %v", last)
		}
		began := time.Now()
		_, err := api.Export(w.Ctx, stopped, "", io.Discard)
		if !errors.Is(err, api.ErrUnavailable) || time.Since(began) > 0 {
			t.Errorf("the export ended after %v with %v", time.Since(began), err)
		}
	})
}
