package publish

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

func TestOnlyANewPostsFirstTryAtAHashtagGoesAhead(t *testing.T) {
	written := time.Date(2026, 1, 1, 12, 0, 0, 0, time.UTC)
	for name, c := range map[string]struct {
		term  string
		kind  posting.Kind
		age   time.Duration
		tried bool
		news  bool
	}{
		"a new post's hashtag": {term: "#storm", kind: posting.Post, age: time.Second, news: true},
		"its word":             {term: "storm", kind: posting.Post},
		"a second try":         {term: "#storm", kind: posting.Post, tried: true},
		"an import":            {term: "#storm", kind: posting.Post, age: time.Hour},
		"a delete":             {term: "#storm", kind: posting.Tombstone},
	} {
		d := delivery{term: shard.Term{Name: c.term}, tried: c.tried}
		record := &posting.Record{Kind: c.kind, ID: posting.FirstAt(posting.OrderAt(written))}
		if got := d.isNews(record, written.Add(c.age)); got != c.news {
			t.Errorf("%s: news is %t", name, got)
		}
	}
}

func TestTheWaitForAnAdmissionAddsNoPauseAtTheTerms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d delivery
		d.nextPause()
		time.Sleep(time.Hour)
		if pause := d.nextPause(); pause != 0 {
			t.Errorf("the first try waits %s", pause)
		}
		d.tried = true
		if pause := d.nextPause(); pause != firstPause {
			t.Errorf("the second try waits %s", pause)
		}
	})
}
