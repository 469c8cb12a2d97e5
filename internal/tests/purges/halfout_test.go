package purges_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// The post has reached one replica of its author's shard, which is down throughout the purge.
func purgeWithoutItsOnlyHolder(w *World) (*Peer, api.Receipt) {
	var deaf atomic.Bool
	holder := w.Peers[4]
	w.InterceptAll(func(code uint8, at string, _ peerid.ID, _ any, next func() (any, error)) (any, error) {
		stores := code == opcode.Write && at != holder.Host.Addr().String()
		if deaf.Load() && (stores || code == opcode.Pull || code == opcode.Fetch || code == opcode.Appeal) {
			return nil, transport.ErrSilent
		}
		return next()
	})
	phone := w.Phone()
	laptop := w.LaptopOf(phone)
	w.Save(phone, api.Draft{Text: "calm"})
	time.Sleep(Due)
	deaf.Store(true)
	post := w.Pend(phone, api.Draft{Text: "regret"})
	Offline(phone, true)
	w.Kill(holder)
	deaf.Store(false)
	time.Sleep(time.Minute)
	w.Purge(laptop, api.Purge{All: true})
	w.Tune = nil
	w.Start(holder)
	time.Sleep(time.Minute)
	return phone, post
}

func TestAPostOnOneAbsentReplicaDoesNotOutliveAPurge(t *testing.T) {
	InWorld(t, 5, 100, func(_ *testing.T, w *World) {
		phone, post := purgeWithoutItsOnlyHolder(w)
		w.ExpectShown("from:" + Must(phone.Identities(w.Ctx))[0].Key)
		Offline(phone, false)
		time.Sleep(5 * time.Minute)
		w.ExpectShown("from:" + Must(phone.Identities(w.Ctx))[0].Key)

		Must(phone.Confirm(w.Ctx, w.ExpectHeld(phone, api.ByPurge)[0].ID))
		time.Sleep(Due)
		w.ExpectShown("regret", Must(phone.Receipt(w.Ctx, post.ID)))
	})
}
