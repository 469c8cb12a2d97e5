package upload

import (
	"math/rand/v2"
	"testing"
	"time"
)

const (
	recordsBytes, refsBytes, refusalBytes = 5300, 240, 68
	word                                  = 7
)

// read has a holder answer or refuse ranked work, as the transport does.
func (p *peer) read(w Work) (served bool) {
	p.Asked(p.now, w)
	if served = p.Answer(p.now, w); !served {
		p.Answer(p.now, Work{Share: Signals, Sender: w.Sender, Bytes: refusalBytes})
	}
	return served
}

// wholeReads returns how many reads a second get records and three more pages, from seven holders.
func wholeReads(perSecond int) int {
	const seconds = 20
	rng, holders, whole := rand.New(rand.NewPCG(1, 2)), make([]*peer, 7), 0
	for i := range holders {
		holders[i] = newPeer()
	}
	for range seconds * perSecond {
		w := Work{Share: Pages, Sender: rng.Uint64(), Topic: word, Rank: 1 - rng.Float64()}
		sender, pages, hasRecords := rng.IntN(len(holders)), 0, false
		for i, p := range holders {
			if w.Bytes = refsBytes; i == sender {
				w.Bytes = recordsBytes
			}
			if p.read(w) {
				pages, hasRecords = pages+1, hasRecords || i == sender
			}
			p.now += time.Second / time.Duration(perSecond)
		}
		if pages >= 4 && hasRecords {
			whole++
		}
	}
	return whole / seconds
}

func TestHoldersServeTheSamePartOfACrowd(t *testing.T) {
	for _, load := range []struct{ asked, whole int }{{40, 39}, {100, 60}, {300, 50}} {
		if whole := wholeReads(load.asked); whole < load.whole {
			t.Errorf("%d of %d reads a second are whole", whole, load.asked)
		}
	}
}

func TestAHostThatIsRefusedAgainAndAgainIsNoCrowd(t *testing.T) {
	for _, host := range []uint64{0, 9} {
		p, rng := newPeer(), rand.New(rand.NewPCG(1, 2))
		p.read(Work{Share: Pages, Sender: 1, Topic: word, Rank: 0.5, Bytes: recordsBytes})
		for range 2000 {
			flood := Work{Share: Pages, Sender: 2, Host: host, Topic: word, Rank: 1}
			if host != 0 {
				flood.Sender = rng.Uint64()
			}
			p.Asked(p.now, flood)
			p.now += time.Millisecond
		}
		p.leave(Pages, p.credit.depth(Pages))
		if !p.read(Work{Share: Pages, Sender: 3, Topic: word, Rank: 1, Bytes: recordsBytes}) {
			t.Errorf("with host %d, the flood kept another reader out", host)
		}
	}
}

func TestAHolderThatHasItsWholeBurstRefusesNobodyForItsRank(t *testing.T) {
	p := newPeer()
	p.read(Work{Share: Pages, Sender: 1, Topic: word, Rank: 0.5, Bytes: recordsBytes})
	for sender := range uint64(1000) {
		p.Asked(p.now, Work{Share: Pages, Sender: 2 + sender, Topic: word, Rank: 1})
	}
	if !p.read(Work{Share: Pages, Sender: 5000, Topic: word, Rank: 1, Bytes: recordsBytes}) {
		t.Error("the last of a crowd was refused")
	}
}
