package archive

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Publishing cannot be taken back, so every field of a record gets a say. One that is understood can
// leave the record out, and one that may be about its audience and is not understood stops the import.

// A meaning is what a field's name says about its values.
type meaning int

const (
	unknown     meaning = iota // only its values can give it away
	harmless                   // about something else
	suspect                    // about the audience, in a way that we cannot read
	namesLevel                 // public, unlisted, direct, ...
	marksPublic                // yes is public, and a blank is not
	marksListed                // no is private, and a blank says nothing
	marksHidden                // yes is private
	datesHiding                // any value is private
	nostrKind
	account // an object about the author
)

var understoodNames = map[meaning]string{
	namesLevel:  `visibility|privacy|audience|scope|visibleto|access`,
	marksPublic: `public`,
	marksListed: `federated|listed|visible|published|searchable|indexable`,
	marksHidden: `private|protected|unlisted|direct|dm|draft|deleted|hidden|secret|(local|followers?|friends|members)only`,
	datesHiding: `(deleted|removed|hidden)(at|on|date|time)`,
	nostrKind:   `kind`,
	account:     `account|user|author`,
}

var (
	understood = func() map[meaning]*regexp.Regexp {
		patterns := map[meaning]*regexp.Regexp{}
		for m, names := range understoodNames {
			patterns[m] = regexp.MustCompile(`^(is|was)?(post|status|tweet|toot|note|message)?(is)?(` + names + `)(post|message|flag|level|setting|status)?$`)
		}
		return patterns
	}()
	// These match a name's words, joined by spaces.
	quantityName = regexp.MustCompile(`\b(counts?|metrics)$|^(num|total)\b|^(publi\w+|local) (date|time)$`)
	suspectName  = regexp.MustCompile(`priv|p[uú]bli[ckq]|visib|audien|secre|hidden|protect|restrict|confiden|exclusiv|limited|` +
		`federat|unlist|recipient|permission|encrypt|trusted|circle|draft|delet|searchable|` +
		`\b(local|only|dms?|direct|to|b?cc|bto|acl|access|hide|locked|shared?|sharing|who|internal|scopes?|community|group)\b|` +
		`follower|friend|mutual|subscriber|patron|\bmembers\b|` +
		`sichtbar|ffentlich|zichtbaar|openbaar|synlig|widoczn|prywat|gizli|видим|приват|доступ|公開|公开|可见|可見|私密|공개|خاص`)
	harmlessName = regexp.MustCompile(`^(in )?reply to|^(is |has |possibly )?(` +
		`like|fav|pin|star|bookmark|mute|filter|sensitive|nsfw|truncated|edit|verified|lang|repl|quot|retweet|reblog|boost|` +
		`media|image|photo|video|attach|file|card|poll|link|url|(hash)?tag|mention|emoji|entities|extended|reaction|interaction|` +
		`application|pleroma|akkoma|title|name|user ?name|screen ?name|location|place|text|content|summary|source|platform|network|atom|conversation|@)`)
	nameWord = regexp.MustCompile(`\p{Lu}?\p{Ll}+|\p{Lu}+|[\pL@]+`)
)

var (
	yesWords    = []string{"true", "yes", "y", "1"}
	noWords     = []string{"false", "no", "n", "0"}
	publicWords = []string{"public", "everyone"}
	// Of these, "home" and "specified" are Misskey's.
	privateWords = []string{
		"private", "unlisted", "direct", "followers", "followersonly", "friends", "friendsonly", "protected", "limited",
		"local", "localonly", "onlyme", "home", "specified", "mutuals", "closefriends", "circle", "dm", "directmessage", "privatemessage",
		"draft", "deleted", "hidden", "secret",
	}
	// tellingValue gives away a field whose name does not.
	tellingValue = regexp.MustCompile(`^(priv[aé].{0,3}|(not|non|un)publi.*|confidential|restricted|internal|pending|scheduled|archived|trash|self|x|on|ja|oui|s[ií]|sim|wahr|vrai|[✓✔☑✅🔒].?|非公開|私密)$`)
)

func meaningOf(name string) meaning {
	plain := plainName(name)
	for m, pattern := range understood {
		if pattern.MatchString(plain) {
			return m
		}
	}
	words := strings.ToLower(strings.Join(nameWord.FindAllString(name, -1), " "))
	switch {
	case quantityName.MatchString(words):
		return harmless
	case suspectName.MatchString(strings.Replace(words, "reply to", "reply", 1)):
		return suspect
	case harmlessName.MatchString(words):
		return harmless
	}
	return unknown
}

