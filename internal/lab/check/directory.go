package check

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check/match"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

// version is what clients were told of one version of a profile.
type version struct {
	number                     uint64
	username, displayName, bio string
	folded                     string
	sent, saved                time.Duration
	refused                    bool
}

// open versions were never heard to be saved, so their final number is unknown.
func (v *version) open() bool { return v.saved == Never }

func (v *version) String() string {
	return fmt.Sprintf("version %d, named %q (%q), saved at %s", v.number, v.username, v.displayName, moment(v.saved))
}

// directory is every profile that was ever sent.
type directory struct {
	versions map[string][]*version // by key
	names    []naming              // sorted
	// machineOf has the machine that makes all the changes of each profile of the past, and lost the machines whose
	// records are not whole.
	machineOf map[string]int
	lost      []int
}

// naming says that a key has had a name that ends so, from one of its words on.
type naming struct{ tail, key string }

func newDirectory(past *workload.Past, r *history.Record) *directory {
	d := &directory{versions: make(map[string][]*version, past.Profiles), machineOf: map[string]int{}, lost: r.Lost}
	add := func(key string, v *version) {
		v.folded = match.Username(v.username)
		d.versions[key] = append(d.versions[key], v)
		for _, tail := range match.Tails(v.username, v.displayName) {
			d.names = append(d.names, naming{tail, key})
		}
	}
	keys, firsts := make([]string, past.Profiles), make([]version, past.Profiles)
	parallel(past.Profiles, func(author int) {
		p := past.Author(author).Profile
		keys[author] = past.Signer(author).Key().String()
		firsts[author] = version{number: past.Version, username: p.Username, displayName: p.DisplayName, bio: p.Bio, sent: beforeRun, saved: beforeRun}
	})
	for author, key := range keys {
		if add(key, &firsts[author]); len(r.Lost) > 0 {
			d.machineOf[key] = author % max(r.Run.Machines, 1)
		}
	}
	for _, u := range r.Updates {
		v := &version{number: u.Version, username: u.Username, displayName: u.DisplayName, bio: u.Bio, sent: u.Start, saved: Never}
		if u.Own != history.Hostile {
			v.refused = u.State == history.Refused
			if u.State == history.Saved {
				v.saved = u.End
			}
		}
		add(u.Key, v)
	}
	slices.SortFunc(d.names, func(a, b naming) int { return cmp.Or(cmp.Compare(a.tail, b.tail), cmp.Compare(a.key, b.key)) })
	d.names = slices.Compact(d.names)
	return d
}

// mayBeUnheard reports whether a key may have written something that no record has.
func (d *directory) mayBeUnheard(key string) bool {
	machine, known := d.machineOf[key]
	return slices.Contains(d.lost, machine) || !known && len(d.lost) > 0
}

// due gives the newest version that a request starting then must reflect, or nil.
func (d *directory) due(key string, start time.Duration) *version {
	var newest *version
	for _, v := range d.versions[key] {
		if isDue(v.saved, start) && (newest == nil || v.number > newest.number) {
			newest = v
		}
	}
	return newest
}

// mayReplace reports whether, by the time end, due could have given way to a
// version for which other holds.
func (d *directory) mayReplace(key string, due *version, end time.Duration, other func(*version) bool) bool {
	return d.mayBeUnheard(key) || slices.ContainsFunc(d.versions[key], func(v *version) bool {
		return !v.refused && v.sent <= end && (v.open() || v.number >= due.number) && other(v)
	})
}

// named yields, exact ones first, every tail of a name that ever started with prefix.
func (d *directory) named(prefix string) iter.Seq[naming] {
	return func(yield func(naming) bool) {
		i, _ := slices.BinarySearchFunc(d.names, prefix, func(n naming, prefix string) int { return cmp.Compare(n.tail, prefix) })
		for _, n := range d.names[i:] {
			if !strings.HasPrefix(n.tail, prefix) || !yield(n) {
				return
			}
		}
	}
}

func (c *checker) judgeProfile(result *history.Profile) flaw {
	if wrong := checkProfileSignatures(result); wrong != "" {
		return flaw{Forged, wrong}
	}
	// The lab's updates set every field, so only those that have the same version can merge into a mixture.
	versions := slices.DeleteFunc(slices.Clone(c.profiles.versions[result.Key]), func(v *version) bool {
		return !v.open() && v.number != result.Version
	})
	accepted := slices.DeleteFunc(slices.Clone(versions), func(v *version) bool { return v.refused })
	switch {
	case haveFields(accepted, result):
		return flaw{}
	case haveFields(versions, result):
		return flaw{RefusedAppears, "its author was told that it was over the rate"}
	case c.profiles.mayBeUnheard(result.Key):
		return flaw{}
	}
	return flaw{NeverPublished, "no client sent it"}
}

// haveFields reports whether each field of a result is that of one of some versions.
func haveFields(versions []*version, result *history.Profile) bool {
	var username, displayName, bio bool
	for _, v := range versions {
		username = username || v.username == result.Username
		displayName = displayName || v.displayName == result.DisplayName
		bio = bio || v.bio == result.Bio
	}
	return username && displayName && bio
}

// checkProfileSignatures wants the username in the result's own signed bytes, and each other field in those or in a
// merged version's.
func checkProfileSignatures(result *history.Profile) (wrong string) {
	wrong = checkSignature(result.Key, result.Signed, result.Signature, result.Username)
	signed := [][]byte{result.Signed}
	for _, version := range result.Merged {
		wrong = cmp.Or(wrong, checkSignature(result.Key, version.Signed, version.Signature, ""))
		signed = append(signed, version.Signed)
	}
	for _, value := range []string{result.DisplayName, result.Bio, string(result.Payload)} {
		if !slices.ContainsFunc(signed, func(b []byte) bool { return bytes.Contains(b, []byte(value)) }) {
			wrong = cmp.Or(wrong, "a field is in none of its signed versions")
		}
	}
	return wrong
}
