// Package heavy keeps a peer's map of heavy terms: how common the commonest are, and the widths of those that have
// lanes. With it a reader asks the home and the lanes of a query's rarest term at once.
//
// The map has no home and no signer. Each member counts the terms of the posts that it stores, and collects the widths
// that homes have attested. A peer takes the median of what five random members say, and never passes that on.
// The map is only a hint: a stale or false one costs time, since every read still hears the home.
package heavy

import (
	"context"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/codec"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	sources = 5
	// A peer that searches renews its widths after widthsLast. Counts last countsLastPerByte for each of their bytes,
	// which is half a day for a full list, so that a young network's follow its first posts.
	widthsLast, countsLastPerByte = 5 * time.Minute, time.Second
	countsLastAtLeast             = 30 * time.Second
	// renewalDelay lets the search that found the map stale end first.
	renewalDelay = 5 * time.Second
	// A member that is asked surveys again after surveyLasts, and tells nothing that is older than surveyKept.
	surveyLasts, surveyKept = 15 * time.Minute, time.Hour
	// It counts again once its store has changed by a part in recountAfter, or after recountEvery.
	recountAfter, recountEvery = 8, 12 * time.Hour
)

// Config is what a Map is made of.
type Config struct {
	// Client may be filled in after New, but before Start.
	*quorum.Client
	Store store.Store
	Now   func() time.Time
	// Noticed returns the present widths of the homes that have sent this peer a notice.
	Noticed func() map[ring.Position]uint8
}

// Map is safe for concurrent use.
type Map struct {
	Config
	workers          async.Group
	used, wantSurvey async.Signal
	// own holds the counts of this member's store while nobody is making them anew.
	own chan ownCounts

	mu sync.Mutex
	carried
	widths widths
	// failures counts the tries at the counts since the last that succeeded, and failedAt dates the latest.
	failures   int
	failedAt   int64
	surveyed   wire.Widths
	surveyedAt time.Time
}

// carried is what a peer keeps across restarts. Its times are Unix seconds.
type carried struct {
	Counts   Counts      `cbor:"1,keyasint,omitzero"`
	CountsAt int64       `cbor:"2,keyasint,omitzero"`
	Widths   wire.Widths `cbor:"3,keyasint,omitzero"`
	WidthsAt int64       `cbor:"4,keyasint,omitzero"`
}

type ownCounts struct {
	Counts
	entries int
	at      time.Time
}

// New returns the map that a store has, or an empty one.
func New(cfg Config) *Map {
	m := &Map{Config: cfg, used: async.NewSignal(), wantSurvey: async.NewSignal(), own: make(chan ownCounts, 1)}
	m.own <- ownCounts{}
	saved, _ := store.Get(cfg.Store, store.Meta, []byte(metakey.HeavyTerms))
	_ = codec.Unmarshal(saved, &m.carried) // a peer without one fetches it
	m.widths = decodeWidths(m.Widths)
	return m
}

// Prepare gives a store the map of a peer that has just fetched these counts, and found no lanes.
func Prepare(w store.Writer, counts Counts, now time.Time) error {
	return carried{Counts: counts, CountsAt: now.Unix(), WidthsAt: now.Unix()}.put(w)
}

func (c carried) put(w store.Writer) error {
	return store.PutCBOR(w, store.Meta, []byte(metakey.HeavyTerms), c)
}

// Start keeps the map fresh while it is used. A peer that does not search sends nothing, once it has had a first map.
func (m *Map) Start(serving bool) {
	ctx := m.workers.Open()
	isNew := m.CountsAt == 0
	m.workers.Go(func() {
		for isNew && async.Sleep(ctx, time.Second) {
			if isNew = !m.Overlay.Joined(); !isNew {
				m.renew(ctx)
			}
		}
		for async.Await(ctx, m.used) && async.Sleep(ctx, renewalDelay) {
			m.renew(ctx)
		}
	})
	if serving {
		m.serve(ctx)
	}
}

// Close waits for the calls that are out.
func (m *Map) Close() { m.workers.Close() }

// Weight is what the map says of a term.
type Weight struct {
	// Level is as Counts gives it.
	Level int
	Width uint8
}

