package workload

import (
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check/match"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/lab/scenario"
)

const sampledFor, sampledPeers, sampledPosts, longestSampled = 30 * time.Second, 40_000, 1_000_000, 5000

func sampleOf(t *testing.T, part string) *Workload {
	t.Helper()
	return build(t, Config{
		Seed: 1, Peers: 2000, Load: 1, Duration: sampledFor,
		Events:   []Event{AbsoluteEvent(sampledFor/3, sampledFor)},
		Sampling: Sampling{Part: part, Peers: sampledPeers, Posts: sampledPosts, Longest: longestSampled},
	})
}

func within(t *testing.T, name string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance*want {
		t.Errorf("%s: %.1f, want about %.1f", name, got, want)
	}
}

func TestThePartsStandForEverySearchOnce(t *testing.T) {
	long.Test(t)
	t.Parallel()
	rates := map[string]float64{}
	for _, part := range scenario.Parts {
		w := sampleOf(t, part)
		for request := range w.Requests(0, 1) {
			class := "one word"
			switch rest, isHot := strings.CutPrefix(request.Query, w.cfg.Events[0].Tag); {
			case request.Kind == People:
				class = "people"
			case isHot && rest == "":
				class = "tag"
			case isHot:
				class = "tag and word"
			case strings.Contains(rest, " "):
				class = "several words"
			}
			rates[class] += request.Weight.Rate
		}
	}
	// The storm has 3,000 searches a second at this size, and the event 1,200 more for two thirds of the time.
	for class, want := range map[string]float64{
		"one word": 2700 * 0.55, "several words": 2700 * 0.45, "people": 300, "tag": 600, "tag and word": 200,
	} {
		within(t, class, rates[class], want, 0.12)
	}
}

func TestASampledWordHasItsTruePostsAndPast(t *testing.T) {
	long.Test(t)
	t.Parallel()
	expectTrueWords(t, sampleOf(t, scenario.CommonWords), 4, 0)
	expectTrueWords(t, sampleOf(t, scenario.MiddleWords), 20, commonRanks)
}

// expectTrueWords leaves out the posts a second of the partners, which are the words above a rank.
func expectTrueWords(t *testing.T, w *Workload, words int, partners int32) {
	t.Helper()
	posts, past := map[string]float64{}, map[string]float64{}
	for request := range w.Requests(0, 1) {
		for _, word := range match.Words(request.Text) {
			posts[word]++
		}
	}
	for n := range w.Past.Posts {
		for _, word := range match.Words(w.Past.Text(n)) {
			past[word]++
		}
	}
	maps.DeleteFunc(past, func(word string, _ float64) bool { return past["#"+word] > 0 }) // a tag is a word too
	if len(past) != words {
		t.Errorf("the past has %d words", len(past))
	}
	v := w.vocabulary
	for word, length := range past {
		number := int32(slices.Index(v.words, word))
		share := v.share(number)
		if v.ranks[number] >= partners {
			near(t, "posts with "+word, posts[word], share*(500*30+150*20))
		}
		if whole := share * sampledPosts; whole < longestSampled {
			near(t, "the past of "+word, length, whole)
		} else if length < 0.95*longestSampled {
			t.Errorf("%s has a past of only %.0f", word, length)
		}
	}
}

func TestSampledNamesHaveTheirTrueBearers(t *testing.T) {
	long.Test(t)
	t.Parallel()
	sampled, whole := sampleOf(t, scenario.People), build(t, Config{Seed: 1, Peers: sampledPeers})
	bearers := func(w *Workload, prefix string) (n float64) {
		for author := range w.Authors() {
			if strings.HasPrefix(strings.ToLower(w.Past.Author(author).Profile.DisplayName), prefix) {
				n++
			}
		}
		return n
	}
	rank := 99
	commonest := sampled.name(func() int { rank++; return rank })
	for _, prefix := range []string{commonest[:2], commonest + " "} {
		within(t, "display names that begin with "+prefix, bearers(sampled, prefix), bearers(whole, prefix), 0.15)
	}
}
