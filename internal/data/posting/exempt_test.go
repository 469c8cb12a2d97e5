package posting

import (
	"crypto/ed25519"
	"testing"
	"time"
)

func TestAnExemptPostKeepsItsIDAndPassesItsMarkToItsEdits(t *testing.T) {
	author := Signer{Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	purge := PurgeID(author.Key(), 1, 2e6, false)
	for _, signer := range []Signer{author, author.AsBeforeFormatFour(), author.WithPayload([]byte{1})} {
		post, _ := signer.Post(time.Unix(1, 0), "ferry")
		exempt, err := author.Exempt(post)
		if err != nil || exempt.ID != post.ID || exempt.Sum != post.Sum || exempt.TextRules != TextRules {
			t.Fatalf("%+v has become %+v: %v", post, exempt, err)
		}
		edit, _ := author.Edit(exempt, time.Unix(3, 0), "tram")
		if post.IsExemptFrom(purge) || !exempt.IsExemptFrom(purge) || !edit.IsExemptFrom(purge) {
			t.Error("the wrong versions are exempt")
		}
	}
}

func TestANoteLimitsAnExemptionToThePurgesThatMayHaveComeFirst(t *testing.T) {
	author := Signer{Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	exempt := func(text string) *Record {
		post, _ := author.Post(time.Unix(1, 0), text)
		post, _ = author.Exempt(post)
		return post
	}
	post, other := exempt("ferry"), exempt("tram")
	note := func(of *Record, second int64) *Record {
		note, _ := author.Tombstone(SinceID(author.Key(), of.ID, time.Unix(second, 0)))
		return note
	}
	purge := PurgeID(author.Key(), 1, OrderAt(time.Unix(100, 0)), false)
	for name, c := range map[string]struct {
		notes    []*Record
		outlives bool
	}{
		"no note":                  {nil, true},
		"before the purge":         {[]*Record{note(post, 90)}, false},
		"within the clocks' slack": {[]*Record{note(post, 98)}, true},
		"after it":                 {[]*Record{note(post, 110)}, true},
		"before and after":         {[]*Record{note(post, 110), note(post, 90)}, true},
		"of another post":          {[]*Record{note(other, 90)}, true},
	} {
		if post.Outlives(purge, c.notes) != c.outlives {
			t.Errorf("%s: the post outlives the purge: %t", name, !c.outlives)
		}
	}
	if id := note(post, 90).ID; !id.IsNote() || !id.IsCutoff() || id.CutsOff(post.ID, 1) {
		t.Error("a note holds a post back")
	}
}
