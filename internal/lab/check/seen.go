package check

import (
	"cmp"
	"slices"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// sighting is a client being shown a version of a profile, or saving one.
type sighting struct {
	request
	version uint64
	none    bool // a whole answer said that there is no such profile
	wrote   bool
}

// checkSeen checks that no client sees a profile go back. Requests that overlap
// have no order, so each is held only to those that ended before it began.
func (c *checker) checkSeen() {
	for key, sightings := range c.sightings() {
		ended := slices.SortedFunc(slices.Values(sightings), func(a, b sighting) int { return cmp.Compare(a.End, b.End) })
		slices.SortFunc(sightings, func(a, b sighting) int { return cmp.Compare(a.Start, b.Start) })
		var newest *sighting
		for _, s := range sightings {
			for ; len(ended) > 0 && ended[0].End < s.Start; ended = ended[1:] {
				if !ended[0].none && (newest == nil || ended[0].version > newest.version) {
					newest = &ended[0]
				}
			}
			switch {
			case newest == nil:
			case s.none:
				c.blame(s.request, WentBack, "no profile, after version %d at %s", newest.version, moment(newest.End))
			case s.version < newest.version, s.wrote && s.version == newest.version:
				c.blame(s.request, WentBack, "version %d of %.16q, after version %d from %s %q at %s",
					s.version, key.profile, newest.version, newest.verb, newest.object, moment(newest.End))
			}
		}
	}
	for _, u := range c.Updates {
		r := updateRequest(u)
		switch due := c.profiles.due(u.Key, u.Start); {
		case u.Own == history.Hostile:
		case u.State == history.Saved && due != nil && u.Version <= due.number:
			c.blame(r, WentBack, "it was saved as version %d, after %s", u.Version, due)
		case u.Audit && u.Own == history.Awake && u.State != history.Saved && u.State != history.Refused:
			c.blame(r, StuckWrite, "it was not saved: state %q, error %q", u.State, u.Err)
		}
	}
}

// clientView names what one peer, on one DIR, has seen of one profile.
type clientView struct {
	peer, generation int
	profile          string
}

func (c *checker) sightings() map[clientView][]sighting {
	all := map[clientView][]sighting{}
	add := func(profile string, s sighting) {
		if s.Own != history.Hostile {
			view := clientView{s.Peer, s.Generation, profile}
			all[view] = append(all[view], s)
		}
	}
	for i := range c.Lookups {
		lookup := &c.Lookups[i]
		r := lookupRequest(lookup)
		for _, p := range lookup.Answer.Results {
			// A profile with one version has nothing to go back to, and its
			// absence or a forged number is caught elsewhere.
			if versions := c.profiles.versions[p.Key]; len(versions) != 1 || versions[0].saved != beforeRun {
				add(p.Key, sighting{request: r, version: p.Version})
			}
		}
		if lookup.Query == "" && lookup.Err == "" && !lookup.Answer.Partial && len(lookup.Answer.Results) == 0 {
			add(lookup.Key, sighting{request: r, none: true})
		}
	}
	for _, u := range c.Updates {
		if u.State == history.Saved {
			add(u.Key, sighting{request: updateRequest(u), version: u.Version, wrote: true})
		}
	}
	return all
}

func updateRequest(u history.Update) request {
	return request{Op: u.Op, verb: "profile update", object: u.Username}
}
