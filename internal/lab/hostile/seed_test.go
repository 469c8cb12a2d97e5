package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// manyTerms is a text of 140 different characters, each of which is a word.
func manyTerms() string {
	var text []rune
	for i := range rune(140) {
		text = append(text, '一'+i)
	}
	return string(text)
}

func TestALongPostLeavesItsDeviceAboutOnceAShard(t *testing.T) {
	simulate(t, 100, func(w *world) {
		w.start()
		text := manyTerms()
		receipt, err := w.writer.Publish(w.ctx, api.Draft{Text: text})
		w.check(err)
		time.Sleep(due)
		if receipt, err = w.writer.Receipt(w.ctx, receipt.ID); receipt.State != api.Saved {
			w.Fatalf("the post is %q: %v", receipt.State, err)
		}
		// One write takes twice the text, and the lookups and offers about as much again.
		if sent := must(w.writer.Status(w.ctx)).BytesSent.Publish; sent > uint64(len(receipt.Shards)*4*len(text)) {
			w.Errorf("%d shards took %d bytes", len(receipt.Shards), sent)
		}
	})
}

func TestASeedThatFailsHoldsNoLongPostUp(t *testing.T) {
	for name, answer := range map[string]func(writeCall) (wire.Reply[wire.Written], error){
		"silent": func(writeCall) (wire.Reply[wire.Written], error) {
			return wire.Reply[wire.Written]{}, transport.ErrSilent
		},
		"dropping": func(writeCall) (wire.Reply[wire.Written], error) {
			return wire.Reply[wire.Written]{Serving: true, Body: wire.Written{Outcome: wire.Stored}}, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 30, func(w *world) {
				for i, d := range w.from(0) {
					if i%ring.Replicas < 2 {
						w.corrupt([]*device{d}, []trick{on(wire.WriteMethod, answer)})
					}
				}
				w.start()
				receipt, err := w.writer.Publish(w.ctx, api.Draft{Text: manyTerms()})
				w.check(err)
				time.Sleep(due)
				if receipt, err = w.writer.Receipt(w.ctx, receipt.ID); receipt.State != api.Saved {
					w.Fatalf("the post is %q: %v", receipt.State, err)
				}
				for _, s := range receipt.Shards {
					for _, d := range honestOf(w.replicas(shard.Word(s.Term).Shard)) {
						if len(w.entries(d, shard.Word(s.Term).Shard)) != 1 {
							w.Fatalf("an honest replica of %q lacks the post", s.Term)
						}
					}
				}
			})
		})
	}
}
