package workload

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/scenario"
)

// Sampling makes a run one part of the benchmark of the slowest searches. Each part has some of a full-size
// network's terms at their true rates, and weighs their searches. The parts' weights add up to all searches.
// See docs/verify/tail.md.
type Sampling struct {
	// Part is one of scenario.Parts, or empty.
	Part string
	// Peers and Posts are the size of the network that it stands for.
	Peers, Posts int
	// Repeating says that those posts are the corpus over and over, as in the lab's own large runs.
	Repeating bool
	// Longest is the most past posts that are made for one word.
	Longest int
	// Crowd is the share of the event's rates that the tag's part has. Zero chooses it by the run's size.
	Crowd float64
	// FirstRank and LastRank, unless 0, narrow the words that a part stands for.
	FirstRank, LastRank int
	// DuringEvent weighs the searches as they are during the event, and not over the whole storm.
	DuringEvent bool
}

const (
	// commonRanks is how many of the commonest words have a part of their own. Those beyond sampledRanks are rare.
	commonRanks, sampledRanks = 64, 4096
	// The event counts as lasting fullEventLasts, of which the onset is the worst, however long a part runs it.
	onset, fullEventLasts = 6 * time.Second, 30 * time.Second
	// eventShare is the share of the time for which the event counts, however long a part runs it.
	eventShare = 2.0 / 3
	// hotPairShare is the share of the tag's searches that add a word.
	hotPairShare = 0.25
	// initials is the number of letters that invented names begin with.
	initials = len(consonants)
)

// flow is requests that arrive at random, at a rate a second.
type flow struct {
	rate     float64
	from, to time.Duration
	request  func(g *generator, at time.Duration) Request
}

// sample sets up the part's flows, and returns the texts of the past posts that they need, oldest first.
func (w *Workload) sample() (past []string) {
	r := w.random(forSampling, 0)
	switch s := w.cfg.Sampling; s.Part {
	case scenario.RareWords:
		return w.sampleRareWords(r)
	case scenario.CommonWords:
		return w.sampleWords(r, cmp.Or(s.FirstRank, 1), cmp.Or(s.LastRank, commonRanks))
	case scenario.MiddleWords:
		return w.sampleWords(r, cmp.Or(s.FirstRank, commonRanks+1), cmp.Or(s.LastRank, sampledRanks))
	case scenario.HotTag:
		w.sampleTag()
	case scenario.People:
		w.samplePeople()
	}
	return nil
}

// fullRate is the rate at full size of something that each peer does so often.
func (w *Workload) fullRate(each float64) float64 { return each * float64(w.cfg.Sampling.Peers) }

// fullEvent is the run's event at the rates of full size. It comes on top of the other traffic.
func (w *Workload) fullEvent() Event {
	e, scale := w.cfg.Events[0], float64(w.cfg.Sampling.Peers)/scenario.FullSize
	e.SearchRate, e.PostRate = e.SearchRate*scale, e.PostRate*scale
	return e
}

func (w *Workload) always(rate float64, request func(*generator, time.Duration) Request) {
	w.flows = append(w.flows, flow{rate, w.cfg.From, w.cfg.Duration, request})
}

func (w *Workload) inEvent(rate float64, request func(*generator, time.Duration) Request) {
	w.flows = append(w.flows, flow{rate, w.cfg.Events[0].From, w.cfg.Events[0].To, request})
}

// weight is that of a search in a flow that has one in so many of its kind at full size.
func (w *Workload) weight(stratum string, oneIn float64) history.Weight {
	return history.Weight{Stratum: stratum, Rate: oneIn / w.cfg.Duration.Seconds()}
}

// eventWeight is weight for a search at some time, in a flow that lasts only as long as the event.
func (w *Workload) eventWeight(at time.Duration, stratum string, oneIn float64) history.Weight {
	e := w.cfg.Events[0]
	run, stoodFor := e.To-e.From, fullEventLasts
	switch {
	case w.cfg.Sampling.DuringEvent:
		return w.weight(stratum, oneIn)
	case run > onset && at < e.From+onset:
		run, stoodFor = onset, onset
	case run > onset:
		run, stoodFor = run-onset, stoodFor-onset
	}
	share := eventShare * stoodFor.Seconds() / fullEventLasts.Seconds()
	return history.Weight{Stratum: stratum, Rate: share * oneIn / run.Seconds()}
}

// extra marks a request that is there for its load.
func extra(request Request) Request {
	request.Extra = true
	return request
}

func (g *generator) weighed(kind Kind, query string, weight history.Weight) Request {
	request := g.page(kind, query)
	request.Weight = weight
	return request
}

func (g *generator) ordinaryPost(at time.Duration) Request { return g.publish(at, "") }

