package cuts_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// The outcome depends on the order of the first censuses after the heal, so it takes many networks.
// They are spread over four tests, since each test runs on one processor.
func TestFlagsEndWhenHalvesThatRetiredEachOtherMeet(t *testing.T)       { meetAfterRetiring(t, 0, 6) }
func TestFlagsEndWhenHalvesThatRetiredEachOtherMeetFrom6(t *testing.T)  { meetAfterRetiring(t, 6, 12) }
func TestFlagsEndWhenHalvesThatRetiredEachOtherMeetFrom12(t *testing.T) { meetAfterRetiring(t, 12, 18) }
func TestFlagsEndWhenHalvesThatRetiredEachOtherMeetFrom18(t *testing.T) { meetAfterRetiring(t, 18, 24) }

func meetAfterRetiring(t *testing.T, firstSeed, endSeed uint64) {
	Long(t)
	for seed := firstSeed; seed < endSeed; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			OverDays(t, 14, seed, func(t *testing.T, c *Calendar) {
				sides := [][]*Peer{c.Peers[:7], c.Peers[7:]}
				heal := c.Part(sides[0], sides[1])
				time.Sleep(2 * time.Minute)
				c.Retire(sides[0], sides[1])
				c.Retire(sides[1], sides[0])
				time.Sleep(2 * time.Minute)
				c.RunFor(25 * time.Hour)
				time.Sleep(3*time.Minute + time.Duration(seed)*time.Second)
				words := Numbered("word", len(c.Peers))
				for i, p := range c.Peers {
					c.Save(p, api.Draft{Text: words[i]})
				}
				heal()
				time.Sleep(3 * time.Minute)

				for i, p := range slices.Backward(c.Peers) {
					word := words[len(words)-1-i]
					answer := Must(p.Search(c.Ctx, api.Request{Query: word}))
					if answer.Partial || len(answer.Results) > 1 {
						t.Fatalf("%d results, partial %v", len(answer.Results), answer.Partial)
					}
					if len(answer.Results) == 0 {
						t.Errorf("a whole answer lacks the saved post %q", word)
					}
				}
			})
		})
	}
}
