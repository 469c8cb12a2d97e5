package search

import (
	"crypto/ed25519"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/hot/vote"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/ahead"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

var update = flag.Bool("update", false, "rewrite the indented lines of the transcripts")

// TestTranscripts plays the reads in testdata/reads. Peers are numbers, and times are in milliseconds.
// Indented lines are what the reader does, and the others what happens to it:
//
//	read TYPICAL [strained] [long] [given|rumoured|held=LIST] [proofs] [ticket]   begins one, with that round trip
//	AT route CONTACT [LIST] [relays=LIST] [reach] [shielded] [later] [earlier]   its clock is so by 15 s
//	AT route CONTACT LIST started|stalls           it has started the read, and promises letters in 50 ms or 5 s
//	AT routes [abridged]                           four contacts name the peers 1 to 7
//	AT page LIST [empty] [doubt] [new] [mark] [more] [cut] [lags] [votes=LIST] [stale] [aged] [leads]
//	AT page LIST [abridged] [lacking]
//	AT busy LIST, AT declines LIST [lapsing], AT forges LIST, AT wait
//
// A read with the word marked is of a shard that has marked a post, which another has given, and by=N names the holder.
// A page has what was asked for. One with more refers to a post that no other has, and one that is cut ends where it begins.
// One that is lacking has a post fewer in its middle.
// One with the word letter has what the ticket asked for.
func TestTranscripts(t *testing.T) {
	for _, h := range hedges {
		if _, err := os.Stat(filepath.Join("testdata", "reads", h.name+".txt")); err != nil {
			t.Errorf("a hedge has no transcript: %v", err)
		}
	}
	for _, path := range must(filepath.Glob("testdata/reads/*.txt")) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			want, p := string(must(os.ReadFile(path))), &player{T: t}
			for line := range strings.Lines(want) {
				if strings.HasPrefix(line, " ") {
					continue
				}
				if words := strings.Fields(line); len(words) == 0 || words[0] == "#" {
					p.out.WriteString(line)
				} else {
					p.play(line, words)
				}
			}
			if got := p.out.String(); *update {
				must(0, os.WriteFile(path, []byte(got), 0o644))
			} else if got != want {
				t.Errorf("got:\n%s", got)
			}
		})
	}
}

type player struct {
	*testing.T
	out  strings.Builder
	g    *gather
	link quorum.Link
	wake time.Time
	done bool
	// asked is the last request to each peer.
	asked map[peerid.ID]quorum.Target
	words []string
}

var oldPosts, newPosts = postsBefore(noon.Add(-time.Hour)), postsBefore(noon)

func postsBefore(at time.Time) (posts []*posting.Record) {
	for i := range 2 * api.DefaultLimit {
		posts = append(posts, must(alice.Post(at.Add(-time.Duration(i)*time.Millisecond), "storm")))
	}
	return posts
}

func peersIn(list string) (peers []peerid.Peer) {
	for number := range strings.SplitSeq(list, ",") {
		n, err := strconv.Atoi(number)
		if err != nil {
			return nil
		}
		peers = append(peers, peerid.Peer{ID: peerIDs[n]})
	}
	return peers
}

func (p *player) has(word string) bool { return slices.Contains(p.words, word) }

func (p *player) list(name string) []peerid.Peer {
	for _, word := range p.words {
		if list, ok := strings.CutPrefix(word, name+"="); ok {
			return peersIn(list)
		}
	}
	return nil
}

