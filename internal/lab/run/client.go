package run

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/workload"
	"github.com/murmur-search/murmur/internal/node"
)

// patience is how long a client waits for a reply that is promised within 2 s.
const patience = 30 * time.Second

// client is a member at one peer. Each of its methods makes one request and records it.
type client struct {
	*runner
	peer     *fleet.Peer
	auditing bool
	occasion history.Occasion
	weight   history.Weight
}

// call times a request that was due at the given time.
func (c client) call(due time.Duration, request func(context.Context, *fleet.Session) error) history.Op {
	op := history.Op{Due: due, Start: c.now(), Peer: c.peer.Index, Audit: c.auditing}
	err, session := fleet.ErrDown, c.peer.Session()
	if session != nil {
		ctx, cancel := context.WithTimeout(c.ctx, patience)
		op.Generation, err = session.Generation, request(ctx, session)
		cancel()
	}
	if op.End = c.now(); err != nil {
		op.Err = err.Error()
	}
	if !c.peer.AwakeSince(c.Epoch.Add(due)) || c.ctx.Err() != nil {
		op.Own, op.Audit = history.Away, false
	}
	return op
}

func (r *runner) keyOf(author int) string { return r.load.Past.Signer(author).Key().String() }

// identity gives the peer an author's key, if it lacks it, and returns its name there.
func (c client) identity(ctx context.Context, session *fleet.Session, author int) (string, error) {
	name := fmt.Sprintf("author%d", author)
	if _, held := session.Identities.Load(author); held {
		return name, nil
	}
	_, err := session.Client.CreateIdentity(ctx, name, node.SecretOf(c.load.Past.Signer(author).Secret))
	if err != nil && !errors.Is(err, api.ErrExists) {
		return "", err
	}
	session.Identities.Store(author, true)
	return name, nil
}

func (c client) search(due time.Duration, request api.Request, probe string) history.Search {
	entry := history.Search{
		Query: request.Query, Limit: request.Limit, Cursor: request.Cursor, Probe: probe, Occasion: c.occasion,
		Weight: c.weight, Loose: request.Loose, As: request.As,
	}
	op, calls, bytes := c.tracedCall(due, func(ctx context.Context, s *fleet.Session) error {
		answer, err := s.Client.Search(ctx, request)
		entry.Answer = recordAnswer(answer, func(p api.Post) history.Post {
			return history.Post{
				ID: p.ID, Author: p.Author, Time: p.Time, Edited: p.Edited, Text: p.Text,
				Signed: p.Signed, Signature: p.Signature,
			}
		})
		return err
	})
	entry.Op, entry.Answer.Path = op, c.pathOf(op, calls)
	if probe == "" && c.worthTracing(entry.Op, entry.Answer.Partial, calls) {
		entry.Answer.Calls = calls
	}
	c.count(entry.Answer.Partial)
	c.recordBilled(bytes, func(bytes int64) history.Entry {
		billed := entry
		billed.Answer.Path.Bytes = bytes
		return billed
	})
	return entry
}

// lookUp searches for people, or reads one profile if key is set.
func (c client) lookUp(due time.Duration, request api.Request, key string) history.Lookup {
	entry := history.Lookup{Key: key, Query: request.Query, Limit: request.Limit, Cursor: request.Cursor, Weight: c.weight}
	op, calls, bytes := c.tracedCall(due, func(ctx context.Context, s *fleet.Session) (err error) {
		var answer api.Answer[api.Profile]
		if key != "" {
			answer, err = s.Client.Profile(ctx, key)
		} else {
			answer, err = s.Client.People(ctx, request)
		}
		entry.Answer = recordAnswer(answer, func(p api.Profile) history.Profile {
			return history.Profile{
				Key: p.Key, Username: p.Username, DisplayName: p.DisplayName, Bio: p.Bio, Version: p.Version,
				Payload: p.Payload, Signed: p.Signed, Signature: p.Signature, Merged: p.Merged,
			}
		})
		return err
	})
	entry.Op, entry.Answer.Path = op, c.pathOf(op, calls)
	if key == "" && c.worthTracing(entry.Op, entry.Answer.Partial, calls) {
		entry.Answer.Calls = calls
	}
	c.count(entry.Answer.Partial)
	c.recordBilled(bytes, func(bytes int64) history.Entry {
		billed := entry
		billed.Answer.Path.Bytes = bytes
		return billed
	})
	return entry
}

func (c client) count(partial bool) {
	if c.Progress.searches.Add(1); partial {
		c.Progress.partial.Add(1)
	}
}

