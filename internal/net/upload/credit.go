package upload

import "time"

const (
	// pooled is a further burst for whichever share comes first.
	pooled = 350 * ms
	// mostBorrowed is how far a peer's own searches may run ahead of the budget. Half of the budget goes to repay
	// that, so that the rest is never held up by the ceiling.
	mostBorrowed, repaidShare = 5 * time.Second, 0.5
	// urgentlyBorrowed still fits under the ceiling beside a whole budget and the common bursts.
	urgentlyBorrowed = 1200 * ms
)

// credit is what each share may send, in bytes. The budget flows to the shares that are not full, by their
// weights, and then to the pool. So what one leaves goes to the others, and no backlog takes another's burst.
type credit struct {
	bytesPerSecond float64
	at             time.Duration
	pool, borrowed float64
	// spent is how far each share is from full. A message is paid for whole, so it can be more than the share holds.
	spent   [len(terms)]float64
	weights [len(terms)]float64
	// full is the budget that was set.
	full float64
}

func newCredit(bytesPerSecond float64) credit {
	c := credit{bytesPerSecond: bytesPerSecond, full: bytesPerSecond, pool: bytesPerSecond * pooled.Seconds()}
	c.weigh()
	return c
}

// resize changes the budget, and leaves each share as full as it was.
func (c *credit) resize(bytesPerSecond float64) {
	scale := bytesPerSecond / c.bytesPerSecond
	c.bytesPerSecond, c.pool, c.borrowed = bytesPerSecond, scale*c.pool, scale*c.borrowed
	for s := range c.spent {
		c.spent[s] *= scale
	}
	c.weigh()
}

// weigh takes what a thin link lacks from the answers that other peers can give too, and last from the steady shares.
func (c *credit) weigh() {
	part := 1.0
	if usual := min(c.full, DefaultBitsPerSecond/8); c.bytesPerSecond < usual {
		part = c.bytesPerSecond / usual
	}
	for s, t := range terms {
		switch c.weights[s] = t.weight; {
		case t.replaceable:
			c.weights[s] *= part
		case t.steady:
			c.weights[s] /= part
		}
	}
}

// advance lets the budget flow. If readers come first, no debt is repaid until their share is full.
func (c *credit) advance(now time.Duration, readersFirst bool) {
	inflow := max(now-c.at, 0).Seconds() * c.bytesPerSecond
	c.at = max(now, c.at)
	repaying := inflow
	if readersFirst {
		repaying = max(inflow-c.spent[Pages]/c.rate(Pages)*c.bytesPerSecond, 0)
	}
	repaid := min(c.borrowed, repaidShare*repaying)
	c.borrowed, inflow = c.borrowed-repaid, inflow-repaid
	for inflow > 0 {
		hungry, first := 0.0, -1
		for s, spent := range c.spent {
			if spent > 0 {
				if hungry += c.weights[s]; first < 0 || spent/c.weights[s] < c.spent[first]/c.weights[first] {
					first = s
				}
			}
		}
		if first < 0 {
			c.pool = min(c.pool+inflow, c.bytesPerSecond*pooled.Seconds())
			return
		}
		toFill := c.spent[first] / c.weights[first]
		step := min(toFill, inflow/hungry)
		for s := range c.spent {
			c.spent[s] = max(c.spent[s]-step*c.weights[s], 0)
		}
		if step < toFill {
			return
		}
		c.spent[first], inflow = 0, inflow-step*hungry
	}
}

func (c *credit) depth(s Share) float64 {
	if s == Checking { // a check's calls go together or not at all, so the least budget must be able to save up for one
		return max(c.bytesPerSecond, leastRate) * terms[s].burst.Seconds()
	}
	return c.bytesPerSecond * terms[s].burst.Seconds()
}

func (c *credit) overdraft(s Share) float64 {
	return c.bytesPerSecond * terms[s].overdraft.Seconds()
}

// left is negative while a share is in debt.
func (c *credit) left(s Share) float64 { return c.pool + c.reserveFor(s) + c.depth(s) - c.spent[s] }

func (c *credit) reserveFor(s Share) float64 {
	if terms[s].canWait {
		return 0
	}
	return c.depth(reserve) - c.spent[reserve]
}

func (c *credit) spend(s Share, bytes float64) {
	fromPool := min(bytes, c.pool)
	fromReserve := min(bytes-fromPool, c.reserveFor(s))
	c.pool -= fromPool
	c.spent[reserve] += fromReserve
	c.spent[s] += bytes - fromPool - fromReserve
}

// borrow reports whether bytes can be had within some time ahead of the budget, and takes them.
func (c *credit) borrow(bytes float64, most time.Duration) bool {
	if c.borrowed+bytes > c.bytesPerSecond*most.Seconds() {
		return false
	}
	c.borrowed += bytes
	return true
}

func (c *credit) timeToRepay() time.Duration {
	return time.Duration(c.borrowed / (repaidShare * c.bytesPerSecond) * float64(time.Second))
}

// rate is the bytes a second that a share can count on while it is short.
func (c *credit) rate(s Share) float64 {
	hungry := 0.0
	for other, spent := range c.spent {
		if spent > 0 || Share(other) == s {
			hungry += c.weights[other]
		}
	}
	return c.bytesPerSecond * c.weights[s] / hungry
}

// timeUntil is how long a share takes to be out of debt after some more bytes.
func (c *credit) timeUntil(s Share, bytes float64) time.Duration {
	lacks := bytes - c.left(s)
	if lacks < 0 {
		return 0
	}
	return time.Duration((lacks + 1) / c.rate(s) * float64(time.Second))
}
