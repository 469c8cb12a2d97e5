package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A machine may advertise a floating address and send from its own, and a NAT may change ports.
func TestAJurorIsKnownByItsKeyWhereverItSendsFrom(t *testing.T) {
	simulate(t, 8, func(w *world) {
		members := w.from(wordShard().Position())
		w.corrupt([]*device{members[0], members[1], w.writer})
		w.start()
		post := w.writer.agent.post(time.Now(), word)
		s := w.falseWrite(members[4], post, w.admit(post))
		conn := must(w.net.Add(simnet.Link{})).Listen()
		juror := must(transport.New(transport.Config{Conn: conn, Key: members[5].Key, Network: w.rules.ID()}))
		defer juror.Close()
		if answer, err := wire.SummonMethod.Call(w.ctx, juror, s.Replica, s); err != nil || len(answer.Reply) == 0 {
			w.Errorf("the replica has given it an excuse: %v", err)
		}
		if _, err := wire.TryMethod.Call(w.ctx, juror, members[6].peer(), s); err != nil {
			w.Errorf("it cannot open a trial: %v", err)
		}
	})
}

// The replica acts as one does that was restored from a backup which is older than its neighbours.
func TestAReplicaThatIsCutOffIsNotBannedForItsExcuses(t *testing.T) {
	simulate(t, 14, func(w *world) {
		replicas := w.replicas(wordShard())
		knowsNoJuror := on(wire.SummonMethod, func(c call[wire.Summons, wire.Return]) (wire.Return, error) {
			return c.signed(&c.request, nil), nil
		})
		isCutOff := on(overlay.PingMethod, func(c call[overlay.Empty, overlay.Status]) (overlay.Status, error) {
			status, err := c.honest()
			status.Standing = standing.CutOff
			return status, err
		})
		w.corrupt([]*device{replicas[0], replicas[1], w.writer})
		w.corrupt(replicas[4:], []trick{knowsNoJuror, isCutOff})
		w.start()
		time.Sleep(due)
		post := w.writer.agent.post(time.Now(), word)
		if votes := w.votesOn(w.falseWrite(replicas[4], post, w.admit(post))); votes > 0 {
			w.Errorf("%d jurors have voted against it", votes)
		}
	})
}
