package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/localnet"
	"github.com/murmur-search/murmur/internal/data/text"
)

// The defaults make a test of some seconds. docs/operate/operating.md has the command for a large run.
var (
	peerCount   = flag.Int("peers", 10, "peer processes in TestSearchesAgreeWithBruteForce")
	postCount   = flag.Int("posts", 300, "posts to publish")
	searchCount = flag.Int("searches", 60, "searches in each phase")
	corpusPath  = flag.String("corpus", "", "a gzipped file of {\"text\": ...} lines, in place of invented posts")
	seed        = flag.Uint64("seed", 1, "seed of the posts and queries")
)

const (
	inFlight = 8
	// pagesRead keeps the search for a common word from reading all of its list every time.
	pagesRead = 5
	// dueAfter is when a saved post or delete has to show in every search.
	dueAfter = 10 * time.Second
)

var errPartial = errors.New("the answer is partial")

// agreement compares a network with a plain list of what was published.
type agreement struct {
	t       *testing.T
	network *localnet.Network
	// posts are those not deleted, newest first.
	posts []api.Post
}

func TestSearchesAgreeWithBruteForce(t *testing.T) {
	random := rand.New(rand.NewPCG(*seed, 0))
	texts := postTexts(t, random)
	began := time.Now()
	network, err := localnet.Start(t.Context(), localnet.Config{Binary: self, Dir: t.TempDir(), Peers: *peerCount, Rate: "10000/1m"})
	check(t, err)
	defer network.Close()
	t.Logf("%d peers ready in %v", *peerCount, time.Since(began).Round(time.Millisecond))

	a := &agreement{t: t, network: network}
	a.publish(texts, random)
	queries := unevenQueries(a.posts, random)
	time.Sleep(dueAfter)
	a.compare("all peers up", queries)

	// The replicas that answer the commonest query, and two of them go.
	answer, err := network.Peers[0].Client().Search(t.Context(), api.Request{Query: commonest(queries)})
	check(t, err)
	responded := slices.IndexFunc(answer.Shards, func(shard api.ShardAnswer) bool { return shard.State == api.Responded })
	if responded < 0 {
		t.Fatalf("no shard responded: %+v", answer.Shards)
	}
	for _, peer := range network.View(t.Context()).Peers {
		if slices.Contains(answer.Shards[responded].Responders[:2], peer.Peer) {
			network.Peers[peer.Index].Kill()
		}
	}
	if alive := len(a.running()); alive != *peerCount-2 {
		t.Fatalf("%d peers are still running", alive)
	}
	a.compare("two replicas killed", queries)

	for _, peer := range network.Peers {
		peer.Kill()
	}
	a.each(len(network.Peers), func(ctx context.Context, i int) error { return network.Peers[i].Restart(ctx) })
	a.compare("all killed and restarted", queries)
}

func (a *agreement) running() []*localnet.Peer {
	return slices.DeleteFunc(slices.Clone(a.network.Peers), func(p *localnet.Peer) bool { return p.State() != localnet.Running })
}

func (a *agreement) each(n int, do func(ctx context.Context, i int) error) {
	a.t.Helper()
	group, ctx := errgroup.WithContext(a.t.Context())
	group.SetLimit(inFlight)
	for i := range n {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			return do(ctx, i)
		})
	}
	check(a.t, group.Wait())
}

// publish spreads the posts over the peers and over a past year, and deletes one in twenty.
func (a *agreement) publish(texts []string, random *rand.Rand) {
	peers := a.network.Peers
	authors := make([]string, len(peers))
	a.each(len(peers), func(ctx context.Context, i int) error {
		identity, err := peers[i].Client().CreateIdentity(ctx, "author", "")
		authors[i] = identity.Key
		return err
	})
	posts := make([]api.Post, len(texts))
	now, step := time.Now().Truncate(time.Second), (365 * 24 * time.Hour / time.Duration(len(texts))).Truncate(time.Millisecond)
	order := random.Perm(len(texts))
	var waits waits
	a.each(len(texts), func(ctx context.Context, n int) error {
		i := order[n]
		draft := api.Draft{Text: texts[i], As: "author", Time: now.Add(-step * time.Duration(i+1))}
		defer waits.since(time.Now())
		receipt, err := localnet.PublishAndWait(ctx, peers[i%len(peers)].Client(), draft)
		posts[i] = api.Post{ID: receipt.ID, Author: authors[i%len(peers)], Time: draft.Time, Text: draft.Text}
		return err
	})
	a.t.Logf("publish until saved: %v", &waits)

	a.each(len(texts)/20, func(ctx context.Context, n int) error {
		for i := order[n]; ; {
			state, err := peers[i%len(peers)].Client().Delete(ctx, posts[i].ID, "author")
			if err != nil || state == api.Saved {
				posts[i].ID = ""
				return err
			}
		}
	})
	a.posts = slices.DeleteFunc(posts, func(post api.Post) bool { return post.ID == "" })
}

