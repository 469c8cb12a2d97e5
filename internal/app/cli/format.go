package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/source"
	"github.com/murmur-search/murmur/internal/data/text"
)

// printJSON writes one line that is safe for a terminal.
func printJSON(out io.Writer, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(out, text.PrintableJSON(string(data)))
	return err
}

// fingerprint is a key's first 64 bits. Usernames are not unique, so it goes beside every name.
func fingerprint(key string) string {
	if len(key) < 16 {
		return text.Printable(key)
	}
	return text.Printable(key[:4] + "-" + key[4:8] + "-" + key[8:12] + "-" + key[12:16])
}

// byline names an author. The username is empty if there is none or it could not be fetched.
func byline(key, username string) string {
	if username == "" {
		return "[" + fingerprint(key) + "]"
	}
	return "@" + text.Printable(username) + " [" + fingerprint(key) + "]"
}

// printIndented sets users' text off, so that no line of it can pass for a line of ours.
func printIndented(out io.Writer, s string) {
	for line := range strings.Lines(s) {
		fmt.Fprintln(out, "  │ "+text.Printable(strings.TrimRight(line, "\r\n")))
	}
}

func printPost(out io.Writer, post api.Post, username string) {
	fmt.Fprintf(out, "%s  %s  %s\n", byline(post.Author, username), post.Time.Local().Format("2006-01-02 15:04"), text.Printable(post.ID))
	printIndented(out, post.Text)
	if !post.Edited.IsZero() {
		fmt.Fprintln(out, "  edited", post.Edited.Local().Format("2006-01-02 15:04"))
	}
	printLabels(out, post.Labels)
	printPayload(out, post.Payload)
	fmt.Fprintln(out)
}

func printProfile(out io.Writer, profile api.Profile) {
	// This has an unindented line of its own, which no name or bio can imitate.
	if profile.Followed {
		fmt.Fprintln(out, "You follow:")
	} else if profile.FollowedBy > 0 {
		fmt.Fprintf(out, "Followed by %d whom you follow:\n", profile.FollowedBy)
	}
	fmt.Fprintln(out, strings.TrimSpace(byline(profile.Key, profile.Username)+"  "+text.Printable(profile.DisplayName)))
	printIndented(out, profile.Bio)
	printPayload(out, profile.Payload)
	fmt.Fprintf(out, "  key %s\n\n", text.Printable(profile.Key))
}

func printLabels(out io.Writer, labels []string) {
	if len(labels) > 0 {
		fmt.Fprintln(out, "  labels", text.Printable(strings.Join(labels, " ")))
	}
}

func printPayload(out io.Writer, payload []byte) {
	if _, imported := source.Parse(payload); len(payload) > 0 && !imported {
		fmt.Fprintf(out, "  payload %q\n", payload)
	}
}

func describeShards(shards []api.ShardAnswer) string {
	// A search among many authors has a shard for each.
	const mostListed = 40
	if len(shards) > mostListed {
		states := map[api.ShardState]int{}
		for _, shard := range shards {
			states[shard.State]++
		}
		return fmt.Sprintf("%d responded, %d missing, %d skipped", states[api.Responded], states[api.Missing], states[api.Skipped])
	}
	parts := make([]string, len(shards))
	for i, shard := range shards {
		parts[i] = text.Printable(shard.Term + " " + string(shard.State))
		if shard.State == api.Responded {
			parts[i] += " (" + count(len(shard.Responders), "peer") + ")"
		}
		if shard.Covered {
			parts[i] += " (covered by another)"
		}
	}
	return strings.Join(parts, ", ")
}

func count(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
