// Package recheck decides when a device looks for a record that it has saved, and on which shards. It does no I/O.
//
// Those who acknowledged the record may have been liars, and their disks may go back. So every shard gets one look
// before the record is due, a few get another after a minute, and all do after an hour and a day.
// A plan that is prolonged goes on ever more seldom.
package recheck

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
)

const (
	// firstLook leaves honest replicas time to copy the record from each other.
	firstLook, secondLook, thirdLook, lastLook = 4 * time.Second, time.Minute, time.Hour, 24 * time.Hour
	// firstPause comes before the next look at a shard that has not confirmed the record. It doubles, up to a day.
	firstPause = 2 * time.Second
	// sampled is the number of shards in the look after a minute.
	sampled = 2
	// lateGrowth is how much older a record is at each late look than at the one before.
	lateGrowth = 4
	// LongestWait exceeds any before a look that is not late. One that seems further off was planned by a wrong clock.
	LongestWait = 2 * lastLook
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

// IsCard reports whether a site is that of the card of a post's author. It outlasts a delete, so it is no witness.
func (p *Plan) IsCard(site int) bool {
	holdsPosts := func(s Site) bool { return s.Shard.Content() == shard.Posts }
	return p.Sites[site].Shard.Content() == shard.People && slices.ContainsFunc(p.Sites, holdsPosts)
}

// Pick returns the sites to look at: all, a sample, or the unconfirmed and one that may bear witness for them.
func (p *Plan) Pick(age time.Duration) (sites []int) {
	// A look that is late, or one of those at unconfirmed sites, stands for the looks that have fallen due.
	last := p.Due - max(p.Pause, 1)
	all := last < thirdLook && age >= thirdLook || last < lastLook && age >= lastLook || p.IsLate()
	for i, site := range p.Sites {
		if all || !site.Confirmed {
			sites = append(sites, i)
		}
	}
	want := max(len(sites)+1, sampled)
	for n := 0; n < len(p.Sites) && len(sites) < want; n++ {
		if !slices.Contains(sites, p.Turn) && !p.IsCard(p.Turn) {
			sites = append(sites, p.Turn)
		}
		p.Turn = (p.Turn + 1) % len(p.Sites)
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

// IsLost reports whether a look has found the record lacking at every site.
func (p *Plan) IsLost(findings map[int]Finding) bool {
	for i := range p.Sites {
		if findings[i] != Lacking && !p.IsCard(i) {
			return false
		}
	}
	return true
}

// Answered reports whether a look has had any answer.
func Answered(findings map[int]Finding) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(findings)), func(f Finding) bool { return f != Unanswered })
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
		p.Pause = min(max(2*p.Pause, firstPause), lastLook)
		p.Due = age + p.Pause
		return p.Pause < lastLook || !Answered(findings) // a device that is offline has not looked
	}
	p.Pause = 0
	for _, p.Due = range []time.Duration{secondLook, thirdLook, lastLook} {
		if p.Due > age {
			return true
		}
	}
	return false
}

// Prolong follows a last look. It adds a late one and reports true, unless some site has been given up.
func (p *Plan) Prolong(age time.Duration) (more bool) {
	for p.Due = lastLook; p.Due <= age && p.Due < math.MaxInt64/lateGrowth; {
		p.Due *= lateGrowth
	}
	return p.IsLate() && p.Due > age
}

// Narrow keeps only some of the sites.
func (p *Plan) Narrow(keeps func(Site) bool) {
	p.Sites, p.Turn = slices.DeleteFunc(p.Sites, func(s Site) bool { return !keeps(s) }), 0
	if !slices.ContainsFunc(p.Sites, func(s Site) bool { return !s.Confirmed }) {
		p.Pause = 0
	}
}

// IsLate reports whether the next look is one that Prolong has added.
func (p *Plan) IsLate() bool { return p.Pause == 0 && p.Due > lastLook }
