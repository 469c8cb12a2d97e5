package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/archive"
	"github.com/murmur-search/murmur/internal/data/source"
)

func TestWhatAnImportDoesWithAPost(t *testing.T) {
	at := time.Date(2024, 3, 1, 9, 0, 0, 0, time.UTC)
	spring, summer := at.AddDate(0, 1, 0), at.AddDate(0, 4, 0)
	unmarked := api.Post{ID: "there", Text: "at seven", Time: at}
	marked := func(id string, edited time.Time) api.Post {
		post := unmarked
		post.Payload = source.MarkOf(id, edited).Payload()
		return post
	}
	edit := archive.Record{Text: "at eight", Time: at, SourceID: "1", Edited: spring}
	bare := archive.Record{Text: "at eight", Time: at}
	for name, c := range map[string]struct {
		record            archive.Record
		there             api.Post
		inMinutes, newest bool

		leftOut  archive.Reason
		offers   string
		replaces bool
	}{
		"the first version":         {record: edit, there: marked("1", time.Time{}), offers: "at eight", replaces: true},
		"a later edit":              {record: edit, there: marked("1", summer), offers: "at seven", leftOut: otherVersion},
		"another rendering":         {record: edit, there: marked("1", spring), offers: "at seven", leftOut: otherVersion},
		"a cross-post":              {record: edit, there: marked("2", time.Time{}), offers: "at eight"},
		"an earlier release's":      {record: edit, there: unmarked, leftOut: maybeThere},
		"the member's word":         {record: edit, there: unmarked, newest: true, offers: "at eight", replaces: true},
		"another of that minute":    {record: archive.Record{Text: "at eight", Time: at, SourceID: "1"}, there: unmarked, inMinutes: true, offers: "at eight"},
		"an edit in that minute":    {record: edit, there: unmarked, inMinutes: true, leftOut: maybeThere},
		"edited back":               {record: archive.Record{Text: "at seven", Time: at, SourceID: "1", Edited: summer}, there: marked("1", time.Time{}), offers: "at seven", replaces: true},
		"a file with no ids":        {record: bare, there: unmarked, leftOut: maybeThere},
		"no ids, and newest":        {record: bare, there: unmarked, newest: true, offers: "at eight"},
		"no ids and no seconds":     {record: bare, there: unmarked, inMinutes: true, offers: "at eight"},
		"the same text, unmarked":   {record: archive.Record{Text: "at seven", Time: at.Add(time.Millisecond), SourceID: "1"}, there: unmarked, leftOut: otherVersion},
		"the same text and time":    {record: archive.Record{Text: "at seven", Time: at, SourceID: "1"}, there: unmarked, offers: "at seven"},
		"an earlier release's text": {record: archive.Record{Text: "CW: at seven", Former: []archive.Version{{Text: "at seven", Time: at}}, Time: at}, there: unmarked, offers: "at seven"},
	} {
		found := &survey{options: archive.Options{Zone: time.UTC}, hasSeconds: !c.inMinutes, isNewest: c.newest}
		p := found.plan(c.record, []api.Post{c.there})
		if p.leftOut != c.leftOut || p.draft.Text != c.offers || slices.Contains(p.older, "there") != c.replaces {
			t.Errorf("%s: %+v", name, p)
		}
		if c.offers == c.there.Text && !c.replaces && (!p.draft.Time.Equal(c.there.Time) || !bytes.Equal(p.draft.Payload, c.there.Payload)) {
			t.Errorf("%s: %+v makes a second post", name, p.draft)
		}
	}
}

// deletingPeer still shows a post whose delete it has pending.
type deletingPeer struct {
	*scriptedPublisher
	post api.Post
}

func (p deletingPeer) Search(context.Context, api.Request) (api.Answer[api.Post], error) {
	return api.Answer[api.Post]{Results: []api.Post{p.post}}, nil
}

func (p deletingPeer) Pending(context.Context) ([]api.PendingWrite, error) {
	return []api.PendingWrite{{ID: p.post.ID, Kind: api.DeleteWrite}}, nil
}

