package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/text"
)

const (
	// namesTimeout is all that usernames may add to a search. A fingerprint stands in for a late one.
	namesTimeout  = 500 * time.Millisecond
	namesInFlight = api.DefaultLimit
	namesKept     = 1024
	// namesLast is how long a live search goes by a name. A change of it is due within as long.
	namesLast = 10 * time.Second
)

func searchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "search QUERY...",
		Short: "Find the newest posts that hold all the words",
		Long: `Find the newest posts that hold all the words, whatever their case.

A query may hold words, #hashtags, "a phrase", -word, pre*, since:DATE and until:DATE (or after:
and before:), from:me, from:following, up to 1,000 from:KEY and 16 from:@name, and labels:
reply:ID, root:ID, quote:ID, to:KEY, to:me, lang:TAG and has:WORD.
A minus sign also leaves out an author or a label.
Join them with OR, AND, NOT and parentheses. OR binds tighter than a space.
Quote the whole query to keep #, " and - from the shell and from the flags.`,
		Example: `  murmur search storm ferry
  murmur search '#storm -ferry since:2026-01-01'
  murmur search 'flood OR earthquake from:@ana from:me'
  murmur search --loose ferry cancel
  murmur search --follow '#storm'`,
		Args: cobra.MinimumNArgs(1),
	}
	page := pageFlags(cmd)
	follow := cmd.Flags().BoolP("follow", "f", false, "go on printing new matches until interrupted")
	events := cmd.Flags().Bool("events", false, "with --follow --json, print deletes and gaps too, each line an event")
	loose := cmd.Flags().Bool("loose", false, "also find the words' other forms, such as ferries for ferry")
	language := cmd.Flags().String("language", "", "with --loose, the `tag` of the words' language, such as de")
	cmd.MarkFlagsMutuallyExclusive("follow", "cursor")
	cmd.MarkFlagsMutuallyExclusive("follow", "limit")
	cmd.SetFlagErrorFunc(func(_ *cobra.Command, err error) error {
		if strings.Contains(err.Error(), "shorthand") {
			return fmt.Errorf("%w\nTo leave a word out, quote the whole query: murmur search 'storm -ferry'", err)
		}
		return err
	})
	return withViewer(cmd, func(ctx context.Context, s *session, me api.Peer, args []string) error {
		request, err := page(strings.Join(args, " "))
		if err != nil {
			return err
		}
		names, err := newUsernames(s.peer)
		if err != nil {
			return err
		}
		if *events && (!*follow || !s.json) {
			return api.Errorf(api.ErrInvalid, "--events goes with --follow and --json")
		}
		request.Loose, request.Language = *loose, *language
		if *follow {
			return s.follow(ctx, me, request, *events, names)
		}
		request.Suggest = s.json // which is one object, so they cannot follow it
		answer, err := me.Search(ctx, request)
		if err != nil {
			return err
		}
		err = showAnswer(s, answer, func(posts []api.Post) { names.print(ctx, s, posts...) })
		if err == nil && !s.json && request.CallsForSuggestions(answer) {
			s.suggest(ctx, me, request)
		}
		if err == nil && !s.json && len(answer.Results) == 0 {
			s.hint(request.Query)
		}
		return err
	})
}

// hint names what a query that found nothing may have been meant to do.
func (s *session) hint(query string) {
	if strings.HasPrefix(query, "@") {
		fmt.Fprintln(s.notes, "That looked for posts that mention the name. To find the person, use 'murmur people'.")
	}
	if strings.Contains(query, " or ") && !strings.Contains(query, `"`) {
		fmt.Fprintln(s.notes, "That looked for the word 'or'. For either word, write OR in capitals.")
	}
}

// suggest follows an answer that has been shown, so its failure is not the search's.
func (s *session) suggest(ctx context.Context, me api.Peer, request api.Request) {
	if near, _ := me.Suggestions(ctx, request); len(near) > 0 {
		fmt.Fprintf(s.notes, "These have results: '%s'.\n", text.Printable(strings.Join(near, "', '")))
	}
}

func peopleCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "people NAME...",
		Short: "Find people by their username or display name",
		Long: `Find people by the start of their username, or of words in their display name, or by their key.
Exact usernames come first, then the keys that you know, then the nearest names.`,
		Example: "  murmur people har\n  murmur people night sky",
		Args:    cobra.MinimumNArgs(1),
	}
	page := pageFlags(cmd)
	return withViewer(cmd, func(ctx context.Context, s *session, me api.Peer, args []string) error {
		request, err := page(strings.Join(args, " "))
		if err != nil {
			return err
		}
		answer, err := me.People(ctx, request)
		if err != nil {
			return err
		}
		return showAnswer(s, answer, s.printProfiles)
	})
}

