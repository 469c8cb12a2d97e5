package transport

// chain is a list whose links lie inside its items, so that joining it allocates nothing. The zero value is empty.
type chain[T any] struct {
	first, last *link[T]
	length      int
}

// link is an item's place in one chain at most.
type link[T any] struct {
	in         *chain[T]
	item       *T
	prev, next *link[T]
}

func (c *chain[T]) pushBack(l *link[T], item *T) {
	*l = link[T]{in: c, item: item, prev: c.last}
	if c.last == nil {
		c.first = l
	} else {
		c.last.next = l
	}
	c.last = l
	c.length++
}

// leave takes the item out of its chain, which it must have.
func (l *link[T]) leave() {
	c := l.in
	if l.prev == nil {
		c.first = l.next
	} else {
		l.prev.next = l.next
	}
	if l.next == nil {
		c.last = l.prev
	} else {
		l.next.prev = l.prev
	}
	c.length--
	*l = link[T]{}
}
