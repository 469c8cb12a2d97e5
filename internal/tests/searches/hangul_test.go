package searches_test

import (
	"strings"
	"testing"
	"time"

	. "github.com/murmur-search/murmur/internal/lab/world"
)

// A Korean keyboard builds each syllable from its letters, and shows each of these queries on the way.
func TestAKoreanNameIsFoundWhileASyllableIsHalfTyped(t *testing.T) {
	InWorld(t, 5, 1000, func(_ *testing.T, w *World) {
		name(w, w.Peers[1], "a", "park", "박관우")
		name(w, w.Peers[2], "b", "lee", "이지은")
		name(w, w.Peers[3], "c", "fruit", "박과일가게")
		time.Sleep(Due)
		expectPeople(w, "박과", "fruit", "park") // whole syllables come first
		expectPeople(w, "이", "lee", "fruit")   // on the way to 일
		for _, query := range strings.Fields("ㅈ 잊 이지 이징 이지으 이지은") {
			expectPeople(w, query, "lee")
		}
		for _, query := range strings.Fields("박관 박관ㅇ 박관우") {
			expectPeople(w, query, "park")
		}
		for _, query := range strings.Fields("ㅂ 바 박 박ㄱ 박고") {
			expectPeople(w, query, "park", "fruit")
		}
		expectPeople(w, "박ㄴ")
	})
}
