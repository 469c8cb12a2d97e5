package keyset

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/lab/long"
)

const label = posting.MutesLabel

func keysFrom(first, end int) (keys []posting.Key) {
	for i := first; i < end; i++ {
		keys = append(keys, posting.Key{byte(i), byte(i >> 8)})
	}
	return keys
}

// network is an author's shard. A tombstone beats its post, in whichever order they come.
type network struct {
	posts   map[string]Record
	deleted map[string]bool
	signed  int
}

func newNetwork() *network { return &network{posts: map[string]Record{}, deleted: map[string]bool{}} }

// sign gives a record its ID. Only one with a date of its own gets the same again.
func (n *network) sign(r Record) Record {
	if r.Time.IsZero() {
		n.signed++
		r.Time = time.UnixMicro(int64(1e9 - n.signed)) // clocks may even run backwards
	}
	sum := sha256.Sum256(fmt.Append(nil, r.Time.UnixMicro(), r.Labels, r.Payload))
	r.ID, r.Signed = hex.EncodeToString(sum[:8]), sum[8:]
	return r
}

func (n *network) land(w write) {
	if w.post == nil {
		n.deleted[w.id] = true
		delete(n.posts, w.id)
	} else if !n.deleted[w.id] {
		n.posts[w.id] = *w.post
	}
}

func sorted(records map[string]Record) Set {
	return slices.SortedFunc(maps.Values(records), func(a, b Record) int { return strings.Compare(a.ID, b.ID) })
}

// write is a delete if it has no post.
type write struct {
	id   string
	post *Record
}

// device has a change, the writes that it has planned from its last read, and an outbox.
type device struct {
	*network
	change  *Change
	planned Step
	outbox  []write
}

func (d *device) view() Set {
	records := maps.Clone(d.posts)
	for _, w := range d.outbox {
		r := records[w.id]
		if w.post != nil {
			r = *w.post
			r.Signed = nil
		}
		r.ID, r.Pending, r.Deleting = w.id, w.post != nil, w.post == nil
		records[w.id] = r
	}
	return sorted(records)
}

// advance makes one planned write, or else reads. It reports whether the change has ended.
func (d *device) advance() (ended bool, err error) {
	switch p := &d.planned; {
	case len(p.Deletes) > 0:
		d.outbox = slices.DeleteFunc(d.outbox, func(w write) bool { return w.id == p.Deletes[0] })
		d.outbox, p.Deletes = append(d.outbox, write{id: p.Deletes[0]}), p.Deletes[1:]
	case len(p.Posts) > 0:
		post := d.sign(p.Posts[0])
		d.change.Posted(post)
		d.outbox, p.Posts = append(d.outbox, write{post.ID, &post}), p.Posts[1:]
	default:
		*p, err = d.change.Next(d.view())
		return len(p.Posts)+len(p.Deletes) == 0 && !p.Waits, err
	}
	return false, nil
}

// finish carries a change out with nothing else going on, and returns the number of its posts.
func (d *device) finish(t *testing.T, change *Change) (posts int) {
	t.Helper()
	d.change, d.planned = change, Step{}
	for range 100_000 {
		for _, w := range d.outbox {
			if d.land(w); w.post != nil {
				posts++
			}
		}
		d.outbox = nil
		if ended, err := d.advance(); err != nil {
			t.Fatal(err)
		} else if ended {
			return posts
		}
	}
	t.Fatal("the change does not end")
	return posts
}

func TestWhatChangesCost(t *testing.T) {
	d := &device{network: newNetwork()}
	for _, c := range []struct {
		name                 string
		change               *Change
		posts, records, keys int
	}{
		{"five keys", Update(label, keysFrom(0, 5), nil), 5, 5, 5},
		{"the same again", Update(label, keysFrom(0, 5), nil), 0, 5, 5},
		{"one of them off", Update(label, nil, keysFrom(0, 1)), 0, 4, 4},
		{"a thousand more", Update(label, keysFrom(5, 1005), nil), 62 + 8, 74, 1004},
		{"one out of a pack", Update(label, nil, keysFrom(5, 6)), 16, 88, 1003},
		{"its neighbour", Update(label, nil, keysFrom(6, 7)), 0, 87, 1002},
		{"a withdrawal", Withdraw(label), 1, 1, 0},
		{"another", Withdraw(label), 1, 1, 0},
		{"a key again", Update(label, keysFrom(5, 6), nil), 1, 2, 1},
	} {
		size := c.change.Size(d.view())
		posts, set := d.finish(t, c.change), d.view()
		if posts != c.posts || len(set) != c.records || len(set.Keys()) != c.keys || size != c.keys {
			t.Errorf("%s takes %d posts, and leaves %d keys of %d in %d records", c.name, posts, len(set.Keys()), size, len(set))
		}
	}
}

