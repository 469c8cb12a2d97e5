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
// Those guesses only ever hold posts back. In a record of no known format, any other field needs the member's word.

// A meaning is what a field's name says about its values.
type meaning int

const (
	unknown     meaning = iota // only its values can give it away
	harmless                   // seems to be about something else, which excuses a set flag and a name inside it
	elsewhere                  // a part of a known format that holds prose, or describes another post
	suspect                    // about the audience, in a way that we cannot read
	namesLevel                 // public, unlisted, direct, ...
	marksPublic                // yes is public, and a blank is not
	marksListed                // no is private, and a blank says nothing
	marksHidden                // yes is private
	datesHiding                // any value is private
	nostrKind
	account // an object about the author
)

func (m meaning) tellsAudience() bool {
	return slices.Contains([]meaning{namesLevel, marksPublic, marksListed, marksHidden, datesHiding}, m)
}

// hides reports whether a field of this meaning says that its post was not public.
func (m meaning) hides(c cell) bool {
	switch value := plainName(c.value); {
	case c.isBlank():
		return m == marksPublic
	case m == namesLevel:
		return slices.Contains(privateWords, value)
	case m == marksPublic, m == marksListed:
		return isNo(value)
	case m == marksHidden:
		return isYes(value)
	}
	return m == datesHiding
}

// shows reports whether a field that does not hide its post is clear about that.
func (m meaning) shows(c cell) bool {
	switch value := plainName(c.value); {
	case c.isBlank():
		return true
	case m == namesLevel:
		return slices.Contains(publicWords, value)
	case m == marksPublic, m == marksListed:
		return isYes(value) || m == marksListed && isTime(c.value) // "published" may be either
	default:
		return m == marksHidden && isNo(value)
	}
}

var understoodNames = map[meaning]string{
	namesLevel:  `visibility|privacy|audience|scope|visibleto|access`,
	marksPublic: `public`,
	marksListed: `federated|listed|visible|published|searchable|indexable`,
	marksHidden: `private|protected|unlisted|direct|dm|draft|deleted|hidden|secret|(local|followers?|friends|members)only`,
	datesHiding: `(deleted|removed|hidden)(at|on|date|time)|password`,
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
	// This matches a whole name, as plainName writes it.
	elsewhereName = regexp.MustCompile(`^(quote|quotedstatus|quoteapproval|renote|reply|replies|inreplyto\w*|replysettings|interactionpolicy|` +
		`card|embed|facets|poll|(extended)?entities|mentions|emojis|files|attachment|mediaattachments|application|filtered|reactions|` +
		`location|place|text|content|contentmap|summary|spoilertext)$`)
	// pythonValue starts a list or an object as Python prints it, which is not JSON.
	pythonValue = regexp.MustCompile(`^[\[{]+'`)
	nameWord    = regexp.MustCompile(`\p{Lu}?\p{Ll}+|\p{Lu}+|[\pL@]+`)
)

var (
	yesWords    = []string{"true", "yes", "y", "t", "1"}
	noWords     = []string{"false", "no", "n", "f", "0"}
	publicWords = []string{"public", "everyone"}
	// Of these, "home" and "specified" are Misskey's.
	privateWords = []string{
		"private", "unlisted", "direct", "followers", "followersonly", "friends", "friendsonly", "protected", "limited",
		"local", "localonly", "onlyme", "home", "specified", "mutuals", "closefriends", "circle", "dm", "directmessage", "privatemessage",
		"draft", "deleted", "hidden", "secret",
	}
	// tellingValue gives away a field whose name does not.
	tellingValue = regexp.MustCompile(`^(priv[aé].{0,3}|(not|non|un)publi.*|confidential|restricted|internal|pending|` +
		`scheduled|archived|trash|self|x|on|ja|oui|s[ií]|sim|wahr|vrai|[✓✔☑✅🔒].?|非公開|私密)$`)
)

