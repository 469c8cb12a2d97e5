package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/network"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

var errNoAdmission = errors.New("the record has no valid admission")

func (r *Replica) serveWrite(ctx context.Context, _ transport.Peer, request wire.Request[wire.Write]) (wire.Reply[wire.Written], error) {
	at := request.Body.Shard.Position()
	before := r.RoleAt(at)
	if !before.Writes {
		return reply(before, request.Named, false, wire.Written{}), nil
	}
	ctx, cancel := context.WithTimeout(ctx, quorum.RoundTime)
	defer cancel()
	written, err := r.write(ctx, &request.Body)
	if errors.Is(err, errNoAdmission) {
		written, err = wire.Written{Outcome: wire.NotAdmitted}, nil
	}
	// The role is checked again after the sync: the set may have been retired meanwhile.
	after := r.RoleAt(at)
	return reply(after, request.Named, after.Writes, written), err
}

func (r *Replica) write(ctx context.Context, w *wire.Write) (wire.Written, error) {
	record, err := posting.Parse(w.Record)
	if err != nil {
		return wire.Written{}, err
	}
	entry := shard.Entry{Shard: w.Shard, Record: record}
	if err := entry.Check(); err != nil || record.Kind == posting.Claim {
		return wire.Written{}, shard.ErrMisplaced
	}
	if covering := r.handoversAt(w.Shard, record.ID.Order()); len(covering) > 0 {
		return wire.Written{Outcome: wire.Redirected, Handovers: covering}, nil
	}
	if w.Hinted && !r.confirm(ctx, shard.Shard{Home: w.Shard.Home}, w.Shard) {
		return wire.Written{Outcome: wire.Unconfirmed}, nil
	}
	if held, _ := r.stored(entry.Key()); held != nil && held.Sum() == record.Sum {
		return wire.Written{Outcome: wire.Stored}, nil
	}
	if err := r.checkAdmission(ctx, record, &w.Admission); err != nil {
		return wire.Written{}, err
	}
	if record.Kind == posting.Profile && w.Shard == shard.Author(record.Author, shard.People) {
		return r.swapProfile(entry)
	}
	if err := r.keep([]shard.Entry{entry}, false); err != nil {
		return wire.Written{}, err
	}
	r.noteWrite(&entry)
	return wire.Written{Outcome: wire.Stored}, nil
}

// swapProfile stores a profile and names the version that it met. Of two updates that were admitted
// side by side, one thus learns of the other, and clears the earlier one's name.
func (r *Replica) swapProfile(entry shard.Entry) (wire.Written, error) {
	r.swapping <- struct{}{}
	defer func() { <-r.swapping }()
	written := wire.Written{Outcome: wire.Stored}
	if held, _ := r.stored(entry.Key()); held != nil {
		written.Other = held.Record()
	}
	return written, r.keep([]shard.Entry{entry}, false)
}

// checkAdmission verifies a record and its admission, with the costly steps last.
func (r *Replica) checkAdmission(ctx context.Context, record *posting.Record, a *wire.Admission) error {
	now := r.Clock.Now()
	oldest := wire.PeriodAt(now.Add(-wire.AdmissionGrace), r.Rules.Period)
	newest := wire.PeriodAt(now.Add(posting.ClockSlack), r.Rules.Period)
	if a.Slot.Period < oldest || a.Slot.Period > newest || len(a.Signers) != a.Needs() || len(a.Signatures) != a.Needs() {
		return errNoAdmission
	}
	if err := r.Verifier.Verify(record); err != nil {
		return err
	}
	message := a.Message(r.Verifier.Network, record)
	for i, signer := range a.Signers {
		if slices.Contains(a.Signers[:i], signer) || !network.HasWork(signer[:], r.Rules.Work) ||
			!r.Verifier.Signature(signer[:], message, a.Signatures[i]) {
			return errNoAdmission
		}
	}
	return r.vouch(ctx, shard.Author(record.Author, shard.Claims).Home, a.Signers)
}

// vouch checks that peers are replicas of a position.
func (r *Replica) vouch(ctx context.Context, at ring.Position, peers []transport.ID) error {
	switch ok, err := r.Overlay.Vouch(ctx, at, peers); {
	case err != nil:
		return errors.Join(transport.ErrBusy, err)
	case !ok:
		return errNoAdmission
	}
	return nil
}

// recent reports whether a post is dated about now, as opposed to imported from the past.
func (r *Replica) recent(id posting.ID) bool { return r.Clock.Now().Sub(id.Time()) < 5*time.Second }