// Of returns a term's weight at once, and has the map renewed if that is due.
func (m *Map) Of(term shard.Term) Weight {
	m.mu.Lock()
	defer m.mu.Unlock()
	if counts, widths := m.due(); counts || widths {
		m.used.Raise()
	}
	return Weight{m.Counts.Level(term.Name), m.widths[highBits(term.Shard.Home)]}
}

// due needs m.mu.
func (m *Map) due() (counts, widths bool) {
	age := func(since int64) time.Duration { return m.Now().Sub(time.Unix(since, 0)).Abs() }
	lasts := min(max(time.Duration(len(m.Counts))*countsLastPerByte, countsLastAtLeast), recountEvery)
	pause := min(renewalDelay<<min(m.failures, 16), recountEvery) // a link may be too poor for them
	return age(m.CountsAt) >= lasts && age(m.failedAt) >= pause, age(m.WidthsAt) >= widthsLast
}

func (m *Map) renew(ctx context.Context) {
	m.mu.Lock()
	counts, widths := m.due()
	m.mu.Unlock()
	if widths {
		m.RenewWidths(ctx)
	}
	if counts {
		m.RenewCounts(ctx)
	}
}

// RenewWidths fetches the widths now.
func (m *Map) RenewWidths(ctx context.Context) {
	lists, enough := askSources(ctx, m, wire.WidthsMethod, short, m.collectedWidths)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.WidthsAt = m.Now().Unix(); enough {
		m.widths = agreedWidths(lists)
		m.Widths = encodeWidths(m.widths)
	}
}

// RenewCounts fetches the counts now, and saves the map.
func (m *Map) RenewCounts(ctx context.Context) {
	lists, enough := askSources(ctx, m, wire.CountsMethod, long, func() string { return string(m.ownCounts(ctx)) })
	if !enough {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.failures, m.failedAt = m.failures+1, m.Now().Unix()
		return
	}
	all := make([]Counts, len(lists))
	for i, list := range lists {
		all[i] = Counts(list)
	}
	agreed := agreedCounts(all)
	m.mu.Lock()
	isNews := agreed != m.Counts || m.CountsAt == 0
	m.Counts, m.CountsAt, m.failures = agreed, m.Now().Unix(), 0
	saved := m.carried
	m.mu.Unlock()
	if isNews {
		_ = m.Store.Update(saved.put) // or else the next run fetches it again
	}
}

// pace is how replies are asked for. Long ones come one at a time, so that they leave a phone's link to its searches.
type pace struct {
	atOnce  int
	timeout time.Duration
}

var short, long = pace{sources, quorum.RoundTime}, pace{1, 2 * quorum.RoundTime}

// askSources returns the lists of five random members, or of all if there are no more. A member's own makes up for one
// that is lacking. Liars are never asleep, so fewer lists than that are not enough.
func askSources[T any](
	ctx context.Context, m *Map, method transport.Method[struct{}, T], p pace, own func() T,
) (lists []T, enough bool) {
	lists = ask(ctx, m, method, struct{}{}, m.Overlay.Among(ring.Arc{}, 2*sources), sources, p)
	if len(lists) < sources && m.Overlay.IsMember() {
		lists = append(lists, own())
	}
	return lists, len(lists) >= max(min(sources, m.Link().Members), 1)
}

// ask returns the first n replies of some members, and asks another for each that fails.
func ask[Req, Rep any](
	ctx context.Context, m *Map, method transport.Method[Req, Rep], request Req, members []peerid.Peer, n int, p pace,
) (replies []Rep) {
	var mu sync.Mutex
	for len(replies) < n && len(members) > 0 && ctx.Err() == nil {
		var calls sync.WaitGroup
		wave := min(n-len(replies), p.atOnce, len(members))
		for _, member := range members[:wave] {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, p.timeout)
				defer cancel()
				if reply, err := method.Call(ctx, m.Endpoint, member, request); err == nil {
					mu.Lock()
					defer mu.Unlock()
					replies = append(replies, reply)
				}
			})
		}
		calls.Wait()
		members = members[wave:]
	}
	return replies
}
