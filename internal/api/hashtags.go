package api

import "github.com/murmur-search/murmur/internal/data/text"

// Span is a part of a post's text, counted in code points. End is the first that is outside it.
type Span struct {
	Start int `json:"start"`
	End   int `json:"end"`
}

// HashtagsIn returns the hashtags that a post with this text is found by.
func HashtagsIn(post string) (spans []Span) {
	for start, end := range text.Hashtags(post) {
		spans = append(spans, Span{start, end})
	}
	return spans
}
