package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/archive"
)

const maxListedAuthors = 10

// authors are those whom a file names. Every record counts: if the member's own are all private, the one
// author with a public post is still someone else.
type authors map[string]authorShare

type authorShare struct {
	records int
	sample  string
}

func (a *authors) add(record archive.Record) {
	if record.Author == "" {
		return
	}
	if *a == nil {
		*a = authors{}
	}
	share := (*a)[record.Author]
	if share.records++; share.sample == "" && record.Text != "" {
		share.sample = fmt.Sprintf(", such as %.60q", record.Text)
	}
	(*a)[strings.Clone(record.Author)] = share // or it would keep its whole record in memory
}

// needChoice reports whether the member has yet to say which author they are.
func (a authors) needChoice(chosen []string) bool {
	if len(chosen) == 0 {
		return len(a) > 1
	}
	return !slices.ContainsFunc(slices.Collect(maps.Keys(a)), archive.Options{Authors: chosen}.IsChosen)
}

func (a authors) refusal(chosen []string) error {
	if len(a) == 0 {
		return api.Errorf(api.ErrInvalid, "the file names no authors, so nothing was published. If all its posts are yours, leave out --author")
	}
	lines := []string{fmt.Sprintf("the file has records of %s, so nothing was published. Add the flag that names you:", count(len(a), "author"))}
	if len(chosen) > 0 {
		lines[0] = "--author names nobody in the file, so nothing was published. It has:"
	}
	names := slices.SortedFunc(maps.Keys(a), func(x, y string) int { return cmp.Or(a[y].records-a[x].records, cmp.Compare(x, y)) })
	for _, name := range names[:min(len(names), maxListedAuthors)] {
		lines = append(lines, fmt.Sprintf("  --author %s  (%s%s)", shellWord(name), count(a[name].records, "record"), a[name].sample))
	}
	return api.Errorf(api.ErrInvalid, "%s", strings.Join(lines, "\n"))
}

// checkSigner keeps an export from being published again under another key, unless the member has chosen its author.
func (s *survey) checkSigner(key string) error {
	for signer := range s.signers {
		if len(s.options.Authors) == 0 && !strings.EqualFold(signer, key) {
			return api.Errorf(api.ErrInvalid, "these posts are another identity's, so nothing was published.\n"+
				"To restore them, first add that one with 'murmur identity import', and name it with --as.\n"+
				"To publish them again as this one, add --author %s", shellWord(signer))
		}
	}
	return nil
}
