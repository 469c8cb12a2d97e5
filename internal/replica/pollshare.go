package replica

import (
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/upload"
	"github.com/murmur-search/murmur/internal/wire"
)

func (r *Replica) servePolls() {
	method := wire.PollMethod
	method.Sort, method.Leases = r.sortPoll, true
	method.Handle(r.Endpoint, r.servePoll)
}

// sortPoll says what pays for an answer. A crowd of newcomers stays out of the shares on which leases depend.
//
// A share that is short refuses large answers first, and a poller that is refused has a longer list of changes coming. So what upkeep
// has no room for is paid for like the copies that the list leads to.
func (r *Replica) sortPoll(from peerid.Peer, poll *wire.Poll) upload.Work {
	if poll.Unneeded && !poll.Knock { // one that is ready to join is about to take some of the load
		return upload.Work{Share: upload.Needed}
	}
	return upload.Work{Share: r.Endpoint.ShareOr(upload.Upkeep, upload.Copying), ForLease: r.table.Load().lists(from.ID)}
}
