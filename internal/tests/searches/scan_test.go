package searches_test

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// ledger keeps all that was written, so that answers can be compared with a scan of it.
type ledger struct {
	*World
	reader  *Peer
	authors []*ledgerAuthor
	posts   []*ledgerPost
}

type ledgerAuthor struct {
	peer              *Peer
	as, key           string
	username, display string
	muted             bool
}

type ledgerPost struct {
	api.Receipt
	author  *ledgerAuthor
	words   []string
	deleted bool
}

func (p *ledgerPost) has(word string) bool { return slices.Contains(p.words, word) }

func oneOf[T any](choices ...T) T { return choices[rand.IntN(len(choices))] }

// upTo favours the bounds.
func upTo(most int) int { return oneOf(0, most, most, rand.IntN(most)) }

func inLedger(t *testing.T, authors int, test func(*ledger)) {
	t.Helper()
	InWorld(t, 8, 10000, func(_ *testing.T, w *World) {
		l := &ledger{World: w, reader: w.AddOutsider()}
		for i, as := range Numbered("author", authors) {
			p := w.Peers[i%len(w.Peers)]
			l.authors = append(l.authors, &ledgerAuthor{peer: p, as: as, key: Must(p.CreateIdentity(w.Ctx, as, "")).Key})
		}
		test(l)
	})
}

func (l *ledger) post(at time.Time) {
	post := &ledgerPost{author: oneOf(l.authors...), words: []string{oneOf("storm", "calm"), oneOf("ferry", "pier")}}
	text := strings.Join(post.words, " ") + " " + MarksFor(len(l.posts))
	post.Receipt = l.Save(post.author.peer, api.Draft{
		As: post.author.as, Time: at, Payload: make([]byte, upTo(512)),
		Text: text + strings.Repeat("𝄞", upTo(500-len(text))),
	})
	l.posts = append(l.posts, post)
}

// postHistory saves old posts, many of which share a time.
func (l *ledger) postHistory(n int) {
	began := time.Now()
	for range n {
		l.post(began.Add(-time.Duration(1+upTo(40)) * time.Hour))
	}
	time.Sleep(Due)
}

func (l *ledger) remove(post *ledgerPost) {
	Must(post.author.peer.Delete(l.Ctx, post.ID, post.author.as))
	l.Drain(post.author.peer)
	post.deleted = true
}

func (l *ledger) toggleMute() {
	author := oneOf(l.authors...)
	author.muted = !author.muted
	Must(0, l.reader.SetMuted(l.Ctx, author.key, author.muted))
}

func (l *ledger) rename(a *ledgerAuthor) {
	name := func() string { return oneOf("an", "an", "al", "bo") + strings.Repeat("n", upTo(18)) }
	a.username, a.display = name(), oneOf("", name())
	Must(a.peer.SetProfile(l.Ctx, api.ProfileDraft{
		As: a.as, Username: a.username, DisplayName: a.display,
		Bio: strings.Repeat("𠮷", upTo(300)), Payload: make([]byte, upTo(512)),
	}))
	l.Drain(a.peer)
}

type scannedQuery struct {
	text    string
	matches func(*ledgerPost) bool
}

func (l *ledger) queries() []scannedQuery {
	one, other := l.authors[0], l.authors[1]
	return []scannedQuery{
		{"storm", func(p *ledgerPost) bool { return p.has("storm") }},
		{"storm ferry", func(p *ledgerPost) bool { return p.has("storm") && p.has("ferry") }},
		{"calm -pier", func(p *ledgerPost) bool { return p.has("calm") && !p.has("pier") }},
		{"storm OR pier", func(p *ledgerPost) bool { return p.has("storm") || p.has("pier") }},
		{"ferry -from:" + one.key, func(p *ledgerPost) bool { return p.has("ferry") && p.author != one }},
		{"from:" + one.key + " from:" + other.key, func(p *ledgerPost) bool { return p.author == one || p.author == other }},
	}
}

func (l *ledger) scan(q scannedQuery) (ids []string) {
	for _, post := range l.posts {
		if !post.deleted && !post.author.muted && q.matches(post) {
			ids = append(ids, post.ID)
		}
	}
	return ids
}

// expectPages follows a search to its end, with a change after each page and some pages read offline.
// Each result must match when it is given, and whatever matched throughout must be given once.
func (l *ledger) expectPages(query string, page func(api.Request) ([]string, *string), scan func() []string,
	change func(),
) {
	l.T.Helper()
	request, throughout := api.Request{Query: query}, scan()
	var given []string
	for pages := 0; ; pages++ {
		Offline(l.reader, rand.IntN(8) == 0)
		request.Limit = oneOf(1, 7, 7, api.DefaultLimit, api.DefaultLimit, api.MaxLimit)
		results, next := page(request)
		Offline(l.reader, false)
		matching := scan()
		for _, id := range results {
			if !slices.Contains(matching, id) || slices.Contains(given, id) {
				l.T.Fatalf("page %d of %q has %s, which is no match or came before", pages, query, id)
			}
			given = append(given, id)
		}
		throughout = slices.DeleteFunc(throughout, func(id string) bool {
			return !slices.Contains(matching, id) || slices.Contains(results, id)
		})
		if next == nil || pages == 200 {
			if next != nil || len(throughout) > 0 {
				l.T.Fatalf("after %d pages and %d results, %q lacks %d", pages, len(given), query, len(throughout))
			}
			return
		}
		request.Cursor = *next
		change()
		time.Sleep(Due)
	}
}

