package publish

import (
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// OweCard records, as part of an update, the duty to publish an author's card. Rank 0 begins at once.
func (p *Publisher) OweCard(w store.Writer, card *posting.Record, rank int) error {
	t := task{Record: card.Raw, Pause: time.Duration(rank)*dutyPause + 1}
	return t.put(w, append(taskKey(card.ID, card.Sum), 0))
}

// OwesCards reports whether any such duty is left. Cards have the lowest IDs.
func (p *Publisher) OwesCards(tx store.Reader) (owes bool) {
	above := posting.FirstAt(1)
	tx.Ascend(store.Outbox, nil, above[:], func(key, _ []byte) bool {
		owes = isDuty(key) && posting.ID(key) == posting.CardID(posting.ID(key).Author())
		return !owes
	})
	return owes
}

// deliverCard asks for no admission, since each key has only one card.
func (j *job) deliverCard(card *posting.Record) error {
	none := wire.Pass{Slot: posting.Slot{Period: j.period(), Number: wire.FreeSlot}}
	return j.deliverAll([]*delivery{{term: shard.CardOf(card.ID.Author())}}, card, &ticket{pass: none})
}

// recordFor returns what a shard takes of a record: the card of a post's author, or else the record itself.
func recordFor(to shard.Shard, record *posting.Record) *posting.Record {
	if record.Kind == posting.Post && to.Content() == shard.People {
		return record.Card()
	}
	return record
}
