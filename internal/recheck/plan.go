// Package recheck decides when a device looks for a record that it has saved, and on which shards. It does no I/O.
//
// Those who acknowledged the record may have been liars, and their disks may go back. So every shard gets one look
// before the record is due, and a few get another after a minute, an hour and a day.
package recheck

import (
	"maps"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/shard"
)

const (
	// firstLook leaves honest replicas time to copy the record from each other.
	firstLook, secondLook, lastLook = 4 * time.Second, time.Minute, 24 * time.Hour
	// firstPause comes before the next look at a shard that has not confirmed the record. It doubles, up to a day.
	firstPause = 2 * time.Second
	// sampled is the number of shards in each later look.
	sampled = 2
)

// Site is a shard on which a record was saved.
type Site struct {
	_     struct{} `cbor:",toarray"`
	Shard shard.Shard
	// Hinted says that only a contact sent the record to this lane.
	Hinted bool
	// Vouchers are the contacts and replicas on whose word it was. A look asks others.
	Vouchers []peerid.Tag
	// Confirmed says that another replica had the record at the last look.
	Confirmed bool
}

// Plan is the state of one record's looks. Its ages count from when the record was saved.
type Plan struct {
	_     struct{} `cbor:",toarray"`
	Sites []Site
	// Due is the age at which the next look is.
	Due time.Duration
	// Pause is the last wait after a look that left some site unconfirmed.
	Pause time.Duration
	// Turn is the site with which the next sample begins.
	Turn int
}

// NewPlan returns the plan for a record that has just been saved on one site or more.
func NewPlan(sites []Site) Plan { return Plan{Sites: sites, Due: firstLook} }

// Pick returns the sites to look at: a sample, or those that are not confirmed and one that may bear witness for them.
func (p *Plan) Pick() (sites []int) {
	for i, site := range p.Sites {
		if !site.Confirmed {
			sites = append(sites, i)
		}
	}
	for want := min(max(len(sites)+1, sampled), len(p.Sites)); len(sites) < want; p.Turn = (p.Turn + 1) % len(p.Sites) {
		if p.Sites[p.Turn].Confirmed {
			sites = append(sites, p.Turn)
		}
	}
	return sites
}

// ToMend returns the sites of a look to which the record may be written again. If another device could have
// deleted it, the tombstone may have been lost as well. But a saved delete reaches every site, so one that has
// the record disproves it.
func ToMend(findings map[int]Finding, deletableElsewhere bool) (sites []int) {
	survives := false
	for _, site := range slices.Sorted(maps.Keys(findings)) {
		if survives = survives || findings[site] == Held; findings[site] == Lacking {
			sites = append(sites, site)
		}
	}
	if deletableElsewhere && !survives {
		return nil
	}
	return sites
}

// Note takes in the findings of a look that ended at some age, by site. It reports whether another look is due.
func (p *Plan) Note(findings map[int]Finding, age time.Duration) (more bool) {
	lost := false
	for site, finding := range findings {
		lost = lost || finding == Lacking && p.Sites[site].Confirmed
	}
	for i := range p.Sites {
		// What has taken the record from one site may have taken it from those outside the sample.
		if finding, looked := findings[i]; looked || lost {
			p.Sites[i].Confirmed = finding == Held
		}
	}
	if slices.ContainsFunc(p.Sites, func(s Site) bool { return !s.Confirmed }) {
		p.Pause = max(2*p.Pause, firstPause)
		p.Due = age + p.Pause
		return p.Pause < lastLook
	}
	p.Pause = 0
	for _, p.Due = range []time.Duration{secondLook, time.Hour, lastLook} {
		if p.Due > age {
			return true
		}
	}
	return false
}
