package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// strata divides the commonest words by rank, and says how many are sampled from each span.
var strata = []struct{ upTo, words int }{
	{8, 1}, {16, 1}, {32, 1}, {commonRanks, 1},
	{128, 2}, {256, 2}, {512, 3}, {1024, 3}, {2048, 3}, {sampledRanks, 3},
}

const (
	// lift is how much more often than by chance two sampled words are in one post.
	lift = 2
	// leastSearches a second are made for a sampled word, so that a rare one gives enough answers. None is busy then.
	leastSearches = 3
	// mostBystanders bounds the searches a second that name a sampled word beside a rarer one.
	mostBystanders = 120
	// tagCrowd is the share of the tag's searches that the run has, so that the tag is busier than any sampled word.
	tagCrowd = 0.03
	// drawnSeconds of full-size searches are drawn to find those of the sampled words. maxDrawn bounds any such draw.
	drawnSeconds, maxDrawn = 100, 3_000_000
)

// wordSet has a bit for each sampled word, from the commonest on.
type wordSet uint32

// sampledWord is a real word with its real searches.
type sampledWord struct {
	word    int32
	stratum int
	// chance is that of its being in a post, among 1/lift of all posts.
	chance float64
	// alone and several are its searches as the rarest word, and bystanders those in which another is rarer.
	alone               int
	several, bystanders []string
}

// wordSampler makes a part for words. Its posts hold only sampled words, so no other word costs anything.
type wordSampler struct {
	*Workload
	r       *rand.Rand
	sampled []*sampledWord
	byWord  map[int32]int
	// The words before first are too common for this part. They are only the others' partners in posts and queries.
	first int
	// standIns remembers what became of each real query.
	standIns map[string]string
	// padding brings a post to the corpus's mean length, and has no term.
	padding string
}

func (w *Workload) sampleWords(r *rand.Rand, firstRank, lastRank int) (past []string) {
	s := &wordSampler{Workload: w, r: r, byWord: map[int32]int{}, standIns: map[string]string{}}
	if s.chooseWords(firstRank, lastRank); s.first == len(s.sampled) {
		return nil
	}
	s.addSearches()
	s.addTagSearches()
	s.addPosts()
	return s.past()
}

func stratumOf(rank int32) int {
	return slices.IndexFunc(strata, func(s struct{ upTo, words int }) bool { return int(rank) < s.upTo })
}

// ranksOf returns the first rank of a stratum and of the next, from 0.
func ranksOf(stratum int) (from, to int) {
	if stratum > 0 {
		from = strata[stratum-1].upTo
	}
	return from, strata[stratum].upTo
}

func stratumName(stratum int) string {
	from, to := ranksOf(stratum)
	return fmt.Sprintf("ranks %d to %d", from+1, to)
}

// chooseWords draws one from each equal span of a stratum, so that no odd word is in every seed. A stratum's only
// word is its middle one, since those decide what a run costs.
func (s *wordSampler) chooseWords(firstRank, lastRank int) {
	v := s.vocabulary
	for i, stratum := range strata {
		from, to := ranksOf(i)
		for n := range stratum.words {
			within := 0.5
			if stratum.words > 1 {
				within = s.r.Float64()
			}
			rank := from + int(float64(to-from-1)*(float64(n)+within)/float64(stratum.words))
			if from < lastRank && rank < len(v.ranked) {
				word := v.ranked[rank]
				s.byWord[word] = len(s.sampled)
				s.sampled = append(s.sampled, &sampledWord{word: word, stratum: i, chance: min(lift*v.share(word), 0.9)})
				if to < firstRank {
					s.first++
				}
			}
		}
	}
	const measured = 1000
	length := 0
	for i := range measured {
		length += len(s.text(i))
	}
	s.padding = strings.Repeat(".", length/measured)
}