func isYes(value string) bool { return slices.Contains(yesWords, strings.ToLower(value)) }
func isNo(value string) bool  { return slices.Contains(noWords, strings.ToLower(value)) }

func understoodAs(name string) meaning {
	plain := plainName(name)
	for m, pattern := range understood {
		if pattern.MatchString(plain) {
			return m
		}
	}
	return unknown
}

func meaningOf(name string) meaning {
	if m := understoodAs(name); m != unknown {
		return m
	}
	words := strings.ToLower(strings.Join(nameWord.FindAllString(name, -1), " "))
	switch {
	case elsewhereName.MatchString(plainName(name)):
		return elsewhere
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

// unknownAmong lists the fields that do not say in so many words who could read a post.
func (r *reader) unknownAmong(others []cell) (fields []Field) {
	for _, c := range others {
		if !r.meaningOf(c.name).tellsAudience() && !slices.Contains(r.Ignore, c.name) {
			fields = append(fields, Field{c.name, c.value})
		}
	}
	return fields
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
		h.hear(c, "", false)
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

// hear gives a field its say. Inside one that is excused, only a plain word counts.
func (h *hearing) hear(c cell, parent string, excused bool) {
	m := h.meaningOf(c.name)
	if c.name = strings.TrimSuffix(parent+c.name, "."); m == elsewhere {
		return
	}
	ignored := slices.Contains(h.Ignore, c.name)
	if c = c.unpacked(); ignored && !c.nested {
		return
	}
	if excused = excused || m == harmless; ignored || excused && m == suspect {
		m, excused = harmless, true
	}
	value := plainName(c.value)
	yes := isYes(value)
	switch {
	case m.hides(c):
		h.private = true
	case m.shows(c):
	case m.tellsAudience():
		h.unclear = fmt.Errorf("cannot tell from %s %.40q whether the post was public", c.name, c.value)
	case m == nostrKind && strings.Trim(value, "0123456789") == "":
		h.private = h.private || value != "1"
	case m == account && c.nested:
		h.hearAccount(c)
	case m == suspect && isHeadcount(c):
	case m == suspect, pythonValue.MatchString(c.value):
		h.doubts = append(h.doubts, c)
	case c.nested:
		for _, inner := range c.members() {
			h.hear(inner, c.name+".", excused)
		}
	case slices.Contains(privateWords, value):
		h.doubts = append(h.doubts, c)
	case !excused && (yes && value != "1" || slices.Contains(publicWords, value) || tellingValue.MatchString(value)):
		h.doubts = append(h.doubts, c)
	}
}

func isHeadcount(c cell) bool {
	people, err := strconv.Atoi(c.value)
	name := plainName(c.name)
	return err == nil && people != 1 && (strings.HasSuffix(name, "followers") || strings.HasSuffix(name, "friends")) // 1 may mean yes
}

// hidingSettings are those with which Misskey hides an account's notes, whatever each says of itself.
var hidingSettings = []string{"makeNotesHiddenBefore", "makeNotesFollowersOnlyBefore", "requireSigninToViewContents"}

// hearAccount reads the author's settings. The rest of an account is a profile.
func (h *hearing) hearAccount(author cell) {
	for _, c := range author.members() {
		switch m := h.meaningOf(c.name); {
		case c.name == "noindex", c.name == "indexable":
			h.optedOut = h.optedOut || optsOut(c)
		case m == namesLevel, m == marksPublic, m == marksListed, m == marksHidden, m == datesHiding:
			h.hear(c, author.name+".", true)
		case slices.Contains(hidingSettings, c.name) && !c.isBlank() && c.value != "false" && !slices.Contains(h.Ignore, author.name+"."+c.name):
			h.doubts = append(h.doubts, cell{name: author.name + "." + c.name, value: c.value})
		}
	}
}

func optsOut(setting cell) bool {
	return setting.name == "noindex" && isYes(setting.value) || setting.name == "indexable" && isNo(setting.value)
}
