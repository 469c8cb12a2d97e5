package upload

import (
	"slices"
	"sort"
	"time"
)

// queue is one share's waiting work, in the order in which it would be done if all were served side by side.
type queue[T comparable] struct {
	waiting []waiter[T]
	bytes   int
	// turn is how far that has got, in bytes for each.
	turn int64
}

type waiter[T comparable] struct {
	Work
	item T
	// until is when it is turned away after all.
	until time.Duration
	// turn is when it would be done.
	turn int64
	// crowd is set on a sender's first work only, or one flooder could use up a topic's turns.
	crowd bool
}

// place returns w with its turn, and how many go before it.
func (q *queue[T]) place(w Work) (placed waiter[T], index int) {
	start, crowd := q.turn, w.Topic != 0
	for i := len(q.waiting) - 1; i >= 0; i-- {
		other := &q.waiting[i]
		if other.Sender == w.Sender {
			start, crowd = max(start, other.turn), false
			break
		}
		if other.crowd && other.Topic == w.Topic {
			start = max(start, other.turn)
		}
	}
	placed = waiter[T]{Work: w, turn: start + int64(w.Bytes), crowd: crowd}
	return placed, sort.Search(len(q.waiting), func(i int) bool { return q.waiting[i].turn > placed.turn })
}

func (q *queue[T]) bytesBefore(w Work) (bytes int) {
	_, index := q.place(w)
	for i := range q.waiting[:index] {
		bytes += q.waiting[i].Bytes
	}
	return bytes
}

func (q *queue[T]) add(w Work, item T, until time.Duration) {
	placed, index := q.place(w)
	placed.item, placed.until = item, until
	q.waiting, q.bytes = slices.Insert(q.waiting, index, placed), q.bytes+w.Bytes
}

// sent notes that some bytes have gone, which all that wait would have divided with them.
func (q *queue[T]) sent(bytes int) { q.turn += int64(bytes / (len(q.waiting) + 1)) }

func (q *queue[T]) remove(index int) waiter[T] {
	w := q.waiting[index]
	q.bytes -= w.Bytes
	if q.waiting = slices.Delete(q.waiting, index, index+1); len(q.waiting) == 0 {
		q.waiting = nil
	}
	return w
}

// overdue returns the index of some work that has waited too long, or -1.
func (q *queue[T]) overdue(now time.Duration) int {
	for i := range q.waiting {
		if w := &q.waiting[i]; !w.Own && now > w.until {
			return i
		}
	}
	return -1
}
