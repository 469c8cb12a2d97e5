// Package check holds a run's history against the five promises and against what
// an answer says of itself. It sees only what clients sent and got back, and
// shares no matching, merging or verifying code with the peer.
//
// It never guesses. A write counts as saved from when a client heard so, and as
// possible from when it was sent, so every violation is a real one.
package check

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

const (
	// Never is the time of what did not happen, and the wait for it.
	Never = time.Duration(math.MaxInt64)
	// DueAfter is how long after it was saved a write must show in every answer.
	DueAfter = 10 * time.Second
	// Deadline is the longest that a search may take.
	Deadline = 2 * time.Second

	beforeRun    = -Never / 2
	replicas     = 5
	quorum       = 3
	defaultLimit = 20
)

// Class is a kind of search with waits of its own.
type Class string

// The classes of search. Each workload.Sample and history.Occasion is one too, under its own name.
const (
	OneWord      Class = "one word"
	SeveralWords Class = "several words"
	HotTag       Class = "hot tag"
	HotPlusWord  Class = "hot tag plus word"
	EitherWord   Class = "either word"
	AmongAuthors Class = "words among authors"
	AuthorsAlone Class = "authors alone"
	Loose        Class = "loose"
	Timeline     Class = "timeline"
	People       Class = "people"
	Deep         Class = "deep"
)

// Outcome is the verdict on one answer.
type Outcome struct {
	// Class is empty for an answer that counts in no wait: a probe, an audit, a
	// read of one profile, or one whose own peer was away.
	Class     Class
	Shape     Class // what its class would be if it were not deep
	Weight    history.Weight
	Peer      int
	Due, Wait time.Duration // Wait runs from Due, whatever the answer held
	Early     bool          // due in the first 10 s of an event
	Span      int           // postings of the rarest term that a deep search had to read
	Rarest    float32       // the share of all posts that have that term
	Later     bool          // it asked for a later page
	Path      history.Path

	Failed  bool // there was no answer
	Partial bool
	Cause   Cause // of its being partial
	Lacking bool  // it lacks a due post or profile
	Silent  bool  // and claims to lack nothing

	// One of these is the request, unless a Summary has left it out.
	Search *history.Search
	Lookup *history.Lookup
}

// Cause is why an answer is partial, as far as it shows.
type Cause string

// The causes, mildest first. An answer with several has the worst.
const (
	MissingCovered Cause = "missing and covered"
	RanOut         Cause = "ran out of time"
	MissingShard   Cause = "missing"
)

// Waits lists how long each of the saves took.
func Waits(saves []Save) []time.Duration {
	waits := make([]time.Duration, len(saves))
	for i, s := range saves {
		waits[i] = s.Wait
	}
	return waits
}

// Save is how long a publish took from being due until it was saved.
type Save struct {
	Publish *history.Publish // nil if a Summary has left it out
	Wait    time.Duration
	Due     time.Duration
	Peer    int
	// Cause is why its first reply did not say saved, and Terms are those whose shards were then short.
	Cause string
	Terms []string
}

// Result is all that the checker found.
type Result struct {
	Answers []Outcome // of every peer that is not hostile
	Saves   []Save
	// Attended are the posts and deletes whose peer stayed for AttendedFor, whatever became of them.
	Attended []Write
	// Finds are the times from a publish being due until a probe found it.
	// HotAges are the ages of the hot tag's newest result.
	Finds, HotAges []time.Duration

	Results, Signatures, Receipts, Refusals, Audits, Published int // how many were checked

	Changes Changes

	Mending *Mending // nil unless the run says when every peer was back

	Hostile bool // the run had hostile peers
	// Violations are the earliest few of each kind, and Counts has the totals.
	Violations []Violation
	Counts     map[Kind]int
}

// Changes counts the edits, follows and unfollows that were heard to be saved, and the lists of follows that were read.
type Changes struct{ Edits, Follows, Unfollows, Lists int }

type checker struct {
	*history.Record
	// writes has the writes, members and faults of all machines.
	writes   *history.Record
	found    findings
	posts    *ledger
	profiles *directory
	follows  followBook
}

// Run checks the history of a whole run, on all cores.
func Run(record *history.Record) *Result { return Conclude(record, Share(record)) }

// Share checks the requests in a record, which may be that of one machine among several. All writes
// of an author must be in one share. What can only be said of the whole run is left to Conclude.
func Share(record *history.Record) *Result {
	past, writes := workload.NewPast(record.Past), record.WithOthers()
	c := &checker{Record: record, writes: writes, posts: newLedger(past, writes), profiles: newDirectory(past, writes)}
	c.follows = newFollowBook(writes)
	r := &Result{Published: len(record.Publishes)}
	c.checkWrites(r)
	c.checkEdits(r)
	c.checkFollows(r)
	r.Attended = c.attendedWrites()
	c.checkRate(r)
	c.checkSearches(r)
	c.checkLookups(r)
	c.checkSeen()
	r.Mending = c.checkMending()
	r.Violations, r.Counts = c.found.sorted()
	return r
}

// Conclude adds up the shares of a run. Its record needs none of the requests.
func Conclude(record *history.Record, shares ...*Result) *Result {
	c := &checker{Record: record}
	r := &Result{Hostile: slices.ContainsFunc(record.Members, func(m history.Member) bool { return m.Hostile != "" })}
	for _, share := range shares {
		r.add(share)
		c.found.addAll(share.Violations, share.Counts)
	}
	c.checkHandovers()
	if r.Results == 0 {
		c.found.add(Violation{Kind: NothingChecked, Op: "the run", Detail: "no answer held a result"})
	}

	r.Violations, r.Counts = c.found.sorted()
	return r
}

func (r *Result) add(o *Result) {
	r.Answers, r.Saves = append(r.Answers, o.Answers...), append(r.Saves, o.Saves...)
	r.Attended = append(r.Attended, o.Attended...)
	r.Finds, r.HotAges = append(r.Finds, o.Finds...), append(r.HotAges, o.HotAges...)
	r.Results, r.Signatures, r.Receipts = r.Results+o.Results, r.Signatures+o.Signatures, r.Receipts+o.Receipts
	r.Refusals, r.Audits, r.Published = r.Refusals+o.Refusals, r.Audits+o.Audits, r.Published+o.Published
	r.Changes.Edits, r.Changes.Lists = r.Changes.Edits+o.Changes.Edits, r.Changes.Lists+o.Changes.Lists
	r.Changes.Follows, r.Changes.Unfollows = r.Changes.Follows+o.Changes.Follows, r.Changes.Unfollows+o.Changes.Unfollows
	if o.Mending != nil {
		before := cmp.Or(r.Mending, o.Mending)
		r.Mending = &Mending{Flags: max(before.Flags, o.Mending.Flags), Writes: max(before.Writes, o.Mending.Writes)}
	}
}

// isDue reports whether something saved at one time must show in a request that
// starts at another.
func isDue(saved, start time.Duration) bool { return saved <= start-DueAfter }

// parallel calls f with every number below n.
func parallel(n int, f func(i int)) {
	const batch = 64
	var next atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for end := 0; end < n; {
				end = int(next.Add(batch))
				for i := end - batch; i < min(end, n); i++ {
					f(i)
				}
			}
		})
	}
	workers.Wait()
}
