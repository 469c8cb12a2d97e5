package search

import (
	"context"
	"regexp"
	"strconv"
	"strings"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
)

var keyFingerprint = regexp.MustCompile(`^[0-9a-f]{4}(-[0-9a-f]{4}){3}$`)

// IsKey reports whether a search for people is a key or a fingerprint. It then finds nobody by name,
// since anyone can take another's key for a name.
func IsKey(query string) bool {
	_, err := posting.ParseKey(bareKey(query))
	return err == nil || keyFingerprint.MatchString(bareKey(query))
}

func bareKey(query string) string { return strings.ToLower(strings.Trim(query, " @[]")) }

// Person is People for a query that IsKey.
func (r *Reader) Person(ctx context.Context, request api.Request, me Me) (answer api.Answer[api.Profile], err error) {
	key, err := posting.ParseKey(bareKey(request.Query))
	if err != nil { // nothing in the network leads from a fingerprint to its key
		order, _ := strconv.ParseUint(strings.ReplaceAll(bareKey(request.Query), "-", ""), 16, 64)
		seen := r.seenAmong([]uint64{order})
		if len(seen) != 1 {
			return answer, api.Errorf(api.ErrInvalid, "this peer does not know that fingerprint: search for the whole key")
		}
		key = seen[0].Author
	}
	answer, err = r.Profile(ctx, key)
	if len(answer.Results) > 0 && me.Hides(key) {
		answer.Results, answer.Muted = answer.Results[:0], []string{key.String()}
	}
	return answer, err
}
