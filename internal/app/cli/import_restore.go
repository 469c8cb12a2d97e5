package cli

import (
	"time"

	"github.com/murmur-search/murmur/internal/app/archive"
)

// redate moves a row whose id was deleted, and so never comes back, to the next microsecond that no equal row has.
// Whichever row comes first, together they take the same ones on every run and device.
func (im *importer) redate(found *survey, row archive.Record, deletedID string) archive.Record {
	if row.Native != nil && row.Native.ID != "" {
		native := *row.Native
		native.ID = deletedID // that copy may have been edited, and restored in its turn
		row.Native = &native
	}
	im.mu.Lock()
	defer im.mu.Unlock()
	for {
		row.Time = row.Time.Add(time.Microsecond)
		place := row.Fingerprint()
		if _, isRow := found.chosen[place]; !isRow && !im.redated[place] {
			im.redated[place] = true
			return row
		}
	}
}
