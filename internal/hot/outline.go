package hot

import (
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// MaxOutlineLanes bounds the lanes that are taken from contacts.
const MaxOutlineLanes = 8

// Outline is a wire.Outline with its lanes. It never changes, and the zero value says nothing.
type Outline struct {
	Since, Vacant uint64
	Lanes         []shard.Handover
	AsOf          time.Time
}

// OutlineOf dates an outline by the request that it answers.
func OutlineOf(o wire.Outline, lanes []shard.Handover, sent time.Time) Outline {
	return Outline{o.Since, o.Vacant, lanes, sent.Add(-time.Duration(o.AgeMS) * time.Millisecond)}
}

// Encode returns nil once the outline is too old for a reader to rely on.
func (o Outline) Encode() *wire.Outline {
	if age := Age(o.AsOf); age < MaxAge {
		return &wire.Outline{Since: o.Since, Vacant: o.Vacant, AgeMS: uint32(age.Milliseconds())}
	}
	return nil
}

// Agreed returns the most that some group supports, in each respect. It reports false if there are fewer than needs.
// A hand-over that is neither held nor lacked by a group is not ruled out. An outline proves nothing, so where four
// are needed and more have answered it takes five, and four liars cannot overrule an honest one.
func Agreed(home shard.Shard, all []Outline, needs int) (o Outline, ok bool) {
	all = slices.DeleteFunc(slices.Clone(all), func(o Outline) bool { return Age(o.AsOf) >= MaxAge })
	if len(all) < needs {
		return o, false
	}
	if needs == ring.Confirming {
		needs = min(len(all), ring.Replicas)
	}
	var sinces, vacants []uint64
	var shown []shard.Handover
	o.AsOf = time.Now()
	for _, one := range all {
		sinces, vacants = append(sinces, one.Since), append(vacants, one.Vacant)
		if one.AsOf.Before(o.AsOf) {
			o.AsOf = one.AsOf
		}
		for _, h := range one.Lanes[:min(len(one.Lanes), 4*MaxOutlineLanes)] {
			if home.Allows(h) && !slices.Contains(shown, h) {
				shown = append(shown, h)
			}
		}
		if len(one.Lanes) > 4*MaxOutlineLanes {
			vacants[len(vacants)-1] = math.MaxUint64
		}
	}
	slices.Sort(sinces)
	slices.Sort(vacants)
	o.Since, o.Vacant = sinces[len(all)-needs], vacants[needs-1]
	for _, h := range shown {
		holders := quorum.Count(all, func(one Outline) bool { return slices.Contains(one.Lanes, h) })
		if holders >= needs && h.Width > 0 && len(o.Lanes) < MaxOutlineLanes {
			o.Lanes = append(o.Lanes, h)
		} else if lackers := quorum.Count(all, func(one Outline) bool {
			return one.Vacant <= o.Vacant && !slices.Contains(one.Lanes, h)
		}); lackers < needs {
			o.Vacant = max(o.Vacant, min(h.Range.Last(), math.MaxUint64-1)+1)
		}
	}
	return o, true
}
