package search

import (
	"maps"
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/text"
)

// authorsOf returns the keys that are in every one of an alternative's lists, and not among except, in order.
func (r *Reader) authorsOf(
	a text.Alternative, except []posting.Key, bearers map[string][]posting.Key, me Me,
) ([]posting.Key, error) {
	var common map[posting.Key]bool
	for _, list := range a.Authors {
		keys, err := keysOf(list, bearers, me)
		if err != nil {
			return nil, err
		}
		r.choose(keys[:len(list.Keys)])
		kept := map[posting.Key]bool{}
		for _, key := range keys {
			if (common == nil || common[key]) && !slices.Contains(except, key) {
				kept[key] = true
			}
		}
		common = kept
	}
	return slices.SortedFunc(maps.Keys(common), func(a, b posting.Key) int { return posting.ID(a).Compare(posting.ID(b)) }), nil
}

func keysOf(list text.Authors, bearers map[string][]posting.Key, me Me) (keys []posting.Key, err error) {
	for _, key := range list.Keys {
		keys = append(keys, key)
	}
	for _, name := range list.Names {
		keys = append(keys, bearers[name]...)
	}
	if !list.Me {
		return keys, nil
	}
	key, err := me.Key()
	return append(keys, key), err
}