func TestPagesOfPostsAgreeWithAScanAmongPostsDeletesAndMutes(t *testing.T) {
	inLedger(t, 6, func(l *ledger) {
		l.postHistory(300)
		page := func(request api.Request) (ids []string, next *string) {
			answer := Must(l.reader.Search(l.Ctx, request))
			for _, post := range answer.Results {
				ids = append(ids, post.ID)
			}
			return ids, answer.Next
		}
		for _, q := range l.queries() {
			l.expectPages(q.text, page, func() []string { return l.scan(q) }, func() {
				l.post(oneOf(l.posts...).Time)
				l.remove(oneOf(l.posts...))
				if rand.IntN(4) == 0 {
					l.toggleMute()
				}
			})
		}
	})
}

func TestPagesOfPeopleAgreeWithAScanAmongRenamesAndMutes(t *testing.T) {
	inLedger(t, 280, func(l *ledger) {
		for _, author := range l.authors {
			l.rename(author)
		}
		time.Sleep(Due)
		page := func(request api.Request) (keys []string, next *string) {
			answer := Must(l.reader.People(l.Ctx, request))
			for _, profile := range answer.Results {
				keys = append(keys, profile.Key)
			}
			return keys, answer.Next
		}
		for _, start := range []string{"a", "an", "bonn"} {
			l.expectPages(start, page, func() (keys []string) {
				for _, a := range l.authors {
					if !a.muted && (strings.HasPrefix(a.username, start) || strings.HasPrefix(a.display, start)) {
						keys = append(keys, a.key)
					}
				}
				return keys
			}, func() {
				for range 4 {
					l.rename(oneOf(l.authors...))
				}
				l.toggleMute()
			})
		}
	})
}

func TestStreamsAgreeWithAScanAmongDeletesMutesAndOutages(t *testing.T) {
	inLedger(t, 6, func(l *ledger) {
		var streams []*Stream
		for _, q := range l.queries() {
			streams = append(streams, l.Watch(l.reader, q.text))
		}
		time.Sleep(Due)
		l.post(time.Time{})
		fresh := func() { l.post(time.Time{}) }
		for range 5 {
			for range 50 {
				oneOf(fresh, fresh, fresh, l.toggleMute,
					func() { l.post(oneOf(l.posts...).Time) },
					func() { l.remove(oneOf(l.posts...)) },
					func() { Offline(l.reader, rand.IntN(3) == 0) },
					func() { time.Sleep(time.Duration(upTo(30)) * time.Second) })()
			}
			Offline(l.reader, false)
			time.Sleep(time.Minute)
			for i, q := range l.queries() {
				l.expectStream(q, streams[i])
			}
		}
	})
}

// expectStream allows the posts of an author who has been muted since, unless they are deleted.
func (l *ledger) expectStream(q scannedQuery, s *Stream) {
	l.T.Helper()
	s.Mu.Lock()
	defer s.Mu.Unlock()
	if len(slices.Compact(slices.Sorted(slices.Values(s.Shown)))) != len(s.Shown) {
		l.T.Fatalf("%q has given a post twice", q.text)
	}
	for _, post := range l.posts {
		skipped := slices.ContainsFunc(s.Skips, func(gap api.Event) bool {
			return !post.Time.Before(gap.Since) && post.Time.Before(gap.Until)
		})
		shown, matches := slices.Contains(s.Shown, post.ID), q.matches(post) && !post.deleted
		if shown && !matches || matches && !shown && !skipped && !post.author.muted {
			l.T.Fatalf("%q: the post %v of %v is shown %v, and deleted %v", q.text, post.words, post.Time, shown, post.deleted)
		}
	}
}

// meddler runs a function before each write.
type meddler struct {
	bytes.Buffer
	meddle func()
}

func (m *meddler) Write(line []byte) (int, error) {
	m.meddle()
	return m.Buffer.Write(line)
}

func TestExportsAgreeWithAScanAmongDeletesAndOutages(t *testing.T) {
	inLedger(t, 1, func(l *ledger) {
		author := l.authors[0]
		l.postHistory(300)
		Must(l.reader.CreateIdentity(l.Ctx, author.as, Must(author.peer.Secret(l.Ctx, author.as))))
		for round := range 6 {
			time.Sleep(time.Minute)
			all, calm := scannedQuery{matches: func(*ledgerPost) bool { return true }}, round%2 == 0
			before := l.scan(all)
			out := &meddler{meddle: func() {
				if rand.IntN(20) == 0 {
					l.remove(oneOf(l.posts...))
				}
				if !calm && rand.IntN(100) == 0 {
					Offline(l.reader, true)
					time.AfterFunc(rand.N(5*time.Second), func() { Offline(l.reader, false) })
				}
			}}
			if _, err := api.Export(l.Ctx, l.reader, author.as, out); err == nil {
				expectExported(l.T, &out.Buffer, before, l.scan(all))
			} else if calm {
				l.T.Fatal(err)
			}
		}
	})
}

func expectExported(t *testing.T, export *bytes.Buffer, mayHave, mustHave []string) {
	t.Helper()
	for line := range bytes.Lines(export.Bytes()) {
		var post struct{ ID string }
		Must(0, json.Unmarshal(line, &post))
		i := slices.Index(mayHave, post.ID)
		if i < 0 {
			t.Fatalf("the export has %s, which is deleted or came before", post.ID)
		}
		mayHave = slices.Delete(mayHave, i, i+1)
	}
	for _, id := range mayHave {
		if slices.Contains(mustHave, id) {
			t.Fatalf("the export lacks %s", id)
		}
	}
}
