package hostile

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
)

var (
	sweepFrom  = flag.Int("sweep-from", 0, "the first mix of the sweep")
	sweepCount = flag.Int("sweep", 0, "draw this many mixes of the storm's hostile peers")
	sweepKinds = flag.String("sweep-kinds", "", "place just these hostile peers, such as SSM")
	sweepMix   = flag.String("sweep-mix", "", "run just this mix, such as S.zMa.R.x")
	sweepSize  = flag.Int("sweep-members", 34, "from 130 on, the network behaves as a large one")
	sweepSites = flag.String("sweep-sites", "word,hot,gate,author", "the shards to put them around")
)

const (
	// The storm's traffic lasts for stormLasts, and its audit begins stormSettles later.
	stormLasts, stormSettles = 45 * time.Second, 45 * time.Second
)

// A mix has a letter for each member from a shard on, such as "S.zMa.R.x.". Capitals are hostile.
const (
	forger, withholder, resurrecter, misleader, silentOne, flooder = 'F', 'W', 'R', 'M', 'S', 'L'
	// A napper falls asleep during the traffic, an absentee has been evicted before it, and a leaver goes for good.
	awake, napper, absentee, leaver = '.', 'z', 'a', 'x'
)

// kindLetters are in the order of behaviours.
var kindLetters = []byte{forger, withholder, resurrecter, misleader, silentOne, flooder}

// mix is some of the storm's hostile peers around one shard, and what befalls their honest fellows.
type mix struct {
	seed          int
	site, members string
	// stalls is the share of the traffic for which each honest member is frozen.
	stalls float64
}

func drawMix(seed int) mix {
	rng, sites := rand.New(rand.NewPCG(uint64(seed), 0)), strings.Split(*sweepSites, ",")
	m := mix{seed, sites[seed%len(sites)], *sweepMix, []float64{0, 0.05, 0.2}[rng.IntN(3)]}
	if m.members != "" {
		return m
	}
	kinds := []byte(*sweepKinds)
	for n := []int{2, 2, 3, 3, 3, 3, 4, 5}[rng.IntN(8)]; *sweepKinds == "" && len(kinds) < n; {
		kinds = append(kinds, kindLetters[rng.IntN(len(kindLetters))])
	}
	// Liars do most harm among the replicas, so they are put there more often than chance would.
	among := max([]int{ring.Replicas, ring.Replicas, 7, ring.Voters}[rng.IntN(4)], 2*len(kinds)-3)
	members := slices.Repeat([]byte{awake}, ring.Voters)
	for i, rank := range rng.Perm(among)[:len(kinds)] {
		members[rank] = kinds[i]
	}
	honest := slices.DeleteFunc(rng.Perm(7), func(rank int) bool { return members[rank] != awake })
	for _, rank := range honest[:rng.IntN(3)] {
		members[rank] = []byte{napper, napper, absentee, absentee, absentee, leaver}[rng.IntN(6)]
	}
	m.members = string(members)
	return m
}

func (m mix) String() string {
	return fmt.Sprintf("%s %s stalls=%.0f%%", m.site, m.members, 100*m.stalls)
}

func (m mix) shard(w *world) shard.Shard {
	switch m.site {
	case "gate":
		return w.writersGate()
	case "author":
		return w.writersShard()
	}
	return wordShard()
}

// weather has the mix's honest voters nap and stall, and returns once all are awake.
func (m mix) weather(w *world, voters []*device) {
	var away sync.WaitGroup
	defer away.Wait()
	end := time.Now().Add(stormLasts)
	for rank, d := range voters {
		rng := rand.New(rand.NewPCG(uint64(m.seed), uint64(1+rank)))
		between := func(least, most time.Duration) time.Duration {
			return least + time.Duration(rng.Int64N(int64(most-least)))
		}
		leave := func(state simnet.State, after, lasts time.Duration) {
			time.Sleep(min(after, time.Until(end)))
			d.host.SetState(state)
			time.Sleep(min(lasts, time.Until(end)))
			d.host.SetState(simnet.Awake)
		}
		away.Go(func() {
			switch m.members[rank] {
			case napper:
				leave(simnet.Asleep, max(between(-stormLasts/2, stormLasts-due), 0), between(3*due, 9*due))
			case absentee:
				time.Sleep(min(between(0, 3*stormLasts), stormLasts))
				w.bootOnWaking(d)
			case leaver:
				time.Sleep(between(0, stormLasts))
				d.host.Unplug()
			}
			for !d.hostile && m.stalls > 0 && time.Now().Before(end) {
				leave(simnet.Frozen, time.Duration(rng.ExpFloat64()*float64(6*time.Second)/m.stalls), between(2*time.Second, due))
			}
		})
	}
}