func (s *session) printProfiles(profiles []api.Profile) {
	for _, profile := range profiles {
		printProfile(s.out, profile)
	}
}

// pageFlags adds the flags for paging and for who searches, and returns what makes a request of them.
func pageFlags(cmd *cobra.Command) func(query string) (api.Request, error) {
	limit := cmd.Flags().Int("limit", api.DefaultLimit, fmt.Sprintf("results on a page, at most %d", api.MaxLimit))
	cursor := cmd.Flags().String("cursor", "", "go on from where an earlier page ended")
	as := cmd.Flags().String("as", api.DefaultIdentity, "the `name` or key of whoever searches, for mutes and from:me")
	unmuted := cmd.Flags().Bool("unmuted", false, "show those who are muted too")
	return func(query string) (api.Request, error) {
		if *limit < 1 || *limit > api.MaxLimit {
			return api.Request{}, api.Errorf(api.ErrInvalid, "--limit must be from 1 to %d", api.MaxLimit)
		}
		return api.Request{Query: query, Limit: *limit, Cursor: *cursor, As: *as, Unmuted: *unmuted}, nil
	}
}

var gapNotes = map[api.GapKind]string{
	api.GapUnreachable: "Partial: some replicas are out of reach, so matches from before %s may be missing.\n",
	api.GapLost:        "Partial: some replicas were lost, and matches from before %s may be lost with them.\n",
	api.GapAccepted:    "Matches from before %s may have been lost.\n",
}

// showAnswer prints the results and says how far they can be trusted. An empty page for which
// no shard responded is a failure: nobody knows whether anything matches.
func showAnswer[T any](s *session, answer api.Answer[T], printResults func([]T)) error {
	responded := slices.ContainsFunc(answer.Shards, func(shard api.ShardAnswer) bool { return shard.State == api.Responded })
	uncovered := slices.ContainsFunc(answer.Shards, func(shard api.ShardAnswer) bool {
		return shard.State == api.Missing && !shard.Covered
	})
	err := s.show(answer, func() {
		printResults(answer.Results)
		if answer.Query != "" {
			fmt.Fprintf(s.notes, "Searched for: %s\n", text.Printable(answer.Query))
		}
		if len(answer.Muted) > 0 {
			fmt.Fprintf(s.notes, "Left out because you have muted them: %s.\n", text.Printable(strings.Join(answer.Muted, ", ")))
		} else if len(answer.Results) == 0 && !answer.Partial {
			fmt.Fprintln(s.notes, "Nothing matches.")
		}
		shards := cmp.Or(describeShards(answer.Shards), "none")
		fmt.Fprintf(s.notes, "%s in %.0f ms. Shards: %s.\n", count(len(answer.Results), "result"), answer.TookMS, shards)
		until, gap := answer.Gap()
		switch {
		case gap != "" && (gap == api.GapUnreachable || !answer.Unsettled()):
			fmt.Fprintf(s.notes, gapNotes[gap], until.Local().Format(time.DateTime))
		case uncovered:
			fmt.Fprintln(s.notes, "Partial: too few replicas answered, so there may be more matches.")
		case answer.Partial:
			fmt.Fprintln(s.notes, "Partial: not everything was read in time.")
		}
		if answer.Next != nil {
			fmt.Fprintf(s.notes, "More: add --cursor=%s\n", text.Printable(*answer.Next))
		}
	})
	if err == nil && answer.Partial && len(answer.Results) == 0 && !responded {
		return shownError{api.Errorf(api.ErrUnavailable, "could not ask the network. Try again, or see 'murmur status'")}
	}
	return err
}

// usernames remembers authors' names for a while.
type usernames struct {
	peer  api.Peer
	byKey *lru.Cache[string, username]
}

type username struct {
	name  string
	asked time.Time
}

func newUsernames(peer api.Peer) (*usernames, error) {
	byKey, err := lru.New[string, username](namesKept)
	return &usernames{peer, byKey}, err
}

func (u *usernames) print(ctx context.Context, s *session, posts ...api.Post) {
	ctx, cancel := context.WithTimeout(ctx, namesTimeout)
	defer cancel()
	var lookups errgroup.Group
	lookups.SetLimit(namesInFlight)
	for _, post := range posts {
		now := time.Now()
		if known, _ := u.byKey.Get(post.Author); now.Sub(known.asked) < namesLast {
			continue
		}
		u.byKey.Add(post.Author, username{asked: now})
		lookups.Go(func() error {
			answer, err := u.peer.Profile(ctx, post.Author)
			for _, profile := range answer.Results {
				u.byKey.Add(post.Author, username{profile.Username, now})
			}
			return err
		})
	}
	_ = lookups.Wait() // a post is worth showing without its author's name
	for _, post := range posts {
		known, _ := u.byKey.Get(post.Author)
		printPost(s.out, post, known.name)
	}
}
