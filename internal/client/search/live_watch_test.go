package search

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// stage is a watch on a list of posts that answers every quest exactly, unless it is down.
// No logs tell of its changes until followLogs is called.
type stage struct {
	*testing.T
	*watch
	now           time.Time
	tick          time.Duration // what each reading adds to it
	posts         []*posting.Record
	tombstones    []posting.ID
	down, relayed bool
	quests        []quest
	made          int
	// logged has what the logs will tell at the next step.
	logged changes
}

func newStage(t *testing.T) *stage {
	s := &stage{T: t, now: noon}
	s.logged.from = shard.Top()
	now := func() time.Time {
		s.now = s.now.Add(s.tick)
		return s.now
	}
	postOf := func(r *posting.Record) api.Post { return api.Post{ID: r.ID.String(), Text: r.Text, Time: r.ID.Time()} }
	s.watch = newWatch(now, postOf, s.answer)
	return s
}

func (s *stage) answer(q quest) finding {
	q.reading()
	if s.quests = append(s.quests, q); s.down {
		return finding{floor: q.low}
	}
	f := finding{floor: q.low, progressed: true, finished: true, relayed: s.relayed}
	for _, post := range from(s.posts, q.low) {
		switch {
		case post.ID.Compare(q.high) > 0, q.only != nil && !slices.Contains(q.only, post.ID):
		case slices.Contains(s.tombstones, post.ID):
			f.deleted = append(f.deleted, post.ID)
		case post.IsRetraction():
			f.revised = append(f.revised, post)
		default:
			if f.results = append(f.results, post); len(f.results) == q.want {
				f.floor = post.ID
				return f
			}
		}
	}
	return f
}

// post adds n posts, numbered on from the last, whose dates end at some age and lie a gap apart.
func (s *stage) post(n int, age, gap time.Duration) {
	for i := range n {
		s.made++
		id := posting.FirstAt(posting.OrderAt(s.now.Add(-age - time.Duration(n-1-i)*gap)))
		id[30], id[31] = byte(s.made>>8), byte(s.made)
		s.posts = append(s.posts, &posting.Record{Kind: posting.Post, ID: id, Text: fmt.Sprint(s.made)})
		if s.logged.followed && (!s.relayed || s.now.Sub(id.Time()) > wire.LateAfter) {
			s.logged.hints = append(s.logged.hints, hintKey{id: id})
		}
	}
	slices.SortFunc(s.posts, func(a, b *posting.Record) int { return b.ID.Compare(a.ID) })
}

func (s *stage) numbered(n int) posting.ID {
	return s.posts[slices.IndexFunc(s.posts, func(r *posting.Record) bool { return r.Text == fmt.Sprint(n) })].ID
}

func (s *stage) followLogs() { s.logged.logState = logState{followed: true} }

func (s *stage) remove(n int) {
	if s.tombstones = append(s.tombstones, s.numbered(n)); s.logged.followed {
		s.logged.deleted = append(s.logged.deleted, s.numbered(n))
	}
}

func (s *stage) step() turn {
	s.hear(s.logged)
	s.logged = changes{logState: s.logged.logState}
	t := s.turn()
	if t.meanwhile != nil {
		t.meanwhile()
	}
	s.now = s.now.Add(t.pause)
	return t
}

