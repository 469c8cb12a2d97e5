package jury

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// A transcript has a letter for each hearing.
var hearings = map[rune]Hearing{
	'a': {Answered: true, Present: true, Took: HearingTime},
	'l': {Answered: true, Took: HearingTime},                              // it answered, and a ping was lost
	'i': {Present: true, Took: HearingTime},                               // it ignored the summons
	'-': {Took: HearingTime},                                              // it was away
	'e': {Answered: true, Evaded: true, Present: true, Took: HearingTime}, // it made an excuse in spite of a precedent
	'z': {Present: true, Took: 3 * HearingTime},                           // the juror was paused
}

func TestTrials(t *testing.T) {
	for transcript, want := range map[string]Verdict{
		"": Open, "a": Open, "ii": Open, "aii": Open,
		"iii": Guilty, "aiii": Guilty, "iiai": Guilty, "iiiaa": Guilty,
		"aa": Acquitted, "ll": Acquitted, "iiaa": Acquitted, "aaiii": Acquitted,
		"-": Acquitted, "ii-": Acquitted, "-iii": Acquitted, "iiz": Acquitted,
		"eeeeeeee": Open, "eeeeeeeee": Guilty, "eeeeeeeeaa": Acquitted, "eeeeeeiie": Guilty, "iieeeeee": Open, "eeeeeeeaee": Guilty, "eeeeeeee-": Acquitted,
	} {
		var trial Trial
		for _, letter := range transcript {
			trial.Hear(hearings[letter])
		}
		if trial.Verdict != want {
			t.Errorf("after %q the verdict is %d, not %d", transcript, trial.Verdict, want)
		}
	}
}

func TestABanLastsWhileEnoughNearJurorsSaySo(t *testing.T) {
	// A vote is a juror's letter and a digit for its time. Capitals are too far away.
	for _, c := range []struct {
		name, votes string
		others      int
		ends        int64
	}{
		{"most of a jury", "a1b1c1d1e1f1g1h1i1", 1000, 1},
		{"half of one", "a1b1c1d1e1f1g1h1", 1000, 0},
		{"one juror twice", "a1b1c1d1e1f1g1h1a2", 1000, 0},
		{"a stranger", "a1b1c1d1e1f1g1h1I1", 1000, 0},
		{"a minority for longer", "a9b9c9d9e9f9g9h9i2j1", 1000, 2},
		{"a minority for shorter", "a0b0c3d3e3f3g3h3i3j3k3", 1000, 3},
		{"most of a small network", "a1b1c1d1e1f1", 11, 1},
		{"four fellows against the fifth", "a1b1c1d1", 4, 0},
	} {
		var ban Ban
		for i := 0; i < len(c.votes); i += 2 {
			ban.Votes = append(ban.Votes, Vote{Juror: peerid.ID{c.votes[i]}, Until: int64(c.votes[i+1] - '0')})
		}
		if ends := ban.Ends(func(id peerid.ID) bool { return id[0] >= 'a' }, c.others); ends != c.ends {
			t.Errorf("%s: the ban ends at %d, not %d", c.name, ends, c.ends)
		}
	}
}

func TestAVoteIsForOneNetworkPlaceAndTime(t *testing.T) {
	v := Sign([16]byte{1}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), 7, 100)
	later := v
	later.Until++
	for i, message := range [][]byte{v.Signed([16]byte{1}, 7), v.Signed([16]byte{2}, 7), v.Signed([16]byte{1}, 8), later.Signed([16]byte{1}, 7)} {
		if ed25519.Verify(v.Juror[:], message, v.Signature[:]) != (i == 0) {
			t.Errorf("the signature is wrong about message %d", i)
		}
	}
}

func TestTermsDoubleAndAreForgiven(t *testing.T) {
	var s Sentence
	now := time.Unix(1_000_000, 0)
	for _, minutes := range []int64{10, 20, 40, 80, 160, 320, 640, 1280, 1440, 1440} {
		ends := s.Next(now)
		s, _ = s.With(ends-1, now)
		// Another trial of the same offence may end a moment later.
		var news bool
		if s, news = s.With(ends, now); !news || !s.Holds(now) || ends-now.Unix() != 60*minutes {
			t.Fatalf("a term of %d s (news: %t) is not one of %d minutes", ends-now.Unix(), news, minutes)
		}
		if _, news = s.With(ends, now); news {
			t.Fatal("a ban is news twice")
		}
		if now = time.Unix(ends, 0); s.Holds(now) || s.Forgiven(now) {
			t.Fatal("a term has ended, and still holds or is forgiven")
		}
	}
	if _, news := (Sentence{}).With(now.Unix(), now); news || !s.Forgiven(now.Add(LongestTerm)) {
		t.Error("an old ban counts")
	}
}

func TestAGrievanceRipensAndLapses(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(1e6+second, 0) }
	var g Grievance
	for _, round := range []struct {
		failed int64
		ripe   bool
	}{{0, false}, {3, false}, {6, true}, {30, true}, {70, false}, {90, true}} {
		if g = g.With(at(round.failed)); g.Ripe(at(round.failed)) != round.ripe {
			t.Errorf("at %d s the grievance is ripe: %t", round.failed, !round.ripe)
		}
	}
	if g.Ripe(at(130)) {
		t.Error("a grievance never lapses")
	}
}