// compare demands a complete answer to every query. After a fault an answer may be partial or
// unavailable for a while, and is then asked for again, but it may never be wrong.
func (a *agreement) compare(phase string, queries []string) {
	peers := a.running()
	expected := make([][]api.Post, len(queries))
	a.each(len(queries), func(_ context.Context, i int) (err error) {
		expected[i], err = a.bruteForce(queries[i])
		return err
	})
	var pages, repeated waits
	a.each(len(queries), func(ctx context.Context, i int) error {
		request := api.Request{Query: queries[i], Limit: []int{20, 20, 7, 100}[i%4]}
		for {
			began := time.Now()
			err := comparePages(ctx, peers[i%len(peers)].Client(), request, expected[i], &pages)
			if !errors.Is(err, errPartial) && !errors.Is(err, api.ErrUnavailable) {
				return err
			}
			repeated.since(began)
			time.Sleep(200 * time.Millisecond)
		}
	})
	a.t.Logf("%s: pages: %v; %d searches repeated", phase, &pages, len(repeated.all))
}

func (a *agreement) bruteForce(query string) (matches []api.Post, err error) {
	q, err := text.ParseQuery(query)
	if err != nil {
		return nil, err
	}
	for _, post := range a.posts {
		if (q.From == nil || fmt.Sprintf("%x", *q.From) == post.Author) && !post.Time.Before(q.Since) &&
			(q.Until.IsZero() || post.Time.Before(q.Until)) && q.Match(post.Text) {
			matches = append(matches, post)
		}
	}
	return matches, nil
}

func comparePages(ctx context.Context, peer api.Peer, request api.Request, want []api.Post, waits *waits) error {
	for page := range pagesRead {
		where := strconv.Quote(request.Query) + ", page " + strconv.Itoa(page+1)
		began := time.Now()
		answer, err := peer.Search(ctx, request)
		if err != nil {
			return fmt.Errorf("%s: %w", where, err)
		}
		waits.since(began)
		if answer.Partial {
			return errPartial
		}
		n := min(request.Limit, len(want))
		if !slices.EqualFunc(answer.Results, want[:n], samePost) {
			return fmt.Errorf("%s: got %v, want %v", where, ids(answer.Results), ids(want[:n]))
		}
		want = want[n:]
		switch {
		case answer.Next == nil && len(want) > 0:
			return fmt.Errorf("%s: no cursor, with %d matches to go", where, len(want))
		case answer.Next == nil:
			return nil
		case n < request.Limit:
			return fmt.Errorf("%s: a short page has a cursor", where)
		}
		request.Cursor = *answer.Next
	}
	return nil
}

func samePost(a, b api.Post) bool {
	return a.ID == b.ID && a.Author == b.Author && a.Time.Equal(b.Time) && a.Text == b.Text
}

func ids(posts []api.Post) (ids []string) {
	for _, post := range posts {
		ids = append(ids, post.ID)
	}
	return ids
}

// waits collects durations for the log. Nothing is asserted about them.
type waits struct {
	mu  sync.Mutex
	all []time.Duration
}

func (w *waits) since(began time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.all = append(w.all, time.Since(began).Round(100*time.Microsecond))
}

func (w *waits) String() string {
	slices.Sort(w.all)
	n := len(w.all)
	return fmt.Sprintf("%d, p50 %v, p99 %v, max %v", n, w.all[n/2], w.all[n*99/100], w.all[n-1])
}
