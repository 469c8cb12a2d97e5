package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/app/archive"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/data/text"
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
	// Posts and the other counts include follows.
	Posts int `json:"posts"`
	// Saved includes the posts of an earlier run.
	Saved    int                    `json:"saved"`
	Deleted  int                    `json:"deleted"`
	Replaced int                    `json:"replaced,omitempty"`
	LeftOut  map[archive.Reason]int `json:"left_out"`
	Name     string                 `json:"name"`
	// HeldBack names the places of the deleted rows that may be other posts than those that were deleted.
	HeldBack []string `json:"held_back,omitempty"`
}

func (s *session) importPosts(ctx context.Context, found *survey, as, name string) error {
	status, err := s.peer.Status(ctx)
	if err != nil {
		return err
	}
	if rate, period, err := network.ParseRate(status.Rate); err == nil && found.posts > rate {
		fmt.Fprintf(s.notes, "At this network's rate of %s, new posts take up to %v.\n", status.Rate, time.Duration((found.posts-1)/rate)*period)
	}
	// It acts as the key, since the name may come to stand for another while it runs.
	key, err := s.keyOf(ctx, as)
	if err == nil {
		err = found.checkSigner(key)
	}
	if err == nil && key == "" && found.posts > 0 {
		key, err = s.firstUse(ctx, as)
	}
	if err != nil {
		return err
	}
	im := newImporter(s.peer, key, name)
	if err := im.noteWaiting(ctx); err != nil {
		return err
	}
	finished := make(chan error, 1)
	go func() { finished <- im.run(ctx, found) }()
	err = watchImport(s.notes, finished, func() string { return im.snapshot().describe(found.posts) })

	state := im.snapshot()
	if err != nil {
		if ctx.Err() != nil {
			err = errors.New("interrupted")
		}
		return fmt.Errorf("%w\n%d of %s are saved. Run the same command again to go on.", err, state.saved, count(found.posts, "post")) //nolint:revive,staticcheck // ends in a sentence for the user
	}
	for _, post := range state.leftOut {
		found.leftOut[post.reason]++
	}
	result := importResult{found.posts, state.saved, state.deleted, state.replaced, found.leftOut, name, im.heldPlaces()}
	return s.show(result, func() {
		fmt.Fprintf(s.out, "imported %s\n", countRecords(state.saved, state.followed))
		fmt.Fprintln(s.notes, text.Printable(fmt.Sprintf("To take it back: murmur delete --as %s --import %q", as, name)))
		state.remark(s.notes, result.HeldBack)
	})
}

// heldPlaces lists the oldest first. The import must have ended.
func (im *importer) heldPlaces() (places []string) {
	inOrder := func(a, b heldRow) int { return cmp.Or(cmp.Compare(a.second, b.second), cmp.Compare(a.place, b.place)) }
	for _, row := range slices.SortedFunc(maps.Values(im.heldBack), inOrder) {
		places = append(places, row.place)
	}
	return places
}

func (s importState) remark(notes io.Writer, heldBack []string) {
	if s.replaced > 0 {
		fmt.Fprintf(notes, "Replaced: %s from an earlier import.\n", count(s.replaced, "older version"))
	}
	if s.deleted > 0 {
		fmt.Fprintf(notes, "Not brought back: %s with the time of one that you deleted.\n",
			countRecords(s.deleted, s.unfollowed))
	}
	for _, place := range heldBack[:min(len(heldBack), maxListedProblems)] {
		fmt.Fprintln(notes, "  "+text.Printable(place))
	}
	if len(heldBack) > maxListedProblems {
		fmt.Fprintln(notes, "  and others, which --json lists")
	}
	if len(heldBack) > 0 {
		fmt.Fprintln(notes, "If some are not what you deleted, import a file of those alone, with --despite-deletes.")
	}
	if s.deleted > 0 {
		fmt.Fprintln(notes, "To publish deleted posts again, with new ids, add --restore.")
	}
	s.listLeftOut(notes, alreadyFollowed, "")
	s.listLeftOut(notes, tooManyFollows, "")
	s.listLeftOut(notes, alreadyThere, "The network has these very posts.")
	s.listLeftOut(notes, otherVersion, "The network has another edit, or the same one as another export gave it.")
	s.listLeftOut(notes, maybeThere, "You have another post of that second, which may be another version. "+
		"If this file has the newest edits, add --newest to replace those. "+
		"A post from Meta replaces only one that is marked as the same service's, and goes beside any other.")
}

func (s importState) listLeftOut(notes io.Writer, reason archive.Reason, why string) {
	posts := slices.DeleteFunc(slices.Clone(s.leftOut), func(p leftOutPost) bool { return p.reason != reason })
	if len(posts) == 0 {
		return
	}
	fmt.Fprintln(notes, strings.TrimSpace(fmt.Sprintf("Left out: %d %s. %s", len(posts), reason, why)))
	posts = slices.DeleteFunc(posts, func(p leftOutPost) bool { return p.rival == "" })
	for _, post := range posts[:min(len(posts), maxListedProblems)] {
		fmt.Fprintln(notes, text.Printable(fmt.Sprintf("  %s: see 'murmur show %s'", post.place, post.rival)))
	}
}

func (s importState) describe(total int) string {
	done := s.saved + s.deleted + len(s.leftOut)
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
