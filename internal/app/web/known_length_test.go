package web_test

import (
	"context"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// refusingPeer tells what became of each query that begins with a date.
type refusingPeer struct {
	*feedPeer
	dated chan error
}

func (p refusingPeer) Search(ctx context.Context, request api.Request) (api.Answer[api.Post], error) {
	err := checkRequest(request)
	if strings.HasPrefix(request.Query, "until:") {
		select {
		case p.dated <- err:
		default:
		}
	}
	if err != nil {
		return api.Answer[api.Post]{}, err
	}
	return p.feedPeer.Search(ctx, request)
}

// With more new posts than the list takes, the page reads from its first post on, by a date before the query.
func TestKnownBugARefreshMakesALongQueryTooLong(t *testing.T) {
	peer := refusingPeer{&feedPeer{scriptedPeer: &scriptedPeer{}}, make(chan error, 1)}
	peer.posts.Store(new(timeline(60)))
	page := open(t, serve(t, httpapi.Config{Peer: peer}).PageURL())
	page.fill("#query", "news"+strings.Repeat(" ferry", (text.MaxQueryBytes-10)/len(" ferry")))
	page.counts("#results li", api.DefaultLimit)
	page.holds(`scrollTo(0, 900)`)
	peer.posts.Store(new(timeline(400)))
	page.askAgain()
	knownbug.Always(t, func() error { return receive(page, peer.dated) })
}
