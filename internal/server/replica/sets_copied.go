package replica

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// What returners bring under one term may lack its others, whose own holders have not returned. The returners see it
// held and do no more, so the replica that copies it keeps that duty on its disk.

var unrestoredIn = spansUnder(metakey.Unrestored)

// spansUnder returns what reads a note of some spans.
func spansUnder(key string) func(store.Reader) spans {
	return func(tx store.Reader) (noted spans) {
		_ = cbor.Unmarshal(tx.Get(store.Meta, []byte(key)), &noted) // there is mostly no note
		return noted
	}
}

// noteUnrestored comes before the first record is copied to some spans.
func (r *Replica) noteUnrestored(more spans) error {
	return r.Store.Update(func(w store.Writer) error {
		return store.PutCBOR(w, store.Meta, []byte(metakey.Unrestored), unrestoredIn(w).plus(more...))
	})
}

// restoreCopied writes such records to their other terms.
func (r *Replica) restoreCopied() {
	ws := &r.visits.witnesses
	if noted := store.Peek(r.Store, unrestoredIn); len(noted) > 0 {
		ws.change(func() { ws.copied = ws.copied.plus(noted...) })
		ws.newlyCopied.Raise()
	}
	for async.Await(r.ctx, ws.newlyCopied) && async.Sleep(r.ctx, mergeTime) {
		var copied spans
		ws.change(func() { copied, ws.copied = ws.copied, nil })
		r.restore(r.ctx, copied)
		_ = r.Store.Update(func(w store.Writer) error { // a note that stays only repeats the work at the next start
			isDone := false
			ws.change(func() { isDone = len(ws.copied)+len(ws.copying) == 0 })
			if !isDone || r.ctx.Err() != nil {
				return nil
			}
			return w.Delete(store.Meta, []byte(metakey.Unrestored))
		})
	}
}