// expect takes turns for some seconds. Runs of posts are written 1-20, and times as seconds from noon.
func (s *stage) expect(seconds int, want string) {
	s.Helper()
	var said []string
	at := func(t time.Time) string {
		if t.IsZero() {
			return "ever"
		}
		return fmt.Sprintf("%.0f", t.Sub(noon).Seconds())
	}
	first, last := 0, 0
	for range seconds {
		t := s.step()
		for _, e := range t.events {
			id, _ := posting.ParseID(e.Post.ID + e.ID)
			switch n := int(id[30])<<8 | int(id[31]); {
			case e.Kind == api.EventPost && n == last+1 && len(said) > 0 && strings.HasSuffix(said[len(said)-1], fmt.Sprint("-", last)):
				said[len(said)-1], last = fmt.Sprint(first, "-", n), n
			case e.Kind == api.EventPost:
				said, first, last = append(said, fmt.Sprint(n, "-", n)), n, n
			case e.Kind == api.EventDeleted:
				said = append(said, fmt.Sprint("deleted ", n))
			case e.Kind == api.EventEdited:
				said = append(said, fmt.Sprint("edited ", n))
			case e.Kind == api.EventSkipped && e.OnlyLate:
				said = append(said, "let go from "+at(e.Since)+" to "+at(e.Until))
			case e.Kind == api.EventSkipped:
				said = append(said, "skipped from "+at(e.Since)+" to "+at(e.Until))
			default:
				said = append(said, "current since "+at(e.Since))
			}
		}
		if t.falters {
			said = append(said, "falters")
		}
	}
	if got := strings.Join(said, ", "); got != want {
		s.Fatalf("it said %q, want %q", got, want)
	}
}

func TestAStreamGivesLatePostsAndDeletesBelowItsFirstPage(t *testing.T) {
	s := newStage(t)
	s.post(30, time.Minute, time.Minute)
	s.expect(20, "11-30, current since -1200")
	s.post(150, 0, time.Millisecond)
	s.expect(20, "31-180")
	s.post(2, 10*time.Minute, time.Second)
	s.post(1, time.Hour, 0) // older than it looks after
	s.tombstones = append(s.tombstones, s.numbered(12), s.numbered(3))
	s.expect(6, "181-182, deleted 12")
	s.tombstones = nil // a stale replica
	s.expect(20, "")
}

func TestAStreamSaysThatItFaltersAndThenFillsTheGap(t *testing.T) {
	s := newStage(t)
	s.down = true
	s.expect(60, "falters")
	s.post(50, 0, time.Second)
	s.down = false
	s.expect(1, "1-50, current since 0")
	s.down = true
	s.expect(1, "")
	s.expect(400, "falters")
	s.post(400, 0, time.Second)
	s.down = false
	s.expect(1, "51-450, current since 0")
}

func TestAStreamOwnsUpToWhatItCannotFollow(t *testing.T) {
	s := newStage(t)
	s.expect(1000, "current since ever")
	s.post(900, 0, time.Second/100)
	s.expect(1, "381-900, skipped from ever to 995, current since 995")
	s.quests = nil
	s.post(100, 0, time.Second/100)
	if s.expect(1, "981-1000, skipped from 995 to 1001, current since 1001"); len(s.quests) != 1 {
		t.Errorf("while it samples, a turn takes %d searches", len(s.quests))
	}
	s.post(5, 0, 0)
	s.expect(30, "1001-1005")
}

func TestACrowdOfFollowersReadsOnlyFirstPages(t *testing.T) {
	s := newStage(t)
	s.relayed = true
	s.expect(200, "current since ever")
	s.post(90, 0, time.Millisecond)
	s.expect(20, "1-90")
	s.post(1, time.Minute, 0)
	s.expect(20, "91-91")
	s.post(150, 0, time.Millisecond)
	s.expect(20, "142-241, skipped from ever to 240, current since 240")
	for _, q := range s.quests {
		if (q.low != posting.ID{} || q.high != shard.Top()) && s.held[q.low] == nil {
			t.Error("it went past the relays")
		}
	}
}

func TestACrowdOfFollowersSparesTheReplicas(t *testing.T) {
	const seconds, spell = 240, 10
	for _, followers := range []int{18, 150} {
		var looks [seconds / spell]int
		for i := range followers {
			s := newStage(t)
			s.began = posting.FirstAt(s.began.Order() + uint64(i*617))
			s.find = func(q quest) finding {
				f := s.answer(q)
				f.relayed, f.relayCount = true, followers*2/3
				looks[s.now.Sub(noon)/time.Second/spell] += btoi(q.high != shard.Top())
				return f
			}
			s.post(1, time.Second, 0)
			s.step()
			s.post(api.MaxLimit+1, 0, time.Millisecond)
			for range seconds - 1 {
				s.step()
			}
		}
		if most := slices.Max(looks[:]); most == 0 || most > 2*spell {
			t.Errorf("in each %d s, %d followers ask the replicas so often: %v", spell, followers, looks)
		}
	}
}

