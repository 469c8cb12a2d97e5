package text

import "slices"

// A conjunction is clauses that must all hold, and lists of authors, each of which must have the post's.
type conjunction struct {
	clauses []string
	authors [][]string
}

// choice is conjunctions, of which one must hold. It is nil for a part that says nothing.
type choice []conjunction

func (a choice) and(b choice) (both choice) {
	for _, x := range a {
		for _, y := range b {
			both = both.or(choice{{slices.Concat(x.clauses, y.clauses), slices.Concat(x.authors, y.authors)}})
		}
	}
	return both
}

// or keeps one more than MaxAlternatives, which shows that there are too many.
func (a choice) or(b choice) choice {
	for _, y := range b {
		i := slices.IndexFunc(a, func(x conjunction) bool {
			return slices.Equal(x.clauses, y.clauses) && len(x.authors) == len(y.authors) && len(x.authors) <= 1
		})
		switch {
		case i >= 0 && len(y.authors) == 1:
			a[i].authors = [][]string{slices.Concat(a[i].authors[0], y.authors[0])}
		case i < 0 && len(a) <= MaxAlternatives:
			a = append(a, y)
		}
	}
	return a
}

// A grouper reads this grammar. An operator that has nothing to join, as in "portland OR", is a word.
//
//	all = run { AND run }
//	run = any { any }
//	any = one { OR one }
//	one = NOT one | ( all ) | piece
//
// Under an odd number of negations, each of AND and OR stands for the other.
// The authors that a run names outside its groups are one list, since no post has two.
type grouper struct {
	pieces []piece
	// asTyped leaves out the spellings that take alternatives of their own.
	asTyped bool
	// tooMany says that some part had more than MaxAlternatives, and so has lost some.
	tooMany bool
	// blankSide says that an OR has a side that says nothing.
	blankSide bool
}

func (g *grouper) more() bool { return len(g.pieces) > 0 && !g.pieces[0].closes() }

func (g *grouper) joinsBy(name string) bool {
	return len(g.pieces) > 1 && g.pieces[0].is(name) && !g.pieces[1].closes()
}

func (g *grouper) operator(name string) bool {
	joins := g.joinsBy(name)
	if joins {
		g.pieces = g.pieces[1:]
	}
	return joins
}

func (g *grouper) join(a, b choice, either bool) (joined choice) {
	switch {
	case a == nil || b == nil:
		joined = append(a, b...)
	case either:
		joined = a.or(b)
	default:
		joined = a.asOneClause().and(b.asOneClause())
	}
	if len(joined) > MaxAlternatives {
		g.tooMany, joined = true, joined[:1]
	}
	return joined
}

func (g *grouper) all(negated bool) choice {
	if !g.more() {
		return nil
	}
	c := g.run(negated)
	for g.operator("AND") {
		c = g.join(c, g.run(negated), negated)
	}
	return c
}

func (g *grouper) run(negated bool) choice {
	var parts []choice
	var authors, excluded []string
	for first := true; first || g.more() && !g.joinsBy("AND"); first = false {
		before := g.pieces
		part := g.any(negated)
		switch {
		case !onlyAuthors(before[:len(before)-len(g.pieces)]):
			parts = append(parts, part)
		case negated:
			excluded = append(excluded, part[0].clauses...)
		default:
			authors = append(authors, part[0].authors[0]...)
		}
	}
	if authors != nil {
		parts = append(parts, choice{{authors: [][]string{authors}}})
	}
	if excluded != nil {
		parts = append(parts, choice{{clauses: excluded}})
	}
	c := parts[0]
	for _, part := range parts[1:] {
		c = g.join(c, part, negated)
	}
	return c
}

// onlyAuthors reports whether pieces are of the form from:a OR from:b.
func onlyAuthors(pieces []piece) bool {
	for i, p := range pieces {
		if i%2 == 0 && (p.minus || !p.namesAuthor()) {
			return false
		}
	}
	return true
}

func (g *grouper) any(negated bool) choice {
	c := g.one(negated)
	for g.operator("OR") {
		other := g.one(negated)
		g.blankSide = g.blankSide || c == nil || other == nil
		c = g.join(c, other, !negated)
	}
	return c
}

func (g *grouper) one(negated bool) choice {
	if g.operator("NOT") {
		return g.one(!negated)
	}
	p := g.pieces[0]
	g.pieces, negated = g.pieces[1:], negated != p.minus
	switch name, author := p.filter(); {
	case p.bracket:
		c := g.all(negated)
		g.pieces = g.pieces[min(len(g.pieces), 1):] // a group that is not closed runs to the end
		return c
	case p.isBlank():
		return nil
	case name == "from" && !negated:
		return choice{{authors: [][]string{{author}}}}
	}
	return g.clause(p.typed, negated)
}

// clause has a post match by any spelling that replicas could not find from the typed one.
func (g *grouper) clause(typed string, negated bool) choice {
	only := func(body string) choice {
		return choice{{clauses: []string{clause{body: body, negated: negated}.String()}}}
	}
	c := only(typed)
	if !negated && !g.asTyped {
		for _, spelling := range unfoldedSpellings(typed) {
			c = g.join(c, only(spelling), true)
		}
	}
	return c
}
