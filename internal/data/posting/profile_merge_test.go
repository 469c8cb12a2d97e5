package posting

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

// someProfiles have few counters and values, so that these often tie. Some are removals, or of formats 1 and 2.
func someProfiles(rng *rand.Rand, count int) (profiles []*Record) {
	for range count {
		var fields Fields
		for i := range fields {
			fields[i] = Field{1 + rng.Uint64N(4), []string{"", "ann", "amy", "al"}[rng.IntN(4)]}
		}
		shown := fields.Shown()
		switch name, bio := shown[UsernameField], shown[BioField].Value; rng.IntN(6) {
		case 0:
			profiles = append(profiles, must(alice.UsernameOnly().Profile(name.Counter, name.Value, "", bio)))
		case 1:
			profiles = append(profiles, must(alice.Profile(name.Counter, name.Value, "", bio)))
		default:
			profiles = append(profiles, must(alice.ProfileOf(shown)))
		}
	}
	return profiles
}

// Replicas start with one version each, and copy from each other at random.
func TestProfilesMergeToOneRecordInAnyOrder(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 1))
		replicas := someProfiles(rng, 2+rng.IntN(5))
		var want Fields
		for _, signed := range replicas {
			want = want.Merge(signed.Fields())
		}
		differs := func(r *Record) bool { return r.Sum != replicas[0].Sum }
		for step := 0; slices.ContainsFunc(replicas, differs); step++ {
			to := rng.IntN(len(replicas))
			a, b := replicas[to], replicas[rng.IntN(len(replicas))]
			replicas[to] = must(Parse(Merge(a, b).Raw))
			expectMergeOf(t, a, b, replicas[to])
			if step > 1000 || t.Failed() {
				t.Fatalf("seed %d, step %d", seed, step)
			}
		}
		got, shown := replicas[0], want.Shown()
		values := [...]string{got.Username, got.DisplayName, got.Text, string(got.Payload)}
		for i, value := range values {
			if got.Fields()[i] != want[i] || value != shown[i].Value {
				t.Fatalf("seed %d: all end with %+v, shown as %q, want %+v", seed, got.Fields(), values, want)
			}
		}
	}
}

func expectMergeOf(t *testing.T, a, b, merged *Record) {
	t.Helper()
	if Merge(b, a).Sum != merged.Sum {
		t.Error("the order matters")
	}
	for _, old := range []*Record{a, b} {
		if old.Sum != merged.Sum && (!merged.Supersedes(old) || old.Supersedes(merged)) || merged.Version < old.Version {
			t.Errorf("%+v is not above %+v", merged.Fields(), old.Fields())
		}
	}
	if first := merged.SignedParts()[0]; first.Username != merged.Username || first.Parts != nil {
		t.Errorf("the first part has the username %q, and the whole %q", first.Username, merged.Username)
	}
	if signed := must(alice.ProfileOf(merged.Fields().Shown())); merged.Parts != nil && !signed.Supersedes(merged) {
		t.Error("the same fields under one signature do not replace it")
	}
}

func crossingEdits(signer Signer) (rename, bio *Record) {
	return must(signer.ProfileOf(Fields{{5, "amy"}, {1, "A."}, {1, "old"}, {1, ""}})),
		must(signer.ProfileOf(Fields{{1, "ann"}, {1, "A."}, {6, "new"}, {1, ""}}))
}

func TestNoByteOfAMergedProfileCanBeChanged(t *testing.T) {
	merged, verifier := Merge(crossingEdits(alice)), verifierAt(noon)
	if _, err := verifier.Open(merged.Raw); err != nil || merged.Username != "amy" || merged.Text != "new" {
		t.Fatalf("it is %+v: %v", merged.Fields(), err)
	}
	for i := range merged.Raw {
		changed := bytes.Clone(merged.Raw)
		changed[i] ^= 1
		for _, raw := range [][]byte{changed, merged.Raw[:i]} {
			if _, err := verifier.Open(raw); err == nil {
				t.Fatalf("it opens with byte %d changed or cut off", i)
			}
		}
	}
}

func TestAMergedProfileHasOnlyItsAuthorsWinningVersions(t *testing.T) {
	rename, bio := crossingEdits(alice)
	_, others := crossingEdits(bob)
	loser, post := must(alice.Profile(1, "al", "", "")), must(alice.Post(noon, "storm"))
	for name, parts := range map[string][]*Record{
		"one part": {rename}, "another's": {rename, others}, "out of order": {bio, rename}, "a post": {rename, post},
		"a loser": {rename, bio, loser}, "twice": {rename, rename}, "nested": {Merge(rename, bio), loser},
	} {
		raw := append(mergedHeader(alice.Key()), byte(len(parts)))
		for _, part := range parts {
			raw = appendField(raw, part.Raw)
		}
		if _, err := Parse(raw); err == nil {
			t.Errorf("%s: it parses", name)
		}
	}
}
