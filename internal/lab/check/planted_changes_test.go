package check

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

func (s *scene) letFallDue() { s.now += DueAfter }

// edit gives one of ann's posts a new text, and returns that version.
func (s *scene) edit(p *history.Post, text string) *history.Post {
	edited := *p
	edited.Text, edited.Edited, edited.Signed = text, s.Run.Epoch.Add(s.now), []byte(p.ID+text)
	edited.Signature = ed25519.Sign(secretOf("ann"), edited.Signed)
	s.Add(history.Edit{Op: s.op(), ID: p.ID, Text: text, State: history.Saved})
	s.replace(p, &edited)
	return &edited
}

func (s *scene) replace(shown, with *history.Post) {
	s.hide(shown)
	s.show(with)
}

// loseEdit has the newest post's "rain" edited to "sleet", and the network keep the old text.
func (s *scene) loseEdit() *history.Edit {
	s.replace(s.edit(s.rain[0], "sleet today"), s.rain[0])
	return &s.Edits[0]
}

// editTwice leaves the first of two edits showing.
func (s *scene) editTwice(gap time.Duration) {
	first := s.edit(s.rain[0], "sleet today")
	s.now += gap
	s.replace(s.edit(first, "snow today"), first)
	s.letFallDue()
	s.search("today", 20, "")
}

func (s *scene) auditEdit(state, held string) {
	e := s.loseEdit()
	e.State = history.Pending
	look := *e
	look.Audit, look.State, look.Held = true, state, held
	s.Add(look)
}

func (s *scene) pollEdited(term string) {
	p := s.edit(s.rain[0], "sleet")
	shards := []history.Placement{{Term: term, Replicas: five, Acked: five}}
	s.Add(history.Poll{Op: s.op(), Receipt: history.Receipt{ID: p.ID, State: history.Saved, Shards: shards}})
}

