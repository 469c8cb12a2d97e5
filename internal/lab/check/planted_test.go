package check

import (
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// scene is a world with a little of everything, all of it due.
type scene struct {
	*world
	rain     []*history.Post // newest first; the second and third have the same time
	deleted  *history.Post
	old, new *history.Profile // bob's, renamed from "robin" to "rob"
}

func newScene() *scene {
	s := &scene{world: newWorld()}
	for _, hours := range []time.Duration{1, 2, 2, 3, 4} {
		s.preload("rain today", hours*time.Hour)
	}
	s.rain = slices.Clone(s.posts)
	s.deleted = s.publish("bob", "hail today")
	s.delete(s.deleted)
	s.old, s.new = s.update("bob", "robin"), s.update("bob", "rob")
	s.update("cat", "robert")
	s.update("dan", "roberta")
	s.now, s.peer = time.Minute, 1
	s.search("today", 20, "")
	return s
}

// searchWith records a search for rain that also finds p.
func (s *scene) searchWith(p *history.Post) {
	s.show(p)
	s.search("rain", 20, "")
}

// pageWithoutNewest records a flagged page of rain that lacks the newest post, and gives its cursor.
func (s *scene) pageWithoutNewest() string {
	a := &s.search("rain", 3, "").Answer
	a.Results = a.Results[1:]
	flag(a)
	return a.Next
}

// withholdBesideGap records a page of rain without its newest post, whose gap ends some time after that.
func (s *scene) withholdBesideGap(after time.Duration) {
	s.hide(s.rain[0])
	a := &s.search("rain", 20, "").Answer
	flag(a)
	a.Shards[0].GapUntil = s.rain[0].Time.Add(after)
}

var byAnnOrBob = "from:" + keyOf("ann") + " from:" + keyOf("bob")

// searchAs records a query whose answer is the posts with any of some words.
func (s *scene) searchAs(query string, words ...string) {
	search := s.search(strings.Join(words, " "), 20, "")
	search.Query, search.Answer.Results = query, slices.DeleteFunc(slices.Clone(s.posts), func(p *history.Post) bool {
		return !slices.ContainsFunc(words, func(word string) bool { return strings.Contains(p.Text, word) })
	})
}

// alter spoils a result that is not yet due, so that the answer lacks nothing.
func (s *scene) alter(change func(*history.Post)) {
	s.publish("bob", "rain today")
	results := s.search("rain", 20, "").Answer.Results
	results[0] = new(*results[0])
	change(results[0])
}

func (s *scene) pending(text string) (*history.Post, history.Receipt) {
	p := s.publish("bob", text)
	receipt := &s.Publishes[len(s.Publishes)-1].Receipt
	saved := *receipt
	receipt.State = history.Pending
	s.hide(p)
	return p, saved
}

func (s *scene) lastPlacement() *history.Placement {
	s.publish("bob", "snow")
	return &s.Publishes[len(s.Publishes)-1].Receipt.Shards[0]
}

type plant struct {
	name string
	want Kind // empty if it is allowed
	do   func(*scene)
}

var postPlants = []plant{
	{"nothing wrong", "", func(*scene) {}},
	{"newest post withheld", SilentGap, func(s *scene) { s.hide(s.rain[0]); s.search("rain", 2, "") }},
	{"post withheld in a gap", "", func(s *scene) { s.withholdBesideGap(0) }},
	{"post withheld above a gap", SilentGap, func(s *scene) { s.withholdBesideGap(-time.Second) }},
	{"oldest post withheld", SilentGap, func(s *scene) { s.hide(s.rain[4]); s.search("rain today", 20, "") }},
	{"both sides of an OR", "", func(s *scene) {
		s.publish("bob", "snow")
		s.now += time.Minute
		s.searchAs("snow OR rain", "snow", "rain")
	}},
	{"one side of an OR withheld", SilentGap, func(s *scene) {
		s.hide(s.publish("bob", "snow"))
		s.now += time.Minute
		s.searchAs("snow OR rain", "snow", "rain")
	}},
	{"neither side of an OR", NotMatching, func(s *scene) { s.publish("bob", "fog"); s.searchAs("snow OR rain", "snow", "fog", "rain") }},
	{"one side of an OR not accounted for", BadShards, func(s *scene) { s.searchAs("snow OR rain", "rain") }},
	{"both of two authors", "", func(s *scene) { s.publish("bob", "rain"); s.now += time.Minute; s.searchAs(byAnnOrBob, "rain") }},
	{"one of two authors withheld", SilentGap, func(s *scene) {
		s.hide(s.publish("bob", "rain"))
		s.now += time.Minute
		s.searchAs(byAnnOrBob, "rain")
	}},
	{"neither of two authors", NotMatching, func(s *scene) { s.publish("cat", "rain"); s.searchAs(byAnnOrBob, "rain") }},
	{"list ends early", SilentGap, func(s *scene) { s.search("rain", 3, "").Answer.Next = "" }},
	{"gap that is flagged", "", func(s *scene) { s.hide(s.rain[0]); flag(&s.search("rain", 20, "").Answer) }},
	{"gap called covered", SilentGap, func(s *scene) {
		s.hide(s.rain[0])
		a := &s.search("rain today", 20, "").Answer
		a.Partial, a.Shards[1].State, a.Shards[1].Covered = true, history.Missing, true
	}},
	{"flagged gap in the audit", Lost, func(s *scene) {
		s.hide(s.rain[0])
		search := s.search("rain", 20, "")
		search.Audit = true
		flag(&search.Answer)
	}},
	{"post absent just before it is due", "", func(s *scene) {
		s.hide(s.publish("bob", "rain"))
		s.now += DueAfter - 2*time.Millisecond
		s.search("rain", 20, "")
	}},
	{"post absent just when it is due", SilentGap, func(s *scene) {
		s.hide(s.publish("bob", "rain"))
		s.now += DueAfter - time.Millisecond
		s.search("rain", 20, "")
	}},
	{"pending post absent", "", func(s *scene) { s.pending("rain"); s.now += time.Minute; s.search("rain", 20, "") }},
	{"post absent that was saved later", SilentGap, func(s *scene) {
		_, saved := s.pending("rain")
		s.Add(history.Poll{Op: s.op(), Receipt: saved})
		s.now += time.Minute
		s.search("rain", 20, "")
	}},
	{"post signed anew", "", func(s *scene) { _, anew := s.signAnew("rain"); s.searchWith(anew) }},
	{"post absent that was signed anew", SilentGap, func(s *scene) { s.signAnew("rain"); s.search("rain", 20, "") }},
	{"both versions of a post that was signed anew", Forged, func(s *scene) {
		first, anew := s.signAnew("rain")
		s.show(first)
		s.searchWith(anew)
	}},
	{"first id with the time of a post that was signed anew", Forged, func(s *scene) {
		first, anew := s.signAnew("rain")
		anew.ID = first.ID
		s.now -= time.Minute // so that it is not yet due
		s.searchWith(anew)
	}},
	{"saved post absent whose receipt names a new one", SilentGap, func(s *scene) {
		first, receipt := s.pending("rain")
		s.Add(history.Poll{Op: s.op(), Receipt: receipt})
		s.now += time.Minute
		receipt.Time = first.Time.AddDate(-1, 0, 0)
		s.Add(history.Poll{Op: s.op(), Receipt: receipt, Anew: s.sign("bob", "rain", receipt.Time).ID})
		s.search("rain", 2, "")
	}},
	{"post absent whose receipt names another publish", SilentGap, func(s *scene) {
		other := s.publish("bob", "snow")
		s.now += time.Second
		_, receipt := s.pending("rain snow")
		receipt.Time = other.Time
		s.Add(history.Poll{Op: s.op(), Receipt: receipt, Anew: other.ID})
		s.now += time.Minute
		s.search("rain", 20, "")
	}},
	{"post absent whose delete failed midway", "", func(s *scene) {
		s.Add(history.Delete{Op: history.Op{Start: s.now, Err: "killed"}, ID: s.rain[0].ID})
		s.hide(s.rain[0])
		s.search("rain", 20, "")
	}},
	{"post skipped between pages", SilentGap, func(s *scene) {
		next := s.search("rain", 3, "").Answer.Next
		s.hide(s.rain[3])
		s.search("rain", 3, next)
	}},
	{"post of the same time skipped between pages", SilentGap, func(s *scene) {
		next := s.search("rain", 2, "").Answer.Next
		s.hide(s.rain[2])
		s.search("rain", 2, next)
	}},
	{"post skipped after a page that ran out of time", SilentGap, func(s *scene) {
		first := &s.search("rain", 20, "").Answer
		first.Results, first.Partial, first.Next = nil, true, cursorAt(s.rain[0])
		s.search("rain", 20, first.Next)
	}},
	{"post that a flagged page lacked never given", SilentGap, func(s *scene) { s.search("rain", 20, s.pageWithoutNewest()) }},
	{"post that a flagged page lacked given later", "", func(s *scene) {
		a := &s.search("rain", 20, s.pageWithoutNewest()).Answer
		a.Results = slices.Insert(a.Results, 0, s.rain[0])
	}},
	{"old post skipped that fell due after a flagged page", SilentGap, func(s *scene) {
		first := &s.search("rain", 3, "").Answer
		flag(first)
		next := first.Next
		s.hide(s.publishAt("bob", "rain", s.Run.Epoch.Add(-5*time.Hour)))
		s.now += time.Minute
		s.search("rain", 20, next)
	}},
	{"deleted post back", DeletedBack, func(s *scene) { s.show(s.deleted); s.search("hail", 20, "") }},
	{"deleted post in a flagged answer of the audit", DeletedStill, func(s *scene) {
		s.show(s.deleted)
		search := s.search("hail", 20, "")
		flag(&search.Answer)
		search.Audit = true
	}},
	{"post shown just after its delete", "", func(s *scene) { s.delete(s.rain[0]); s.searchWith(s.rain[0]) }},

	{"bad signature", Forged, func(s *scene) { s.alter(func(p *history.Post) { p.Signature = s.rain[1].Signature }) }},
	{"no signature", Forged, func(s *scene) { s.alter(func(p *history.Post) { p.Signature = nil }) }},
	{"malformed key", Forged, func(s *scene) { s.alter(func(p *history.Post) { p.Author = "zz" }) }},
	{"altered text", Forged, func(s *scene) { s.alter(func(p *history.Post) { p.Text = "rain tomorrow" }) }},
	{"shortened text", Forged, func(s *scene) { s.alter(func(p *history.Post) { p.Text = "rain" }) }},
	{"altered time", Forged, func(s *scene) { s.alter(func(p *history.Post) { p.Time = p.Time.Add(time.Second) }) }},
	{"post nobody sent", NeverPublished, func(s *scene) { s.searchWith(s.sign("eve", "rain", s.Run.Epoch)) }},
	{"post of a lost machine", "", func(s *scene) { s.Lost = []int{1}; s.searchWith(s.sign("eve", "rain", s.Run.Epoch)) }},
	{"post whose publish got no reply", "", func(s *scene) {
		s.Add(history.Publish{Op: history.Op{Err: "killed", Own: history.Away}, Author: keyOf("bob"), Text: "rain"})
		s.searchWith(s.sign("bob", "rain", s.Run.Epoch))
	}},
	{"post without the word", NotMatching, func(s *scene) {
		p := s.publish("bob", "rainbow")
		a := &s.search("rain", 20, "").Answer
		a.Results = slices.Insert(a.Results, 0, p)
	}},
	{"post outside until:", NotMatching, func(s *scene) { s.search("rain", 20, "").Query = "rain until:2026-05-31T22:30:00Z" }},
	{"post of another author", NotMatching, func(s *scene) { s.search("rain", 20, "").Query = "rain from:" + keyOf("bob") }},
	{"excluded word", NotMatching, func(s *scene) { s.search("rain", 20, "").Query = "rain -today" }},
}

var answerPlants = []plant{
	{"late answer", Late, func(s *scene) { s.search("rain", 20, "").End += Deadline }},
	{"late answer of a frozen peer", "", func(s *scene) { q := s.search("rain", 20, ""); q.End, q.Own = q.End+Deadline, history.Away }},
	{"error", NoAnswer, func(s *scene) { s.search("rain", 20, "").Err = "boom" }},
	{"anything from a hostile peer", "", func(s *scene) { q := s.search("rain", 20, ""); q.Own, q.Answer.Results = history.Hostile, nil }},
	{"term without an entry", BadShards, func(s *scene) { s.search("rain today", 20, "").Answer.Shards = shardsFor("rain") }},
	{"missing shard unflagged", BadShards, func(s *scene) { s.search("rain today", 20, "").Answer.Shards[1].State = history.Missing }},
	{"all shards skipped", BadShards, func(s *scene) { s.search("rain", 20, "").Answer.Shards[0].State = history.Skipped }},
	{"one responder counted twice", BadShards, func(s *scene) { s.search("rain", 20, "").Answer.Shards[0].Responders = []string{"a1", "b2", "a1"} }},
	{"covered by nothing", BadShards, func(s *scene) { a := &s.search("rain", 20, "").Answer; flag(a); a.Shards[0].Covered = true }},
	{"oldest first", BadPage, func(s *scene) { slices.Reverse(s.search("rain", 20, "").Answer.Results) }},
	{"duplicate in a page", BadPage, func(s *scene) { s.searchWith(s.rain[0]) }},
	{"duplicate across pages", BadPage, func(s *scene) {
		a := &s.search("rain", 20, s.search("rain", 2, "").Answer.Next).Answer
		a.Results = slices.Insert(a.Results, 1, s.rain[1])
	}},
	{"duplicate after a flagged page", BadPage, func(s *scene) {
		a := &s.search("rain", 20, s.pageWithoutNewest()).Answer
		a.Results = slices.Insert(a.Results, 0, s.rain[0], s.rain[1])
	}},
	{"page over its limit", BadPage, func(s *scene) { s.search("rain", 20, "").Limit = 2 }},
	{"short page with a next", BadPage, func(s *scene) { s.search("rain", 20, "").Answer.Next = "more" }},
	{"no results at all", NothingChecked, func(s *scene) { s.Searches = nil; s.search("fog", 20, "") }},
}

var writePlants = []plant{
	{"saved on two", BadReceipt, func(s *scene) { s.lastPlacement().Acked = five[:2] }},
	{"acknowledged by a stranger", BadReceipt, func(s *scene) { s.lastPlacement().Acked = []string{"a1", "b2", "f6"} }},
	{"four replicas", BadReceipt, func(s *scene) { s.lastPlacement().Replicas = five[:4] }},
	{"four replicas beyond the promise, with five peers spared", BadReceipt, func(s *scene) {
		s.Run.BeyondPromise = true
		for peer := range five {
			s.Add(history.Member{Peer: 10 + peer, ID: fmt.Sprint("spared", peer)})
		}
		s.lastPlacement().Replicas = five[:4]
	}},
	{"four replicas beyond the promise, after a fault that cost nobody its place", BadReceipt, func(s *scene) {
		s.Run.BeyondPromise = true
		for peer := range five {
			s.Add(history.Member{Peer: 10 + peer, ID: fmt.Sprint("struck", peer)})
		}
		s.Add(history.Fault{Kind: "clock-jump", Peers: []int{10, 11, 12, 13, 14}})
		s.lastPlacement().Replicas = five[:4]
	}},
	{"term left out", BadReceipt, func(s *scene) { s.publish("bob", "snow"); s.Publishes[1].Receipt.Shards = nil }},
	{"new post stuck after healing", StuckWrite, func(s *scene) { s.pending("snow"); s.Publishes[1].Audit = true }},
	{"old post stuck after healing", StuckWrite, func(s *scene) {
		s.pending("snow")
		s.Add(history.Poll{Op: history.Op{Audit: true}, Receipt: s.Publishes[1].Receipt})
	}},
	{"delete stuck after healing", StuckWrite, func(s *scene) {
		s.Add(history.Delete{Op: history.Op{Start: s.now, Audit: true}, ID: s.rain[0].ID, State: history.Pending})
	}},
	{"two allowances at once", "", func(s *scene) { s.burst(6); s.refuse("eve", "more") }},
	{"more than two at once", OverRate, func(s *scene) { s.burst(7) }},
	{"profile update over the rate", OverRate, func(s *scene) { s.burst(6); s.update("eve", "eve") }},
	{"too many over several periods", OverRate, func(s *scene) {
		for range 6 {
			s.burst(4)
			s.now += 58 * time.Second
		}
	}},
	{"fresh identity refused", RefusedUnder, func(s *scene) { s.burst(2); s.refuse("eve", "more") }},
	{"refused long after", RefusedUnder, func(s *scene) { s.burst(3); s.now += 3 * time.Minute; s.refuse("eve", "more") }},
	{"refused post shown", RefusedAppears, func(s *scene) {
		s.burst(3)
		s.refuse("eve", "rain")
		s.searchWith(s.sign("eve", "rain", s.Run.Epoch))
	}},
	{"refused after pending", RefusedLate, func(s *scene) {
		_, receipt := s.pending("rain")
		receipt.State = history.Refused
		s.Add(history.Poll{Op: s.op(), Receipt: receipt})
	}},
}

// signAnew records a pending post that is saved under another id and time, and lets it become due.
func (s *scene) signAnew(text string) (first, anew *history.Post) {
	first, saved := s.pending(text)
	anew = s.sign("bob", text, first.Time.Add(3*time.Second))
	saved.Time = anew.Time
	s.now += 5 * time.Second
	s.Add(history.Poll{Op: s.op(), Receipt: saved, Anew: anew.ID})
	s.now += time.Minute
	return first, anew
}

// burst has eve save n backdated posts under a rate of 3.
func (s *scene) burst(n int) {
	s.Run.Rate = 3
	for i := range n {
		s.publishAt("eve", "spam", s.Run.Epoch.AddDate(0, 0, -i))
	}
}

// nameEve gives eve one display name and then another, and returns the first version once both are due.
func (s *scene) nameEve() *history.Profile {
	first := s.name("eve", "night_owl", "Grace Hopper")
	s.name("eve", "night_owl", "Ada King")
	s.now, s.peer = s.now+time.Minute, s.peer+1
	return first
}

// seeThenRegress has the peer see a version that is not yet due, and then the one before.
func (s *scene) seeThenRegress() *history.Lookup {
	s.peer = 2
	s.update("bob", "rob")
	s.peer = 1
	s.people("rob", 20, "")
	return s.lookUp(history.Lookup{Key: s.new.Key}, s.new)
}

// mergeBio shows bob with a bio from another version.
func (s *scene) mergeBio(signer string) {
	signed := []byte("spam")
	s.new.Bio = string(signed)
	s.new.Merged = []history.SignedVersion{{Signed: signed, Signature: ed25519.Sign(secretOf(signer), signed)}}
	s.readProfile("bob")
}

var profilePlants = []plant{
	{"profile goes back", WentBack, func(s *scene) { s.seeThenRegress() }},
	{"goes back under a flag", WentBack, func(s *scene) { flag(&s.seeThenRegress().Answer) }},
	{"older on another peer", "", func(s *scene) { s.seeThenRegress().Peer = 3 }},
	{"older on a wiped peer", "", func(s *scene) { s.seeThenRegress().Generation = 1 }},
	{"older in an overlapping read", "", func(s *scene) { s.seeThenRegress().Start -= 50 * time.Millisecond }},
	{"older than its own update", WentBack, func(s *scene) { s.update("bob", "bobby"); s.lookUp(history.Lookup{Key: s.new.Key}, s.new) }},
	{"version does not grow", WentBack, func(s *scene) { s.update("bob", "bobby"); s.Updates[4].Version = s.new.Version }},
	{"stale profile", SilentGap, func(s *scene) { s.lookUp(history.Lookup{Key: s.old.Key}, s.old) }},
	{"no profile", SilentGap, func(s *scene) { s.readProfile("bob").Answer.Results = nil }},
	{"found by a name given up", SilentGap, func(s *scene) { s.lookUp(history.Lookup{Query: "robin"}, s.old) }},
	{"person left out", SilentGap, func(s *scene) { delete(s.profiles, keyOf("dan")); s.people("rob", 20, "") }},
	{"exact match left out of a full page", SilentGap, func(s *scene) { delete(s.profiles, keyOf("bob")); s.people("rob", 1, "") }},
	{"person skipped between pages", SilentGap, func(s *scene) {
		next := s.people("rob", 1, "").Answer.Next
		delete(s.profiles, keyOf("cat"))
		s.people("rob", 2, next)
	}},
	{"person that a flagged page lacked never given", SilentGap, func(s *scene) {
		delete(s.profiles, keyOf("cat"))
		first := &s.people("rob", 1, "").Answer
		flag(first)
		s.people("rob", 2, first.Next)
	}},
	{"exact match last", BadPage, func(s *scene) { slices.Reverse(s.people("rob", 20, "").Answer.Results) }},
	{"person on two pages", BadPage, func(s *scene) {
		a := &s.people("robe", 20, s.people("robe", 1, "").Answer.Next).Answer
		a.Results = append(a.Results, s.profiles[keyOf("cat")])
	}},
	{"left out of a search for a display name", SilentGap, func(s *scene) { s.nameEve(); s.lookUp(history.Lookup{Query: "king a"}) }},
	{"left out of a search without punctuation", SilentGap, func(s *scene) { s.nameEve(); s.lookUp(history.Lookup{Query: "nighto"}) }},
	{"found by a display name given up", SilentGap, func(s *scene) { s.lookUp(history.Lookup{Query: "grace"}, s.nameEve()) }},
	{"found by the middle of a word", NotMatching, func(s *scene) { s.lookUp(history.Lookup{Query: "ing"}, s.name("eve", "eve", "King")) }},
	{"wrong prefix", NotMatching, func(s *scene) { s.lookUp(history.Lookup{Query: "zed"}, s.new) }},
	{"another's profile", NotMatching, func(s *scene) { s.lookUp(history.Lookup{Key: keyOf("eve")}, s.new) }},
	{"altered username", Forged, func(s *scene) { s.new.Username = "robo"; s.readProfile("bob") }},
	{"altered bio", Forged, func(s *scene) { s.new.Bio = "spam"; s.readProfile("bob") }},
	{"a bio that nobody sent", NeverPublished, func(s *scene) { s.mergeBio("bob") }},
	{"a bio that another key signed", Forged, func(s *scene) { s.mergeBio("eve") }},
}

func TestPlantedFaults(t *testing.T) {
	plants := slices.Concat(postPlants, answerPlants, writePlants, profilePlants, mendingPlants,
		editPlants, followPlants, loosePlants)
	for _, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			s := newScene()
			p.do(s)
			result := Run(&s.Record)
			var want []Kind
			if p.want != "" {
				want = []Kind{p.want}
			}
			if got := slices.Sorted(maps.Keys(result.Counts)); !slices.Equal(got, want) {
				t.Errorf("found %q, want %q: %v", got, want, result.Violations)
			}
		})
	}
}

func TestViolationSaysEnoughAndIsSafeToPrint(t *testing.T) {
	s := newScene()
	p := s.publish("bob", "rain \x1b[2J")
	s.hide(p)
	s.now = 2 * time.Minute
	s.search("rain", 20, "")
	got := Run(&s.Record).Violations[0].String()
	for _, want := range []string{`search "rain"`, "peer 1", "120.000s", p.ID, "saved at 60.201s", "by [0(a1) 1(b2) 2(c3)]", "4(e5)"} {
		if !strings.Contains(got, want) {
			t.Errorf("%q is not in: %s", want, got)
		}
	}
	if strings.Contains(got, "\x1b") {
		t.Errorf("a control character got through: %q", got)
	}
}
