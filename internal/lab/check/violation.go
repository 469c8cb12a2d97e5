package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// Kind is a way to break a promise.
type Kind string

// The kinds of violation.
const (
	SilentGap    Kind = "silent gap"
	Lost         Kind = "saved write lost"
	DeletedBack  Kind = "deleted post back"
	DeletedStill Kind = "deleted post in a flagged audit"
	OldText      Kind = "outdated text"
	OldTextStill Kind = "outdated text in a flagged audit"
	UnfollowLost Kind = "unfollow lost"
	BadReceipt   Kind = "bad receipt"
	StuckWrite   Kind = "write did not resume"

	LingeringWrite Kind = "write pending after 60 s"
	LingeringFlag  Kind = "flag after 60 s"

	Forged         Kind = "forged or altered result"
	NeverPublished Kind = "result never published"
	NotMatching    Kind = "result does not match"
	BadForms       Kind = "wrong forms in a loose search"

	Late      Kind = "answer over 2 s"
	NoAnswer  Kind = "no answer"
	BadShards Kind = "wrong account of shards"
	BadPage   Kind = "wrong order, duplicate or size of page"

	WentBack Kind = "profile went back"

	OverRate       Kind = "saved over the rate"
	RefusedUnder   Kind = "refused under the rate"
	RefusedAppears Kind = "refused write appeared"
	RefusedLate    Kind = "refused after pending"

	NothingChecked Kind = "nothing checked"
	NoHandover     Kind = "no hand-over"
)

// Promise gives the number of the promise that k breaks, or zero if it is the
// run itself that is at fault.
func (k Kind) Promise() int {
	switch k {
	case SilentGap, Lost, DeletedBack, DeletedStill, BadReceipt, StuckWrite, LingeringWrite,
		OldText, OldTextStill, UnfollowLost:
		return 1
	case Forged, NeverPublished, NotMatching, BadForms:
		return 2
	case Late, NoAnswer, BadShards, BadPage, LingeringFlag:
		return 3
	case WentBack:
		return 4
	case OverRate, RefusedUnder, RefusedAppears, RefusedLate:
		return 5
	}
	return 0
}

// IsLateness reports whether k only says that something had not happened in time. Every other kind is a wrong
// answer, which no delay excuses.
func (k Kind) IsLateness() bool {
	late := []Kind{Lost, DeletedStill, OldTextStill, StuckWrite, LingeringWrite, LingeringFlag, Late, NoAnswer}
	return slices.Contains(late, k)
}

// Violation is one broken promise. Whatever came from a peer or a post is quoted
// in it, so it is safe to print.
type Violation struct {
	Kind   Kind          `json:"kind"`
	At     time.Duration `json:"at_ns"`
	Op     string        `json:"op"` // the request, its peer and its times
	Detail string        `json:"detail"`
	Shards string        `json:"shards,omitempty"` // who answered
	// Cause is set for a wrong answer that had no flag.
	Cause string `json:"cause,omitempty"`
	// Flagged says that the answer called itself partial.
	Flagged bool `json:"flagged"`
	// Sites are the shards that it concerns, and Calls those of its search, if they were kept.
	Sites []Site         `json:"sites,omitempty"`
	Calls []history.Call `json:"calls,omitempty"`
	// Author is set for a post that has reached none of its words.
	Author string `json:"author,omitempty"`
}

// Site is a term, and the peers that responded for it or were named as its replicas.
type Site struct {
	Term  string `json:"term"`
	Peers []int  `json:"peers"`
}

func (v Violation) String() string {
	s := fmt.Sprintf("%s: %s\n    %s", v.Kind, v.Op, v.Detail)
	if v.Flagged {
		s += "\n    flagged partial: " + v.Shards
	} else if v.Shards != "" {
		s += "\n    not flagged: " + v.Shards
	}
	if v.Cause != "" {
		s += "\n    cause: " + v.Cause
	}
	return s
}

// keptPerKind bounds what a badly broken run keeps and prints.
const keptPerKind = 5

type findings struct {
	mu     sync.Mutex
	kept   map[Kind][]Violation
	counts map[Kind]int
}

func (f *findings) add(v Violation) { f.addAll([]Violation{v}, map[Kind]int{v.Kind: 1}) }

