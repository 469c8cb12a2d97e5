package report

import (
	"cmp"
	"slices"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// Ledger is what all peers together sent during the traffic.
type Ledger struct {
	// Post counts deletes and changes of profile as posts, since their packets cannot be told apart.
	Post   Account `json:"post"`
	Search Account `json:"search"`
	// The rest are for one peer in one second.
	Repair     Account `json:"repair"`
	Membership Account `json:"membership"`
	Hostile    Account `json:"hostile"`
}

// Account divides the traffic for one purpose by how much was done.
type Account struct {
	Per Number `json:"per"`
	Cost
	Methods []Cost `json:"methods"` // dearest first
}

// Cost is a line of an account.
type Cost struct {
	Method       string `json:"method,omitempty"`
	Calls        Number `json:"calls"`
	Packets      Number `json:"packets"`
	RequestBytes Number `json:"request_bytes"`
	ReplyBytes   Number `json:"reply_bytes"`
	Bytes        Number `json:"bytes"`
}

func (c *Cost) add(more history.Cost, per Number) {
	c.Calls += ratio(Number(more.Calls), per)
	c.Packets += ratio(Number(more.Packets), per)
	c.RequestBytes += ratio(Number(more.RequestBytes), per)
	c.ReplyBytes += ratio(Number(more.ReplyBytes), per)
	c.Bytes = c.RequestBytes + c.ReplyBytes
}

func measureLedger(record *history.Record) *Ledger {
	if len(record.Costs) == 0 {
		return nil
	}
	var searches, writes, peerSeconds Number
	for _, c := range record.Costs {
		searches, writes, peerSeconds = searches+Number(c.Searches), writes+Number(c.Writes), peerSeconds+Number(c.PeerTime.Seconds())
	}
	return &Ledger{
		Post: account(record, history.ForWrite, writes), Search: account(record, history.ForSearch, searches),
		Repair: account(record, history.ForRepair, peerSeconds), Membership: account(record, history.ForMembership, peerSeconds),
		Hostile: account(record, history.ForHostile, peerSeconds),
	}
}

func account(record *history.Record, purpose history.Purpose, per Number) Account {
	a := Account{Per: per}
	for _, costs := range record.Costs {
		for _, line := range costs.Lines {
			if line.Purpose != purpose {
				continue
			}
			i := slices.IndexFunc(a.Methods, func(c Cost) bool { return c.Method == line.Method })
			if i < 0 {
				i, a.Methods = len(a.Methods), append(a.Methods, Cost{Method: line.Method})
			}
			a.Methods[i].add(line.Cost, per)
			a.add(line.Cost, per)
		}
	}
	slices.SortStableFunc(a.Methods, func(x, y Cost) int { return cmp.Compare(y.Bytes, x.Bytes) })
	return a
}

// judgeLedger leaves out runs with faults, whose resends and hedges the targets do not allow for.
func (r *Report) judgeLedger() {
	if l := r.Ledger; l != nil && len(r.Faults) == 0 && !r.result.Hostile {
		r.target("bytes a post", l.Post.Bytes/1000, 70, kilobytes, int(l.Post.Per))
		r.target("packets a post", l.Post.Packets, 270, plain, int(l.Post.Per))
		r.target("bytes a search", l.Search.Bytes/1000, 14, kilobytes, int(l.Search.Per))
	}
}

// ledgerTable leaves the methods that make under a hundredth of an account to the JSON report.
func (r *Report) ledgerTable() table {
	t := table{Head: []string{"Ledger", "calls", "packets", "bytes", "in requests", "in replies"}}
	if r.Ledger == nil {
		return t
	}
	line := func(name string, c Cost) {
		t.add(false, name, plain.format(c.Calls), plain.format(c.Packets), plain.format(c.Bytes), plain.format(c.RequestBytes), plain.format(c.ReplyBytes))
	}
	section := func(name string, a Account) {
		if a.Bytes > 0 {
			line(name, a.Cost)
		}
		for _, m := range a.Methods {
			if m.Bytes > a.Bytes/100 {
				line("- "+m.Method, m)
			}
		}
	}
	section("a post", r.Ledger.Post)
	section("a search", r.Ledger.Search)
	section("upkeep of a peer, a second", r.Ledger.Membership)
	section("repair by a peer, a second", r.Ledger.Repair)
	section("hostile callers, a peer and second", r.Ledger.Hostile)
	return t
}
