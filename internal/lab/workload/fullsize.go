package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lab/scenario"
)

// Sample is a kind of search that a full-size network has and a small one lacks.
type Sample struct {
	Name string
	// Term is the rarer of its two.
	Term string
	// Postings is the length of a rung's list, and 0 for a pair.
	Postings int
}

// TopRung names the longest list.
const TopRung = "list of 1,000,000"

// Samples lists the ladder's rungs and the pairs.
var Samples = []Sample{
	{"list of 1,000", "rung1000", 1_000},
	{"list of 3,000", "rung3000", 3_000},
	{"list of 10,000", "rung10000", 10_000},
	{"list of 30,000", "rung30000", 30_000},
	{"list of 100,000", "rung100000", 100_000},
	{"list of 300,000", "rung300000", 300_000},
	{TopRung, "rung1000000", 1_000_000},
	{"pair, 30th word", "common30", 0},
	{"pair, 100th word", "common100", 0},
}

const (
	// rail is the word that every search of the ladder has beside its rung. Its list is as long as the top rung's.
	rail = "rail0"
	// railMatches is under a page, so that a rung must be read to its end, and over none, so that a gap shows.
	railMatches = 10
	// ladderRate is searches a second for each peer.
	ladderRate = 0.015
	// pairedShare is the share of a surge's searches that ask for a pair.
	pairedShare = 0.4
)

// ladderTexts makes twice as many as the top rung has. Each rung's posts are among those of the next.
func (w *Workload) ladderTexts(r *rand.Rand) (texts []string) {
	rungs := w.rungs()
	for i := range w.cfg.Ladder {
		text := word(r.IntN(inventedWords))
		for _, rung := range rungs {
			if i < rung.Postings {
				text += " " + rung.Term
			}
		}
		if i < railMatches {
			text += " " + rail
		}
		texts = append(texts, text, rail+" "+word(r.IntN(inventedWords)))
	}
	return texts
}

func (w *Workload) rungs() []Sample {
	return slices.DeleteFunc(slices.Clone(Samples), func(s Sample) bool {
		return s.Postings == 0 || s.Postings > w.cfg.Ladder
	})
}

func (g *generator) ladderStream() stream {
	rungs, next := g.rungs(), g.machine
	return g.poisson(ladderRate*float64(g.cfg.Peers), 0, g.cfg.Duration, func(time.Duration) Request {
		next++
		return Request{Kind: Search, Query: g.distinctQuery(rungs[next%len(rungs)].Term, rail), Heavy: true}
	})
}

// distinctQuery excludes a word that no post has. A sample stands for many queries, so no cache may answer it.
func (g *generator) distinctQuery(rarer, commoner string) string {
	return fmt.Sprintf("%s %s -none%d", rarer, commoner, g.r.Uint32())
}

// pairedWith returns the first surge's term with some chance, if the surge is one that pairs with it.
func (g *generator) pairedWith(s scenario.Surge, chance float64) (string, bool) {
	common := g.cfg.Surges[0].Term
	return common, g.cfg.Pairs > 0 && s.Term != common && g.r.Float64() < chance
}
