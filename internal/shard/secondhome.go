package shard

// SecondHomes turns on a trial design: a writer whom a set holds up leaves a hand-over with whichever
// replicas take it, and readers follow any one replica's word. See journal/serving.md.
const SecondHomes = true

// SecondHome is the hand-over of the few seconds around an order.
func SecondHome(order uint64) Handover { return Handover{Range: RangeAt(order, 64-22)} }