var editPlants = []plant{
	{"an edit that works", "", func(s *scene) {
		s.edit(s.rain[0], "sleet today")
		s.letFallDue()
		for _, word := range []string{"rain", "sleet", "today"} {
			s.search(word, 20, "")
		}
	}},
	{"old text under a kept word", OldText, func(s *scene) { s.loseEdit(); s.letFallDue(); s.search("today", 20, "") }},
	{"found under a removed word", OldText, func(s *scene) { s.loseEdit(); s.letFallDue(); s.search("rain", 20, "") }},
	{"new text under a removed word", NotMatching, func(s *scene) {
		edited := s.edit(s.rain[0], "sleet today")
		a := &s.search("rain", 20, "").Answer
		a.Results = slices.Insert(a.Results, 0, edited)
	}},
	{"not found under a new word", SilentGap, func(s *scene) { s.loseEdit(); s.letFallDue(); s.search("sleet", 20, "") }},
	{"lost under a kept word", SilentGap, func(s *scene) {
		s.hide(s.edit(s.rain[0], "sleet today"))
		s.letFallDue()
		s.search("today", 20, "")
	}},
	{"lost before its edit", SilentGap, func(s *scene) {
		s.hide(s.rain[0])
		s.search("rain", 20, "")
		s.edit(s.rain[0], "sleet today")
	}},
	{"another machine's edit is lost", OldText, func(s *scene) {
		s.loseEdit()
		s.Others, s.Edits = append(s.Others, (&history.Record{Edits: s.Edits}).Writes()), nil
		s.letFallDue()
		s.search("rain", 20, "")
	}},
	{"old text before the edit is due", "", func(s *scene) {
		s.loseEdit()
		s.search("rain", 20, "")
		s.search("sleet", 20, "")
	}},
	{"old text beside a pending edit", "", func(s *scene) {
		s.loseEdit().State = history.Pending
		s.letFallDue()
		s.search("rain", 20, "")
	}},
	{"old text under a flag", "", func(s *scene) {
		s.loseEdit()
		s.letFallDue()
		flag(&s.search("rain", 20, "").Answer)
	}},
	{"old text in a flagged audit", OldTextStill, func(s *scene) {
		s.loseEdit()
		s.letFallDue()
		search := s.search("rain", 20, "")
		search.Audit = true
		flag(&search.Answer)
	}},
	{"the earlier edit wins", OldText, func(s *scene) { s.editTwice(3 * time.Second) }},
	{"either of two edits at once wins", "", func(s *scene) { s.editTwice(0) }},
	{"an edit that nobody sent", Forged, func(s *scene) {
		s.edit(s.rain[0], "sleet today")
		s.Edits[0].Text = "snow"
		s.search("sleet", 20, "")
	}},
	{"an edit that is not marked", Forged, func(s *scene) {
		s.edit(s.rain[0], "sleet today").Edited = time.Time{}
		s.search("sleet", 20, "")
	}},
	{"a refused edit shows", RefusedAppears, func(s *scene) {
		s.edit(s.rain[0], "sleet today")
		s.Edits[0].State, s.Run.Rate = history.Refused, 0
		s.search("sleet", 20, "")
	}},
	{"an edit refused under the rate", RefusedUnder, func(s *scene) { s.loseEdit().State = history.Refused }},
	{"an edit brings a deleted post back", DeletedBack, func(s *scene) {
		s.delete(s.rain[0])
		s.edit(s.rain[0], "sleet today")
		s.letFallDue()
		s.search("sleet", 20, "")
	}},
	{"no post to edit", SilentGap, func(s *scene) { s.loseEdit().State = history.NoSuchPost }},
	{"no deleted post to edit", "", func(s *scene) {
		s.Add(history.Edit{Op: s.op(), ID: s.deleted.ID, State: history.NoSuchPost})
	}},
	{"the receipt of an edit", "", func(s *scene) { s.pollEdited("sleet") }},
	{"the receipt of no text", BadReceipt, func(s *scene) { s.pollEdited("snow") }},
	{"a stuck edit", StuckWrite, func(s *scene) { s.auditEdit(history.Pending, "") }},
	{"a lone edit is held", StuckWrite, func(s *scene) { s.auditEdit(history.Pending, "version") }},
	{"an edit is saved at last", "", func(s *scene) { s.auditEdit(history.Saved, "") }},
}

// follow has cat follow or unfollow ann.
func (s *scene) follow(followed bool, state string) {
	sent := history.Follow{Op: s.op(), Key: keyOf("cat"), Target: keyOf("ann"), Followed: followed}
	reply := sent
	reply.State = state
	s.Add(sent, reply)
}

// turn saves some follows and unfollows in turn, and lets each fall due.
func (s *scene) turn(times int) {
	for i := range times {
		s.follow(i%2 == 0, history.Saved)
		s.letFallDue()
	}
}

func (s *scene) list(names ...string) *history.Listing {
	list := history.Listing{Op: s.op(), Key: keyOf("cat")}
	for _, name := range names {
		list.Targets = append(list.Targets, keyOf(name))
	}
	s.Add(list)
	return &s.Listings[len(s.Listings)-1]
}

func (s *scene) timeline(results ...*history.Post) *history.Answer[history.Post] {
	search := s.search("author", 20, "")
	search.Query, search.As, search.Answer.Results = "from:following", keyOf("cat"), results
	return &search.Answer
}

