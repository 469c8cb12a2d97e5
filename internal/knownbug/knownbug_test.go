package knownbug

import (
	"errors"
	"testing"
)

type verdict struct {
	testing.TB
	failed bool
}

func (v *verdict) Error(...any) { v.failed = true }

func TestOnlyASureBugThatIsGoneFailsItsTest(t *testing.T) {
	bug := errors.New("a post is missing")
	for _, c := range []struct {
		name   string
		expect func(testing.TB, func() error)
		seen   error
		fails  bool
	}{
		{"a sure bug shows", Always, bug, false},
		{"a sure bug is gone", Always, nil, true},
		{"a race shows", Sometimes, bug, false},
		{"a race does not show", Sometimes, nil, false},
	} {
		v := &verdict{TB: t}
		c.expect(v, func() error { return c.seen })
		if v.failed != c.fails {
			t.Errorf("%s: failed is %v", c.name, v.failed)
		}
	}
}
