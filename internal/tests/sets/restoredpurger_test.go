package sets_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAPurgeFromBeforeARetirementKeepsNoLaterPostFromBeingRestored(t *testing.T) {
	Long(t)
	OverDays(t, 24, 0, func(t *testing.T, c *Calendar) {
		writer := c.AddOutsider()
		c.Save(writer, api.Draft{Text: "regret"})
		c.Purge(writer, api.Purge{All: true})
		_, rest, heal := retireTheRest(c, writer, true)
		words := Numbered("west", 12)
		for _, word := range words {
			c.Save(writer, api.Draft{Text: word})
		}
		time.Sleep(2 * Due)
		c.Kill(writer)
		heal()
		time.Sleep(restoringTime)
		for _, word := range words {
			if len(c.FindAll(rest[0], word, 10)) != 1 {
				t.Errorf("%s lacks its post", word)
			}
		}
		c.Expect("regret")
	})
}

func TestPostsThatAreBackdatedToBeforeAPurgeAreRestored(t *testing.T) {
	Long(t)
	OverDays(t, 24, 0, func(_ *testing.T, c *Calendar) {
		writer := c.AddOutsider()
		c.Save(writer, api.Draft{Text: "regret"})
		c.Purge(writer, api.Purge{All: true})
		three, _, heal := retireTheRest(c, writer, true)
		c.AcceptLoss(three) // a backdated post waits while its author's shard is flagged
		var posts []api.Receipt
		for i, word := range Numbered("west", 12) {
			posts = append(posts, c.Save(writer, api.Draft{Text: word, Time: time.Now().AddDate(0, 0, -1-i)}))
		}
		time.Sleep(2 * Due)
		c.Kill(writer)
		heal()
		time.Sleep(restoringTime)
		for i, word := range Numbered("west", 12) {
			c.Expect(word, posts[i])
		}
		c.Expect("regret")
	})
}