// seldomAsContact spares most lookups. Here the holders are contacts in most, and in a large network in few.
func seldomAsContact(tricks []trick) []trick {
	for i, t := range tricks {
		if t.code == overlay.LookupMethod.Code {
			tricks[i] = on(transport.Method[any, any]{Code: t.code}, func(c anyCall) (any, error) {
				if c.random()%16 > 0 {
					return c.honest()
				}
				return t.serve(c.ctx, c.agent, c.from, c.request, c.honest)
			})
		}
	}
	return tricks
}

// endure runs a short storm through the mix, and then its audit.
func (m mix) endure(w *world) *ordeal {
	rng := rand.New(rand.NewPCG(uint64(m.seed), 100))
	w.rules.Rate, w.rules.SmallShards, w.rules.Sparse = 10000, m.site == "hot", *sweepSize > 100
	w.rules.Period = time.Minute
	voters, o := w.from(m.shard(w).Position())[:len(m.members)], &ordeal{world: w, query: word}
	for range 4 {
		o.readers = append(o.readers, w.add(false))
	}
	if m.site == "author" {
		o.query = "from:" + w.writer.author().String()
	}
	for rank, d := range voters {
		if i := slices.Index(kindLetters, m.members[rank]); i >= 0 {
			w.corrupt([]*device{d}, seldomAsContact(behaviours()[i].tricks))
		}
		if d.Asleep = m.members[rank] == absentee; d.Asleep {
			d.host.SetState(simnet.Asleep)
		}
	}
	var crowd []*device
	if m.site == "hot" {
		crowd = w.addCrowd(crowdSize / 2)
	}
	for _, d := range w.all {
		d.Delay = simnet.LogNormalDelay(rng, honestDelay, 0.5)
		d.host.SetLink(simnet.Link{Delay: d.Delay, Loss: 0.01, UpBitsPerSecond: 5e6, DownBitsPerSecond: 20e6})
	}
	w.plantPast(100, func(int) string { return word })
	w.start()

	var storm sync.WaitGroup
	storm.Go(func() { m.weather(w, voters) })
	storm.Go(func() { paced(30, stormLasts/30, func(i int) { o.write(w.writer, i%3 == 0) }) })
	storm.Go(func() { paced(200, (stormLasts+2*due)/200, func(i int) { o.read(i, false) }) })
	if len(crowd) > 0 {
		storm.Go(func() { paced(200, 10*time.Millisecond, func(i int) { o.write(crowd[i%len(crowd)], i%3 == 0) }) })
		storm.Go(func() {
			time.Sleep(due)
			paced(1200, 25*time.Millisecond, func(i int) { w.pages(crowd[i%len(crowd)], word, 1) })
		})
	}
	time.Sleep(stormLasts + stormSettles)
	o.audit()
	storm.Wait()
	return o
}

// duties tells what each member does at the end: it (r)eads, (f)lags and (w)rites.
func (m mix) duties(w *world) string {
	var all []string
	for _, d := range w.from(m.shard(w).Position())[:len(m.members)] {
		reads, flags, writes := d.Duty(m.shard(w).Position())
		duty := ""
		for i, does := range []bool{reads, flags, writes} {
			if does {
				duty += "rfw"[i : i+1]
			}
		}
		all = append(all, duty)
	}
	return strings.Join(all, ",")
}

func TestTheStormsHostilePeersInAnyMixBreakNoPromise(t *testing.T) {
	var mixes []mix
	for i := range *sweepCount {
		mixes = append(mixes, drawMix(*sweepFrom+i))
	}
	if mixes == nil {
		mixes = []mix{
			{1, "word", ".RRWW....", 0}, {2, "word", "SMaS.....", 0}, {3, "author", "zMS......", 0}, {4, "gate", "S.F.a....", 0},
		}
	}
	for _, m := range mixes {
		t.Run(fmt.Sprint(m.seed), func(t *testing.T) {
			simulate(t, *sweepSize, func(w *world) {
				o := m.endure(w)
				if w.Logf("mix %d %v: %v %s", m.seed, m, o, m.duties(w)); o.fatal() {
					w.Fail()
				}
			})
		})
	}
}
