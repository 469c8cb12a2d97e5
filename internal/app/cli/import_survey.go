package cli

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/archive"
	"github.com/murmur-search/murmur/internal/data/source"
	"github.com/murmur-search/murmur/internal/data/text"
)

// maxListedProblems keeps a file that is wrong on every line from filling the screen.
const maxListedProblems = 5

// A survey is the first reading of a file to import. It finds mistakes while nothing
// is published yet, and gives the total that progress is measured against.
type survey struct {
	path    string
	options archive.Options

	posts    int
	follows  map[archive.Fingerprint]bool // those of the posts that are
	chosen   map[archive.Fingerprint]int  // the posts, and where each first stands
	leftOut  map[archive.Reason]int
	problems map[archive.Reason][]string // the first few
	cautions []string
	digest   []byte // of the records, in order

	// hasSeconds says that the file's times are finer than minutes, and isNewest is the member's word that no import had a later edit.
	hasSeconds, isNewest bool
	// despiteDeletes is their word that no row is another version of a deleted post.
	despiteDeletes bool
	// restores is their word that the rows are wanted even if those very posts were deleted.
	restores bool

	// sources and exported know the rows by their ids, which outlast an edit.
	sources  map[uint64]bool
	exported exportedRows

	doubts  doubts
	authors authors
	// signers are the keys that made the posts of Murmur's own export.
	signers map[string]bool
	// shortened counts the posts that have no room for what was attached to them.
	shortened int
}

// survey reads the file once, and says on notes what it found.
func (f importFlags) survey(ctx context.Context, path string, notes io.Writer) (*survey, error) {
	options, err := f.options()
	if err != nil {
		return nil, err
	}
	s := &survey{
		path: path, options: options, isNewest: f.newest, despiteDeletes: f.despiteDeletes, restores: f.restore,
		leftOut: map[archive.Reason]int{}, problems: map[archive.Reason][]string{}, signers: map[string]bool{},
		follows: map[archive.Fingerprint]bool{}, sources: map[uint64]bool{},
	}
	options.Warn = s.warn
	digest := sha256.New()
	var selection archive.Selection
	err = archive.Read(path, options, func(record archive.Record) error {
		s.add(record, digest)
		s.authors.add(record)
		selection.Add(record)
		return ctx.Err()
	})
	s.exported.settleJoins()
	s.chosen = selection.Settle(s.leftOut)
	s.posts = len(s.chosen)
	maps.DeleteFunc(s.follows, func(row archive.Fingerprint, _ bool) bool { _, chosen := s.chosen[row]; return !chosen })
	fmt.Fprintln(digest, s.posts)
	s.digest = digest.Sum(nil)
	switch bad := s.leftOut[archive.Unreadable]; {
	case ctx.Err() != nil:
		return nil, fmt.Errorf("stopped before anything was published: %w", ctx.Err())
	case err != nil:
		return nil, api.Errorf(api.ErrInvalid, "%s", text.Printable(err.Error()))
	case s.authors.needChoice(f.authors):
		return nil, s.authors.refusal(f.authors)
	case bad > 0 && !f.skipBad:
		return nil, api.Errorf(api.ErrInvalid, "%s\n%s cannot be read, so nothing was published. To import the rest, add --skip-bad.",
			strings.Join(s.problems[archive.Unreadable], "\n"), count(bad, "record"))
	case s.posts == 0 && len(s.leftOut) == 0:
		return nil, api.Errorf(api.ErrInvalid, "%s holds no posts", path)
	}
	if f.wasPublic {
		s.doubts.accounts = nil
	}
	s.describe(notes)
	return s, nil
}

func (s *survey) add(record archive.Record, digest io.Writer) {
	if reason := record.LeftOut; reason != "" {
		s.leftOut[reason]++
		listed := maxListedProblems
		if reason == archive.Doubtful {
			listed = 1 // they have one cause
		}
		if record.Problem != nil && len(s.problems[reason]) < listed {
			s.problems[reason] = append(s.problems[reason], text.Printable(record.Place()+": "+record.Problem.Error()))
		}
		return
	}
	if record.Native != nil && record.Author != "" {
		s.signers[strings.Clone(record.Author)] = true
	}
	if record.Native != nil {
		s.exported.add(record)
	} else if record.SourceID != "" {
		s.sources[source.MarkOf(record.SourceID, record.Edited).ID] = true
	}
	if _, isFollow := record.Followed(); isFollow {
		s.follows[record.Fingerprint()] = true
	}
	if record.Shortened {
		s.shortened++
	}
	s.warn(record.Caution)
	s.doubts.add(record)
	s.hasSeconds = s.hasSeconds || !record.Time.Equal(record.Time.Truncate(time.Minute))
	fmt.Fprintln(digest, record.Time.UnixMicro(), len(record.Text), record.Text)
}

func (s *survey) warn(caution string) {
	if caution != "" && !slices.Contains(s.cautions, caution) {
		s.cautions = append(s.cautions, caution)
	}
}

func (s *survey) describe(notes io.Writer) {
	fmt.Fprintf(notes, "Found %s to publish.\n", countRecords(s.posts, len(s.follows)))
	for _, reason := range slices.Sorted(maps.Keys(s.leftOut)) {
		fmt.Fprintf(notes, "Left out: %d %s.\n", s.leftOut[reason], reason)
		for _, problem := range s.problems[reason] {
			fmt.Fprintln(notes, "  "+problem)
		}
	}
	if s.shortened > 0 {
		fmt.Fprintf(notes, "Left out: the quote or attached text of %s, which would be too long with it.\n",
			count(s.shortened, "post"))
	}
	for _, caution := range s.cautions {
		fmt.Fprintln(notes, "Warning: "+caution)
	}
	s.doubts.describe(notes)
}

// name tells an import from that of another file of the same name, and is the same for each run.
func (s *survey) name() string {
	plain := func(r rune) rune {
		if unicode.In(r, unicode.L, unicode.N) || r == '.' || r == '_' { // so that a shell takes it as it is
			return r
		}
		return '-'
	}
	return fmt.Sprintf("%.28s-%x", strings.Map(plain, filepath.Base(s.path)), s.digest[:3])
}

// holds reports whether a post is one of those to publish.
func (s *survey) holds(text string, at time.Time) bool {
	_, found := s.chosen[archive.FingerprintOf(text, at)]
	return found
}

// eachPost reads the file again, and passes on the posts to publish. If the file has changed since,
// nothing gets through that the survey did not choose.
func (s *survey) eachPost(ctx context.Context, each func(archive.Record) error) error {
	rank, passed := -1, 0
	err := archive.Read(s.path, s.options, func(record archive.Record) error {
		if ctx.Err() != nil || record.LeftOut != "" {
			return ctx.Err()
		}
		rank++
		if first, found := s.chosen[record.Fingerprint()]; !found || first != rank {
			return nil
		}
		passed++
		return each(record)
	})
	if err == nil && passed != s.posts {
		err = fmt.Errorf("%s changed while it was being read", s.path)
	}
	return err
}