func TestAChangeAddsNoKeyTwice(t *testing.T) {
	n := newNetwork()
	slow, quick := &device{network: n, change: Update(label, keysFrom(0, 2), nil)}, &device{network: n}
	for len(slow.outbox) == 0 {
		_, _ = slow.advance()
	}
	n.land(slow.outbox[0])
	slow.outbox = nil
	quick.finish(t, Update(label, nil, keysFrom(0, 1)))
	if slow.finish(t, slow.change); !maps.Equal(slow.view().Keys(), map[posting.Key]bool{keysFrom(1, 2)[0]: true}) {
		t.Errorf("the set has %d keys", len(slow.view().Keys()))
	}
}

// crossing has devices change one set, in steps of one read, one write or one arrival. Each key is first added at the
// start or by one change. Its fate is known unless a renewal crosses its removal.
type crossing struct {
	*testing.T
	*network
	rand    *rand.Rand
	devices []*device
	keys    int
	// wanted must be in the set, and unwanted must not. contested are those that some change has set out to remove.
	wanted, unwanted, contested map[posting.Key]bool
	// onEnd has what each device's change promises once it has ended and its outbox is empty.
	onEnd map[*device]func()
	// void are the keys that were asked for before a withdrawal which has ended.
	void int
	// withdrawals counts those that have begun.
	withdrawals int
	// renewals counts those of each key that have begun. If it is nil, none does.
	renewals map[posting.Key]int
	// asleep is how many of the last devices take no step.
	asleep int
}

func newCrossing(t *testing.T, seed uint64) *crossing {
	t.Helper()
	c := &crossing{
		T: t, network: newNetwork(), rand: rand.New(rand.NewPCG(seed, 0)), keys: 2 * PackSize,
		wanted: map[posting.Key]bool{}, unwanted: map[posting.Key]bool{}, contested: map[posting.Key]bool{},
		onEnd: map[*device]func(){},
	}
	c.devices = []*device{{network: c.network}, {network: c.network}, {network: c.network}}
	(&device{network: c.network}).finish(t, Update(label, keysFrom(0, c.keys), nil))
	maps.Copy(c.wanted, sorted(c.posts).Keys())
	return c
}

// beginRenewal takes the keys of one record, and some others.
func (c *crossing) beginRenewal(d *device) {
	set := sorted(c.posts)
	keys := asSet(set[c.rand.IntN(len(set))].Keys())
	for range c.rand.IntN(2) * c.rand.IntN(2*PackSize) {
		keys[keysFrom(0, c.keys)[c.rand.IntN(c.keys)]] = true
	}
	for key := range keys {
		c.renewals[key]++
		delete(c.unwanted, key)
	}
	renewed := slices.DeleteFunc(keysFrom(0, c.keys), func(key posting.Key) bool { return !keys[key] })
	d.change, c.onEnd[d] = renewal(renewed), func() {}
}

// isBeingAdded reports whether some device has yet to send a new record of a key.
func (c *crossing) isBeingAdded(key posting.Key) bool {
	return c.renewals != nil && slices.ContainsFunc(c.devices, func(d *device) bool {
		return d.change != nil && slices.Contains(d.change.add, key) || slices.ContainsFunc(d.outbox, func(w write) bool {
			return w.post != nil && !w.post.IsUnpacked() && slices.Contains(w.post.Keys(), key)
		})
	})
}

