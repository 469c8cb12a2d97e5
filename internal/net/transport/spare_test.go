package transport

import (
	"testing"
	"time"
)

// Relays that all declined would leave a crowd with nobody.
func TestOnlyItsShardsMakeAPeerABusyHolderAndOnlyWhileOthersAreIdle(t *testing.T) {
	for name, c := range map[string]struct {
		work           Method[order, []byte]
		strained, busy bool
	}{
		"acknowledgements":      {work: write, busy: true},
		"other work":            {work: page},
		"in a strained network": {work: write, strained: true},
	} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			caller, holder, other := n.start(1, unlimited), n.start(2, Config{}), n.start(3, Config{})
			for i := 0; c.strained && i < 30; i++ {
				other.runShort()
				holder.ask(page, other, order{Bytes: 10})
			}
			for range 30 {
				caller.ask(c.work, holder, order{Bytes: pageBytes})
			}
			if holder.IsBusyHolder() {
				t.Errorf("%s: it is busy with upload to spare", name)
			}
			if holder.runShort(); holder.IsBusyHolder() != c.busy {
				t.Errorf("%s: busy is %t", name, !c.busy)
			}
			if time.Sleep(rest); holder.IsBusyHolder() {
				t.Errorf("%s: it stays busy", name)
			}
		})
	}
}
