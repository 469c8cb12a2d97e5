// Package opcode numbers the requests that peers send to each other.
package opcode

import "fmt"

// Pair is the one method of package transport.
const Pair uint8 = 112

// The methods of package overlay.
const (
	Ping     uint8 = 1
	Greet    uint8 = 2
	Lookup   uint8 = 3
	Vouch    uint8 = 4
	Digest   uint8 = 5
	Exchange uint8 = 6
	Tell     uint8 = 7
	Reach    uint8 = 8
	DialBack uint8 = 9
	Knock    uint8 = 10
	Turn     uint8 = 11
	Where    uint8 = 12
	Ban      uint8 = 13
	Past     uint8 = 14
	Word     uint8 = 15
	Roster   uint8 = 47
)

// The methods of package wire.
const (
	Read     uint8 = 16
	Relay    uint8 = 17
	Admit    uint8 = 18
	Write    uint8 = 19
	Move     uint8 = 20
	Poll     uint8 = 21
	Compare  uint8 = 22
	Fetch    uint8 = 23
	Pull     uint8 = 24
	Offer    uint8 = 25
	Owes     uint8 = 30
	Cleared  uint8 = 31
	Appeal   uint8 = 32
	Summon   uint8 = 33
	Try      uint8 = 34
	Watch    uint8 = 36
	Tip      uint8 = 37
	Changes  uint8 = 180
	Bring    uint8 = 38
	Attest   uint8 = 44
	Notice   uint8 = 45
	Migrated uint8 = 48
	Alibi    uint8 = 53
	Presence uint8 = 54
	Endorse  uint8 = 60
	Sealed   uint8 = 61
	Intake   uint8 = 181
	Lend     uint8 = 64
	Show     uint8 = 65
	Ahead    uint8 = 70
	Vote     uint8 = 80
	Trends   uint8 = 96
	Counts   uint8 = 190
	Widths   uint8 = 191
	Noticed  uint8 = 192

	Refounded uint8 = 170

	Unsettled uint8 = 222
	Seek      uint8 = 223
	Carry     uint8 = 224
	Version   uint8 = 232
)

// names does not compile if two methods share a code.
var names = [256]string{
	Unsettled: "unsettled",
	Seek:      "seek",
	Carry:     "carry",
	Version:   "version",

	Pair:     "pair",
	Ping:     "ping",
	Greet:    "greet",
	Lookup:   "lookup",
	Vouch:    "vouch",
	Digest:   "digest",
	Exchange: "exchange",
	Tell:     "tell",
	Reach:    "reach",
	DialBack: "dial back",
	Knock:    "knock",
	Turn:     "turn",
	Where:    "where",
	Ban:      "ban",
	Past:     "past",
	Word:     "word",
	Roster:   "roster",
	Read:     "read",
	Relay:    "relay",
	Admit:    "admit",
	Write:    "write",
	Move:     "move",
	Poll:     "poll",
	Compare:  "compare",
	Fetch:    "fetch",
	Pull:     "pull",
	Offer:    "offer",
	Owes:     "owes",
	Cleared:  "cleared",
	Appeal:   "appeal",
	Summon:   "summon",
	Try:      "try",
	Watch:    "watch",
	Tip:      "tip",
	Changes:  "changes",
	Bring:    "bring",
	Attest:   "attest",
	Notice:   "notice",
	Migrated: "migrated",
	Alibi:    "alibi",
	Presence: "presence",
	Endorse:  "endorse",
	Sealed:   "sealed",
	Intake:   "intake",
	Lend:     "lend",
	Show:     "show",
	Ahead:    "ahead",
	Vote:     "vote",
	Counts:   "counts",
	Widths:   "widths",
	Noticed:  "noticed",
	Trends:   "trends",

	Refounded: "refounded",
}

// Name returns a method's name, for reports.
func Name(code uint8) string {
	if names[code] == "" {
		return fmt.Sprint("method ", code)
	}
	return names[code]
}

// Recurs reports whether a method goes to contacts and table entries, so that its two peers will meet again.
func Recurs(code uint8) bool {
	switch code {
	case Ping, Lookup, Vouch, Digest, Exchange, Tell, Ahead:
		return true
	}
	return false
}

// All returns every method's code, in rising order.
func All() (codes []uint8) {
	for code, name := range names {
		if name != "" {
			codes = append(codes, uint8(code))
		}
	}
	return codes
}