func (c client) publish(due time.Duration, author int, draft api.Draft) history.Publish {
	c.written.Add(1)
	entry := history.Publish{Author: c.keyOf(author), Text: draft.Text}
	due += c.becomeOwnDevice(author)
	entry.Op = c.call(due, func(ctx context.Context, s *fleet.Session) (err error) {
		if draft.As, err = c.identity(ctx, s, author); err != nil {
			return err
		}
		receipt, err := s.Client.Publish(ctx, draft)
		if isRefusal(err) {
			receipt, err = api.Receipt{State: api.Refused}, nil
		}
		entry.Receipt = recordReceipt(receipt)
		return err
	})
	c.Progress.writes.Add(1)
	c.rec.Add(entry)
	return entry
}

// poll leaves the recording to its caller, since most polls show nothing new.
func (c client) poll(id string) history.Poll {
	var entry history.Poll
	entry.Op = c.call(c.now(), func(ctx context.Context, s *fleet.Session) error {
		receipt, err := s.Client.Receipt(ctx, id)
		// The lab's members neither purge nor cancel, so they know that neither a flag nor a backup hides that.
		// They answer only after the traffic, so a held post counts as pending until then.
		if c.now() > c.Settings.For && (receipt.Held == api.ByFlag || receipt.Held == api.ByCopy) {
			_, _ = s.Client.Confirm(ctx, id) // or else at the next poll
			receipt, err = s.Client.Receipt(ctx, id)
		}
		entry.Receipt = recordReceipt(receipt)
		return err
	})
	if entry.Receipt.ID != id {
		entry.Anew, entry.Receipt.ID = entry.Receipt.ID, id
	}
	return entry
}

// announcement is recorded before a write that takes something away. Should this machine lose
// power then, the record must explain why that is gone.
func (c client) announcement(due time.Duration, s *fleet.Session) history.Op {
	now := c.now()
	return history.Op{Due: due, Start: now, End: now, Peer: c.peer.Index, Generation: s.Generation, Own: history.Away}
}

func (c client) remove(due time.Duration, author int, id string) history.Delete {
	entry := history.Delete{ID: id}
	entry.Op = c.call(due, func(ctx context.Context, s *fleet.Session) error {
		name, err := c.identity(ctx, s, author)
		if err != nil {
			return err
		}
		c.rec.Add(history.Delete{ID: id, Op: c.announcement(due, s)})
		state, err := s.Client.Delete(ctx, id, name)
		entry.State = string(state)
		return err
	})
	c.Progress.writes.Add(1)
	c.rec.Add(entry)
	return entry
}

func (c client) update(due time.Duration, author int, profile workload.Profile) history.Update {
	c.written.Add(1)
	entry := history.Update{Key: c.keyOf(author), Username: profile.Username, DisplayName: profile.DisplayName, Bio: profile.Bio}
	entry.Op = c.call(due, func(ctx context.Context, s *fleet.Session) error {
		name, err := c.identity(ctx, s, author)
		if err != nil {
			return err
		}
		receipt, err := s.Client.SetProfile(ctx, api.ProfileDraft{
			Username: profile.Username, DisplayName: profile.DisplayName, Bio: profile.Bio, As: name,
		})
		if isRefusal(err) {
			receipt, err = api.ProfileReceipt{State: api.Refused}, nil
		}
		entry.Version, entry.State = receipt.Version, string(receipt.State)
		return err
	})
	c.updates.add(entry)
	c.Progress.writes.Add(1)
	c.rec.Add(entry)
	return entry
}

func isRefusal(err error) bool {
	var refusal *api.RateLimitError
	return errors.As(err, &refusal)
}

func recordAnswer[From any, To history.Post | history.Profile](answer api.Answer[From], convert func(From) To) history.Answer[To] {
	recorded := history.Answer[To]{Partial: answer.Partial, Took: time.Duration(answer.TookMS * float64(time.Millisecond))}
	recorded.Query = answer.Query
	if answer.Next != nil {
		recorded.Next = *answer.Next
	}
	for _, result := range answer.Results {
		recorded.Results = append(recorded.Results, new(convert(result)))
	}
	for _, s := range answer.Shards {
		recorded.Shards = append(recorded.Shards, history.Shard{
			Term: s.Term, State: string(s.State), Responders: s.Responders, Covered: s.Covered, GapUntil: s.GapUntil,
		})
	}
	return recorded
}

func recordReceipt(receipt api.Receipt) history.Receipt {
	recorded := history.Receipt{
		ID: receipt.ID, Time: receipt.Time, State: string(receipt.State), Held: string(receipt.Held),
	}
	for _, s := range receipt.Shards {
		recorded.Shards = append(recorded.Shards, history.Placement(s))
	}
	for _, o := range receipt.Obstacles {
		recorded.Obstacles = append(recorded.Obstacles, history.Obstacle{At: string(o.At), Term: o.Term, Cause: o.Cause})
	}
	return recorded
}