func (p *player) play(line string, words []string) {
	if p.words = append(words, "", ""); words[0] == "read" {
		p.out.WriteString(line)
		p.begin(time.Duration(must(strconv.Atoi(words[1]))) * time.Millisecond)
		return
	}
	at := noon.Add(time.Duration(must(strconv.Atoi(words[0]))) * time.Millisecond)
	for !p.done && !p.wake.IsZero() && !p.wake.After(at) {
		p.step(pageEvent{At: p.wake})
	}
	p.out.WriteString(line)
	switch words[1] {
	case "wait":
	case "routes":
		for _, contact := range peersIn("31,32,33,34") {
			route := overlay.Route{From: contact, Peers: peersIn("1,2,3,4,5,6,7"), Began: noon, Abridged: p.has("abridged")}
			p.step(pageEvent{At: at, Route: &route})
		}
	case "route":
		advice := wire.Advice{Relays: p.list("relays"), Reach: wire.Reach(btoi(p.has("reach")))}
		advice.Shielded = p.has("shielded")
		advice.StartedMS = uint16(50*btoi(p.has("started")) + 5000*btoi(p.has("stalls")))
		wall := at.Add(time.Duration(btoi(p.has("later"))-btoi(p.has("earlier"))) * 15 * time.Second)
		route := overlay.Route{From: peersIn(words[2])[0], Peers: peersIn(p.words[3]), Wall: wall, Began: noon}
		route.Note, route.Local = wire.EncodeNote(advice), words[2] == "0"
		p.step(pageEvent{At: at, Route: &route})
	default:
		for _, peer := range peersIn(words[2]) {
			p.step(pageEvent{At: at, Result: p.result(words[1], peer)})
		}
	}
}

func (p *player) begin(typical time.Duration) {
	p.link = quorum.Link{Typical: typical, Late: typical + 30*time.Millisecond, Strained: p.has("strained"), Distrusted: func(peerid.ID) bool { return false }}
	pool := stormPool(shard.Top())
	s := &scan{
		Reader: New(Config{Verifier: pool.verifier, Rand: rand.New(rand.NewPCG(1, 1))}), home: shard.Word("storm").Shard, pool: pool,
		want: api.DefaultLimit, slack: hot.PageSlack, given: p.list("given"),
	}
	if p.has("long") {
		s.want = api.MaxLimit
	}
	s.relays, s.proofs = len(s.given) == 0, p.has("proofs")
	s.relayed.noteHolders(s.home, p.list("held"))
	if p.has("marked") {
		pool.add(oldPosts[0])
		s.markers = markers{wire.MarkOf(oldPosts[0].ID): {s.home}}
		for _, by := range p.list("by") {
			s.markingReads = map[shard.Shard]markingRead{s.home: {markedBy: map[peerid.ID]claims{by.ID: {implied: true}}}}
		}
	}
	plan := s.planRead(p.link, &source{shard: s.home, high: shard.Top(), first: true}, posting.ID{}, true)
	if p.has("ticket") {
		plan.ahead = &ahead.Read{}
	}
	plan.senders.Turn, plan.plannedAt, plan.networkAt = 0, noon, noon
	plan.rumoured = p.list("rumoured")
	plan.relaysWithin = func(wire.Reach) []peerid.Peer { return peersIn("21,22,23,24,25,26,27,28") }
	p.g, p.done, p.asked = newGather(plan, pool), false, map[peerid.ID]quorum.Target{}
	p.step(pageEvent{At: noon})
}

