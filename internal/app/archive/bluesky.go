package archive

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

const (
	blueskyPost   = "app.bsky.feed.post"
	blueskyRepost = "app.bsky.feed.repost"

	// signedInOnly is the label with which an account asks apps to hide it from the public.
	signedInOnly     = "!no-unauthenticated"
	maybeHiddenOnSky = "this Bluesky account asked to be shown only to those who are signed in"
	unlabelledOnSky  = "Bluesky's records do not show whether the account was only for those who are signed in"
)

func isBluesky(cells []cell) bool {
	kind := cellNamed(cells, "$type").value
	return kind == blueskyPost || kind == blueskyRepost
}

// unwrapBluesky lifts a record out of what the API puts around it, which has its address and author.
func unwrapBluesky(cells []cell) []cell {
	for _, name := range []string{"value", "record"} {
		if record := cellNamed(cells, name).members(); isBluesky(record) {
			return slices.Concat(record, without(cells, name, "$type"))
		}
	}
	return cells
}

// blueskyAuthor returns the account in an address such as at://did:plc:x/app.bsky.feed.post/1.
func blueskyAuthor(uri string) string {
	rest, found := strings.CutPrefix(uri, "at://")
	if !found {
		return ""
	}
	account, _, _ := strings.Cut(rest, "/")
	return account
}

// asBluesky gives links their addresses. The text shows only the start of one, or a label, and a card's is not in it at all.
func asBluesky(d draft, record []cell) draft {
	if cellNamed(record, "$type").value == blueskyRepost {
		return draft{leftOut: Repost}
	}
	body, done := cellNamed(record, "text").value, 0 // the offsets count its spaces too
	embed := cellNamed(record, "embed")
	addresses := []string{embed.at("external", "uri").value, embed.at("media", "external", "uri").value}
	var out strings.Builder
	for _, link := range blueskyLinks(record) {
		if link.start < done || link.end <= link.start || link.end > len(body) {
			addresses = append(addresses, link.address)
			continue
		}
		out.WriteString(body[done:link.start] + withAddress(body[link.start:link.end], link.address))
		done = link.end
	}
	d.text = out.String() + body[done:]
	for _, address := range addresses {
		if !strings.Contains(d.text, address) {
			d.text += "\n" + address
		}
	}
	d.unproven = doubtOnSky(record)
	d.attached = blueskyAddress(cmp.Or(embed.at("record", "uri").value, embed.at("record", "record", "uri").value))
	return d
}

// doubtOnSky says why a record's account is not known to be public, unless its labels show that.
func doubtOnSky(record []cell) string {
	labels := cellNamed(record, "author").unpacked().at("labels")
	switch {
	case strings.Contains(labels.value+cellNamed(record, "labels").value, signedInOnly):
		return maybeHiddenOnSky
	case !labels.unpacked().nested:
		return unlabelledOnSky
	}
	return ""
}

// blueskyAddress returns where a browser shows a post. Anything else that can be quoted keeps its own address.
func blueskyAddress(uri string) string {
	if _, name, isPost := strings.Cut(uri, "/"+blueskyPost+"/"); isPost {
		return "https://bsky.app/profile/" + blueskyAuthor(uri) + "/post/" + name
	}
	return uri
}

type blueskyLink struct {
	start, end int // in bytes
	address    string
}

func blueskyLinks(record []cell) (links []blueskyLink) {
	for _, facet := range cellNamed(record, "facets").members() {
		start, _ := strconv.ParseFloat(facet.at("index", "byteStart").value, 64) // without them the link is empty
		end, _ := strconv.ParseFloat(facet.at("index", "byteEnd").value, 64)
		for _, feature := range facet.at("features").members() {
			if address := feature.at("uri").value; address != "" {
				links = append(links, blueskyLink{int(start), int(end), address})
			}
		}
	}
	slices.SortStableFunc(links, func(a, b blueskyLink) int { return cmp.Compare(a.start, b.start) })
	return links
}
