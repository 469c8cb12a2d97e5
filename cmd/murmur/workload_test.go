package main

import (
	"compress/gzip"
	"encoding/json"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/text"
)

func postTexts(t *testing.T, random *rand.Rand) []string {
	if *corpusPath == "" {
		return inventedTexts(random)
	}
	file, err := os.Open(*corpusPath)
	check(t, err)
	defer file.Close()
	unpacked, err := gzip.NewReader(file)
	check(t, err)
	var texts []string
	for lines := json.NewDecoder(unpacked); len(texts) < *postCount; {
		var post struct{ Text string }
		check(t, lines.Decode(&post))
		if text.CheckPost(post.Text) == nil {
			texts = append(texts, post.Text)
		}
	}
	return texts
}

// inventedTexts draws words with a Zipf skew, so that a few are in most posts and most are rare.
func inventedTexts(random *rand.Rand) []string {
	rank := rand.NewZipf(random, 1.2, 2, 500)
	stems := []string{"word", "Wort", "#tag", "слово", "كلمة"}
	texts := make([]string, *postCount)
	for i := range texts {
		words := make([]string, 2+random.IntN(10))
		for j := range words {
			n := int(rank.Uint64())
			words[j] = stems[n%len(stems)] + strconv.Itoa(n)
		}
		texts[i] = strings.Join(words, " ")
	}
	return texts
}

// unevenQueries takes its words from the posts, so that each comes up as often as it is written.
func unevenQueries(posts []api.Post, random *rand.Rand) (queries []string) {
	anyPost := func() api.Post { return posts[random.IntN(len(posts))] }
	wordOf := func(post api.Post) string {
		words := strings.Fields(post.Text)
		return words[random.IntN(len(words))]
	}
	for len(queries) < *searchCount {
		post := anyPost()
		parts := []string{wordOf(post)}
		for len(parts) < 4 && random.Float64() < 0.45 {
			parts = append(parts, wordOf(post))
		}
		switch random.IntN(20) {
		case 0:
			words := strings.Fields(post.Text)
			parts = []string{`"` + strings.Join(words[:min(2, len(words))], " ") + `"`}
		case 1:
			parts = append(parts, "-"+wordOf(anyPost()))
		case 2:
			parts = append(parts, wordOf(anyPost()))
		case 3:
			parts = append(parts, "from:"+post.Author)
		case 4:
			parts = []string{"from:" + post.Author}
		case 5:
			parts = append(parts, "since:"+post.Time.UTC().Format(time.RFC3339Nano))
		case 6:
			parts = append(parts, "until:"+anyPost().Time.UTC().Format(time.DateOnly))
		}
		query := strings.Join(parts, " ")
		if _, err := text.ParseQuery(query); err == nil { // a "word" may be mere punctuation
			queries = append(queries, query)
		}
	}
	return queries
}

func commonest(queries []string) string {
	counts := map[string]int{}
	for _, query := range queries {
		counts[query]++
	}
	return slices.MaxFunc(queries, func(a, b string) int { return counts[a] - counts[b] })
}