func TestEveryMatchIsGivenOnceOrOwnedUpTo(t *testing.T) {
	for seed := range uint64(12) {
		s, rng := newStage(t), rand.New(rand.NewPCG(seed, 1))
		given, owed := map[string]bool{}, map[*posting.Record]bool{}
		var skips []api.Event
		var since time.Time
		for second := range 200 {
			if s.down = second < 120 && rng.IntN(10) == 0; second < 120 && rng.IntN(3) == 0 {
				made := s.made
				s.post(1+rng.IntN(1<<rng.IntN(10)), time.Duration(rng.IntN(2)*rng.IntN(100))*time.Second, time.Duration(rng.IntN(3))*time.Millisecond)
				for _, post := range s.posts {
					owed[post] = owed[post] || int(post.ID[30])<<8|int(post.ID[31]) > made && post.ID.Time().After(since) && second > 0
				}
			}
			for _, e := range s.step().events {
				switch e.Kind {
				case api.EventPost:
					if given[e.Post.ID] {
						t.Fatalf("seed %d: post %s came twice", seed, e.Post.Text)
					}
					given[e.Post.ID] = true
				case api.EventSkipped:
					skips = append(skips, e)
				default:
					since = e.Since
				}
			}
		}
		for post, isOwed := range owed {
			at := post.ID.Time()
			if isOwed && !given[post.ID.String()] && !slices.ContainsFunc(skips, func(e api.Event) bool { return !at.Before(e.Since) && at.Before(e.Until) }) {
				t.Fatalf("seed %d: post %s of %v was dropped in silence", seed, post.Text, at)
			}
		}
	}
}

func TestAStreamThatSleptOwnsUpToWhatRelaysNoLongerHold(t *testing.T) {
	s := newStage(t)
	s.expect(1000, "current since ever")
	s.post(140, 0, time.Second)
	s.expect(20, "21-140, 1-20")
	s.now = s.now.Add(30 * time.Second)
	s.post(1, 180*time.Second, 0)
	s.relayed = true
	s.expect(20, "skipped from ever to 901, current since 901, 141-141")
}

func TestAStreamLooksAfterWhatAFlaggedOpeningGave(t *testing.T) {
	s := newStage(t)
	s.post(20, time.Hour, time.Second)
	s.find = func(q quest) finding {
		return finding{results: s.answer(q).results}
	}
	s.expect(3, "1-20, falters")
	s.post(25, time.Minute, time.Second) // of the shard that did not answer
	s.find = s.answer
	s.expect(20, "26-45, current since -76")
	s.tombstones = append(s.tombstones, s.numbered(1))
	s.expect(6, "deleted 1")
}

func TestAStreamThatKeepsUpOwnsUpToPostsThatComeTooLate(t *testing.T) {
	for _, relayed := range []bool{false, true} {
		s := newStage(t)
		s.relayed = relayed
		var ownedUpTo, currentSince time.Time
		for range 250 {
			s.post(5, 0, time.Second/5)
			for _, e := range s.step().events {
				switch {
				case e.Kind == api.EventSkipped && !e.Since.After(ownedUpTo):
					if ownedUpTo = e.Until; !e.OnlyLate {
						t.Fatalf("relayed %t: it says that it fell behind", relayed)
					}
				case e.Kind == api.EventCurrent && e.Since.After(ownedUpTo):
					t.Fatalf("relayed %t: a post from before %v that is saved now is dropped in silence", relayed, e.Since)
				case e.Kind == api.EventCurrent:
					currentSince = e.Since
				}
			}
			if ownedUpTo.Sub(currentSince) > time.Microsecond { // a range excludes its end
				t.Fatalf("relayed %t: it lets go up to %v, though it is current since %v", relayed, ownedUpTo, currentSince)
			}
		}
		if ownedUpTo.IsZero() {
			t.Errorf("relayed %t: it let nothing go", relayed)
		}
	}
}