var followPlants = []plant{
	{"follows that work", "", func(s *scene) { s.timeline(); s.turn(3); s.list("ann"); s.timeline(s.rain...) }},
	{"an unfollow that works", "", func(s *scene) { s.turn(2); s.list(); s.timeline() }},
	{"follow lost from the list", SilentGap, func(s *scene) { s.turn(1); s.list() }},
	{"follow lost from the timeline", SilentGap, func(s *scene) { s.turn(1); s.timeline() }},
	{"second follow lost", SilentGap, func(s *scene) { s.turn(3); s.list() }},
	{"post lost from the timeline", SilentGap, func(s *scene) { s.turn(1); s.timeline(s.rain[1:]...) }},
	{"another machine's follow is lost", SilentGap, func(s *scene) {
		s.turn(1)
		s.Others, s.Follows = append(s.Others, (&history.Record{Follows: s.Follows}).Writes()), nil
		s.list()
	}},
	{"unfollow lost from the list", UnfollowLost, func(s *scene) { s.turn(2); s.list("ann") }},
	{"unfollow lost from the timeline", UnfollowLost, func(s *scene) { s.turn(2); s.timeline(s.rain...) }},
	{"a timeline of nobody reads no shard", "", func(s *scene) { s.timeline().Shards = nil }},
	{"a timeline of somebody reads no shard", BadShards, func(s *scene) {
		s.turn(1)
		s.timeline(s.rain...).Shards = nil
	}},
	{"a stranger in the list", NotMatching, func(s *scene) { s.list("ann") }},
	{"a stranger in a flagged timeline", NotMatching, func(s *scene) { flag(s.timeline(s.rain...)) }},
	{"a refused follow shows", NotMatching, func(s *scene) {
		s.Run.Rate = 0
		s.follow(true, history.Refused)
		s.list("ann")
	}},
	{"a follow refused under the rate", RefusedUnder, func(s *scene) { s.follow(true, history.Refused) }},
	{"follow not yet due", "", func(s *scene) { s.follow(true, history.Saved); s.list(); s.list("ann"); s.timeline() }},
	{"unfollow pending", "", func(s *scene) {
		s.turn(1)
		s.follow(false, history.Pending)
		s.letFallDue()
		s.list()
		s.timeline(s.rain...)
	}},
	{"follow and unfollow cross", "", func(s *scene) {
		s.follow(true, history.Saved)
		s.follow(false, history.Saved)
		s.letFallDue()
		s.list("ann")
	}},
	{"follow lost under a flag", "", func(s *scene) { s.turn(1); s.list().Gap = true; flag(s.timeline()) }},
	{"unfollow lost under a flag", "", func(s *scene) {
		s.turn(2)
		s.list("ann").Gap = true
		flag(s.timeline(s.rain...))
	}},
	{"list unread in the audit", Lost, func(s *scene) {
		s.turn(1)
		list := s.list()
		list.Err, list.Audit = "unread", true
	}},
}

// loosely records a loose search for remark, whose answer is the posts with any of some words.
func (s *scene) loosely(ran string, words ...string) {
	s.preload("remarks", time.Minute)
	s.preload("old remark", 2*time.Minute)
	s.searchAs("remark", words...)
	search := &s.Searches[len(s.Searches)-1]
	search.Loose, search.Answer.Query = true, ran
	terms := strings.NewReplacer("(", "", ")", "", "OR", "").Replace(ran + " remark")
	search.Answer.Shards = shardsFor(strings.Fields(terms)...)
}

var loosePlants = []plant{
	{"a loose search that works", "", func(s *scene) { s.loosely("(remark OR remarks OR remarked)", "remark") }},
	{"another form is missed", SilentGap, func(s *scene) { s.loosely("(remark OR remarks)", "old") }},
	{"the typed form is missed", SilentGap, func(s *scene) { s.loosely("(remark OR remarks)", "remarks") }},
	{"a result has no form", NotMatching, func(s *scene) { s.loosely("(remark OR remarks)", "remark", "rain") }},
	{"no form is searched for", BadForms, func(s *scene) { s.loosely("remark", "old") }},
	{"the typed form is dropped", BadForms, func(s *scene) { s.loosely("(remarks OR remarked)", "old") }},
	{"a stranger among the forms", BadForms, func(s *scene) { s.loosely("(remark OR remarks OR rain)", "old") }},
	{"a word is added", BadForms, func(s *scene) { s.loosely("(remark OR remarks) old", "old") }},
	{"no query is named", BadForms, func(s *scene) { s.loosely("", "old") }},
}
