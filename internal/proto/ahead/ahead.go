// Package ahead lets a reader's contacts start its read, so that a search crosses the reader's link twice and not
// four times. A contact can delay such a read, and no more: each holder seals its page for the reader.
package ahead

import (
	"context"
	"errors"
	"reflect"
	"time"

	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

var errOtherRead = errors.New("the letter answers another read")

// Read is one that contacts have been asked to start.
type Read struct {
	wire.Ticket
	sum     wire.TicketSum
	mailbox *transport.Mailbox
}

// Begin returns a read whose letters are taken until ctx ends.
func Begin(ctx context.Context, e *transport.Endpoint, read wire.Read, senders wire.Senders) *Read {
	r := &Read{mailbox: e.OpenMailbox(ctx)}
	r.Ticket = wire.Ticket{Box: r.mailbox.Box, Read: read, Senders: senders}
	r.sum = r.Sum()
	return r
}

// IsFor reports whether there is a read, and whether it asks what another does.
func (r *Read) IsFor(read wire.Read) bool {
	if r == nil {
		return false
	}
	read.TimeMS = r.Read.TimeMS
	return reflect.DeepEqual(read, r.Read)
}

// Page returns a holder's page. If its letter is late, the holder is also asked in the usual way.
func (r *Read) Page(ctx context.Context, from quorum.Target, ask quorum.Ask[wire.Page]) (wire.Reply[wire.Page], error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	asked := make(chan quorum.Result[wire.Page], 1)
	late := time.AfterFunc(from.After, func() {
		reply, err := ask(ctx, from)
		asked <- quorum.Result[wire.Page]{Reply: reply, Err: err}
		cancel()
	})
	reply, err := r.letter(ctx, from)
	if errors.Is(err, errOtherRead) {
		<-ctx.Done()
	}
	if cancel(); !late.Stop() {
		if result := <-asked; err != nil {
			return result.Reply, result.Err
		}
	}
	return reply, err
}

func (r *Read) letter(ctx context.Context, from quorum.Target) (wire.Reply[wire.Page], error) {
	letter, err := wire.AheadMethod.Await(ctx, r.mailbox, from.Peer)
	switch {
	case err != nil:
		return wire.Reply[wire.Page]{}, err
	case letter.Ticket != r.sum || letter.Role != from.Role:
		return wire.Reply[wire.Page]{}, errOtherRead
	case len(letter.Reply.Set) == 0 && letter.Named != from.Named:
		letter.Reply.Set = lease.Set{from.Peer} // it has agreed with some contact, and so vouches for none of our set
	}
	return letter.Reply, nil
}