// addAll takes the earliest few of some violations, and the counts of them all.
func (f *findings) addAll(earliest []Violation, counts map[Kind]int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.kept == nil {
		f.kept, f.counts = map[Kind][]Violation{}, map[Kind]int{}
	}
	for kind, n := range counts {
		f.counts[kind] += n
	}
	for _, v := range earliest {
		kept := append(f.kept[v.Kind], v)
		slices.SortFunc(kept, earlier)
		f.kept[v.Kind] = kept[:min(len(kept), keptPerKind)]
	}
}

func (f *findings) sorted() ([]Violation, map[Kind]int) {
	all := slices.Concat(slices.Collect(maps.Values(f.kept))...)
	slices.SortFunc(all, earlier)
	return all, f.counts
}

func earlier(a, b Violation) int {
	return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Op, b.Op), cmp.Compare(a.Detail, b.Detail))
}

// request is a client's request as a violation describes it.
type request struct {
	history.Op
	verb, object string
	cursor       string
	shards       []history.Shard
	partial      bool
	calls        []history.Call
	// placements are where the post that it is blamed for was saved, or is pending.
	placements []history.Placement
	author     string
	// followsNobody is set for a timeline whose list may be empty, so that it has no shard to read.
	followsNobody bool
}

func searchRequest(s *history.Search) request {
	return request{
		Op: s.Op, verb: "search", object: s.Query, cursor: s.Cursor,
		shards: s.Answer.Shards, partial: s.Answer.Partial, calls: s.Answer.Calls,
	}
}

// about returns the request with some of a post's placements.
func (r request) about(placements []history.Placement, which func(history.Placement) bool) request {
	r.placements = slices.DeleteFunc(slices.Clone(placements), func(at history.Placement) bool { return !which(at) })
	return r
}

func (c *checker) sitesOf(r request) (sites []Site) {
	add := func(term string, ids []string) {
		site := Site{Term: term}
		for _, id := range ids {
			if m, known := c.posts.members[id]; known {
				site.Peers = append(site.Peers, m.Peer)
			}
		}
		sites = append(sites, site)
	}
	for _, s := range r.shards {
		if s.State != history.Skipped {
			add(s.Term, s.Responders)
		}
	}
	for _, at := range r.placements {
		add(at.Term, at.Replicas)
	}
	return sites
}

func (c *checker) blame(r request, kind Kind, format string, args ...any) {
	op := fmt.Sprintf("%s %q", r.verb, r.object)
	if r.cursor != "" {
		op += fmt.Sprintf(" from cursor %q", r.cursor)
	}
	if r.Audit {
		op = "audit's " + op
	}
	op += fmt.Sprintf(" on peer %d (generation %d) from %s to %s", r.Peer, r.Generation, moment(r.Start), moment(r.End))
	var shards []string
	for _, s := range r.shards {
		shards = append(shards, fmt.Sprintf("%q %q by %s", s.Term, s.State, c.peerNames(s.Responders)))
	}
	detail := fmt.Sprintf(format, args...)
	for _, at := range r.placements {
		detail += "; " + c.describePlacement(at)
	}
	var cause string
	if !r.partial && (kind == SilentGap || kind == DeletedBack || kind == OldText) {
		cause = c.causeOf(r)
	}
	c.found.add(Violation{
		Kind:    kind,
		Cause:   cause,
		At:      r.Start,
		Op:      op,
		Detail:  detail,
		Shards:  strings.Join(shards, "; "),
		Flagged: r.partial,
		Sites:   c.sitesOf(r),
		Calls:   r.calls,
		Author:  r.author,
	})
}

// peerNames gives the lab's numbers for peers, which is what faults are told in.
func (c *checker) peerNames(ids []string) string {
	names := make([]string, len(ids))
	for i, id := range ids {
		switch m, known := c.posts.members[id]; {
		case !known:
			names[i] = fmt.Sprintf("%.8q", id)
		case m.Hostile != "":
			names[i] = fmt.Sprintf("%d(%.8s, %s)", m.Peer, id, m.Hostile)
		default:
			names[i] = fmt.Sprintf("%d(%.8s)", m.Peer, id)
		}
	}
	return "[" + strings.Join(names, " ") + "]"
}

func moment(t time.Duration) string {
	switch t {
	case beforeRun:
		return "the start"
	case Never:
		return "no time"
	}
	return fmt.Sprintf("%.3fs", t.Seconds())
}
