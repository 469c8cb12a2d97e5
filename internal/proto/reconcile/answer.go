package reconcile

import (
	"cmp"
	"slices"
	"sort"
)

const (
	// maxScanned is the number of items read after which an answer takes on no further probe.
	maxScanned = 8192
	// partsPerReply is shared among a request's probes. A few probes are limited by round trips and
	// get many parts each. Many probes are limited by bytes, of which narrow splits take the fewest.
	partsPerReply = 128
	// smallPart is a number of items that costs less to list than to divide again.
	smallPart = 16
)

// Answer replies to a remote's Missing. It keeps nothing between requests.
func (x *Index) Answer(req Request) (Reply, error) {
	whole, ok := decodeSpan(req.From, req.To)
	if !ok || len(req.Probes) == 0 || len(req.Probes) > maxProbes {
		return Reply{}, ErrProtocol
	}
	prefixes := make([]prefix, len(req.Probes))
	for i, probe := range req.Probes {
		if prefixes[i], ok = decodePrefix(probe.Prefix); !ok || len(probe.Held) > maxListed*tagBytes {
			return Reply{}, ErrProtocol
		}
	}
	var reply Reply
	err := x.read(func(r *reading) {
		size, parts := replyFraming, min(maxParts, partsPerReply/len(req.Probes))
		for i := 0; i < len(req.Probes) && r.scanned < maxScanned; i++ {
			verdict := r.judge(whole, prefixes[i], &req.Probes[i], req.Salt, parts)
			if size += verdict.bytes(); size > MaxReplyBytes {
				break
			}
			reply.Verdicts = append(reply.Verdicts, verdict)
		}
	})
	if err != nil {
		return Reply{}, err
	}
	return reply, nil
}

func (r *reading) judge(whole span, p prefix, probe *Probe, salt Salt, parts int) (v Verdict) {
	n, theirs := r.summarise(whole, p), probe.Summary
	switch {
	case n == nil || n.Summary == theirs:
		return v
	case theirs.Count == 0:
		// The asker will fetch it all, and needs to know only that there is something.
		return Verdict{Parts: []Part{n.part(salt)}}
	case n.Count <= smallPart/2 || n.Count <= maxListed && (len(probe.Held) > 0 || theirs.Count <= n.Count/2):
		// The set may have grown since it was counted.
		if items := r.items(whole.within(n.prefix), maxListed+1); len(items) <= maxListed {
			for i := range items {
				if !probe.names(salt.tag(&items[i])) {
					v.Items = items[i].appendTo(v.Items)
				}
			}
			return v
		}
	}
	for _, part := range r.divide(whole, n, parts) {
		v.Parts = append(v.Parts, part.part(salt))
	}
	return v
}

func (p *Probe) names(tag [tagBytes]byte) bool {
	for held := p.Held; len(held) >= tagBytes; held = held[tagBytes:] {
		if [tagBytes]byte(held) == tag {
			return true
		}
	}
	return false
}

func (n *node) part(salt Salt) Part {
	return Part{Prefix: n.encode(), Count: n.Count, Mark: salt.mark(n.Digest)}
}

// piece is a node, with its items if they have been read.
type piece struct {
	*node
	items []Item
}

// divide halves n, and then the largest piece again and again, until there are enough.
func (r *reading) divide(whole span, n *node, parts int) []piece {
	pieces := r.halve(whole, piece{node: n})
	small := uint32(smallPart)
	if n.Count > 2*leafItems {
		small = leafItems // Cutting into leaves would have both sides read them all, and save no round trip.
	}
	for range parts - 2 {
		if len(pieces) == 0 {
			break
		}
		largest := slices.MaxFunc(pieces, func(a, b piece) int { return cmp.Compare(a.Count, b.Count) })
		if largest.Count <= small {
			break
		}
		i := slices.IndexFunc(pieces, func(p piece) bool { return p.node == largest.node })
		pieces = slices.Replace(pieces, i, i+1, r.halve(whole, largest)...)
	}
	return pieces
}

// halve cuts p at the first bit in which its keys differ. If the set has changed, there may be fewer than two halves.
func (r *reading) halve(whole span, p piece) []piece {
	if p.items == nil && !p.forked() {
		p = r.buildPiece(whole.within(p.prefix))
	}
	if p.node != nil && p.forked() {
		return []piece{{node: p.halves[0]}, {node: p.halves[1]}}
	}
	return halveItems(p.items)
}

// buildPiece reads s as a fork, or as the items of a leaf.
func (r *reading) buildPiece(s span) piece {
	if b := r.feed(s); b.count > leafItems {
		return piece{node: b.finish()}
	}
	return piece{items: slices.Clone(r.builder.loose)}
}

func halveItems(items []Item) []piece {
	switch len(items) {
	case 0:
		return nil
	case 1:
		return []piece{{newLeaf(items), items}}
	}
	bit := sharedBits(&items[0].Key, &items[len(items)-1].Key)
	middle := sort.Search(len(items), func(i int) bool { return items[i].Key.bit(bit) == 1 })
	low, high := items[:middle], items[middle:]
	return []piece{{newLeaf(low), low}, {newLeaf(high), high}}
}
