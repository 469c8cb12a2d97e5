package replica

import (
	"bytes"
	"context"
	"errors"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
	"github.com/murmur-search/murmur/internal/server/summons"
)

var errNoAdmission = errors.New("the record has no valid admission")

// admittedPost is one whose pass has been checked. In a small network it comes again for most of its terms.
type admittedPost struct {
	*posting.Record
	pass wire.Pass
}

func newAdmitted() *lru.Cache[wire.Ref, admittedPost] {
	admitted, _ := lru.New[wire.Ref, admittedPost](256) // fails only for a size below 1
	return admitted
}

func (g *gate) inForce(period uint64) bool {
	return !g.periodOver(period) && period <= wire.PeriodAt(g.r.Clock.Now().Add(posting.ClockSlack), g.r.Rules.Period)
}

// checkAdmission verifies an entry's record and its pass, with the costly steps last.
func (g *gate) checkAdmission(ctx context.Context, e shard.Entry, pass *wire.Pass) error {
	record, ref := e.Record, wire.RefOf(e.Record.ID, e.Record.Sum)
	if known, ok := g.admitted.Get(ref); ok && bytes.Equal(known.Raw, record.Raw) && g.inForce(known.pass.Slot.Period) {
		return nil
	}
	// Each key has only one card, and each post one delete, which takes no more room. A retraction's pass says that
	// its author's shard has the edit.
	if record.Kind == posting.Card || record.IsDelete() && g.r.holds(e.Key()) {
		return g.r.Verifier.Verify(record)
	}
	timely := g.inForce(pass.Slot.Period) || summons.Compelled(ctx) != nil && g.r.lapsedWithinATrial(pass.Slot.Period)
	if !timely || !pass.Complete() {
		return errNoAdmission
	}
	if err := g.r.Verifier.Verify(record); err != nil {
		return err
	}
	signers, err := g.signersAt(ctx, pass.SignedAt(record), pass.Signers)
	if err != nil {
		return err
	}
	if !pass.Admits(record, signers, g.r.Verifier) {
		transport.Blame(ctx)
		return errNoAdmission
	}
	if record.Kind == posting.Post {
		g.admitted.Add(ref, admittedPost{record, *pass})
	}
	return nil
}
