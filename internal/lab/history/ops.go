package history

import (
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

// Op is what every client request has in common.
type Op struct {
	// Due is when the open loop wanted it sent, Start when it was sent, and
	// End when its reply or error came.
	Due, Start, End  time.Duration
	Peer, Generation int
	Own              Condition
	// Audit marks a request made after every fault was healed and the network
	// had time to settle. It counts in no wait, and it must succeed: a write
	// must end up saved, and an answer may lack nothing, flagged or not.
	Audit bool
	// Err is set if there was no reply. A write may have happened all the same.
	// A rate refusal is a reply: it has the state Refused and no Err.
	Err string
}

// Condition is the state of a request's own peer.
type Condition uint8

// The conditions of a peer, at its worst between a request's Due and its End.
const (
	// Awake peers are held to everything, even when they are cut off.
	Awake Condition = iota
	// Away peers were frozen, asleep, killed or not yet ready. What they
	// answer must be right, but they may be late or fail.
	Away
	// Hostile peers are held to nothing.
	Hostile
)

// The states of a write.
const (
	Pending = "pending"
	Saved   = "saved"
	Refused = "refused"
	// NoSuchPost is the state of an edit whose post was called deleted or unknown.
	NoSuchPost = "no such post"
)

// The states of a shard in an answer.
const (
	Responded = "responded"
	Missing   = "missing"
	Skipped   = "skipped"
)

// The types with JSON tags decode the HTTP API's replies as they are.

// Post is a search result.
type Post struct {
	ID        string    `json:"id"`
	Author    string    `json:"author"`
	Time      time.Time `json:"time"`
	Edited    time.Time `json:"edited,omitzero"`
	Text      string    `json:"text"`
	Signed    []byte    `json:"signed"`
	Signature []byte    `json:"signature"`
}

// Profile is a result of a Lookup.
type Profile struct {
	Key         string `json:"key"`
	Username    string `json:"username"`
	DisplayName string `json:"display_name"`
	Bio         string `json:"bio"`
	Version     uint64 `json:"version"`
	Payload     []byte `json:"payload,omitempty"`
	Signed      []byte `json:"signed"`
	Signature   []byte `json:"signature"`
	// Merged are the other signed versions that it has fields from.
	Merged []SignedVersion `json:"merged,omitempty"`
}

// SignedVersion is a version of a profile as its author signed it.
type SignedVersion = api.SignedVersion

// Answer is a page of posts or of profiles.
type Answer[T Post | Profile] struct {
	Query   string  `json:"query"` // the one that a loose search ran
	Results []*T    `json:"results"`
	Partial bool    `json:"partial"`
	Next    string  `json:"next"` // empty for null
	Shards  []Shard `json:"shards"`
	// Took is the peer's own word, which only explains a wait and never counts as one.
	Took time.Duration `json:"-"`
	// Calls are kept for slow and partial answers of peers in the lab's process.
	Calls []Call `json:"-"`
	// Path is kept for all of theirs.
	Path Path `json:"-"`
}

// Shard is what an answer says of one term.
type Shard struct {
	Term       string   `json:"term"`
	State      string   `json:"state"`
	Responders []string `json:"responders"`
	Covered    bool     `json:"covered"`
	// GapUntil is the date up to which it may lack posts, if it names one.
	GapUntil time.Time `json:"gap_until,omitzero"`
}

// Receipt is what a peer says of a post made on it.
type Receipt struct {
	ID        string      `json:"id"`
	Time      time.Time   `json:"time"`
	State     string      `json:"state"`
	Shards    []Placement `json:"shards"`
	Held      string      `json:"held"` // why the peer will not make the write, if it will not
	Obstacles []Obstacle  `json:"obstacles,omitempty"`
}

// Obstacle is what a pending post waits for.
type Obstacle struct {
	At    string `json:"at"`
	Term  string `json:"term"`
	Cause string `json:"cause"`
}

// Placement is what a receipt says of one term.
type Placement struct {
	Term     string   `json:"term"`
	Replicas []string `json:"replicas"`
	Acked    []string `json:"acked"`
}

// Past describes the posts and profiles that were saved before the run began. workload.NewPast makes any of them.
type Past struct {
	Seed    uint64
	Network [16]byte // which the signatures are for
	Work    int      // bits of it in the authors' keys
	// The first Profiles of the authors have one, of that Version.
	Authors, Profiles int
	Version           uint64
	// Initial, unless 0, is the letter that all their names begin with.
	Initial byte
	// The Posts take the Texts in turn, through the year before Until. If there is an Order, it has each one's.
	Posts int
	Texts []string
	Order []int32
	Until time.Time
}

// Publish is a new post. A refusal has only Receipt.State.
type Publish struct {
	Op
	Author, Text string
	Receipt      Receipt
}

// Poll is a later look at a pending post's receipt. Only a change of state, and
// the audit's last look, need recording. If the peer went away while the post was
// pending, one that is marked Away, with at least the id, keeps it out of the waits.
type Poll struct {
	Op
	Receipt Receipt
	// Anew is the post's id if its peer has signed it anew. Receipt then has the first id and the new time.
	Anew string
}

// Delete is one attempt at deleting a post; a pending one is repeated to learn
// when it is saved. Recording it also before it is sent, with no State, keeps
// the history sound if its writer crashes.
type Delete struct {
	Op
	ID    string
	State string
}

// Edit gives a post a new text. Like a Delete it is also recorded before it is sent, and a pending one
// again when its peer no longer lists it, or in the audit. The entries of one edit have the same Due.
type Edit struct {
	Op
	ID, Text    string
	State, Held string
}

// Follow is one attempt at having Key follow or unfollow Target. It is also recorded before it is sent.
// The entries of one change, with its repeats on the same peer, have the same Due.
type Follow struct {
	Op
	Key, Target string
	Followed    bool
	State       string
}

// Listing is a read of whom Key follows. It has an Err if the list could not be read.
type Listing struct {
	Op
	Key     string
	Targets []string
	Gap     bool // it says that records may be lost
}

// Update is a change of profile.
type Update struct {
	Op
	Key, Username, DisplayName, Bio string
	Version                         uint64
	State                           string
}

// Search is a request for a page of posts. A later page is tied to the one
// before it by its peer, query and cursor.
type Search struct {
	Op
	Query  string
	Limit  int // zero for the default
	Cursor string
	Loose  bool
	// As is the key whose follows from:following stands for.
	As string
	// Probe is the id of a post that this search looks for, again and again
	// from its publishing on, to time when it becomes findable. Probes are
	// checked like any search but count in no class.
	Probe string
	// Occasion is set if the search is not one of the ordinary traffic.
	Occasion Occasion
	Weight   Weight
	Answer   Answer[Post]
}

// Weight says which searches of a full-size network a sampled one stands for. It is zero for any other.
type Weight struct {
	Stratum string
	// Rate is how many a second.
	Rate float64
}

// Occasion is why the lab made a search that has a target of its own.
type Occasion string

// The occasions.
const (
	Opening      Occasion = "first after opening"
	KeptMajority Occasion = "range that kept its majority"
	// AfterChange checks an edit or a follow that has just become due. It has no target.
	AfterChange Occasion = "after a change"
)

// Lookup is a search for people if it has a Query, or else a read of the
// profile of Key.
type Lookup struct {
	Op
	Key    string
	Query  string
	Limit  int // zero for the default
	Cursor string
	Weight Weight
	Answer Answer[Profile]
}
