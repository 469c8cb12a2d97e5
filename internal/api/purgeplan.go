package api

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
)

// mayBeAhead is far more than a holder lets a post be dated ahead. So a post that is this much older than another which
// is saved is not ahead, whatever the reader's clock says.
const mayBeAhead = time.Minute

// PurgePlan has the ids that the holder of a key deletes one by one, once it has submitted a purge of all. That spares
// what is pending or dated ahead, and only what was listed before it is surely older than it.
type PurgePlan struct {
	Posts []string `json:"posts"`
	// Lists are the records of follows and mutes, and of their removals.
	Lists []string `json:"lists"`
	// Whole says that the key has no other records.
	Whole bool `json:"whole"`
}

// PlanPurge reads a key's records only as far back as any may be dated ahead.
func PlanPurge(ctx context.Context, peer Peer, key string) (PurgePlan, error) {
	parsed, err := posting.ParseKey(key)
	if err != nil {
		return PurgePlan{}, Errorf(ErrInvalid, "%w", err)
	}
	return (&signing{Peer: peer, key: parsed.String()}).planPurge(ctx, time.Time{}, false)
}

// planPurge lists the key's records, and then those that are pending or whose deletes are. A zero until spares none.
func (s *signing) planPurge(ctx context.Context, until time.Time, whole bool) (PurgePlan, error) {
	pending, err := s.Pending(ctx) // first, since a post leaves the outbox for the network
	if err != nil {
		return PurgePlan{}, err
	}
	var saved []Post
	plan, unlisted := PurgePlan{Whole: true}, Errorf(ErrUnavailable, "could not list all of the key's posts; try again")
	search := func(ctx context.Context, request Request) (Answer[Post], error) {
		page, err := s.Search(ctx, request)
		plan.Whole = page.Next == nil
		return page, err
	}
	request := Request{Query: s.recordsUntil(until), Unmuted: true}
	for page, err := range wholePages(ctx, search, request, exportPatience, unlisted) {
		if err != nil {
			// Its own deletes can fill a thin link. While they get on, that is no outage.
			if left, failed := s.Pending(ctx); failed == nil && len(left) < len(pending) {
				return s.planPurge(ctx, until, whole)
			}
			return PurgePlan{}, err
		}
		saved = append(saved, page...)
		if !whole && len(saved) > 0 && saved[0].Time.Sub(saved[len(saved)-1].Time) > mayBeAhead {
			break
		}
	}
	plan.add(slices.Concat(saved, s.unsaved(pending, until)))
	return plan, nil
}

func (p *PurgePlan) add(records []Post) {
	added := map[string]bool{}
	for _, record := range records {
		switch {
		case added[record.ID]:
		case posting.SetOf(record.Text, record.Labels) != "":
			p.Lists = append(p.Lists, record.ID)
		default:
			p.Posts = append(p.Posts, record.ID)
		}
		added[record.ID] = true
	}
}

// recordsUntil is the query for the key's posts and the records of its lists.
func (s *signing) recordsUntil(until time.Time) string {
	query := "(from:" + s.key
	for _, label := range posting.SetLabels {
		query += fmt.Sprintf(" OR (from:%s %s)", s.key, label)
	}
	query += ")"
	if !until.IsZero() {
		query += " until:" + until.UTC().Format(time.RFC3339Nano)
	}
	return query
}

// unsaved lists the key's posts that are pending, or whose deletes are.
func (s *signing) unsaved(pending []PendingWrite, until time.Time) (posts []Post) {
	for _, write := range pending {
		// A delete that has not met its post is not waited for: the cutoff stops that.
		hasMet := write.Kind == DeleteWrite && (write.Text != "" || write.Labels != nil)
		if write.Key == s.key && (until.IsZero() || write.Time.Before(until)) && (write.Kind == PostWrite || hasMet) {
			id := strings.TrimSuffix(write.ID, RestoredSuffix)
			posts = append(posts, Post{ID: id, Text: write.Text, Labels: write.Labels})
		}
	}
	return posts
}
