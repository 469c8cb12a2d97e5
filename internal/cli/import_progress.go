package cli

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/murmur-search/murmur/internal/archive"
	"github.com/murmur-search/murmur/internal/network"
	"github.com/murmur-search/murmur/internal/text"
)

const (
	progressInterval = time.Second
	// logEvery thins the progress lines out where they cannot overwrite each other.
	logEvery = 10
	// pendingNotice is how long a wait stays on show: a pending post is answered every 2 s.
	pendingNotice = 3 * time.Second
)

// importResult is what `murmur import --json` prints.
type importResult struct {
	Posts int `json:"posts"`
	// Saved includes the posts of an earlier run.
	Saved    int                    `json:"saved"`
	Deleted  int                    `json:"deleted"`
	Replaced int                    `json:"replaced,omitempty"`
	LeftOut  map[archive.Reason]int `json:"left_out"`
	Name     string                 `json:"name"`
}

func (s *session) importPosts(ctx context.Context, found *survey, as, name string) error {
	status, err := s.peer.Status(ctx)
	if err != nil {
		return err
	}
	mark := bookmarkFor(status.Peer, status.Network, as, name, found.digest)
	earlier := mark.load(found.posts)
	if earlier > 0 {
		fmt.Fprintf(s.notes, "Going on after the first %s, which an earlier run saved.\n", count(earlier, "post"))
	}
	if rate, period, err := network.ParseRate(status.Rate); err == nil && found.posts-earlier > rate {
		fmt.Fprintf(s.notes, "At this network's rate of %s, new posts take up to %v.\n",
			status.Rate, time.Duration((found.posts-earlier-1)/rate)*period)
	}

	key, err := s.keyOf(ctx, as)
	if err != nil {
		return err
	}
	pinned, err := s.pin(ctx, as)
	if err != nil {
		return err
	}
	im := &importer{peer: s.peer, as: pinned, name: name, key: key, state: importState{settled: earlier}}
	finished := make(chan error, 1)
	go func() { finished <- im.run(ctx, found) }()
	err = watchImport(s.notes, finished, func() string {
		state := im.snapshot()
		mark.save(state.settled)
		return state.describe(earlier, found.posts)
	})

	state := im.snapshot()
	result := importResult{found.posts, earlier + state.saved, state.deleted, state.replaced, found.leftOut, name}
	if err != nil {
		mark.save(state.settled)
		if ctx.Err() != nil {
			err = errors.New("interrupted")
		}
		return fmt.Errorf("%w\n%d of %s are saved. Run the same command again to go on.", err, result.Saved, count(found.posts, "post")) //nolint:revive,staticcheck // ends in a sentence for the user
	}
	mark.remove()
	return s.show(result, func() {
		fmt.Fprintf(s.out, "imported %s\n", count(result.Saved, "post"))
		fmt.Fprintln(s.notes, text.Printable(fmt.Sprintf("To take it back: murmur delete --as %s --import %q", as, name)))
		if result.Replaced > 0 {
			fmt.Fprintf(s.notes, "Replaced: %s from an earlier import.\n", count(result.Replaced, "older version"))
		}
		if result.Deleted > 0 {
			fmt.Fprintf(s.notes, "Not brought back: %s that you deleted after an earlier import.\n", count(result.Deleted, "post"))
		}
	})
}

func (s importState) describe(earlier, total int) string {
	done := earlier + s.saved + s.deleted
	line := fmt.Sprintf("%d of %d (%d%%)", done, total, 100*done/max(total, 1))
	switch left := time.Until(s.waitingUntil); {
	case left > importRetry:
		line += fmt.Sprintf(", %s for %v", s.waiting, left.Round(time.Second))
	case left > -pendingNotice:
		line += ", " + s.waiting
	}
	return line
}

// watchImport shows what tick returns until the import has finished, and returns its error.
func watchImport(notes io.Writer, finished <-chan error, tick func() string) error {
	const clearLine = "\r\x1b[K"
	terminal := isTerminal(notes)
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for ticks := 0; ; ticks++ {
		select {
		case err := <-finished:
			if terminal {
				fmt.Fprint(notes, clearLine)
			}
			return err
		case <-ticker.C:
		}
		if line := tick(); terminal {
			fmt.Fprint(notes, clearLine+line)
		} else if ticks%logEvery == 0 {
			fmt.Fprintln(notes, line)
		}
	}
}

// A bookmark is the path of a file that holds how many posts of an import are settled.
// It only saves time, so failing to read or write it is no error: without it the posts
// are offered again, and come out as the same posts.
type bookmark string

func bookmarkFor(peer, networkID, identity, importName string, posts []byte) bookmark {
	dir, err := under(os.UserCacheDir, "murmur-import")
	if err != nil {
		return ""
	}
	name := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q %x", peer, networkID, identity, importName, posts))
	return bookmark(filepath.Join(dir, fmt.Sprintf("%x", name[:16])))
}

func (b bookmark) load(total int) int {
	content, _ := os.ReadFile(string(b))
	settled, err := strconv.Atoi(string(content))
	if err != nil || settled < 0 || settled > total {
		return 0
	}
	return settled
}

// save needs no atomic write: a number that is cut short is a smaller one.
func (b bookmark) save(settled int) {
	if b != "" && os.MkdirAll(filepath.Dir(string(b)), 0o700) == nil {
		_ = os.WriteFile(string(b), strconv.AppendInt(nil, int64(settled), 10), 0o600)
	}
}

func (b bookmark) remove() { _ = os.Remove(string(b)) }
