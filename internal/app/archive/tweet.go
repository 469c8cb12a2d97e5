package archive

import (
	"cmp"
	"errors"
	"regexp"
	"slices"
	"strings"
)

// A tweet is what Twitter's archives, its older tweets.csv and both versions of its API have in common.
type tweet struct {
	id, text string
	links    []shortLink
	versions []string // the ids of its edits, in order
}

// A shortLink without an address is that of a picture.
type shortLink struct{ short, address string }

var (
	tweetAddress = regexp.MustCompile(`^https?://(?:\w+\.)?(?:twitter|x)\.com/\w+(?:/web)?/status(?:es)?/(\d+)\S*$`)
	shortAddress = regexp.MustCompile(`https?://t\.co/\w+`)
)

// isTweetAddress reports whether a cell is the address of its own tweet.
func isTweetAddress(c cell) bool {
	return slices.Contains([]string{"url", "uri", "id", "link", "permalink", "tweeturl", "tweetpermalink", "postlink"}, plainName(c.name)) &&
		tweetAddress.MatchString(c.value)
}

// unwrapTweet takes {"tweet": {...}}, or the bare tweet of older archives.
func unwrapTweet(cells []cell) []cell {
	if wrapped := cellNamed(cells, "tweet"); wrapped.nested {
		return slices.Concat(wrapped.members(), without(cells, "tweet"))
	}
	return cells
}

func (r *reader) fromArchivedTweet(cells []cell) draft {
	cells = unwrapTweet(cells)
	d := r.fromRow(cells, tweetFormat)
	d.author = authorOf(cells)
	return d
}

func tweetID(cells []cell) string {
	for _, name := range []string{"idstr", "tweetid", "id"} {
		if i := slices.IndexFunc(cells, func(c cell) bool { return c.value != "" && plainName(c.name) == name && !isTweetAddress(c) }); i >= 0 {
			return strings.TrimSpace(cells[i].value)
		}
	}
	if i := slices.IndexFunc(cells, isTweetAddress); i >= 0 {
		return tweetAddress.FindStringSubmatch(cells[i].value)[1]
	}
	return ""
}

func tweetOf(cells []cell) tweet {
	get := func(name string) cell { return cellNamed(cells, name) }
	edits := get("edit_info")
	t := tweet{
		id: tweetID(cells), text: cmp.Or(get("full_text").value, get("text").value), links: linksIn(get("entities")),
		versions: slices.Concat(edits.at("initial", "editTweetIds").values(), edits.at("edit", "editControlInitial", "editTweetIds").values(),
			get("edit_history_tweet_ids").values()),
	}
	// tweets.csv lists the addresses in the order of the text, and a picture's once for each picture.
	short, addresses := shortAddress.FindAllString(t.text, -1), slices.Compact(listedAddresses(get("expanded_urls").value))
	for i, address := range addresses {
		if len(short) == len(addresses) {
			t.links = append(t.links, shortLink{short[i], pictureAddress.ReplaceAllString(address, "")})
		}
	}
	return t
}

var pictureAddress = regexp.MustCompile(`^https?://(twitter|x)\.com/\w+/status/\d+/(photo|video)/\d$`)

func listedAddresses(list string) []string {
	return strings.Fields(strings.ReplaceAll(list, ",http", " http"))
}

func linksIn(entities cell) (links []shortLink) {
	members := entities.members()
	for _, link := range cellNamed(members, "urls").members() {
		if address := link.at("expanded_url").value; address != "" {
			links = append(links, shortLink{link.at("url").value, address})
		}
	}
	for _, picture := range cellNamed(members, "media").members() {
		links = append(links, shortLink{short: picture.at("url").value})
	}
	return links
}

// plainText puts real addresses in place of t.co links, and drops links to pictures.
func (t tweet) plainText() string {
	var replacements []string
	for _, link := range t.links {
		if link.short != "" {
			replacements = append(replacements, link.short, link.address)
		}
	}
	return strings.NewReplacer(replacements...).Replace(unescapeTweet.Replace(t.text))
}

const maybeProtected = "the file does not show whether the Twitter account was protected"

var errMaybeCircle = errors.New("the archive does not say which tweets from May 2022 to November 2023 went only to a Twitter Circle. " +
	"If you never used Circle, add --no-circle")

// asTweet applies Twitter's rules to a record that has been read by the names of its fields.
func (r *reader) asTweet(d draft, cells []cell) draft {
	if r.account == nil {
		r.account = &twitterAccount{circleTweets: map[string]bool{}, longTweets: map[int64][]tweet{}}
		if err := r.archive(accountFiles, r.account.read); err != nil {
			return draft{fatal: err}
		}
	}
	t := tweetOf(cells)
	t.text = d.text // its column may have another name
	d.text, d.sourceID = t.plainText(), t.id
	if d.origin = ""; t.id != "" {
		d.origin = r.originOf(d)
	}
	d.former.texts = append(d.former.texts, d.text)
	if cellNamed(cells, "created_at").isBlank() && !d.anyonesTime {
		d.former.undated = d.text
	}
	at, _ := parseTime(d.time, r.Zone, r.Order) // check reports a bad one
	if whole, found := r.account.wholeText(t, at); found {
		d.text, d.attached = whole, t.linksAfterCut(whole)
	}
	for _, long := range []cell{cellNamed(cells, "extended_tweet"), cellNamed(cells, "note_tweet")} { // the API has it in place
		if whole := tweetOf(long.members()); whole.text != "" {
			d.text = whole.plainText()
		}
	}
	circleTime := at.After(circleOpened) && at.Before(circleClosed)
	canLookUp := len(r.account.circleTweets) > 0 && (cellNamed(cells, "id_str").value != "" || cellNamed(cells, "edit_history_tweet_ids").nested)
	isRetweet := func(c cell) bool { return c.at("type").value == "retweeted" }
	switch {
	case r.account.protected, r.account.circleTweets[t.id], circleTime && r.Circle:
		d.leftOut, d.problem = NotPublic, nil
	case d.leftOut != "":
	case strings.HasPrefix(t.text, "RT @"), slices.ContainsFunc(cellNamed(cells, "referenced_tweets").members(), isRetweet): // "retweeted" is false even for these
		d.leftOut = Repost
	case len(t.versions) > 1 && t.versions[len(t.versions)-1] != t.id:
		d.leftOut = Superseded
	case circleTime && !r.NoCircle && !r.account.hadNoCircle && !canLookUp:
		d.leftOut, d.problem = Doubtful, errMaybeCircle
	}
	// An archive lists only recent changes of protection. A tweet from the API has the setting itself.
	protected := cmp.Or(cellNamed(cells, "user").at("protected").value, cellNamed(cells, "author").at("protected").value)
	if r.account.changedAt == "" && !isNo(protected) {
		d.unproven = maybeProtected
	}
	return d
}