func TestAStreamThatFellBehindReportsTheDeletesOfWhatItGave(t *testing.T) {
	s := newStage(t)
	s.post(3, time.Minute, time.Second)
	s.expect(1000, "1-3, current since ever")
	s.post(900, 0, time.Second/100)
	s.expect(1, "384-903, skipped from ever to 995, current since 995")
	s.tombstones = append(s.tombstones, s.numbered(2))
	s.expect(10, "deleted 2")
}

func TestAStreamWithRelaysReportsTheDeletesOfOlderPosts(t *testing.T) {
	s := newStage(t)
	s.relayed = true
	for range 30 {
		s.post(5, 0, time.Second/5)
		s.step()
	}
	s.tombstones = append(s.tombstones, s.numbered(2))
	for range 60 {
		if slices.ContainsFunc(s.step().events, func(e api.Event) bool { return e.Kind == api.EventDeleted }) {
			return
		}
	}
	t.Error("a minute has passed without the delete")
}

func TestAStreamWhoseReadsDragOnSaysSoBeforeTheyEnd(t *testing.T) {
	s := newStage(t)
	s.expect(1000, "current since ever")
	s.post(300, 0, time.Second/100)
	began, silentFor := s.now, time.Hour
	s.stalls = func() { silentFor = s.now.Sub(began) }
	s.long = stride{less: api.MaxLimit - 25}
	s.find = func(q quest) finding {
		s.now = s.now.Add(5 * time.Second)
		return s.answer(q)
	}
	if s.expect(1, "1-300, current since ever"); silentFor > 15*time.Second {
		t.Errorf("it was silent for a turn of %v", s.now.Sub(began))
	}
}

func TestAFeedIsNotCurrentAfterACatchUpThatWaitedLong(t *testing.T) {
	s := newStage(t)
	s.expect(1000, "current since ever")
	s.post(300, 0, time.Second/100)
	s.find = func(q quest) finding {
		for range 100 { // authors
			q.reading()
		}
		for range 20 * btoi(q.high != shard.Top()) {
			s.now = s.now.Add(turnEvery)
			s.waited(0)
		}
		return s.answer(q)
	}
	s.expect(1, "1-300, falters")
}

func TestAStreamOpensWithAFullPageThoughItsReadsAreShort(t *testing.T) {
	s := newStage(t)
	s.short = stride{less: api.MaxLimit - 1}
	s.post(30, time.Minute, time.Minute)
	s.expect(1, "11-30, current since -1200")
}

// shortFeed has 1,000 authors and a stride of one post. Each read below its head takes some seconds of upload.
func shortFeed(t *testing.T, wait int) *stage {
	s := newStage(t)
	s.short = stride{less: api.MaxLimit - 1}
	s.slow = true // as after a head that failed
	s.post(2, time.Minute, time.Minute)
	s.find = func(q quest) finding {
		for range 999 {
			q.reading()
		}
		for range wait * btoi(q.high != shard.Top()) {
			s.now = s.now.Add(turnEvery)
			s.waited(turnEvery)
		}
		return s.answer(q)
	}
	return s
}

func TestAFeedIsNotCurrentAfterFillingItsFirstPageTookLong(t *testing.T) {
	s := shortFeed(t, 15)
	s.expect(1, "1-2, falters")
	s.short = stride{}
	s.post(1, time.Second, 0)
	s.expect(1, "3-3, current since ever")
}

func TestFillingAFirstPageDoesNotPutOffTheNextHead(t *testing.T) {
	if pause := shortFeed(t, 0).turn().pause; pause > 1000*turnPerRead {
		t.Errorf("the next head is due in %v", pause)
	}
}
