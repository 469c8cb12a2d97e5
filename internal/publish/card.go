package publish

import (
	"cmp"
	"time"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/wire"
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

// cardsKept is the number of authors whose cards a publisher remembers having saved.
const cardsKept = 4096

// withCard delivers a post, and beside it its author's card unless that is known to be saved. A reader who finds
// no card says that the post does not exist, so the post is not saved until the card is.
func (j *job) withCard(post *posting.Record, deliver func() error) error {
	if _, saved := j.carded.Get(post.Author); saved {
		return deliver()
	}
	outcome := make(chan error, 1)
	go func() {
		err := j.deliverCard(post.Card())
		if err == nil {
			j.carded.Add(post.Author, struct{}{})
		}
		outcome <- err
	}()
	err := deliver()
	return cmp.Or(err, <-outcome)
}