// addSearches draws the storm's searches at full size, and keeps those that name a sampled word.
func (s *wordSampler) addSearches() {
	v, rate := s.vocabulary, s.fullRate(SearchesPerSecond)*(1-peopleShare)
	drawn := min(maxDrawn, int(rate*drawnSeconds))
	alone, several := make([]int, len(strata)), make([]int, len(strata))
	for range drawn {
		words := v.queryWords(s.r, 0)
		if stratum := stratumOf(v.ranks[v.rarest(words)]); stratum >= 0 && len(words) == 1 {
			alone[stratum]++
		} else if stratum >= 0 {
			several[stratum]++
		}
		s.keep(words)
	}
	each := rate / float64(drawn)
	s.spread(alone, func(w *sampledWord) []string { return slices.Repeat([]string{v.words[w.word]}, w.alone) }, each)
	s.spread(several, func(w *sampledWord) []string { return w.several }, each)
	for _, w := range s.sampled[s.first:] {
		if len(w.bystanders) > 0 {
			s.always(min(each*float64(len(w.bystanders)), mostBystanders), func(g *generator, _ time.Duration) Request {
				return Request{Kind: Search, Query: pick(g.r, w.bystanders), Bare: true, Extra: true}
			})
		}
	}
}

func (s *wordSampler) keep(words []int32) {
	v := s.vocabulary
	switch i, isSampled := s.byWord[v.rarest(words)]; {
	case isSampled && i < s.first:
	case isSampled && len(words) == 1:
		s.sampled[i].alone++
	case isSampled:
		s.sampled[i].several = append(s.sampled[i].several, s.standIn(i, words))
	default:
		for _, word := range words {
			if i, isSampled := s.byWord[word]; isSampled && i >= s.first {
				s.sampled[i].bystanders = append(s.sampled[i].bystanders, v.spell(words))
				return
			}
		}
	}
}

// spread adds a flow for the queries of each word, and has a stratum's flows stand for all that were drawn in it.
// Each that was drawn stands for so many a second.
func (s *wordSampler) spread(drawn []int, queriesOf func(*sampledWord) []string, each float64) {
	rateOf := func(w *sampledWord) float64 {
		return float64(len(queriesOf(w))) * max(each, leastSearches/float64(max(1, w.alone+len(w.several))))
	}
	rates := make([]float64, len(strata))
	for _, w := range s.sampled {
		rates[w.stratum] += rateOf(w)
	}
	for _, w := range s.sampled {
		if queries := queriesOf(w); len(queries) > 0 {
			weight := s.weight(stratumName(w.stratum), each*float64(drawn[w.stratum])/rates[w.stratum])
			s.always(rateOf(w), func(g *generator, _ time.Duration) Request {
				return g.weighed(Search, pick(g.r, queries), weight)
			})
		}
	}
}

// standIn keeps a query's rarest word, and replaces the others with as many sampled ones that leave about as many
// matches. It excludes a word that no post has, so that queries which differed still do.
func (s *wordSampler) standIn(rarest int, words []int32) string {
	const tries = 200
	v := s.vocabulary
	typed := v.spell(words)
	if known, ok := s.standIns[typed]; ok {
		return known
	}
	matches := max(s.matchShare(s.r, words, len(v.holdersOf(words))), 1e-9)
	// The commonest have too few above them, and take the next below.
	candidates := slices.Delete(slices.Clone(s.sampled[:min(max(rarest+1, len(words)), len(s.sampled))]), rarest, rarest+1)
	var best []int32
	least := math.Inf(1)
	for range tries {
		share, chosen := 1.0, []int32{s.sampled[rarest].word}
		for _, i := range s.r.Perm(len(candidates))[:min(len(words)-1, len(candidates))] {
			share, chosen = share*candidates[i].chance, append(chosen, candidates[i].word)
		}
		if off := math.Abs(math.Log(share / matches)); off < least {
			best, least = chosen, off
		}
	}
	s.r.Shuffle(len(best), func(i, j int) { best[i], best[j] = best[j], best[i] })
	s.standIns[typed] = fmt.Sprintf("%s -none%d", v.spell(best), len(s.standIns))
	return s.standIns[typed]
}

