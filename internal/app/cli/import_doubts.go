package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/archive"
	"github.com/murmur-search/murmur/internal/data/text"
)

const (
	samplePosts  = 3
	sampleValues = 4
	// maxListedFields bounds the names remembered, of which a file can invent any number. The rest are asked about next time.
	maxListedFields = 100
)

// doubts are what only the member can settle before posts are published.
type doubts struct {
	accounts []string // why an account is not known to have been public
	fields   []unknownField
	sample   []string // of the posts with such fields
}

type unknownField struct {
	name   string
	values []string // the first few that differ
}

func (d *doubts) open() bool { return len(d.accounts) > 0 || len(d.fields) > 0 }

func (d *doubts) add(post archive.Record) {
	if post.Unproven != "" && !slices.Contains(d.accounts, post.Unproven) {
		d.accounts = append(d.accounts, post.Unproven)
	}
	if len(post.Unknown) > 0 && len(d.sample) < samplePosts {
		d.sample = append(d.sample, fmt.Sprintf("%s: %.80q", post.Place(), post.Text))
	}
	for _, field := range post.Unknown {
		i := slices.IndexFunc(d.fields, func(f unknownField) bool { return f.name == field.Name })
		if i < 0 && len(d.fields) == maxListedFields {
			continue
		}
		if i < 0 {
			i, d.fields = len(d.fields), append(d.fields, unknownField{name: field.Name})
		}
		if f := &d.fields[i]; len(f.values) <= sampleValues {
			if value := fmt.Sprintf("%.40q", field.Value); !slices.Contains(f.values, value) {
				f.values = append(f.values, value)
			}
		}
	}
}

func (d *doubts) describe(notes io.Writer) {
	for _, why := range d.accounts {
		fmt.Fprintf(notes, "Warning: %s. Go on only if its posts were public.\n", why)
	}
	if len(d.fields) == 0 {
		return
	}
	fmt.Fprintln(notes, "Warning: the file is of no known format, and these fields may say that a post was not public, or not yours:")
	for _, f := range d.fields {
		values := slices.Clone(f.values)
		if len(values) > sampleValues {
			values[sampleValues] = "..."
		}
		fmt.Fprintf(notes, "  %.80q: %s\n", f.name, strings.Join(values, ", "))
	}
	fmt.Fprintln(notes, "These are among the posts:")
	for _, post := range d.sample {
		fmt.Fprintln(notes, "  "+text.Printable(post))
	}
}

// refusal names the flags that give the member's word.
func (d *doubts) refusal() error {
	var flags []string
	if len(d.accounts) > 0 {
		flags = append(flags, "--was-public")
	}
	for _, f := range d.fields {
		flags = append(flags, "--ignore-field "+shellWord(f.name))
	}
	return api.Errorf(api.ErrInvalid, "cannot tell whether these posts were public, so nothing was published. "+
		"See them with --dry-run. If all are yours and were public, add %s", strings.Join(flags, " "))
}

// shellWord quotes a name from a file, so that a shell takes it as it is when the member pastes it.
func shellWord(name string) string {
	return "'" + strings.ReplaceAll(text.Printable(name), "'", `'\''`) + "'"
}