// sampleTag runs the storm with a smaller event. Tables and the number of a term's contacts grow as the root of a
// network's size. So with a crowd that does too, each contact and each relay has the load that it has at full size.
func (w *Workload) sampleTag() {
	e, v := w.fullEvent(), w.vocabulary
	crowd := cmp.Or(w.cfg.Sampling.Crowd, math.Sqrt(float64(w.cfg.Peers)/float64(w.cfg.Sampling.Peers)))
	w.always(w.searchRate(), func(g *generator, _ time.Duration) Request { return g.page(Search, g.Query(g.r)) })
	w.always(w.postRate(), (*generator).ordinaryPost)
	w.inEvent(crowd*e.PostRate, func(g *generator, at time.Duration) Request { return extra(g.publish(at, e.Tag)) })
	// A reader that searched more often than at full size would know the relays better. The extras are the rest.
	timed := min(crowd, float64(w.cfg.Peers)/float64(w.cfg.Sampling.Peers))
	w.inEvent((crowd-timed)*e.SearchRate, func(g *generator, _ time.Duration) Request {
		return extra(g.page(Search, v.hotQuery(g.r, e.Tag)))
	})
	w.inEvent(timed*e.SearchRate*(1-hotPairShare), func(g *generator, at time.Duration) Request {
		return g.weighed(Search, e.Tag, w.eventWeight(at, "the tag alone", 1/timed))
	})
	w.inEvent(timed*e.SearchRate*hotPairShare, func(g *generator, at time.Duration) Request {
		word, weight := v.besideTag(g.r), history.Weight{}
		if v.ranks[word] >= sampledRanks {
			weight = w.eventWeight(at, "the tag and a rare word", 1/timed)
		}
		return g.weighed(Search, e.Tag+" "+v.words[word], weight)
	})
}

// samplePeople has the authors of one initial. Their lists have as many names, searches and changes as at full size.
func (w *Workload) samplePeople() {
	weight := w.weight("people", float64(initials))
	w.always(w.postRate(), (*generator).ordinaryPost)
	w.always(w.fullRate(PostsPerSecond)*updatesPerPost/float64(initials), (*generator).updateProfile)
	w.always(w.fullRate(SearchesPerSecond)*peopleShare/float64(initials), func(g *generator, _ time.Duration) Request {
		return g.weighed(People, g.peopleQuery(g.r), weight)
	})
}

// sampleRareWords has the storm's searches whose rarest word is rare, and gives each its matches.
func (w *Workload) sampleRareWords(r *rand.Rand) (past []string) {
	const enoughMatches = 24 // to fill a page
	var queries []string
	v, drawn := w.vocabulary, 0
	for ; len(queries) < int(w.searchRate()*(w.cfg.Duration-w.cfg.From).Seconds()) && drawn < maxDrawn; drawn++ {
		words := v.queryWords(r, 0)
		if v.ranks[v.rarest(words)] < sampledRanks {
			continue
		}
		query, holders := v.spell(words), v.holdersOf(words)
		queries = append(queries, query)
		matches := w.matchShare(r, words, len(holders)) * w.postings(v.rarest(words))
		for i, sum := 0, r.ExpFloat64(); i < enoughMatches && sum < matches; i, sum = i+1, sum+r.ExpFloat64() {
			if len(holders) > 0 {
				past = append(past, w.text(int(holders[i%len(holders)])))
			} else {
				past = append(past, clip(query+" "+w.Text(r), maxPostChars))
			}
		}
	}
	rate := w.fullRate(SearchesPerSecond) * (1 - peopleShare) * float64(len(queries)) / float64(drawn)
	weight := w.weight("rare words", rate/w.searchRate())
	w.always(w.postRate(), (*generator).ordinaryPost)
	if len(queries) > 0 {
		w.always(w.searchRate(), func(g *generator, _ time.Duration) Request {
			return g.weighed(Search, pick(g.r, queries), weight)
		})
	}
	r.Shuffle(len(past), func(i, j int) { past[i], past[j] = past[j], past[i] })
	return past
}

// postings is the length of a word's list at full size.
func (w *Workload) postings(word int32) float64 {
	return w.vocabulary.share(word) * float64(w.cfg.Sampling.Posts)
}

// matchShare is the share of its rarest word's posts that match a query at full size, if seen of its texts do.
// Among different posts, the one that the query came from says nothing. So the share is drawn from a gamma
// distribution around what the others show. journal/decisions/lab-full-size.md checks that model.
func (w *Workload) matchShare(r *rand.Rand, words []int32, seen int) float64 {
	const affinity, mostShare, spread = 8, 0.3, 0.5
	v := w.vocabulary
	rarest, prior := v.rarest(words), 1.0
	texts := float64(len(v.holders[rarest]))
	if len(words) == 1 || w.cfg.Sampling.Repeating {
		return float64(seen) / texts
	}
	for _, word := range words {
		if word != rarest {
			prior *= min(affinity*v.share(word), mostShare)
		}
	}
	gamma := math.Pow(r.NormFloat64(), 2) / 2 // its shape is spread, and each exponential adds one
	for range seen - 1 {
		gamma += r.ExpFloat64()
	}
	return min(1, gamma/(texts-1+spread/prior))
}

func (v *vocabulary) share(word int32) float64 {
	return float64(len(v.holders[word])) / float64(len(v.texts))
}

func (v *vocabulary) rarest(words []int32) int32 {
	return slices.MaxFunc(words, func(a, b int32) int { return cmp.Compare(v.ranks[a], v.ranks[b]) })
}

// holdersOf lists the texts that have all of these words.
func (v *vocabulary) holdersOf(words []int32) []int32 {
	return slices.DeleteFunc(slices.Clone(v.holders[v.rarest(words)]), func(text int32) bool {
		return slices.ContainsFunc(words, func(word int32) bool { return !slices.Contains(v.texts[text], word) })
	})
}
