package hostile

import (
	"context"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// The survivors of a set go on polling the three that they have lost, since they owe them a copy.
func TestAFormerFellowCannotAimPollsAtABystander(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.corrupt([]*device{w.reader})
		w.start()
		replicas := w.replicas(wordShard())
		for _, d := range replicas[:3] {
			d.host.Unplug()
			w.check(d.Close())
		}
		time.Sleep(3 * due)
		bystander, received := w.bystander()
		conn := mask{w.reader.agent.tap, bystander.Addr(), make(chan struct{})}
		former := must(transport.New(transport.Config{Conn: conn, Key: replicas[0].Key, Network: w.rules.ID()}))
		defer former.Close()
		ctx, cancel := context.WithTimeout(w.ctx, time.Millisecond)
		defer cancel()
		before := w.reader.host.Sent()
		_, _ = wire.PollMethod.Call(ctx, former, replicas[4].peer(), wire.Poll{}) // the reply goes elsewhere
		sent := w.reader.host.Sent() - before
		time.Sleep(time.Minute)
		if got := received.Load(); got == 0 || got > 3*sent {
			w.Errorf("%d bytes drew %d", sent, got)
		}
	})
}
