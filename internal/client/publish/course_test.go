package publish

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// play runs a course. Each line is the step that must come next, and after a colon what comes of it.
func play(t *testing.T, kept task, transcript string) *course {
	t.Helper()
	free, slotted := &wire.Admission{Slot: posting.Slot{Number: wire.FreeSlot}}, &wire.Admission{Slot: slot}
	reports := map[string]report{
		"fails": {err: errAgain}, "needless": {err: errNeedless}, "over the rate": {err: &api.RateLimitError{}},
		"unknown": {err: errNoSuchPost}, "in doubt": {err: errInDoubt},
		"slot": {admission: slotted}, "free": {admission: free}, "recalled": {admission: free, recalled: true},
		"free for its post": {admission: free, met: []*posting.Record{post}},
		"finished":          {admission: free, finished: true},
		"deleted":           {met: []*posting.Record{deletion}},
		"older":             {met: []*posting.Record{profileOf(1, "stork")}},
		"newer":             {met: []*posting.Record{profileOf(3, "egret")}},
		"cut off":           {err: errAgain, cutoff: cutoff},
	}
	c, now, current := newCourse(kept, must(posting.Parse(kept.Record))), noon, resting
	for i, line := range strings.Split(transcript, ",") {
		want, outcome, _ := strings.Cut(strings.TrimSpace(line), ": ")
		r, known := reports[outcome]
		if current != step(want) || outcome != "" && !known {
			t.Fatalf("step %d is %q, not %q", i+1, current, line)
		}
		now = now.Add(2 * time.Minute)
		if current != ended {
			current = c.next(current, r, now)
		}
	}
	return &c
}

var cutoff = must(alice.Tombstone(posting.PurgeID(alice.Key(), 1, 1, false)))

func profileOf(version uint64, name string) *posting.Record {
	return must(alice.Profile(version, name, "", ""))
}

func TestCourseTranscripts(t *testing.T) {
	const begin, end = "rest, prepare, admit: ", ", finish, end"
	aPost, aDelete, aProfile := task{Record: post.Raw}, task{Record: deletion.Raw}, task{Record: profileOf(2, "heron").Raw}
	ofUnsent := task{Record: deletion.Raw, Former: [][]byte{post.Raw}}
	ofSent, aDuty := ofUnsent, ofUnsent
	ofSent.Admitted, aDuty.Pause = true, dutyPause
	for name, c := range map[string]struct {
		task       task
		transcript string
	}{
		"a post":                   {aPost, begin + "slot, commit, all" + end},
		"a post over the rate":     {aPost, begin + "over the rate, refuse, rest"},
		"a post on a failing disk": {aPost, begin + "slot, commit: fails, rest"},
		"a post that is retried":   {aPost, begin + "slot, commit, all: fails," + begin + "free, commit, all" + end},
		"a post after a purge":     {aPost, begin + "slot, commit, all: cut off, heed," + begin + "cut off, heed"},
		"a post deleted elsewhere": {aPost, begin + "slot, commit, all: deleted, note," + begin + "free, commit, open"},
		"a delete": {
			aDelete, begin + "free for its post, commit, open, all, follow up" + end,
		},
		"a repeated delete":         {aDelete, begin + "finished, commit, terms, author, all, follow up" + end},
		"a repeat with no evidence": {aDelete, begin + "free, await post, rest"},
		"a delete in a cut":         {aDelete, begin + "in doubt, rest"},
		"a delete before its post": {
			aDelete, begin + "unknown, refuse," + begin + "slot, recalls, await post," + begin + "recalled, await post",
		},
		"a delete of an unsent post":   {ofUnsent, begin + "unknown," + begin + "slot, commit, terms, author, all"},
		"a delete of a half-sent post": {ofSent, begin + "unknown, restore," + begin + "free, commit, open"},
		"a rename":                     {aProfile, begin + "slot, commit, author: older, note, all" + end},
		"an overtaken rename":          {aProfile, begin + "slot, commit, author: newer, rest"},
		"a duty":                       {aDuty, begin + "free, terms, author" + end},
		"an excused duty":              {aDuty, "rest, prepare: needless" + end},
		"a forgotten duty":             {aDuty, begin + "unknown," + begin + "unknown," + begin + "unknown" + end},
		"a card":                       {task{Record: post.Card().Raw, Pause: 1}, "rest, all" + end},
		"a cutoff":                     {task{Record: cutoff.Raw}, begin + "recalled, recalls, finish"},
	} {
		t.Run(name, func(t *testing.T) { play(t, c.task, c.transcript) })
	}
}

func TestAPostThatMeetsItsTombstoneTakesThatToItsTerms(t *testing.T) {
	c := play(t, task{Record: post.Raw}, "rest, prepare, admit: slot, commit, all: deleted")
	if c.subject != deletion || !c.Unfinished || len(c.Former) != 1 || !bytes.Equal(c.Former[0], post.Raw) {
		t.Errorf("the task is %+v", c.task)
	}
}
