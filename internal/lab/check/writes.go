package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check/match"
	"github.com/murmur-search/murmur/internal/lab/history"
)

// fewPeers is the size below which a network may have under five that store, so
// that a receipt rightly names fewer.
const fewPeers = 20

// rejoinTime is how long a peer may take to store again after a fault.
const rejoinTime = 30 * time.Second

// checkWrites checks receipts, and that writes go through once faults are healed.
func (c *checker) checkWrites(result *Result) {
	for i, publish := range c.Publishes {
		r := request{Op: publish.Op, verb: "publish", object: publish.Text}
		p := c.posts.find(publish.Receipt.ID)
		c.checkReceipt(result, r, publish.Receipt)
		saved := Never
		if p != nil {
			saved = p.saved
		}
		if c.isTimed(publish) {
			cause, terms := holdUp(&publish)
			result.Saves = append(result.Saves, Save{&c.Publishes[i], since(publish.Due, saved), r.Due, r.Peer, cause, terms})
		}
		if refused := isRefused(publish); publish.Audit && publish.Own == history.Awake && saved == Never && !refused {
			c.blame(r.pending(publish.Author, publish.Receipt), StuckWrite, "it was never saved: state %q, error %q",
				publish.Receipt.State, publish.Err)
		}
	}
	for _, poll := range c.Polls {
		r := request{Op: poll.Op, verb: "receipt of", object: poll.Receipt.ID}
		c.checkReceipt(result, r, poll.Receipt)
		if poll.Receipt.State == history.Refused && poll.Own != history.Hostile {
			c.blame(r, RefusedLate, "its peer had accepted it")
			continue
		}
		p := c.posts.find(poll.Receipt.ID)
		if poll.Audit && poll.Own == history.Awake && p != nil && p.saved == Never && p.deleteSent == Never {
			c.blame(r.pending(p.author, poll.Receipt), StuckWrite, "it was never saved: state %q, error %q%s",
				poll.Receipt.State, poll.Err, heldBy(poll.Receipt))
		}
	}
	for _, d := range c.Deletes {
		announced := d.State == "" && d.Err == ""
		if p := c.posts.find(d.ID); d.Audit && d.Own == history.Awake && !announced && p != nil && p.deleteSaved == Never {
			c.blame(request{Op: d.Op, verb: "delete", object: d.ID}, StuckWrite, "it was never saved: state %q, error %q", d.State, d.Err)
		}
	}
}

func isRefused(publish history.Publish) bool { return publish.Receipt.State == history.Refused }

// isTimed leaves out posts that were refused, or deleted before they were saved,
// and those whose peer went away while they were pending.
func (c *checker) isTimed(publish history.Publish) bool {
	p := c.posts.find(publish.Receipt.ID)
	return timed(publish.Op) && !isRefused(publish) && (p == nil || !p.unwatched && p.deleteSent >= p.saved)
}

// fewestReplicas returns the size that a set must have had throughout a span. It is under five only
// if the network is small, or has lost peers beyond the promise and so few were sure to be storing.
func (c *checker) fewestReplicas(from, to time.Duration) int {
	if c.Run.Peers < fewPeers {
		return quorum
	}
	if !c.Run.BeyondPromise {
		return replicas
	}
	storing := map[int]bool{}
	for _, m := range c.writes.Members {
		if !m.ClientOnly && m.Peer < c.Run.Peers {
			storing[m.Peer] = true
		}
	}
	for _, f := range c.writes.Faults {
		if f.At <= to && (f.Until == 0 || f.Until >= from-rejoinTime) && stopsStoring(f.Kind) {
			for _, peer := range f.Peers {
				delete(storing, peer)
			}
		}
	}
	return min(len(storing), replicas)
}

// stopsStoring reports whether a kind of fault can cost a peer its place.
func stopsStoring(kind string) bool {
	return slices.ContainsFunc([]string{"kill", "power", "restart", "disk-full", "disk-empty", "disk-old", "pause", "nap", "cut"},
		func(prefix string) bool { return strings.HasPrefix(kind, prefix) })
}

func (c *checker) checkReceipt(result *Result, r request, receipt history.Receipt) {
	if r.Own == history.Hostile || receipt.State != history.Saved {
		return
	}
	result.Receipts++
	p := c.posts.find(receipt.ID)
	if p == nil {
		if receipt.ID == "" {
			c.blame(r, BadReceipt, "it is saved, and has no id")
		}
		return
	}
	for _, at := range receipt.Shards {
		named := distinct(at.Replicas)
		acked := distinct(slices.DeleteFunc(slices.Clone(at.Acked), func(id string) bool { return !slices.Contains(at.Replicas, id) }))
		if acked < quorum || named != len(at.Replicas) || named > replicas || named < replicas && named < c.fewestReplicas(p.sent, r.End) {
			c.blame(r, BadReceipt, "%s without 3 of 5: %s", p, c.describePlacement(at))
			return
		}
	}
	// Once a post is edited, its receipt may be that of any text.
	isOfEdit := func(e *edit) bool { return e.first.Start <= r.End && unplaced(e.text, receipt) == "" }
	if term := unplaced(p.text, receipt); term != "" && !slices.ContainsFunc(p.edits, isOfEdit) {
		c.blame(r, BadReceipt, "%s with no shard for %q%s", p, term, p.editsSent())
	}
}

// unplaced gives a word of the text for which the receipt has no shard, if there is one.
func unplaced(text string, receipt history.Receipt) string {
	words := match.Query{Required: match.Words(text)}
	for _, term := range words.PlainTerms() {
		if !slices.ContainsFunc(receipt.Shards, func(at history.Placement) bool { return at.Term == term }) {
			return term
		}
	}
	return ""
}

// pending returns the request with what a post waits for. Until some word has it, that is its author's gate or shard.
func (r request) pending(author string, receipt history.Receipt) request {
	if !slices.ContainsFunc(receipt.Shards, func(at history.Placement) bool { return len(at.Acked) > 0 }) {
		r.author = author
		return r
	}
	return r.about(receipt.Shards, func(at history.Placement) bool { return len(at.Acked) < quorum })
}

func heldBy(receipt history.Receipt) string {
	if receipt.Held == "" {
		return ""
	}
	return fmt.Sprintf("; its peer holds it: %q", receipt.Held)
}

func (c *checker) describePlacement(at history.Placement) string {
	return fmt.Sprintf("%q on %s, acknowledged by %s", at.Term, c.peerNames(at.Replicas), c.peerNames(at.Acked))
}
