package publish

import (
	"context"

	"github.com/murmur-search/murmur/internal/client/meter"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// payersKept has room for the authors of all writes and purges that can be pending.
const payersKept = 4 * maxJobs

// Weight returns how many shards the write of a record must reach, those of the versions that it displaces included.
// It goes by what this peer knows, so it can grow once the author's replicas have answered.
func (p *Publisher) Weight(record *posting.Record) int {
	var reached int
	var former [][]byte
	p.mu.Lock()
	if j := p.jobs[string(taskKey(record.ID, record.Sum))]; j != nil {
		reached, former = max(len(j.progress), len(j.first.Homes)), j.first.Former
	}
	p.mu.Unlock()
	versions := []*posting.Record{record, p.SavedPost(record.ID)}
	if record.Kind == posting.Profile {
		versions[1] = p.Seen(record.Author)
	}
	found, _ := p.found.Peek(record.ID)
	for _, raw := range append([][]byte{found}, former...) {
		if version, err := posting.Parse(raw); err == nil {
			versions = append(versions, version)
		}
	}
	shards := map[shard.Shard]bool{}
	for _, version := range versions {
		if version != nil && version.Kind != posting.Tombstone {
			for _, term := range shard.TermsOf(version) {
				shards[term.Shard] = true
			}
		}
	}
	return max(reached, len(shards))
}

// ChargeTo has a request's payer pay for the searches round the ring that an author's writes begin from now on.
func (p *Publisher) ChargeTo(ctx context.Context, author posting.Key) {
	if payer := meter.PayerOf(ctx); payer != nil {
		p.payers.Add(author, payer)
	}
}

// withPayer is for work that no request waits for.
func (p *Publisher) withPayer(ctx context.Context, author posting.Key) context.Context {
	if payer, ok := p.payers.Get(author); ok && meter.PayerOf(ctx) == nil {
		return meter.With(ctx, payer)
	}
	return ctx
}
