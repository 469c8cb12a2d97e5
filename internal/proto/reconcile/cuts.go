package reconcile

import "context"

// Cuts asks a remote once where to divide the keys from..to, so that it holds at least least items in each
// lot. It returns the first keys of all lots but the first, rising. They are only the remote's word.
func Cuts(ctx context.Context, from, to Key, least uint32, ask func(context.Context, Request) (Reply, error)) (cuts []Key, err error) {
	whole := span{from, to}
	// One that claims to hold nothing would not be told of any parts.
	req := Request{Probes: []Probe{{Prefix: prefix{}.encode(), Summary: Summary{Count: 1}}}}
	req.From, req.To = whole.encode()
	reply, err := ask(ctx, req)
	if err != nil {
		return nil, err
	}
	if len(reply.Verdicts) != 1 {
		return nil, ErrProtocol
	}
	verdict := &reply.Verdicts[0]
	prefixes, err := verdict.prefixes(whole, prefix{})
	var lot uint64
	for i, p := range prefixes {
		if i > 0 && lot >= uint64(least) {
			cuts, lot = append(cuts, whole.within(p).from), 0
		}
		lot += uint64(verdict.Parts[i].Count)
	}
	if len(cuts) > 0 && lot < uint64(least) {
		cuts = cuts[:len(cuts)-1]
	}
	return cuts, err
}
