package disks_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/server/replica"
)

// Nothing in a folder tells a backup from a move, so the operator's word is taken.
func TestKnownBugBackupsThatAreMarkedLatestLosePostsUnflagged(t *testing.T) {
	OverDays(t, 5, 0, func(t *testing.T, c *Calendar) {
		time.Sleep(time.Minute)
		putBack := copyFolders(c.Peers...)
		c.Save(c.Peers[0], api.Draft{Text: "beacon"})
		c.KillAll(c.Peers)
		putBack()
		for _, p := range c.Peers {
			st := p.Disk.Open()
			Must(0, errors.Join(st.Update(replica.UnmarkCopied), st.Close()))
		}
		startAll(c, c.Peers)
		time.Sleep(time.Minute)
		knownbug.Always(t, func() error {
			if c.WrongAnswers(c.Peers[0], []string{"beacon"}, 1) > 0 {
				return errors.New("a whole answer lacks a saved post")
			}
			return nil
		})
	})
}
