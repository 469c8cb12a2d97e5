package archive

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A field is something that a CSV column or a JSON key can tell about a post.
type field int

const (
	textField field = iota
	timeField
	dateField // the day, where timeField holds only the time of day
	visibilityField
	publicField
	privateField
	repostField
	fieldCount
)

// fieldNames lists the usual names of each field, the preferred first, as plainName writes them.
var fieldNames = [fieldCount][]string{
	textField:       {"fulltext", "text", "content", "body", "message", "post", "tweet", "tweettext"},
	timeField:       {"createdat", "time", "timestamp", "datetime", "published", "publishedat", "postedat", "created", "date"},
	dateField:       {"date"},
	visibilityField: {"visibility", "privacy", "audience"},
	publicField:     {"public", "ispublic"},
	privateField:    {"private", "isprivate", "protected"},
	repostField:     {"retweetedstatusid", "retweetedstatus", "reblog", "isretweet"},
}

var nameSeparators = strings.NewReplacer("_", "", "-", "", " ", "")

func plainName(name string) string {
	return nameSeparators.Replace(strings.ToLower(strings.TrimSpace(name)))
}

// columns holds the position of each field in a row, or -1.
type columns [fieldCount]int

func findColumns(names []string) (columns, error) {
	plain := make([]string, len(names))
	for i, name := range names {
		plain[i] = plainName(name)
	}
	var found columns
	for f, usual := range fieldNames {
		found[f] = -1
		for _, name := range usual {
			if found[f] = slices.Index(plain, name); found[f] < 0 {
				continue
			}
			if slices.Contains(plain[found[f]+1:], name) {
				return found, fmt.Errorf("two fields are named %q", names[found[f]])
			}
			break
		}
	}
	if found[textField] < 0 {
		return found, fmt.Errorf(`no field is named "text", only %.200q`, strings.Join(names, ", "))
	}
	return found, nil
}

var timeOfDay = regexp.MustCompile(`^\d?\d:\d\d`)

func (c columns) draft(row []string) draft {
	get := func(f field) string {
		if c[f] < 0 {
			return ""
		}
		return strings.TrimSpace(row[c[f]])
	}
	for _, f := range []field{visibilityField, publicField, privateField} {
		if c[f] < 0 {
			continue
		}
		value := get(f)
		public, understood := isPublic(f, value)
		if !understood {
			// Publishing cannot be taken back, so an unknown word never counts as public.
			return unreadable("cannot tell from %s %.40q whether the post was public", fieldNames[f][0], value)
		}
		if !public {
			return draft{leftOut: NotPublic}
		}
	}
	if repost := strings.ToLower(get(repostField)); repost != "" && !slices.Contains(noWords, repost) {
		return draft{leftOut: Repost}
	}
	d := draft{text: get(textField), time: get(timeField)}
	if c[dateField] != c[timeField] && (d.time == "" || timeOfDay.MatchString(d.time)) {
		d.time = get(dateField) + " " + d.time
	}
	return d
}

var (
	yesWords     = []string{"true", "yes", "y", "1"}
	noWords      = []string{"false", "no", "n", "0"}
	publicWords  = []string{"public", "everyone"}
	privateWords = []string{"private", "unlisted", "direct", "followers", "followersonly", "friends", "protected", "limited", "local", "onlyme"}
)

func isPublic(f field, value string) (public, understood bool) {
	yes, no := publicWords, privateWords
	switch f {
	case publicField:
		yes, no = yesWords, noWords
	case privateField:
		yes, no = noWords, yesWords
	}
	// Where public posts are the marked ones, a blank is not one of them.
	if value == "" {
		return f != publicField, true
	}
	value = plainName(value)
	public = slices.Contains(yes, value)
	return public, public || slices.Contains(no, value)
}
