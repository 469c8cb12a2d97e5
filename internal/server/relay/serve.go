package relay

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/client/search"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/net/upload"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// inTransit is how long a page may take to reach its reader.
	inTransit = 125 * time.Millisecond
	// Another relay only gets a page that was fetched within passedOnFor.
	passedOnFor = hot.Tick + 2*inTransit
	// coldWait is how long a first request is held for a proven page.
	coldWait = 900 * time.Millisecond
)

var errNotRelayed = errors.New("relays serve only a term's newest pages")

type (
	pageRequest = wire.Request[wire.Read]
	pageReply   = wire.Reply[wire.Page]
)

func (r *Relay) serveRelay(ctx context.Context, from peerid.Peer, request pageRequest) (reply pageReply, err error) {
	read, arrived := &request.Body, r.Verifier.Now()
	if read.Shard.IsHome() && read.Limit == 0 {
		reply, err = r.serveOutline(ctx, read.Shard)
	} else {
		began := time.Now()
		reply, err = r.servePage(ctx, from, read)
		// The asker counts a page's age from its request, however long that was held.
		reply.Body.AgeMS -= min(reply.Body.AgeMS, uint32(time.Since(began).Milliseconds()))
		reply.Body.LeadMS = uint16(min(max(arrived.UnixMilli()-read.TimeMS, 0), wire.MaxLag.Milliseconds()))
	}
	read.CheckTime(&reply.Body, arrived)
	return reply, err
}

// keyOf reports false for a read that no relay serves.
func keyOf(read *wire.Read) (key relayKey, ok bool) {
	if key = (relayKey{read.Shard, read.Filter, hot.UsualDepth}); hot.IsLong(read) {
		key.depth = search.MaxLimit
	}
	small := int(read.Limit)+int(read.Extra) <= search.MaxLimit && len(read.Have) <= 2*search.MaxLimit &&
		len(read.Filter.Text) <= text.MaxQueryBytes && len(read.Filter.Among) <= shard.MaxAmongBytes
	newest := read.Low == posting.ID{} && read.High.Compare(shard.Top()) <= 0
	return key, small && newest && read.Shard.IsHome() && read.Role == wire.AsRelay
}

func (r *Relay) servePage(ctx context.Context, from peerid.Peer, read *wire.Read) (reply pageReply, _ error) {
	key, ok := keyOf(read)
	if !ok {
		return reply, errNotRelayed
	}
	if r.isNeededForLane(key.home) || read.High == shard.Top() && r.isNeededAsHolder(key) || r.yieldsToUsual(key) {
		return reply, transport.ErrBusy
	}
	t, err := r.topicFor(key)
	if err != nil {
		return reply, err
	}
	// An idle relay knows neither the usual page's crowd nor the network's strain, but it knows its own upload.
	if key.isLong() && t.isAlone(from.ID, time.Now()) && r.Endpoint.ShortItself() {
		return reply, transport.ErrBusy
	}
	page := &relayPage{} // which still bears out the reader's time
	switch {
	case len(read.Ballot.Votes) > 0:
		r.takeVote(ctx, t, from, read.Ballot)
	case read.High == shard.Top():
		page = r.firstPage(ctx, t, read.Standing)
	case !read.Brief:
		page = cmp.Or(laterPage(t.kept(), read, r.Verifier.Now()), page)
	}
	if page == nil {
		return reply, transport.ErrBusy
	}
	return pageReply{Serving: true, Body: page.answer(read)}, nil
}

// isNeededForLane reports whether this peer is short of upload for its part of the term. There are other relays, but
// a lane that turns posts away leaves the whole tree without the new ones by which its pages prove themselves.
func (r *Relay) isNeededForLane(home shard.Shard) bool {
	return r.Endpoint.Pressed(upload.Storing) && r.Notices.HoldsLane(home.Home)
}

// isNeededAsHolder reports whether this peer leaves a topic to the other relays, for the sake of any term's shards.
// Readers and children ask two at once. A root's place cannot be taken.
func (r *Relay) isNeededAsHolder(key relayKey) bool {
	return r.Endpoint.IsBusyHolder() && !r.placeFor(key).root
}

// yieldsToUsual counts a request, and reports whether it is for a long page and would take upload that the query's
// usual pages lack. One reader can wake a tree, and the cursor of every flagged page calls for a long one.
func (r *Relay) yieldsToUsual(key relayKey) bool {
	usual, ok := r.topics.Peek(relayKey{key.home, key.filter, hot.UsualDepth})
	return ok && usual.leadsAfter(key.isLong()) && key.isLong() && r.Endpoint.Strained() && r.Endpoint.ShortItself()
}

// firstPage returns the page to serve, or nil. A standing request waits for one that its relay has not had.
func (r *Relay) firstPage(ctx context.Context, t *topic, standing bool) *relayPage {
	cold := r.demand(t)
	if standing {
		page := t.await(ctx, standsFor, func(p *relayPage) bool { return time.Since(p.fetched) < oneWave })
		if page == nil || hot.Age(page.fetched) > passedOnFor {
			return nil // it had better turn to another parent
		}
		return page
	}
	// A newer page is worth a wait only while the feed is starting. After that, the tree has none to give.
	// A page without proof still makes a flagged answer better than an empty one.
	page := t.await(ctx, coldWait, func(p *relayPage) bool {
		return p.isProven(r.Verifier.Now()) && (!cold || !p.isLeftOver())
	})
	if page == nil || hot.Age(page.fetched) > hot.MaxAge {
		return nil
	}
	return page
}
