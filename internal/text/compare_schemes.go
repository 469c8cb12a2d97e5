//go:build ignore

// This program compares ways of indexing unspaced scripts.
//
//	go run compare_schemes.go POSTS.jsonl WORDS.jsonl
//
// Posts are {"text"}. Words are {"script", "word", "text"}: a word that a dictionary
// segmenter found, and the post it found it in.
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/murmur-search/murmur/internal/text"
)

type record struct{ Script, Word, Text string }

func load(path string) (records []record) {
	f, err := os.Open(path)
	if err != nil {
		log.Fatal(err)
	}
	defer f.Close()
	for d := json.NewDecoder(f); d.More(); {
		var r record
		if err := d.Decode(&r); err != nil {
			log.Fatal(err)
		}
		records = append(records, r)
	}
	return records
}

// grams is text.Terms with the script's runs indexed as n-grams of code points.
func grams(script *unicode.RangeTable, sizes ...int) func(string) []string {
	in := func(r rune) bool { return unicode.Is(script, r) }
	return func(s string) []string {
		terms := slices.DeleteFunc(text.Terms(s), func(t string) bool { return in([]rune(t)[0]) })
		for _, run := range strings.FieldsFunc(norm.NFKC.String(s), func(r rune) bool { return !in(r) }) {
			runes := []rune(run)
			for _, n := range sizes {
				for i := 0; i+n <= len(runes); i++ {
					terms = append(terms, string(runes[i:i+n]))
				}
			}
		}
		slices.Sort(terms)
		return slices.Compact(terms)
	}
}

func main() {
	all, words := load(os.Args[1]), load(os.Args[2])
	for _, name := range []string{"Thai", "Han"} {
		script := unicode.Scripts[name]
		posts := slices.DeleteFunc(slices.Clone(all), func(p record) bool {
			return !strings.ContainsFunc(p.Text, func(r rune) bool { return unicode.Is(script, r) })
		})
		fmt.Println(name, len(posts), "posts")
		report("characters", grams(script, 1), name, posts, words)
		report("pairs", grams(script, 2), name, posts, words)
		report("characters and pairs", grams(script, 1, 2), name, posts, words)
		report("triples", grams(script, 3), name, posts, words)
		report("syllables", text.Terms, name, posts, words)
	}
}

func report(scheme string, termsOf func(string) []string, script string, posts, words []record) {
	lists := map[string]int{}
	var counts []int
	var total, stored, longest, asked, found int
	for _, p := range posts {
		terms := termsOf(p.Text)
		counts = append(counts, len(terms))
		total += len(terms)
		stored += len(terms) * len(p.Text)
		for _, t := range terms {
			lists[t]++
			longest = max(longest, lists[t])
		}
	}
	var reads []float64 // postings read for each match, in the rarest term's list
	for _, w := range words {
		if w.Script != script {
			continue
		}
		asked++
		terms, held := termsOf(w.Word), termsOf(w.Text)
		if len(terms) == 0 || slices.ContainsFunc(terms, func(t string) bool { return !slices.Contains(held, t) }) {
			continue
		}
		found++
		rarest, matches := len(posts), 0
		for _, t := range terms {
			rarest = min(rarest, lists[t])
		}
		for _, p := range posts {
			if strings.Contains(p.Text, w.Word) {
				matches++
			}
		}
		reads = append(reads, max(1, float64(rarest)/float64(matches)))
	}
	slices.Sort(counts)
	slices.Sort(reads)
	n := len(posts)
	fmt.Printf("| %s | %.1f / %d | %.1f | %.0f%% | %.1f%% | %.1f / %.0f / %.0f |\n", scheme,
		float64(total)/float64(n), counts[n*99/100], float64(stored)/float64(n)/1000, 100*float64(longest)/float64(n),
		100*float64(found)/float64(asked), reads[found/2], reads[found*9/10], reads[found*99/100])
}
