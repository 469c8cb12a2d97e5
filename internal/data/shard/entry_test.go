package shard

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
)

var (
	noon       = time.Date(2026, 1, 2, 12, 0, 0, 0, time.UTC)
	alice, bob = signerOf(1), signerOf(2)
	storm      = Word("storm").Shard
)

func signerOf(seed byte) posting.Signer {
	return posting.Signer{Network: [16]byte([]byte("murmur test net.")), Secret: ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// samples returns an entry of each form.
func samples() []Entry {
	post := must(alice.AsBeforeFormatFour().Post(noon, "A #storm over Zürich"))
	order, claim := post.ID.Order(), must(alice.Claim(posting.Slot{Period: 29455920, Number: 3}, post.Sum))
	past, lanes := Handover{Range: RangeAt(order, 24)}, Handover{Range: RangeAt(order, LaneDepth), LaneBits: 4}
	return []Entry{
		{Shard: storm, Record: post},
		{Shard: storm.Child(past, order), Record: post},
		{Shard: storm.Child(lanes, order), Record: must(alice.Tombstone(post.ID))},
		{Shard: Prefix("al").Shard, Record: must(alice.UsernameOnly().Profile(7, "Alice", "Alice A.", "Watches clouds."))},
		{Shard: Author(alice.Key(), Claims), Record: claim},
		{Shard: storm, Handover: lanes},
		{Shard: storm.Child(past, order), Handover: Handover{Range: RangeAt(order, 30)}},
		{Shard: home(Claims, "author", claim.Author[:]), Record: claim}, // as the first release kept it
	}
}

// Stores hold these bytes at these positions, and all peers must compute the same.
func TestPositionsAndEntriesStayAsTheyAre(t *testing.T) {
	var got strings.Builder
	terms := slices.Concat(TermsOf(samples()[0].Record), TermsOf(must(alice.UsernameOnly().Profile(1, "Alexandrina", "", ""))))
	for _, term := range terms {
		fmt.Fprintf(&got, "home  %016x %s\n", term.Shard.Position(), term.Name)
	}
	for _, e := range samples() {
		key, value := e.Encode()
		fmt.Fprintf(&got, "\nkey   %x\nvalue %x\ntag   %016x\n", key, value, Tag(key, value.Sum()))
	}
	if got.String() != string(must(os.ReadFile("testdata/entries.txt"))) {
		t.Errorf("the entries differ from testdata/entries.txt:\n%s", &got)
	}
}

func TestEntriesOfEarlierFormatsReadAlike(t *testing.T) {
	old := func(format, i int) Value {
		file := must(os.ReadFile(fmt.Sprintf("testdata/entries-format-%d.txt", format)))
		return must(hex.DecodeString(string(regexp.MustCompile(`value (\w+)`).FindAllSubmatch(file, -1)[i][1])))
	}
	for i, e := range samples() {
		key, value := e.Encode()
		for _, stored := range []Value{value, old(1, i), old(2, i)} {
			if _, again := new(must(Decode(key[:], stored))).Encode(); !bytes.Equal(again, value) || stored.SumUnder(key[:]) != value.Sum() {
				t.Errorf("entry %d reads otherwise from %x", i, stored)
			}
		}
	}
}

func TestEntriesDecodeOnlyUnderTheirOwnKey(t *testing.T) {
	for i, e := range samples() {
		key, value := e.Encode()
		decoded, err := Decode(key[:], value)
		if err != nil || decoded.Check() != nil || decoded.Shard != e.Shard || decoded.Handover != e.Handover {
			t.Fatalf("entry %d decodes as %+v, %v", i, decoded, err)
		}
		if _, again := decoded.Encode(); !bytes.Equal(again, value) {
			t.Errorf("entry %d changes on its way through a neighbour", i)
		}
		key[len(key)-1]++
		if _, err := Decode(key[:], value); err == nil {
			t.Errorf("entry %d decodes under another key", i)
		}
	}
}

func TestMisplacedEntriesAreRefused(t *testing.T) {
	all := samples()
	post, lane, tombstone, profile, claim := all[0].Record, all[2].Shard, all[2].Record, all[3].Record, all[4].Record
	otherLane := lane
	otherLane.Lane ^= 1
	people := Username("alice").Shard
	for name, e := range map[string]Entry{
		"a post without the word":     {Shard: Word("calm").Shard, Record: post},
		"a post of another author":    {Shard: Author(bob.Key(), Posts), Record: post},
		"a post outside the range":    {Shard: storm.Child(Handover{Range: RangeAt(0, 24)}, 0), Record: post},
		"a post in another lane":      {Shard: otherLane, Record: post},
		"a range that is not aligned": {Shard: Shard{Home: storm.Home, Range: Range{Start: post.ID.Order(), Depth: 24}}, Record: post},
		"a tombstone among people":    {Shard: people, Record: tombstone},
		"a profile among posts":       {Shard: storm, Record: profile},
		"a claim of another author":   {Shard: Author(bob.Key(), Claims), Record: claim},
		"a hand-over of everything":   {Shard: storm},
		"a hand-over of claims":       {Shard: all[4].Shard, Handover: Handover{Range: RangeAt(0, 40)}},
		"lanes of people":             {Shard: people, Handover: all[5].Handover},
		"lanes of a child":            {Shard: all[1].Shard, Handover: all[5].Handover},
		"too many lanes":              {Shard: storm, Handover: Handover{Range: lane.Range, LaneBits: MaxLaneBits + 1}},
	} {
		if e.Check() == nil {
			t.Errorf("accepted %s", name)
		}
	}
}

func TestEveryMatchIsInTheShardsOfItsQueryAndPassesTheDigest(t *testing.T) {
	words := strings.Fields("storm #storm STORM rain Zürich zürich 東京 東京タワー 台風 don't e-mail 42 #42 🌧 a the " + strings.Repeat("long", 40))
	rng := rand.New(rand.NewPCG(1, 1))
	phrase := func(n int) string {
		picked := make([]string, 1+rng.IntN(n))
		for i := range picked {
			picked[i] = words[rng.IntN(len(words))]
		}
		return strings.Join(picked, " ")
	}
	var matchers []*Matcher
	for range 200 {
		forms := []string{phrase(3), `"` + phrase(2) + `"`, phrase(1) + " -" + phrase(1), phrase(1) + " from:" + alice.Key().String()}
		if m, err := (Filter{Mode: Query, Text: forms[rng.IntN(len(forms))]}).Compile(); err == nil {
			matchers = append(matchers, m)
		}
	}
	matches := 0
	for range 100 {
		post, err := []posting.Signer{alice, bob}[rng.IntN(2)].Post(noon, phrase(8))
		if err != nil {
			continue // too many long words
		}
		e := Entry{Shard: Author(post.Author, Posts), Record: post}
		_, value := e.Encode()
		for _, m := range matchers {
			if m.MatchStored(value) != m.Match(post) {
				t.Fatalf("%q on %q: the stored form gives another answer", m.Text, post.Text)
			}
			if !m.Match(post) {
				continue
			}
			matches++
			for _, term := range m.Terms() {
				if !slices.Contains(e.PostTerms(), term) {
					t.Fatalf("%q matches %q, which is not under %q", m.Text, post.Text, term.Name)
				}
			}
		}
	}
	if matches < 500 {
		t.Errorf("only %d matches were tried", matches)
	}
}

func FuzzDecode(f *testing.F) {
	for _, e := range samples() {
		key, value := e.Encode()
		f.Add(key[:], []byte(value))
		f.Add(key[:], append([]byte(value), 'x'))
	}
	f.Fuzz(func(t *testing.T, key, value []byte) {
		e, err := Decode(key, value)
		if err != nil {
			return
		}
		// A replica takes the sum of what it is sent before it checks the entry.
		sum := Value(value).Sum()
		if e.Check() != nil {
			return
		}
		storedKey, stored := e.Encode()
		if again, err := Decode(storedKey[:], stored); err != nil || again.Shard != e.Shard || storedKey != Key(key) || stored.Sum() != sum {
			t.Fatalf("%+v is stored as %+v, %v", e, again, err)
		}
	})
}

func FuzzFilter(f *testing.F) {
	f.Add(uint8(Query), `#storm -calm "over zürich" since:2026-01-01 from:`+alice.Key().String())
	f.Add(uint8(Named), "alice")
	f.Add(uint8(Extending), "al")
	entries := samples()[:5]
	f.Fuzz(func(t *testing.T, mode uint8, text string) {
		m, err := Filter{Mode: Mode(mode), Text: text}.Compile()
		if err != nil {
			return
		}
		// The reader sends its matcher's filter, and repeats the replica's test.
		remote, err := m.Compile()
		if err != nil {
			t.Fatalf("a replica would refuse %q: %v", m.Text, err)
		}
		for _, e := range entries {
			if _, value := e.Encode(); remote.MatchStored(value) != m.Match(e.Record) {
				t.Fatalf("reader and replica disagree on a record of kind %#x", e.Record.Kind)
			}
		}
	})
}

// MatchStored is Match for a record in the store.
func (m *Matcher) MatchStored(v Value) bool {
	matches, _ := m.WeighStored(v)
	return matches
}
