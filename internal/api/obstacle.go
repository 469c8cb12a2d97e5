package api

// Obstacle is something that a pending post waits for. It is for diagnosis, and later releases may have other values.
type Obstacle struct {
	At Place `json:"at"`
	// Term is set at a home or a child.
	Term  string `json:"term,omitempty"`
	Cause string `json:"cause"`
}

// Place names the replicas that a post waits for.
type Place string

// A post goes to its gate, then to its author's shard, and then to all the others.
const (
	AtGate   Place = "gate"
	AtAuthor Place = "author"
	AtCard   Place = "card"
	AtHome   Place = "home"
	// AtChild is a lane or a range that a term's home has handed over.
	AtChild Place = "child"
)

// NotLate is the cause where no replica has been slow: the post waits for its turn, or has only just set out.
const NotLate = "turn"
