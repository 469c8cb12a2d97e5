package search

import (
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// byline is a fingerprint, by itself or after a person's names, as results print them.
var byline = regexp.MustCompile(`(?s)^(?:.*?([^\s@\[]+)[\s\[]+)?([0-9a-f]{4}(?:-[0-9a-f]{4}){3})$`)

// IsKey reports whether a search for people is a key, or ends in a fingerprint. It then finds nobody by name,
// since anyone can take another's key for a name.
func IsKey(query string) bool {
	_, err := posting.ParseKey(bareKey(query))
	return err == nil || byline.MatchString(bareKey(query))
}

func bareKey(query string) string { return strings.ToLower(strings.Trim(query, " \t\r\n@[]")) }

// Person is People for a query that IsKey.
func (r *Reader) Person(ctx context.Context, request api.Request, me Me) (answer api.Answer[api.Profile], err error) {
	key, err := posting.ParseKey(bareKey(request.Query))
	if err != nil {
		if key, err = r.keyIn(ctx, request, me); err != nil {
			return answer, err
		}
	}
	answer, err = r.Profile(ctx, key)
	if len(answer.Results) > 0 && me.Hides(key) {
		answer.Results, answer.Muted = answer.Results[:0], []string{key.String()}
	}
	return answer, err
}

// keyIn returns the key of a byline. Nothing in the network leads from a fingerprint to its key,
// so that must be of a profile that this peer has seen, or that the username finds.
func (r *Reader) keyIn(ctx context.Context, request api.Request, me Me) (posting.Key, error) {
	parts := byline.FindStringSubmatch(bareKey(request.Query))
	username, start := parts[1], strings.ReplaceAll(parts[2], "-", "")
	order, _ := strconv.ParseUint(start, 16, 64)
	seen := r.seenAmong([]uint64{order})
	if len(seen) == 1 {
		return seen[0].Author, nil
	}
	if len(seen) == 0 && username != "" {
		request = api.Request{Query: "@" + username, As: request.As, Limit: api.MaxLimit}
		named, err := r.People(ctx, request, me)
		if err != nil {
			return posting.Key{}, err
		}
		others := func(p api.Profile) bool { return !strings.HasPrefix(p.Key, start) }
		if found := slices.DeleteFunc(named.Results, others); len(found) == 1 {
			return posting.ParseKey(found[0].Key)
		}
	}
	return posting.Key{}, api.Errorf(api.ErrInvalid, "this peer does not know that fingerprint: search for the whole key")
}
