package cli

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/archive"
)

// placeOf is the same for equal rows of one microsecond, and for their post.
func placeOf(row archive.Record) archive.Fingerprint {
	if row.Native == nil || !row.Native.Edited.IsZero() {
		return row.Fingerprint()
	}
	return content(row.Text, row.Time, row.Native.Labels, row.Native.Payload)
}

func placeOfPost(post api.Post) archive.Fingerprint {
	return content(post.Text, post.Time, post.Labels, post.Payload)
}

// withoutRedated leaves out the posts that this run has made for other rows.
func (im *importer) withoutRedated(there []api.Post) []api.Post {
	im.mu.Lock()
	defer im.mu.Unlock()
	return slices.DeleteFunc(there, func(post api.Post) bool {
		return len(im.redated) > 0 && post.Edited.IsZero() && im.redated[placeOfPost(post)]
	})
}

// redate moves a row whose id was deleted, and so never comes back, to the next microsecond that no equal row has, nor
// a post that stands for one. Whichever row comes first, together they take the same ones on every run and device.
func (im *importer) redate(found *survey, row archive.Record, deletedID string, copies []api.Post) archive.Record {
	if row.Native != nil && row.Native.ID != "" {
		native := *row.Native
		native.ID = deletedID // that copy may have been edited, and restored in its turn
		row.Native = &native
	}
	im.mu.Lock()
	defer im.mu.Unlock()
	for {
		row.Time = row.Time.Add(time.Microsecond)
		place := placeOf(row)
		isCopy := func(post api.Post) bool { return post.Time.Equal(row.Time) }
		if _, isRow := found.chosen[row.Fingerprint()]; !isRow && !im.redated[place] && !slices.ContainsFunc(copies, isCopy) {
			im.redated[place] = true
			return row
		}
	}
}