func (p *player) result(verb string, from peerid.Peer) *quorum.Result[wire.Page] {
	to, asked := p.asked[from.ID]
	if delete(p.asked, from.ID); !asked {
		p.Fatalf("peer %d answers unasked, after:\n%s", numberOf(from.ID), &p.out)
	}
	result := &quorum.Result[wire.Page]{To: to, Reply: wire.Reply[wire.Page]{Serving: verb == "page"}}
	result.Err = map[string]error{"busy": transport.ErrBusy, "forges": errNoMatch}[verb]
	if verb != "page" {
		result.Reply.Body.Partial = p.has("lapsing")
		return result
	}
	page, posts := &result.Reply.Body, oldPosts[:p.g.read.Limit]
	if p.has("new") {
		posts = newPosts[:p.g.read.Limit]
	} else if p.has("aged") {
		posts = postsBefore(noon.Add(-hot.NotYetDue))[:p.g.read.Limit]
	} else if p.has("empty") {
		posts = nil
	}
	if p.has("lacking") {
		posts = slices.Delete(slices.Clone(oldPosts[:p.g.read.Limit+1]), 7, 8)
	}
	page.Ballot = p.ballotFor(posts)
	if p.has("cut") {
		posts, page.Floor = nil, p.g.read.High
	}
	page.Partial, page.Responders = p.has("doubt"), []peerid.ID{{1}, {2}, {3}}
	page.ReaderLags, page.LeadMS = p.has("lags"), uint16(2900*btoi(p.has("leads")))
	if p.has("more") {
		page.Refs = append(page.Refs, refOf(must(alice.Post(noon.Add(-time.Minute), "storm"))))
	}
	if p.has("mark") {
		page.Marks = append(page.Marks, wire.MarkOf(oldPosts[0].ID))
	}
	for _, post := range posts {
		if page.Floor = post.ID; to.Records || p.has("letter") && p.g.sendsRecords(to) {
			page.Records = append(page.Records, post.Raw)
		} else {
			page.Refs = append(page.Refs, refOf(post))
		}
	}
	if p.has("abridged") {
		page.Refs = p.g.salt.Abridge(page.Refs, p.g.dueUpTo())
	}
	if to.Role == wire.AsRelay {
		must(0, p.g.offered.takeRelayed(p.Context(), page))
	} else {
		must(0, p.g.pool.verify(p.Context(), page))
	}
	return result
}

func (p *player) ballotFor(results []*posting.Record) wire.Ballot {
	query := vote.Query{Network: p.g.pool.verifier.Network, Home: p.g.read.Shard, Filter: p.g.read.Filter}
	v := wire.Vote{CastMS: noon.UnixMilli() - int64(btoi(p.has("stale")))*hot.MaxAge.Milliseconds()}
	var ballots []wire.Ballot
	for _, voter := range p.list("votes") {
		ballots = append(ballots, query.Cast(keyOf(numberOf(voter.ID)), v, results))
	}
	if len(ballots) == 0 {
		return wire.Ballot{}
	}
	return vote.Join(ballots, results)
}

func keyOf(n int) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", n)) }

// peerIDs are by their numbers. The reader is 0.
var peerIDs = func() (ids [40]peerid.ID) {
	for n := 1; n < len(ids); n++ {
		ids[n] = peerid.ID(keyOf(n)[ed25519.SeedSize:])
	}
	return ids
}()

func numberOf(id peerid.ID) int { return slices.Index(peerIDs[:], id) }

func (p *player) step(e pageEvent) {
	if p.done {
		p.Fatalf("the read has ended, after:\n%s", &p.out)
	}
	e.Link = p.link
	actions, got := p.g.step(e)
	var does []string
	for _, to := range actions.Calls {
		p.asked[to.ID] = to
		call := []string{"", "relay "}[to.Role] + fmt.Sprint(numberOf(to.ID))
		call += strings.Repeat(" for records", btoi(to.Records)) + strings.Repeat(" insistently", btoi(to.Insists))
		if to.After > 0 {
			call += fmt.Sprint(" in ", to.After.Milliseconds())
		}
		does = append(does, call)
	}
	if p.wake, p.done = actions.Wake, got != nil; p.done {
		flaw := []string{
			"flawless", "bare", "lapsed", "short", "unconfirmed", "doubted", "stuck", "no quorum",
		}[got.flaw]
		ms, flag := e.At.Sub(noon).Milliseconds(), strings.Repeat(", flagged", btoi(got.doubtful || len(got.lone) > 0))
		fmt.Fprintf(&p.out, "    %d ends: %s, %d results%s\n", ms, flaw, p.g.matchesAbove(got.floor), flag)
	} else if len(does) > 0 {
		fmt.Fprintf(&p.out, "    %d asks %s\n", e.At.Sub(noon).Milliseconds(), strings.Join(does, ", "))
	}
}
