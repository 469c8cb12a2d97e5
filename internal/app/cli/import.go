package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/archive"
)

// importFlags are the flags that say how to read the file.
type importFlags struct {
	zone, undated         string
	dayFirst, monthFirst  bool
	circle, skipBad       bool
	noCircle, noLocalOnly bool
	wasPublic, newest     bool
	despiteDeletes        bool
	restore               bool
	facebookPublic        bool
	ignore, authors       []string
}

func importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Publish your old posts, with their dates",
		Long: `Publish the public posts in a Mastodon or Twitter archive (zip, tar.gz or folder), in an
export of Murmur, Bluesky (repo.car), Threads, Instagram, Facebook, Misskey or Nostr, or in
a JSON lines or CSV file with the fields "text" and "time".

The whole file is checked before anything is published. Stop at any time: running the
same command again goes on from there, and never makes a post twice.`,
		Example: `  murmur import --dry-run twitter-archive.zip
  murmur import --as work posts.csv`,
		Args: cobra.ExactArgs(1),
	}
	var f importFlags
	as, yes := asFlag(cmd), yesFlag(cmd)
	flags := cmd.Flags()
	name := flags.String("name", "", "call the import this, for 'murmur delete --import' (default: from the file's name and posts)")
	dryRun := flags.Bool("dry-run", false, "print the posts and publish nothing; needs no peer")
	flags.BoolVar(&f.skipBad, "skip-bad", false, "leave out records that cannot be read, instead of stopping")
	flags.StringVar(&f.zone, "zone", "UTC", "the `zone` of times that name none, such as Europe/Berlin or Local")
	flags.StringVar(&f.undated, "undated", "", "spread posts without a time over this past `day` (YYYY-MM-DD)")
	flags.BoolVar(&f.dayFirst, "day-first", false, "read 01/02/2024 as 1 February")
	flags.BoolVar(&f.monthFirst, "month-first", false, "read 01/02/2024 as January 2")
	flags.BoolVar(&f.wasPublic, "was-public", false, "your account did not hide its posts, which an export may not show")
	flags.BoolVar(&f.facebookPublic, "facebook-public", false, "everyone could read each post in this export of Facebook")
	flags.BoolVar(&f.circle, "circle", false, "you used Twitter Circle: leave out all tweets from May 2022 to November 2023")
	flags.BoolVar(&f.noCircle, "no-circle", false, "you never used Twitter Circle: tweets from its time were public")
	flags.BoolVar(&f.noLocalOnly, "no-local-only", false, "you made no local-only posts on your glitch-soc server")
	flags.BoolVar(&f.newest, "newest", false, "no earlier import had a later edit: an edited post replaces the one other post of its time, though that names no source")
	flags.BoolVar(&f.despiteDeletes, "despite-deletes", false,
		"no post here is a version of one that you deleted, though it has its time")
	flags.BoolVar(&f.restore, "restore", false,
		"publish the file's deleted posts again, with new ids, as after a thief has deleted them")
	flags.StringArrayVar(&f.ignore, "ignore-field", nil, "this `field` says nothing about who could read a post; may be repeated")
	flags.StringArrayVar(&f.authors, "author", nil, "import only the posts of this `name`, as the file writes it; may be repeated")
	cmd.MarkFlagsMutuallyExclusive("circle", "no-circle")
	cmd.MarkFlagsMutuallyExclusive("day-first", "month-first")

	publish := withPeer(cmd, func(ctx context.Context, s *session, args []string) error {
		found, err := f.survey(ctx, args[0], s.notes)
		if err != nil {
			return err
		}
		// Nothing in the file can settle a warning, so a member who is there to read it gets the last word.
		keyboard, ok := s.in.(io.Writer)
		switch canAsk := ok && isTerminal(keyboard) && isTerminal(s.notes) && !*yes; {
		case canAsk && (len(found.cautions) > 0 || found.doubts.open()):
			err = s.confirm(ctx, false, "These posts are about to become public.")
		case found.doubts.open():
			err = found.doubts.refusal()
		}
		if err != nil {
			return err
		}
		return s.importPosts(ctx, found, *as, cmp.Or(*name, found.name()))
	}).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !*dryRun {
			return publish(cmd, args)
		}
		found, err := f.survey(cmd.Context(), args[0], cmd.ErrOrStderr())
		if err != nil {
			return err
		}
		asJSON, _ := flags.GetBool("json") // withPeer defines it
		if asJSON && found.doubts.open() { // the lines could be imported, and would not carry the doubt
			return found.doubts.refusal()
		}
		return previewImport(cmd.Context(), found, cmd.OutOrStdout(), asJSON)
	}
	return cmd
}

func (f importFlags) options() (options archive.Options, err error) {
	options = archive.Options{Circle: f.circle, NoCircle: f.noCircle, NoLocalOnly: f.noLocalOnly, Ignore: f.ignore, Authors: f.authors}
	options.FacebookPublic = f.facebookPublic
	if options.Zone, err = time.LoadLocation(f.zone); err != nil {
		return options, api.Errorf(api.ErrInvalid, "--zone takes a name such as Europe/Berlin, or Local: %w", err)
	}
	if f.undated != "" {
		options.Undated, err = time.Parse(time.DateOnly, f.undated)
		if err != nil || options.Undated.Unix() <= 0 || time.Since(options.Undated) < 24*time.Hour {
			return options, api.Errorf(api.ErrInvalid, "--undated takes a day after 1970 that is over in UTC, such as 2024-01-31")
		}
	}
	switch {
	case f.dayFirst:
		options.Order = archive.DayFirst
	case f.monthFirst:
		options.Order = archive.MonthFirst
	}
	return options, nil
}

// previewLine keeps what a later import needs to know the post again.
type previewLine struct {
	Text   string    `json:"text"`
	Time   time.Time `json:"time"`
	ID     string    `json:"id,omitempty"`
	Edited time.Time `json:"edited_at,omitzero"`

	Format  string   `json:"format,omitempty"`
	Author  string   `json:"author,omitempty"`
	Labels  []string `json:"labels,omitempty"`
	Payload []byte   `json:"payload,omitempty"`
}

func previewOf(post archive.Record) previewLine {
	line := previewLine{Text: post.Text, Time: post.Time.In(post.Zone), ID: post.SourceID, Edited: post.Edited}
	if post.Native != nil {
		line.Format, line.Labels, line.Payload = api.ExportFormat, post.Native.Labels, post.Native.Payload
		line.Author, line.ID, line.Edited = post.Author, post.Native.ID, post.Native.Edited
	}
	return line
}

// previewImport prints the posts. Their JSON form is a file that can be edited and imported.
func previewImport(ctx context.Context, found *survey, stdout io.Writer, asJSON bool) error {
	out := bufio.NewWriter(stdout)
	err := found.eachPost(ctx, func(post archive.Record) error {
		if asJSON {
			return printJSON(out, previewOf(post))
		}
		_, err := fmt.Fprintln(out, post.Time.Format(time.RFC3339))
		if key, isFollow := post.Followed(); isFollow {
			post.Text = "Follow " + key.String()
		}
		printIndented(out, post.Text)
		return err
	})
	if err != nil {
		return err
	}
	return out.Flush()
}
