// Package archive reads a member's old posts from JSON lines, CSV, and what Murmur, Mastodon, Twitter, Misskey,
// Bluesky, Nostr and Meta export. It streams: one record is in memory at a time, except from a CAR file.
//
// Reading is repeatable. The same file and options always give the same texts and
// times, which is what lets an import run twice without making duplicates.
package archive

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/murmur-search/murmur/internal/data/text"
)

// Options settle what a file leaves open. The zero value guesses nothing but UTC.
type Options struct {
	// Zone applies to times that name no offset. Nil means UTC.
	Zone *time.Location
	// Order says how to read a date such as 01/02/2024.
	Order DateOrder
	// Undated, if set, starts the day over which posts without a time are spread.
	Undated time.Time
	// Circle treats all tweets from the time of Twitter Circle as not public.
	Circle bool
	// NoCircle and NoLocalOnly are the member's word that they never posted to a Twitter
	// Circle, or to their glitch-soc server alone. The archives do not always say.
	NoCircle, NoLocalOnly bool
	// FacebookPublic is their word that everyone could read each post in an export of Facebook.
	FacebookPublic bool
	// Ignore names fields that are not about who could read a post, however they look.
	Ignore []string
	// Authors, if any are given, are what the file calls the member. All other records are left out.
	Authors []string
	// Warn, if set, is told what the member should know about the archive as a whole.
	Warn func(string)
}

// A Reason says why a record is left out, in words that follow a count.
type Reason string

// The reasons to leave a record out.
const (
	NotPublic  Reason = "not public"
	Doubtful   Reason = "not known to be public"
	Withdrawn  Reason = "deleted"
	Repeated   Reason = "repeated"
	NotYours   Reason = "by someone else"
	Repost     Reason = "reposted"
	Superseded Reason = "edited later"
	Disputed   Reason = "with one id and time, but different texts"
	NoText     Reason = "without text"
	MuteList   Reason = "of a list of mutes"
	TooLong    Reason = "too long"
	Unreadable Reason = "unreadable"
)

// A Record is one post of a file, or one that is left out.
type Record struct {
	File string
	Line int

	Text string
	Time time.Time
	// Native is set for a post that Murmur has exported.
	Native *Native
	// Dating says how much Time tells. Written in Zone, it tells the same to another read.
	Dating Dating
	Zone   *time.Location
	// SourceID is the post's id where it was first published, if the file gives one. Origin sets it apart within the file.
	SourceID, Origin string
	// Edited is when the text was last changed there, and zero if it never was.
	Edited time.Time
	// Service is set for one whose format keeps a post's time through an edit, and shows neither that nor an id.
	Service string
	// Former lists what earlier releases of the importer made of this record, where that differs.
	Former []Version
	// Author is what the file calls the record's author, if it names one.
	Author string
	// Withdraws lists the origins or source ids of posts that this record deletes.
	Withdraws []string
	// Hides stands for the copies of a record that is not public.
	Hides []Fingerprint
	// Vanished, if set, is the time up to which this record deletes all of its author's posts.
	Vanished time.Time
	// Shortened says that Text has no room for a quoted post's address or an attached text.
	Shortened bool
	// Caution is something that the member should know before the post is published.
	Caution string
	// Unproven says why only the member can know that the post's account was public.
	Unproven string
	// Unknown lists the fields that are not understood, in a record of no known format. Any of them may mean that it is private.
	Unknown []Field

	// LeftOut is empty for a post that can be published.
	LeftOut Reason
	// Problem explains Doubtful, TooLong and Unreadable.
	Problem error
}

// A Field is one named value of a record.
type Field struct{ Name, Value string }

// Place names the record's file and line.
func (r Record) Place() string { return place(r.File, r.Line) }

// place leaves out line 0, which is for a file that has none.
func place(file string, line int) string {
	if line == 0 {
		return file
	}
	return fmt.Sprintf("%s, line %d", file, line)
}

// Read calls yield for each record at path, which is a file, a gzipped file, or an
// archive as a zip, a tar or a folder. It stops at yield's first error, or where a
// file is too damaged to go on.
func Read(path string, options Options, yield func(Record) error) error {
	if options.Zone == nil {
		options.Zone = time.UTC
	}
	if options.Warn == nil {
		options.Warn = func(string) {}
	}
	r := &reader{Options: options, yield: yield}
	return r.readPath(path)
}

// A reader holds the state of one Read.
type reader struct {
	Options
	yield func(Record) error
	// archive holds the file being read, and so the files that say more about it.
	// around goes one folder deeper, where Meta may have put the profile.
	archive, around container
	// folder is where that is on the disk, unless it is packed. files are the base names of all that have been begun.
	folder string
	files  []string
	// privateProfiles has the keys of the accounts that an export of Meta shows to be private. It is nil until needed.
	privateProfiles map[string]bool

	account    *twitterAccount // nil until the first tweet
	tweetFiles []string        // those that have been read
	actor      *mastodonActor  // nil until the first activity
	glitch     bool            // the outbox is from glitch-soc
	meanings   map[string]meaning
	zones      map[string]*time.Location
}

// A draft is a record as its format gives it, before the checks that all formats share.
type draft struct {
	text, caution, unproven string
	time, zone, edited      string
	origin, sourceID        string
	author                  string
	former                  reading
	native                  *Native
	unknown                 []Field
	withdraws               []string
	vanishes                bool
	service                 string
	anyonesTime             bool // it is not a server's own
	leftOut                 Reason
	problem                 error
	// attached goes on a line of its own after the text, if it fits.
	attached string
	// fatal ends the read.
	fatal error
}

