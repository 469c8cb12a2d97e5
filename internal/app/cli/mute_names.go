package cli

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/text"
)

// lister gives the keys of one of an identity's lists.
type lister func(muter, context.Context) ([]string, error)

func (m muter) followedKeys(ctx context.Context) ([]string, error) {
	follows, err := m.me.Follows(ctx, m.as)
	return follows.Keys, err
}

// hiddenKeys has those of the identity's public list too, which another device may have muted.
func (m muter) hiddenKeys(ctx context.Context) ([]string, error) {
	mutes, err := m.me.Mutes(ctx, m.as)
	if err != nil {
		return nil, err
	}
	for _, list := range mutes.Follows {
		mutes.Keys = append(mutes.Keys, list.Keys...)
	}
	published, err := m.publishedKeys(ctx)
	return append(mutes.Keys, published...), err
}

func (m muter) publishedKeys(ctx context.Context) (keys []string, err error) {
	identities, err := m.me.Identities(ctx)
	own, notKey := posting.ParseKey(cmp.Or(keyAmong(identities, cmp.Or(m.as, api.DefaultIdentity)), m.as))
	if err != nil || notKey != nil { // an identity that is yet to be made has no list
		return nil, err
	}
	set, err := api.ReadSet(ctx, m.me.Search, own.String(), api.MuteListLabel, math.MaxInt)
	for key := range set.Keys() {
		keys = append(keys, key.String())
	}
	return keys, err
}

func (m muter) publisherKeys(ctx context.Context) (keys []string, err error) {
	mutes, err := m.me.Mutes(ctx, m.as)
	for _, list := range mutes.Follows {
		keys = append(keys, list.Key)
	}
	return keys, err
}

// keyNamed returns the key that @NAME or the id of a post stands for, and any other argument as it is.
// A fingerprint will not do, since nothing leads from that to its key. If there is a list, @NAME is somebody on it.
func (m muter) keyNamed(ctx context.Context, arg string, list lister) (string, error) {
	switch _, err := posting.ParseID(arg); {
	case arg == "":
		return "", api.Errorf(api.ErrInvalid, "KEY is empty")
	case strings.HasPrefix(arg, "@"):
		return m.onlyBearer(ctx, arg[1:], list)
	case err == nil:
		return m.authorOf(ctx, arg)
	}
	return arg, nil
}

func (m muter) authorOf(ctx context.Context, id string) (string, error) {
	switch answer, err := m.me.Post(ctx, id); {
	case err != nil:
		return "", err
	case len(answer.Results) > 0:
		return answer.Results[0].Author, nil
	case answer.Partial:
		return "", api.Errorf(api.ErrUnavailable, "too few replicas answer to tell whose post that is; try again")
	}
	return "", api.Errorf(api.ErrNotFound, "there is no such post. It may have been deleted")
}

// bearersOf returns the keys of those who have a username, and whether it may lack some. Exact names come first, but
// only as far as people are ranked. So if they fill the first page, it reads to the end, or to a second
// bearer unless all are wanted.
func (m muter) bearersOf(ctx context.Context, username string, all bool) (keys []string, partial bool, _ error) {
	name, err := text.FoldUsername(username)
	if err != nil {
		return nil, false, api.Errorf(api.ErrInvalid, "%w", err)
	}
	for request := (api.Request{Query: username, As: m.as, Unmuted: true}); ; {
		page, err := m.me.People(ctx, request)
		for _, profile := range page.Results {
			if other, _ := text.FoldUsername(profile.Username); other == name { // one that does not fold is another
				keys = append(keys, text.Printable(profile.Key))
			}
		}
		hasOthers := request.Cursor == "" && len(keys) < len(page.Results)
		if err != nil || page.Partial || page.Next == nil || hasOthers || !all && len(keys) > 1 {
			return keys, page.Partial, err
		}
		request.Cursor, request.Limit = *page.Next, api.MaxLimit
	}
}

func (m muter) onlyBearer(ctx context.Context, username string, list lister) (string, error) {
	keys, partial, err := m.bearersOf(ctx, username, list != nil)
	bearers := slices.Clone(keys)
	if err == nil && list != nil {
		var listed []string
		listed, err = list(m, ctx)
		keys = slices.DeleteFunc(keys, func(key string) bool { return !slices.Contains(listed, key) })
	}
	switch shown := "@" + text.Printable(username); {
	case err != nil:
		return "", err
	case len(keys) > 1:
		return "", api.Errorf(api.ErrInvalid, "several people are called %s, so give a key, such as one of these:\n%s",
			shown, strings.Join(keys, "\n"))
	case partial:
		return "", api.Errorf(api.ErrUnavailable, "too few replicas answer to tell who is called %s; try again", shown)
	case len(keys) == 0 && len(bearers) > 0:
		return "", api.Errorf(api.ErrNotFound,
			"nobody on your list is called %s now, so nothing has changed. Give a key. These have that name:\n%s",
			shown, strings.Join(bearers[:min(len(bearers), api.DefaultLimit)], "\n"))
	case len(keys) == 0:
		return "", api.Errorf(api.ErrNotFound, "nobody is called %s", shown)
	}
	return keys[0], nil
}