func TestAnEditDoesNotOvertakeAPendingDelete(t *testing.T) {
	at := time.Date(2024, 3, 1, 9, 0, 7, 0, time.UTC)
	peer := deletingPeer{
		newScriptedPublisher(func(string, int) (api.State, error) { return api.Deleted, nil }),
		api.Post{ID: "old", Text: "regret", Time: at, Payload: source.MarkOf("1", time.Time{}).Payload()},
	}
	im, found := newImporter(peer, "key", ""), &survey{options: archive.Options{Zone: time.UTC}, hasSeconds: true}
	err := im.publish(t.Context(), newTurns(), found, archive.Record{Text: "edited regret", Time: at, SourceID: "1", Edited: at.Add(time.Hour)})
	if err != nil || len(peer.offers) > 0 || im.snapshot().deleted != 1 {
		t.Errorf("offered %v: %v", peer.offers, err)
	}
}

func TestOnlyItsOwnDeleteHoldsBackAPostWithADateAlone(t *testing.T) {
	day := time.Date(2024, 3, 1, 0, 0, 0, 0, time.UTC)
	record := archive.Record{Text: "CW: storm", Time: day, Dating: archive.DayAlone}
	record.Former = []archive.Version{{Text: "storm", Time: day}}
	draft := (&survey{options: archive.Options{Zone: time.UTC}, hasSeconds: true}).plan(record, nil).draft
	if draft.UnlessDeleted || !slices.Equal(draft.UnlessDeletedAs, []api.Version{{Text: "storm", Time: day}}) {
		t.Errorf("%+v", draft)
	}
}

type waitingPeer struct {
	*scriptedPublisher
	write api.PendingWrite
}

func (p waitingPeer) Pending(context.Context) ([]api.PendingWrite, error) {
	return []api.PendingWrite{p.write}, nil
}

func TestAPostThatAnEarlierReleaseLeftPendingIsNotMadeAgain(t *testing.T) {
	record := archive.Record{Text: "storm", Time: time.Date(2024, 3, 1, 9, 0, 7, 0, time.UTC), SourceID: "1"}
	im := newImporter(waitingPeer{write: api.PendingWrite{Kind: api.PostWrite, Key: "key", Text: record.Text, Time: record.Time}}, "key", "")
	if err := im.noteWaiting(t.Context()); err != nil {
		t.Fatal(err)
	}
	p, err := im.planFor(t.Context(), &survey{options: archive.Options{Zone: time.UTC}, hasSeconds: true}, record)
	if err != nil || p.draft.Text != record.Text || len(p.draft.Payload) > 0 {
		t.Errorf("%+v, %v", p, err)
	}
}

func TestAFormerReadingThatIsAnotherPostOfTheFileIsNoCopy(t *testing.T) {
	other := api.Post{Text: "tide report", Time: time.Date(2024, 3, 1, 9, 0, 0, 0, time.UTC)}
	record := archive.Record{Text: other.Text, Time: other.Time.Add(-time.Hour), Former: []archive.Version{{Text: other.Text, Time: other.Time}}}
	found := &survey{options: archive.Options{Zone: time.UTC}, chosen: map[archive.Fingerprint]int{archive.FingerprintOf(other.Text, other.Time): 1}}
	if p := found.plan(record, []api.Post{other}); !p.draft.Time.Equal(record.Time) {
		t.Errorf("%+v", p)
	}
}

func TestAnyDeleteOfItsTimeHoldsBackARowUnlessItIsOfAnother(t *testing.T) {
	const rows = "alone,1999-01-02 09:30,public\none,1999-01-02 09:31,public\ntwo,1999-01-02 09:31,public\n" +
		"one,1999-01-02 10:31,public\ntomorrow,1999-01-03 09:31,public\n"
	found, err := importFlags{}.survey(t.Context(), numberedPostsFile(t, 0, rows), io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	err = found.eachPost(t.Context(), func(post archive.Record) error {
		near, err := found.rowsNear(t.Context(), map[int64]bool{post.Time.Unix(): true})
		line := fmt.Sprint(post.Text, " ", found.plan(post, nil).draft.UnlessDeleted)
		for _, other := range near.othersAt(post) {
			line += fmt.Sprint(" ", other.Text, other.Time.Sub(post.Time))
		}
		got = append(got, line)
		return err
	})
	want := []string{"alone true", "one true two0s", "two true one0s one0s", "one true two0s", "tomorrow true"}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("%q, %v", got, err)
	}
}
