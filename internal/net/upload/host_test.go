package upload

import (
	"testing"
	"time"
)

// amidACrowd returns the bytes that each kind of work gets in 20 s, while the many senders of one host ask for five times the budget.
func amidACrowd(crowd Work, others map[string]Work) (sent map[string]int) {
	p := newPeer()
	for i := range uint64(2000) {
		crowd.Sender, crowd.Bytes = 100+i%60, 5000
		if p.answer("crowd", crowd); i%50 == 0 {
			for _, name := range []string{"lookup", "page"} {
				if w, ok := others[name]; ok {
					p.answer(name, w)
				}
			}
		}
		p.pass(10 * time.Millisecond)
	}
	return p.sent
}

func TestTheSendersOfOneHostLeaveRoomForAnother(t *testing.T) {
	const host, topic = 1 << 40, 7
	for _, share := range []Share{Pages, Crowds, Relaying} {
		for _, crowds := range []uint64{0, topic} {
			page := Work{Share: share, Sender: 1, Topic: topic, Bytes: 2000}
			if sent := amidACrowd(Work{Share: share, Host: host, Topic: crowds}, map[string]Work{"page": page}); sent["page"] < 36*page.Bytes {
				t.Errorf("share %d, topic %d: another host got %d of 40 pages", share, crowds, sent["page"]/page.Bytes)
			}
		}
	}
}

func TestAHostThatHasAPeerToItselfIsServedAsWell(t *testing.T) {
	const host = 1 << 40
	lookup, page := Work{Share: Pages, Sender: 1, Host: host, Bytes: 300}, Work{Share: Pages, Sender: 2, Topic: 8, Host: host, Bytes: 4500}
	sent := amidACrowd(Work{Share: Pages, Host: host, Topic: 7}, map[string]Work{"lookup": lookup, "page": page})
	if sent["lookup"] < 40*lookup.Bytes || sent["page"] < 36*page.Bytes || sent["crowd"]+sent["page"] < 20*testRate {
		t.Errorf("its lookups, its rare pages and its crowd got %v", sent)
	}
}

func TestAHostDoesNotCountAgainstWritesRepairOrLeases(t *testing.T) {
	for _, w := range []Work{
		{Share: Upkeep}, {Share: Upkeep, ForLease: true}, {Share: Guiding}, {Share: Storing}, {Share: Copying},
		{Share: Vital}, {Share: Needed}, {Share: Signals},
	} {
		other := Work{Share: w.Share, Sender: 1, ForLease: w.ForLease, Bytes: 300}
		apart := amidACrowd(w, map[string]Work{"lookup": other})
		w.Host, other.Host = 1<<40, 1<<40
		if together := amidACrowd(w, map[string]Work{"lookup": other}); together["crowd"] != apart["crowd"] || together["lookup"] != apart["lookup"] {
			t.Errorf("%+v: senders got %v on one host, and %v on several", w, together, apart)
		}
	}
}
