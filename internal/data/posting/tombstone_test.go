package posting

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

func TestAPurgeImpliesTombstonesForItsOwnPostsAlone(t *testing.T) {
	purge, before := must(alice.Tombstone(PurgeID(alice.Key(), 2, OrderAt(noon), false))), noon.Add(-time.Microsecond)
	for name, c := range map[string]struct {
		post    *Record
		deleted bool
	}{
		"an earlier post":          {must(alice.Post(before, "storm")), true},
		"an earlier release's":     {must(alice.AsBeforeFormatFour().Post(before, "storm")), true},
		"one of the epoch before":  {must(alice.InEpoch(1).Post(before, "storm")), true},
		"one of the purge's epoch": {must(alice.InEpoch(2).Post(before, "storm")), false},
		"a later post":             {must(alice.Post(noon, "storm")), false},
		"another author's":         {must(bob.Post(before, "storm")), false},
	} {
		implied, err := verifierAt(noon).Open(slices.Concat(purge.Raw, c.post.ID[:]))
		if (err == nil) != c.deleted || (purge.TombstoneFor(c.post.ID) != nil) != c.deleted {
			t.Errorf("%s: %v", name, err)
		} else if c.deleted && (implied.ID != c.post.ID || !implied.Supersedes(c.post) || implied.Purge().Sum != purge.Sum) {
			t.Errorf("%s has the tombstone %+v", name, implied)
		}
	}
}

func TestNoOtherTombstoneImpliesAny(t *testing.T) {
	post := must(alice.Post(noon.Add(-time.Hour), "storm"))
	for name, id := range map[string]ID{
		"a post's":             must(alice.Post(noon, "calm")).ID,
		"an earlier release's": EarlierCutoffID(alice.Key(), 1, OrderAt(noon)),
		"a note":               NoteID(alice.Key(), []byte("cancel")),
	} {
		if _, err := Parse(slices.Concat(must(alice.Tombstone(id)).Raw, post.ID[:])); err == nil {
			t.Errorf("%s deletes a post", name)
		}
	}
}

func TestAFinishedTombstoneWinsAndThenTheAuthorsOwn(t *testing.T) {
	post := must(alice.Post(noon.Add(-time.Hour), "storm"))
	own := must(alice.Tombstone(post.ID))
	implied := must(alice.Tombstone(PurgeID(alice.Key(), 1, OrderAt(noon), true))).TombstoneFor(post.ID)
	rising := []*Record{post, implied.Unfinished(), own.Unfinished(), implied, own}
	for i, r := range rising {
		if err := verifierAt(noon).Verify(r); err != nil || r.ID != post.ID {
			t.Errorf("version %d: %v", i, err)
		}
		for j, other := range rising {
			if r.Supersedes(other) != (i > j) {
				t.Errorf("version %d supersedes %d: %t", i, j, i <= j)
			}
		}
	}
	for _, r := range []*Record{implied, own} {
		if !bytes.Equal(r.Unfinished().Finished().Raw, r.Raw) {
			t.Error("finishing gives another tombstone")
		}
	}
}
