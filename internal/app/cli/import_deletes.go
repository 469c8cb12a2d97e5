package cli

import (
	"context"
	"encoding/json"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/archive"
	"github.com/murmur-search/murmur/internal/data/source"
)

// A delete at a row's time may be of an earlier version of it, so it holds the row back. It does not if it is known
// to be of another row: one of the same time, or one that an import in the wrong zone would have put there.

const (
	zoneStep, maxZoneOffset = 15 * time.Minute, 14 * time.Hour
	// otherRowsBytes keeps a draft within the size of a request.
	otherRowsBytes = 32 << 10
)

// heedsItsTime reports whether a delete of a row's time counts. A date alone is shared by posts that have nothing
// to do with each other.
func (s *survey) heedsItsTime(post archive.Record) bool {
	return !s.despiteDeletes && (isTimed(post) || !post.Edited.IsZero() && post.Dating != archive.DayAlone)
}

// rowsByMinute holds what some rows may have been published as, by the minute of the row.
type rowsByMinute map[int64][]api.OtherPost

// zoneOffsets lists the smallest first.
func zoneOffsets(yield func(time.Duration) bool) {
	for offset := time.Duration(0); offset <= maxZoneOffset; offset += zoneStep {
		if !yield(offset) || offset > 0 && !yield(-offset) {
			return
		}
	}
}

// rowsNear reads the rows that may have been published in the minutes of some seconds.
func (s *survey) rowsNear(ctx context.Context, seconds map[int64]bool) (rowsByMinute, error) {
	rows, minutes := rowsByMinute{}, map[int64]bool{}
	for second := range seconds {
		minutes[minuteOf(time.Unix(second, 0))] = true
	}
	kept := map[int64]int{} // by second
	return rows, s.eachPost(ctx, func(post archive.Record) error {
		for offset := range zoneOffsets {
			if at := post.Time.Unix(); minutes[minuteOf(post.Time.Add(offset))] && kept[at] <= api.MaxOtherPosts {
				rows[minuteOf(post.Time)] = append(rows[minuteOf(post.Time)], versionsOf(post)...)
				kept[at]++
				break
			}
		}
		return nil
	})
}

func versionsOf(post archive.Record) (versions []api.OtherPost) {
	if native := post.Native; native != nil {
		return []api.OtherPost{{Text: post.Text, Time: post.Time, Labels: native.Labels, Payload: native.Payload}}
	}
	if sourceOf(post) != "" {
		mark := source.MarkOf(sourceOf(post), post.Edited)
		versions = append(versions, api.OtherPost{Text: post.Text, Time: post.Time, Payload: mark.Payload()})
	}
	for _, v := range unmarkedVersions(post) {
		versions = append(versions, api.OtherPost{Text: v.Text, Time: post.Time})
	}
	return versions
}

// othersAt returns the other rows as they would have been published at a post's time, the likeliest first.
func (rows rowsByMinute) othersAt(post archive.Record) (others []api.OtherPost) {
	size := 0
	for offset := range zoneOffsets {
		for _, v := range rows[minuteOf(post.Time.Add(-offset))] {
			if v.Time = v.Time.Add(offset); !mayShareASecond(v.Time, post.Time) {
				continue
			}
			// An edit's earlier text may be that of any row.
			if isCopy(api.Post{Text: v.Text, Time: v.Time}, post) || !post.Edited.IsZero() && v.Payload == nil {
				continue
			}
			encoded, _ := json.Marshal(v) // its time has been read, and so can be written
			if size += len(encoded); size > otherRowsBytes || len(others) == api.MaxOtherPosts {
				return others
			}
			others = append(others, v)
		}
	}
	return others
}
