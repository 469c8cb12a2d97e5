package text

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Authors is a list of people, of whom any one will do.
type Authors struct {
	Keys [][32]byte
	// Names are folded usernames.
	Names []string
	// Me stands for the identity that searches.
	Me bool
	// Following stands for those whom that identity follows.
	Following bool
}

// parseAuthorLists returns the lists in a canonical order, without repeats.
func parseAuthorLists(typed [][]string) ([]Authors, error) {
	byForm := map[string]Authors{}
	for _, values := range typed {
		authors, err := parseAuthors(values)
		if err != nil {
			return nil, err
		}
		byForm[authors.String()] = authors
	}
	var lists []Authors
	for _, form := range slices.Sorted(maps.Keys(byForm)) {
		lists = append(lists, byForm[form])
	}
	return lists, nil
}

func parseAuthors(values []string) (a Authors, err error) {
	for _, author := range values {
		if key, err := hex.DecodeString(author); err == nil && len(key) == len([32]byte{}) {
			a.Keys = append(a.Keys, [32]byte(key))
		} else if author == "me" {
			a.Me = true
		} else if author == "following" {
			a.Following = true
		} else if name, err := FoldUsername(author); err == nil {
			a.Names = append(a.Names, name)
		} else {
			return a, fmt.Errorf("from: needs me, following, a @username or a key of 64 hex digits, not %.80q", author)
		}
	}
	slices.SortFunc(a.Keys, func(x, y [32]byte) int { return bytes.Compare(x[:], y[:]) })
	slices.Sort(a.Names)
	a.Keys, a.Names = slices.Compact(a.Keys), slices.Compact(a.Names)
	return a, nil
}

// String returns the list in a canonical form.
func (a Authors) String() string {
	var parts []string
	for _, key := range a.Keys {
		parts = append(parts, "from:"+hex.EncodeToString(key[:]))
	}
	for _, name := range a.Names {
		parts = append(parts, "from:@"+name)
	}
	if a.Me {
		parts = append(parts, "from:me")
	}
	if a.Following {
		parts = append(parts, "from:following")
	}
	return strings.Join(parts, " ")
}
