package overlay

import (
	"context"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/transport"
)

func TestExpectedSignersNeedNoSecondLookup(t *testing.T) {
	simulate(t, 27, func(w *world) {
		w.prepared(30, 1)
		pos, asker := w.position(), w.peers[30]
		var ids []transport.ID
		for _, m := range ringOf(w.peers[:30]).Successors(pos, 12) {
			ids = append(ids, m.ID)
		}
		asker.Expect(VouchFor(pos, []transport.ID{ids[0], ids[1], ids[11], ids[2], ids[3]}))
		time.Sleep(time.Second)
		w.cut(w.peers[:30], w.peers[30:])
		vouched := func(signers ...transport.ID) bool {
			ctx, cancel := context.WithTimeout(w.t.Context(), time.Second)
			defer cancel()
			yes, _ := asker.Vouch(ctx, pos, signers)
			return yes
		}
		if !vouched(ids[:4]...) {
			t.Error("signers that were looked up ahead needed the network again")
		}
		if vouched(ids[0], ids[1], ids[11]) || vouched(ids[0], ids[1], ids[4]) {
			t.Error("a signer passed that is too far off, or was never looked up")
		}
		if time.Sleep(expectFor); vouched(ids[:4]...) {
			t.Error("an old lookup still counts")
		}
	})
}
