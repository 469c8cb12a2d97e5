package api

// Member is a storing peer, as one peer sees it.
type Member struct {
	// Peer is its key, as in its own Status.
	Peer     string   `json:"peer"`
	Address  string   `json:"address"`
	Presence Presence `json:"presence"`
	// Version is its program's, if it is present and has said so in time.
	Version string `json:"version,omitempty"`
}

// Presence says whether a member takes part in the network.
type Presence string

// The kinds of presence.
const (
	MemberPresent  Presence = "present"
	MemberMissing  Presence = "missing"  // it does not answer, and may be waited for
	MemberRetiring Presence = "retiring" // this peer has been told that it is gone for good, and awaits the others
	MemberRetired  Presence = "retired"  // nobody waits for it
)
