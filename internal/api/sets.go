package api

import (
	"context"
	"errors"

	"github.com/murmur-search/murmur/internal/data/keyset"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// ErrSetUnread says that a set may have more records than were found.
var ErrSetUnread = Errorf(ErrUnavailable, "too few replicas answer to read the list; try again")

// ReadSet returns the newest records of a publisher's set, until they have enough keys. A record counts for at least
// one. Any labels after the set's narrow the read. It fails with ErrUnavailable if some records may be missing.
func ReadSet(ctx context.Context, search Searcher, publisher, labels string, enough int) (set keyset.Set, err error) {
	request := Request{Query: labels + " from:" + publisher, Unmuted: true}
	for page, err := range wholePages(ctx, search, request, 0, ErrSetUnread) {
		if err != nil {
			return nil, err
		}
		for _, p := range page {
			r := keyset.Record{
				ID: p.ID, Signed: p.Signed, Signature: p.Signature, Time: p.Time, Labels: p.Labels, Payload: p.Payload,
			}
			if posting.SetOf(p.Text, p.Labels) != "" {
				set = append(set, r)
			}
			if enough -= max(len(r.Keys()), 1); enough <= 0 {
				return set, nil
			}
		}
	}
	return set, nil
}

// CarryOut makes the writes that next gives for a change, until that gives none. Once the rate refuses a post, it
// makes only deletes, which take no slot, and then returns that refusal.
func CarryOut(next func() (MuteListReceipt, error), write func(Write) error) (MuteListReceipt, error) {
	var refusal error
	for {
		receipt, err := next()
		if err != nil || len(receipt.Writes) == 0 {
			return receipt, err
		}
		made := 0
		for _, w := range receipt.Writes {
			if w.Post != nil && refusal != nil {
				continue
			}
			if err := write(w); errors.As(err, new(*RateLimitError)) {
				refusal = err
			} else if err != nil {
				return MuteListReceipt{}, err
			} else {
				made++
			}
		}
		if made == 0 {
			return MuteListReceipt{}, refusal
		}
	}
}