// addTagSearches adds those for the tag with a sampled word, and a small crowd for the tag alone.
func (s *wordSampler) addTagSearches() {
	const drawn = 1_000_000
	e, v := s.fullEvent(), s.vocabulary
	each := e.SearchRate * hotPairShare / drawn
	inStratum, ofWord, rates := make([]int, len(strata)), make([]int, len(s.sampled)), make([]float64, len(strata))
	for range drawn {
		word := v.besideTag(s.r)
		if stratum := stratumOf(v.ranks[word]); stratum >= 0 {
			inStratum[stratum]++
		}
		if i, isSampled := s.byWord[word]; isSampled {
			ofWord[i]++
		}
	}
	rateOf := func(i int) float64 { return max(each*float64(ofWord[i]), 1) }
	for i, w := range s.sampled {
		rates[w.stratum] += rateOf(i)
	}
	for i, w := range s.sampled[s.first:] {
		oneIn := each * float64(inStratum[w.stratum]) / rates[w.stratum]
		s.inEvent(rateOf(s.first+i), func(g *generator, at time.Duration) Request {
			return g.weighed(Search, e.Tag+" "+v.words[w.word], s.eventWeight(at, stratumName(w.stratum), oneIn))
		})
	}
	s.inEvent(tagCrowd*e.SearchRate, func(g *generator, _ time.Duration) Request {
		return extra(g.page(Search, e.Tag))
	})
}

// addPosts adds those that hold one of the part's own words, with and without the tag.
func (s *wordSampler) addPosts() {
	e, some := s.fullEvent(), 1-s.lacking(s.first)
	post := func(tag string) func(*generator, time.Duration) Request {
		return func(g *generator, at time.Duration) Request {
			var words wordSet
			for words>>s.first == 0 {
				words = s.drawAmong(g.r, len(s.sampled))
			}
			author := g.ownAuthor(g.Authors())
			return g.fate(at, Request{Kind: Publish, Author: author, Text: s.textOf(words) + tag, Extra: true})
		}
	}
	s.always(s.fullRate(PostsPerSecond)/lift*some, post(""))
	s.inEvent(e.PostRate/lift*some, post(" "+e.Tag))
}

// lacking is the chance that a post has none of the sampled words from this one on.
func (s *wordSampler) lacking(from int) float64 {
	chance := 1.0
	for _, w := range s.sampled[from:] {
		chance *= 1 - w.chance
	}
	return chance
}

// drawAmong draws which of the commonest so many a post has.
func (s *wordSampler) drawAmong(r *rand.Rand, commonest int) (words wordSet) {
	for i, w := range s.sampled[:commonest] {
		if r.Float64() < w.chance {
			words |= 1 << i
		}
	}
	return words
}

func (s *wordSampler) textOf(words wordSet) (text string) {
	for ; words != 0; words &= words - 1 {
		text += s.vocabulary.words[s.sampled[bits.TrailingZeros32(uint32(words))].word] + " "
	}
	return text + s.padding[min(len(text), len(s.padding)-1):]
}

// past makes the posts in which each word is the rarest. A list that is cut keeps its newest part.
func (s *wordSampler) past() []string {
	type post struct {
		age   float32 // as a share of the whole past
		words wordSet
	}
	var posts []post
	for i, w := range s.sampled {
		kept := min(s.postings(w.word), float64(s.cfg.Sampling.Longest))
		for range int(kept * s.lacking(i+1)) {
			posts = append(posts, post{float32(s.r.Float64() * kept / s.postings(w.word)), s.drawAmong(s.r, i) | 1<<i})
		}
	}
	slices.SortFunc(posts, func(a, b post) int { return cmp.Compare(b.age, a.age) })
	texts, known := make([]string, len(posts)), map[wordSet]string{}
	for i, p := range posts {
		if known[p.words] == "" {
			known[p.words] = s.textOf(p.words)
		}
		texts[i] = known[p.words]
	}
	return texts
}