// maxMeanings bounds the names remembered, of which a file can invent any number.
const maxMeanings = 4096

func (r *reader) meaningOf(name string) meaning {
	m, found := r.meanings[name]
	if !found {
		if r.meanings == nil || len(r.meanings) >= maxMeanings {
			r.meanings = map[string]meaning{}
		}
		m = meaningOf(name)
		r.meanings[name] = m
	}
	return m
}

// A hearing collects what the fields of one record say about who could read it.
type hearing struct {
	*reader
	private  bool
	optedOut bool  // of search
	unclear  error // an understood field has a value that is not
	doubts   []cell
}

// screen returns d, or leaves it out if its other fields say that it was not public.
func (r *reader) screen(d draft, others []cell) draft {
	h := hearing{reader: r}
	for _, c := range others {
		h.hear(c, "")
	}
	switch {
	case h.private:
		d.leftOut, d.problem = NotPublic, nil
	case d.leftOut != "":
	case len(h.doubts) > 0:
		return draft{fatal: doubtError(h.doubts)}
	case h.unclear != nil:
		return draft{leftOut: Unreadable, problem: h.unclear}
	case h.optedOut:
		d.caution = optedOutOfSearch
	}
	return d
}

const optedOutOfSearch = "this account had not agreed to be found by search. Here anyone can search its posts."

func doubtError(doubts []cell) error {
	var named, flags []string
	for _, c := range doubts {
		if flag := fmt.Sprintf("--ignore-field %q", c.name); !slices.Contains(flags, flag) {
			named, flags = append(named, fmt.Sprintf("%q (here %.40q)", c.name, c.value)), append(flags, flag)
		}
	}
	return fmt.Errorf("cannot tell whether the field %s says that a post was not public, so nothing was published. "+
		`If it does, remove such posts or mark them in a field named "private". If it does not, add %s`,
		strings.Join(named, " or "), strings.Join(flags, " "))
}

func (h *hearing) hear(c cell, parent string) {
	m := h.meaningOf(c.name)
	c.name = parent + c.name
	if m == harmless || slices.Contains(h.Ignore, c.name) {
		return
	}
	value := plainName(c.value)
	yes, no := slices.Contains(yesWords, value), slices.Contains(noWords, value)
	switch {
	case c.isBlank():
		h.private = h.private || m == marksPublic
	case m == namesLevel:
		h.decide(c, slices.Contains(publicWords, value), slices.Contains(privateWords, value))
	case m == marksPublic:
		h.decide(c, yes, no)
	case m == marksListed:
		h.decide(c, yes || !no && isTime(c.value), no) // "published" may be either
	case m == marksHidden:
		h.decide(c, no, yes)
	case m == datesHiding:
		h.private = true
	case m == nostrKind && strings.Trim(value, "0123456789") == "":
		h.private = h.private || value != "1"
	case m == account:
		h.hearAccount(c)
	case m == suspect && isHeadcount(c):
	case m == suspect:
		h.doubts = append(h.doubts, c)
	case c.nested:
		for _, inner := range c.members() {
			h.hear(inner, strings.TrimSuffix(c.name, ".")+".")
		}
	case yes && value != "1", slices.Contains(publicWords, value), slices.Contains(privateWords, value), tellingValue.MatchString(value):
		h.doubts = append(h.doubts, c)
	}
}

func isHeadcount(c cell) bool {
	people, err := strconv.Atoi(c.value)
	name := plainName(c.name)
	return err == nil && people != 1 && (strings.HasSuffix(name, "followers") || strings.HasSuffix(name, "friends")) // 1 may mean yes
}

func (h *hearing) decide(c cell, public, private bool) {
	h.private = h.private || private
	if !public && !private {
		h.unclear = fmt.Errorf("cannot tell from %s %.40q whether the post was public", c.name, c.value)
	}
}

// hearAccount reads the author's settings, as the APIs of Twitter and Mastodon give them.
func (h *hearing) hearAccount(author cell) {
	for _, c := range author.members() {
		h.private = h.private || h.meaningOf(c.name) == marksHidden && c.value == "true"
		h.optedOut = h.optedOut || optsOut(c)
	}
}

func optsOut(setting cell) bool {
	return setting.name == "noindex" && setting.value == "true" || setting.name == "indexable" && setting.value == "false"
}
