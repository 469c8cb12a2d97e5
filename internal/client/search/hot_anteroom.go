package search

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/hot/vote"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

var errFalseVote = errors.New("a page has a vote that its voter has not signed")

// takeRelayed is take for a page that may have votes.
func (p *pool) takeRelayed(ctx context.Context, reply *wire.Page) error {
	if !(vote.Query{Network: p.verifier.Network, Home: p.home, Filter: p.matcher.Filter}).IsGenuine(reply.Ballot) {
		return errFalseVote
	}
	return p.take(ctx, reply, p.low, p.high)
}

// pageOf returns the records of a relay's reply that has been taken.
func (p *pool) pageOf(reply *wire.Page) hot.Page {
	p.mu.Lock()
	defer p.mu.Unlock()
	var records []*posting.Record
	for _, ref := range slices.Concat(reply.Ballot.Candidates, reply.Listed) {
		if record := p.known[ref]; record != nil {
			records = append(records, record)
		}
	}
	return hot.PageOf(p.matcher, records, reply.Responders)
}

// addPage adds one whose records are verified.
func (p *pool) addPage(page hot.Page) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, record := range slices.Concat(page.Matches, page.Tombstones) {
		p.known[refOf(record)] = record
		p.add(record)
	}
	if page.Cut {
		last, _ := p.rankOf(page.Matches[len(page.Matches)-1])
		p.horizon = nearer(p.horizon, last)
	}
}

// anteroom returns an empty pool that knows the same records, for pages that are not yet proven.
func (r *Reader) anteroom(p *pool) *pool {
	p.mu.Lock()
	defer p.mu.Unlock()
	other := r.newPool(p.home, p.matcher, p.low, p.high)
	maps.Copy(other.known, p.known)
	return other
}
