package check

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// world is a faultless network in miniature. It answers by brute force, and
// records everything, so that tests can spoil the record afterwards.
type world struct {
	history.Record
	now      time.Duration
	peer     int
	posts    []*history.Post // live ones, newest first
	profiles map[string]*history.Profile
	count    int
}

var five = []string{"a1", "b2", "c3", "d4", "e5"}

func newWorld() *world {
	w := &world{profiles: map[string]*history.Profile{}}
	w.Run = history.Run{Peers: 50, Rate: 1000, Period: time.Minute, Epoch: time.Date(2026, 6, 1, 0, 0, 0, 0, time.UTC)}
	w.Others = make([]history.Record, 1)
	for i, id := range five {
		w.Add(history.Member{Peer: i, ID: id})
	}
	return w
}

func secretOf(author string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(author))
	return ed25519.NewKeyFromSeed(seed[:])
}

func keyOf(author string) string { return hex.EncodeToString(secretOf(author)[ed25519.SeedSize:]) }

// op is a request that takes 100 ms.
func (w *world) op() history.Op {
	op := history.Op{Due: w.now, Start: w.now, End: w.now + 100*time.Millisecond, Peer: w.peer}
	w.now = op.End + time.Millisecond
	return op
}

func (w *world) sign(author, text string, at time.Time) *history.Post {
	w.count++
	p := &history.Post{ID: fmt.Sprintf("%08d", w.count), Author: keyOf(author), Time: at, Text: text}
	p.Signed = []byte(p.ID + text)
	p.Signature = ed25519.Sign(secretOf(author), p.Signed)
	return p
}

func newestFirst(a, b *history.Post) int {
	return cmp.Or(b.Time.Compare(a.Time), cmp.Compare(b.ID, a.ID))
}

func (w *world) show(p *history.Post) {
	i, _ := slices.BinarySearchFunc(w.posts, p, newestFirst)
	w.posts = slices.Insert(w.posts, i, p)
}

// preload adds a post that was saved long ago, through another machine.
func (w *world) preload(text string, age time.Duration) *history.Post {
	p := w.sign("ann", text, w.Run.Epoch.Add(-age))
	w.Others[0].Add(savedLongAgo(p))
	w.show(p)
	return p
}

func savedLongAgo(p *history.Post) history.Publish {
	return history.Publish{
		Op: history.Op{Start: -time.Hour, End: -time.Hour}, Author: p.Author, Text: p.Text,
		Receipt: history.Receipt{ID: p.ID, Time: p.Time, State: history.Saved},
	}
}

func (w *world) publish(author, text string) *history.Post {
	return w.publishAt(author, text, w.Run.Epoch.Add(w.now))
}

func (w *world) publishAt(author, text string, at time.Time) *history.Post {
	p := w.sign(author, text, at)
	receipt := history.Receipt{ID: p.ID, Time: at, State: history.Saved}
	for _, term := range strings.Fields(text + " " + strings.ReplaceAll(text, "#", "")) {
		receipt.Shards = append(receipt.Shards, history.Placement{Term: term, Replicas: five, Acked: five[:3]})
	}
	w.Add(history.Publish{Op: w.op(), Author: p.Author, Text: text, Receipt: receipt})
	w.show(p)
	return p
}

func (w *world) refuse(author, text string) {
	w.Add(history.Publish{Op: w.op(), Author: keyOf(author), Text: text, Receipt: history.Receipt{State: history.Refused}})
}

func (w *world) hide(p *history.Post) {
	w.posts = slices.DeleteFunc(w.posts, func(q *history.Post) bool { return q == p })
}

func (w *world) delete(p *history.Post) {
	w.Add(history.Delete{Op: w.op(), ID: p.ID, State: history.Saved})
	w.hide(p)
}

func shardsFor(terms ...string) []history.Shard {
	shards := make([]history.Shard, len(terms))
	for i, term := range terms {
		shards[i] = history.Shard{Term: term, State: history.Skipped}
	}
	shards[0].State, shards[0].Responders = history.Responded, five[:3]
	return shards
}

func (w *world) search(query string, limit int, cursor string) *history.Search {
	terms := strings.Fields(query)
	answer := history.Answer[history.Post]{Shards: shardsFor(terms...)}
	var after history.Post
	if nanos, id, ok := strings.Cut(cursor, "/"); ok {
		n, _ := strconv.ParseInt(nanos, 10, 64)
		after = history.Post{ID: id, Time: time.Unix(0, n)}
	}
	for _, p := range w.posts {
		words := strings.Fields(p.Text)
		if cursor != "" && newestFirst(p, &after) <= 0 || slices.ContainsFunc(terms, func(t string) bool { return !slices.Contains(words, t) }) {
			continue
		}
		if answer.Results = append(answer.Results, p); len(answer.Results) == limit {
			answer.Next = cursorAt(p)
			break
		}
	}
	w.Add(history.Search{Op: w.op(), Query: query, Limit: limit, Cursor: cursor, Answer: answer})
	return &w.Searches[len(w.Searches)-1]
}

func cursorAt(p *history.Post) string { return fmt.Sprintf("%d/%s", p.Time.UnixNano(), p.ID) }

func (w *world) update(author, username string) *history.Profile { return w.name(author, username, "") }

func (w *world) name(author, username, displayName string) *history.Profile {
	w.count++
	p := &history.Profile{Key: keyOf(author), Username: username, DisplayName: displayName, Version: uint64(w.count)}
	p.Signed = fmt.Append(nil, p.Version, username, displayName)
	p.Signature = ed25519.Sign(secretOf(author), p.Signed)
	w.profiles[p.Key] = p
	w.Add(history.Update{Op: w.op(), Key: p.Key, Username: username, DisplayName: displayName, Version: p.Version, State: history.Saved})
	return p
}

func (w *world) lookUp(lookup history.Lookup, results ...*history.Profile) *history.Lookup {
	lookup.Op, lookup.Answer.Results, lookup.Answer.Shards = w.op(), results, shardsFor("profile")
	w.Add(lookup)
	return &w.Lookups[len(w.Lookups)-1]
}

func (w *world) readProfile(author string) *history.Lookup {
	if p := w.profiles[keyOf(author)]; p != nil {
		return w.lookUp(history.Lookup{Key: p.Key}, p)
	}
	return w.lookUp(history.Lookup{Key: keyOf(author)})
}

func (w *world) people(prefix string, limit int, cursor string) *history.Lookup {
	place := func(p *history.Profile) string { return p.Username + " " + p.Key }
	var found []*history.Profile
	for _, p := range w.profiles {
		if strings.HasPrefix(p.Username, prefix) && place(p) > cursor {
			found = append(found, p)
		}
	}
	slices.SortFunc(found, func(a, b *history.Profile) int { return cmp.Compare(place(a), place(b)) })
	lookup := w.lookUp(history.Lookup{Query: prefix, Limit: limit, Cursor: cursor}, found[:min(limit, len(found))]...)
	if len(found) > limit {
		lookup.Answer.Next = place(found[limit-1])
	}
	return lookup
}

func flag[T history.Post | history.Profile](a *history.Answer[T]) {
	a.Partial, a.Shards[0].State, a.Shards[0].Responders = true, history.Missing, five[:2]
}
