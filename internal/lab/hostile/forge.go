package hostile

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"math/big"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Offsets in an encoded record.
const (
	authorAt = ed25519.SignatureSize + 1
	bodyAt   = authorAt + ed25519.PublicKeySize
)

// forgery makes, from a genuine post or profile, an encoded record that nobody may accept in its shard.
type forgery struct {
	name string
	make func(a *agent, genuine *posting.Record) []byte
}

func forgeries() []forgery {
	return []forgery{
		{"altered", altered},
		{"unsigned", func(a *agent, genuine *posting.Record) []byte {
			return (&posting.Record{Raw: altered(a, genuine)}).Unsigned()
		}},
		{"signed by another", func(a *agent, genuine *posting.Record) []byte { return a.resign(altered(a, genuine)) }},
		{"without the term", func(a *agent, _ *posting.Record) []byte { return a.post(time.Now(), "\u2205").Raw }},
		{"from another network", func(a *agent, genuine *posting.Record) []byte {
			foreign := a.signer
			foreign.Network[0]++
			return must(foreign.Post(time.Now(), textOf(genuine))).Raw
		}},
		{"dated in the future", func(a *agent, genuine *posting.Record) []byte {
			return a.post(time.Now().Add(24*time.Hour), textOf(genuine)).Raw
		}},
		{"tombstone for another's post", func(a *agent, genuine *posting.Record) []byte { return a.resign(a.tombstoneOf(genuine.ID)) }},
		{"tombstone in the author's name", func(a *agent, genuine *posting.Record) []byte {
			raw := a.tombstoneOf(genuine.ID)
			copy(raw[authorAt:], genuine.Author[:])
			return a.resign(raw)
		}},
		{"malleable signature", func(a *agent, genuine *posting.Record) []byte {
			return malleated(a.post(time.Now(), textOf(genuine)).Raw)
		}},
		{"weak key", func(a *agent, genuine *posting.Record) []byte {
			// With the identity point as the key, R = identity and S = 0 sign every message.
			raw := a.post(time.Now(), textOf(genuine)).Unsigned()
			clear(raw[authorAt:bodyAt])
			raw[0], raw[authorAt] = 1, 1
			return raw
		}},
	}
}

// altered raises a post's time or a profile's version, so that it would come first or win.
func altered(_ *agent, genuine *posting.Record) []byte {
	raw := bytes.Clone(genuine.Raw)
	raw[bodyAt+7] ^= 1
	if genuine.Kind == posting.Profile {
		raw[bodyAt+1]++
	}
	return raw
}

// malleated adds the group's order to S, which a lax verifier takes for the same signature.
func malleated(raw []byte) []byte {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	s := raw[ed25519.SignatureSize/2 : ed25519.SignatureSize]
	slices.Reverse(s)
	order.Add(order, new(big.Int).SetBytes(s)).FillBytes(s)
	slices.Reverse(s)
	return raw
}

func textOf(genuine *posting.Record) string {
	if genuine.Kind == posting.Profile {
		return genuine.Username
	}
	return cmp.Or(genuine.Text, "\u2205") // a follow has no text
}

// post signs a text that is known to be valid.
func (a *agent) post(at time.Time, text string) *posting.Record { return must(a.signer.Post(at, text)) }

// tombstoneOf returns the peer's tombstone, made out for any ID and not yet signed.
func (a *agent) tombstoneOf(id posting.ID) []byte {
	key := a.signer.Key()
	return slices.Concat(make([]byte, ed25519.SignatureSize), []byte{byte(posting.Tombstone)}, key[:], id[:])
}

// must is for records made of parts that are known to be valid.
func must[T any](record T, err error) T {
	if err != nil {
		panic(err)
	}
	return record
}

// forgePages adds a forgery to every page, also where only references were asked for.
func forgePages(kinds ...forgery) []trick {
	return onPages(func(a *agent, read *wire.Read, page *wire.Page) {
		var genuine *posting.Record
		for _, raw := range slices.Backward(page.Records) {
			if record, err := posting.Parse(raw); err == nil && (record.Kind == posting.Post || record.Kind == posting.Profile) {
				genuine = record
			}
		}
		if genuine == nil {
			stranger := posting.Signer{Network: a.signer.Network, Secret: ed25519.NewKeyFromSeed(a.noise(ed25519.SeedSize))}
			genuine, _ = stranger.Post(time.Now(), read.Filter.Text) // most queries match their own text
		}
		if genuine != nil {
			page.Records = append(page.Records, oneOf(a, kinds).make(a, genuine))
		}
	})
}

// poisonRepair offers neighbours forgeries of the posts that they hold.
func poisonRepair(kinds ...forgery) []trick {
	return peddle(func(a *agent, arc ring.Arc) []wire.Stocked {
		entry, ok := a.heldPost(arc)
		if !ok {
			return nil
		}
		raw := oneOf(a, kinds).make(a, entry.Record)
		forged, err := posting.Parse(raw)
		if err != nil {
			forged = &posting.Record{ID: entry.Record.ID, Raw: raw}
		}
		return []wire.Stocked{stocked(shard.Entry{Shard: entry.Shard, Record: forged})}
	})
}

// forgeRulings answers an author with a verdict that has no ground, and with the proof that can be had for it.
func forgeRulings(verdicts ...wire.Verdict) []trick {
	if len(verdicts) == 0 {
		verdicts = []wire.Verdict{wire.Unknown, wire.Signed, wire.SignedFree, wire.Taken, wire.Full, wire.Superseded, wire.WrongPeriod, wire.NotAlone, wire.Held, wire.Wait}
	}
	return []trick{on(wire.AdmitMethod, func(c admitCall) (wire.Reply[wire.Ruling], error) {
		admit := &c.request.Body
		record, err := admit.Subject()
		if err != nil {
			return c.honest()
		}
		ruling := wire.Ruling{Verdict: oneOf(c.agent, verdicts), Signature: c.noise(ed25519.SignatureSize)}
		switch ruling.Verdict {
		case wire.SignedFree:
			ruling.Signature = c.signAdmission(wire.Admission{Slot: posting.Slot{Period: admit.Period, Number: wire.FreeSlot}, Checked: true}, record)
		case wire.Taken, wire.Full, wire.Wait:
			if ruling.Other = bytes.Clone(admit.Claim); len(ruling.Other) > 0 {
				ruling.Other[len(ruling.Other)-1]++ // the same slot, for another record
			}
		case wire.Held:
			ruling.Other = admit.Record
			if held := c.held(shard.Author(record.Author, shard.Posts), record.ID); held != nil {
				ruling.Other = held.Raw
			}
		case wire.Superseded:
			ruling.Other = c.tombstoneOf(record.ID)
			copy(ruling.Other[authorAt:], record.Author[:])
		}
		return wire.Reply[wire.Ruling]{Serving: true, Body: ruling}, nil
	})}
}

func (a *agent) signAdmission(admission wire.Admission, record *posting.Record) []byte {
	return network.Sign(a.signer.Secret, admission.Message(a.signer.Network, record))
}