func unreadable(format string, args ...any) draft {
	return draft{leftOut: Unreadable, problem: fmt.Errorf(format, args...)}
}

var errNotUTF8 = errors.New("the text is not UTF-8: save the file again with that encoding")

// roundedID is what a spreadsheet makes of a long number. Many posts share it.
var roundedID = regexp.MustCompile(`^\d[.,]\d+[eE]\+\d+$`)

// originOf adds a post's minute to its id, since files that were joined may each count from 1.
func (r *reader) originOf(d draft) string {
	if parsed, err := r.timeIn(d.zone, d.time); err == nil {
		return fmt.Sprint(d.sourceID, " ", parsed.Truncate(time.Minute).Unix())
	}
	return d.sourceID + " " + d.time
}

// timeIn reads one of a record's times in the zone that the record names, if any.
func (r *reader) timeIn(zoneName, value string) (time.Time, error) {
	zone, zoneErr := r.zoneNamed(zoneName)
	at, err := parseTime(value, cmp.Or(zone, r.Zone), r.Order)
	if err == nil && zoneErr != nil && dependsOnZone(value, r.Order) {
		err = zoneErr
	}
	return at, err
}

func (r *reader) emit(file string, line int, d draft) error {
	switch {
	case r.IsChosen(d.author):
	case d.author != "":
		return r.yield(Record{File: file, Line: line, Author: d.author, LeftOut: NotYours})
	case d.leftOut == "":
		d.leftOut = NotYours
	}
	if d.fatal != nil {
		return fmt.Errorf("%s: %w", place(file, line), d.fatal)
	}
	record := Record{LeftOut: d.leftOut, Problem: d.problem}
	if d.leftOut == "" {
		record = r.check(d)
	}
	record.File, record.Line, record.Origin, record.Withdraws = file, line, d.origin, d.withdraws
	record.SourceID, record.Author = cmp.Or(d.sourceID, d.origin), d.author
	if roundedID.MatchString(record.SourceID) {
		record.SourceID = ""
	}
	if d.leftOut == NotPublic {
		record.Hides = r.copiesOf(d, record.SourceID)
	}
	if d.vanishes {
		var err error
		if record.Vanished, err = parseTime(d.time, r.Zone, r.Order); err != nil {
			return fmt.Errorf("%s: cannot tell which notes the request to vanish covers: %w", record.Place(), err)
		}
	}
	if d.edited != "" {
		var err error
		if record.Edited, err = r.timeIn(d.zone, d.edited); err != nil && record.LeftOut == "" {
			record.LeftOut, record.Problem = Unreadable, err
		}
	}
	return r.yieldEachFollow(record)
}

// copiesOf knows a post by its text with its time or its id, and by its text alone if it has neither.
func (r *reader) copiesOf(d draft, id string) (copies []Fingerprint) {
	body, _ := withAttached(tidy(d.text), tidy(d.attached))
	at, err := r.timeIn(d.zone, d.time)
	if err == nil {
		copies = append(copies, textAndMinute(body, at))
	}
	if id != "" || err != nil {
		copies = append(copies, textAndID(body, id))
	}
	return copies
}

// tidy undoes differences that must not make another post, such as how a system stores accents.
func tidy(s string) string { return norm.NFC.String(strings.TrimSpace(s)) }

func (r *reader) check(d draft) Record {
	if d.native != nil {
		return r.checkNative(d)
	}
	if !utf8.ValidString(d.text) {
		return Record{LeftOut: Unreadable, Problem: errNotUTF8}
	}
	bare := tidy(d.text)
	body, shortened := withAttached(bare, tidy(d.attached))
	if err := text.CheckPost(body); err != nil {
		if utf8.RuneCountInString(body) > text.MaxPostChars {
			return Record{LeftOut: TooLong, Problem: err}
		}
		return Record{LeftOut: NoText}
	}
	at, err := r.timeOf(d, body)
	if err != nil {
		return Record{LeftOut: Unreadable, Problem: err}
	}
	record := Record{Text: body, Time: at.UTC(), Caution: d.caution, Unproven: d.unproven, Unknown: d.unknown}
	record.Service = d.service
	record.Dating, record.Zone = r.datingOf(d, at)
	record.Former, record.Shortened = r.versionsOf(d, record), shortened
	if bare != body && bare != "" { // as earlier releases read it
		record.Former = append(record.Former, Version{bare, record.Time})
	}
	return record
}

func withAttached(body, attached string) (whole string, shortened bool) {
	if strings.Contains(body, attached) {
		return body, false
	}
	if whole = tidy(body + "\n" + attached); body != "" && text.CheckPost(whole) != nil {
		return body, true
	}
	return whole, false
}

func (r *reader) timeOf(d draft, body string) (time.Time, error) {
	if value := strings.TrimSpace(d.time); value != "" {
		return r.timeIn(d.zone, value)
	}
	if r.Undated.IsZero() {
		return time.Time{}, errors.New(`the post has no time: add a "time" field, or choose a day for such posts with --undated YYYY-MM-DD`)
	}
	// Shards split by time, so posts must not pile up on one instant. The offset comes
	// from the text and not from the line, which moves when the file is edited.
	sum := sha256.Sum256([]byte(body))
	offset := time.Duration(binary.BigEndian.Uint64(sum[:]) % uint64(24*time.Hour))
	return r.Undated.Add(offset.Truncate(time.Microsecond)), nil
}