func (c *crossing) begin(d *device, mayWithdraw bool) {
	d.planned = Step{}
	asked := c.keys
	if mayWithdraw && c.rand.IntN(6) == 0 {
		c.withdrawals++
		clear(c.wanted)
		read := slices.ContainsFunc(c.devices, func(o *device) bool { return o.change != nil && !o.change.begun })
		d.change, c.onEnd[d] = Withdraw(label), func() {
			if !read { // a change that had yet to read the set comes after the withdrawal
				c.void = max(c.void, asked)
			}
		}
		return
	}
	if c.renewals != nil && c.rand.IntN(2) == 0 {
		c.beginRenewal(d)
		return
	}
	c.keys += []int{0, 1, 3, PackSize + 1}[c.rand.IntN(4)]
	add, members := keysFrom(asked, c.keys), sorted(c.posts).Keys()
	remove := slices.DeleteFunc(keysFrom(0, asked), func(key posting.Key) bool {
		return !members[key] || c.rand.IntN(12) > 0 || c.isBeingAdded(key)
	})
	for _, key := range remove {
		delete(c.wanted, key)
		c.contested[key] = true
	}
	renewals := maps.Clone(c.renewals)
	d.change, c.onEnd[d] = Update(label, add, remove), func() {
		for _, key := range remove {
			if c.renewals[key] == renewals[key] {
				c.unwanted[key] = true
			}
		}
		for _, key := range add {
			if !c.contested[key] && c.withdrawals == 0 {
				c.wanted[key] = true
			}
		}
	}
}

func (c *crossing) step(mayWithdraw bool) {
	d := c.devices[c.rand.IntN(1+c.rand.IntN(len(c.devices)-c.asleep))] // the last is the slowest
	switch roll := c.rand.IntN(200); {
	case roll == 0 || d.change == nil && c.onEnd[d] == nil: // it may be left halfway
		c.begin(d, mayWithdraw)
	case roll < 100 && len(d.outbox) > 0:
		i := c.rand.IntN(len(d.outbox))
		c.land(d.outbox[i])
		d.outbox = slices.Delete(d.outbox, i, i+1)
	case d.change != nil:
		if ended, err := d.advance(); errors.Is(err, ErrWithdrawn) {
			d.change, c.onEnd[d] = nil, nil
		} else if ended {
			d.change = nil
		}
	case len(d.outbox) == 0:
		c.onEnd[d]()
		c.onEnd[d] = nil
	}
}

func (c *crossing) check() {
	set := sorted(c.posts)
	members := set.Keys()
	for key := range c.wanted {
		if !members[key] {
			c.Fatalf("key %x is lost", key[:2])
		}
	}
	for _, r := range set {
		for _, key := range r.Keys() {
			if c.unwanted[key] && r.Epoch() >= set.Epoch() {
				c.Fatalf("key %x is back after its removal", key[:2])
			}
		}
	}
	for _, key := range keysFrom(0, c.void) {
		if members[key] {
			c.Fatalf("key %x is back after a withdrawal", key[:2])
		}
	}
}

func TestCrossingChangesLoseNoKeyAndBringNoneBack(t *testing.T) {
	long.Test(t)
	var wanted, unwanted, void int
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newCrossing(t, seed)
			for range 1000 {
				c.step(seed%2 == 0)
				c.check()
			}
			wanted, unwanted, void = wanted+len(c.wanted), unwanted+len(c.unwanted), void+c.void
		})
	}
	if wanted == 0 || unwanted == 0 || void == 0 {
		t.Errorf("the runs have judged %d wanted, %d removed and %d withdrawn keys", wanted, unwanted, void)
	}
}

func TestCrossingRenewalsLoseNoKeyAndBringNoneBack(t *testing.T) {
	long.Test(t)
	var wanted, unwanted int
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newCrossing(t, seed)
			c.renewals = map[posting.Key]int{}
			for range 3 { // a device may sleep through several changes of the others
				c.rand.Shuffle(len(c.devices), func(i, j int) { c.devices[i], c.devices[j] = c.devices[j], c.devices[i] })
				for i := range 400 {
					c.asleep = min(i/30, 2)
					c.step(false)
					c.check()
				}
			}
			wanted, unwanted = wanted+len(c.wanted), unwanted+len(c.unwanted)
		})
	}
	if wanted == 0 || unwanted == 0 {
		t.Errorf("the runs have judged %d wanted and %d removed keys", wanted, unwanted)
	}
}
