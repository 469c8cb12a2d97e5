package archive

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/knownbug"
)

// In a column that is ignored, "private" passes for a value.
func TestKnownBugAJoinedHeaderUnderAnIgnoredColumnPublishesAPrivateRow(t *testing.T) {
	options := Options{Undated: time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC), Ignore: []string{"status"}}
	got := summarise(writeFile(t, "joined.csv", "text,status\nfirst,fine\ncaption,private\nsecret,TRUE\n"), options)
	knownbug.Always(t, func() error {
		if slices.ContainsFunc(got, func(row string) bool { return strings.HasSuffix(row, "Z secret") }) {
			return errors.New("a private row is read as a public post")
		}
		return nil
	})
}
