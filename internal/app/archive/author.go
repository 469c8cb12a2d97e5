package archive

import (
	"cmp"
	"slices"
	"strings"
)

var (
	// authorNames are the fields that may say whose a record is, the most telling first, as plainName writes them.
	authorNames = []string{
		"pubkey", "attributedto", "actor", "account", "author", "user", "acct", "handle", "screenname", "userscreenname", "authorhandle",
		"authorusername", "accountacct", "username", "authorid", "userid", "accountid", "did", "authorname", "sender", "sendername", "senderid",
		"from", "creator", "postauthor", "owner",
	}
	// accountNames are the members that name an account.
	accountNames = []string{"acct", "handle", "screen_name", "did", "id_str", "id", "username", "name", "url"}
)

// authorOf returns what a record calls its author, or "".
func authorOf(cells []cell) string {
	author, rank := "", len(authorNames)
	for _, c := range cells {
		if i := slices.Index(authorNames[:rank], plainName(c.name)); i >= 0 {
			if name := accountName(c); name != "" {
				author, rank = name, i
			}
		}
	}
	return cmp.Or(author, blueskyAuthor(cellNamed(cells, "uri").value))
}

func accountName(account cell) string {
	members := account.members()
	for _, name := range accountNames {
		if value := cellNamed(members, name).value; value != "" {
			return value
		}
	}
	if account.isBlank() {
		return ""
	}
	return strings.TrimSpace(account.value)
}

// IsChosen reports whether the member has named an author as themselves, or has named none.
func (o Options) IsChosen(author string) bool {
	return len(o.Authors) == 0 || slices.ContainsFunc(o.Authors, func(chosen string) bool {
		return strings.TrimPrefix(chosen, "@") == strings.TrimPrefix(author, "@")
	})
}
