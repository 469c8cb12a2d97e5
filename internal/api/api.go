// Package api holds what a peer and its callers exchange. The JSON forms are those of the HTTP API.
package api

import (
	"context"
	"iter"
	"time"
)

const (
	// DefaultLimit is the size of a page unless the request names one.
	DefaultLimit = 20
	// MaxLimit is the largest page.
	MaxLimit = 100
	// DefaultIdentity is used when a request names none. It is made on first use.
	DefaultIdentity = "default"
)

// Peer is everything a member can ask of a running peer. All methods are safe for concurrent use.
type Peer interface {
	Status(ctx context.Context) (Status, error)
	// Peers lists the members that this peer knows, and those that it misses.
	Peers(ctx context.Context) ([]Member, error)
	// Retire gives the operator's word that some members, named by key or address, are gone for good. It takes effect
	// once most of the storing peers that are left have had it. It fails with ErrConflict if one still answers.
	Retire(ctx context.Context, peers []string) error
	// AcceptLoss gives the operator's word that answers need not be partial for the posts that may have been lost
	// so far. It takes effect in a range once most of its replicas have had it.
	AcceptLoss(ctx context.Context) error
	// Invite returns an invitation to this network, which names some running members, or else the given HOST:PORTs.
	Invite(ctx context.Context, addresses ...string) (Invitation, error)

	// CreateIdentity makes a new key, or imports one if secret is not empty.
	CreateIdentity(ctx context.Context, name, secret string) (Identity, error)
	Identities(ctx context.Context) ([]Identity, error)
	Secret(ctx context.Context, name string) (string, error)
	// RemoveIdentity takes a secret off this peer. The name must not be empty. It fails with ErrConflict while the identity has pending writes.
	// Given as NAME:KEY, it also does if the name stands for another key.
	RemoveIdentity(ctx context.Context, name string) error

	// Publish returns once the post is saved, or after 2 s with a pending receipt.
	Publish(ctx context.Context, draft Draft) (Receipt, error)
	// Receipt returns the current receipt of a post made on this peer.
	Receipt(ctx context.Context, id string) (Receipt, error)
	// Edit gives a saved post a new text, and returns Saved or Pending. It is safe to repeat.
	Edit(ctx context.Context, id string, edit Edit) (State, error)
	// Delete returns Saved or Pending. It is safe to repeat.
	Delete(ctx context.Context, id, as string) (State, error)
	// DeletePosts deletes all of an identity's posts, or those of one import. If that takes over 2 s it is
	// pending, and goes on across restarts.
	DeletePosts(ctx context.Context, purge Purge) (PurgeReceipt, error)
	// Imports lists the names under which posts were published here, as Draft.Import.
	Imports(ctx context.Context) ([]Import, error)
	// RemoveProfile makes an identity one without a profile. It may set a new one later.
	RemoveProfile(ctx context.Context, as string) (ProfileReceipt, error)
	SetProfile(ctx context.Context, draft ProfileDraft) (ProfileReceipt, error)
	ChangeProfile(ctx context.Context, change ProfileChange) (ProfileReceipt, error)

	// Pending lists the writes that are not yet saved, oldest first. None of them will be refused.
	Pending(ctx context.Context) ([]PendingWrite, error)
	// Cancel gives up a pending write, and returns Cancelled. A post that has partly gone out is deleted
	// instead, and Pending means that its delete is. A delete that waits for its post ends as Recalled.
	Cancel(ctx context.Context, id string) (State, error)
	// Confirm lets a pending write go on that is Held, and returns Saved, or Pending after 2 s.
	Confirm(ctx context.Context, id string) (State, error)

	// Prepare and Submit make a write with a key that the caller holds. [WithSigner] calls both.
	Prepare(ctx context.Context, write Write) (Prepared, error)
	Submit(ctx context.Context, signed Prepared) (Outcome, error)

	Search(ctx context.Context, request Request) (Answer[Post], error)
	// Suggestions returns near queries that have results, best first. It ignores the request's Limit and Cursor.
	Suggestions(ctx context.Context, request Request) ([]string, error)
	// Completions returns a Query that is being typed with its last word, hashtag or name completed, best first.
	// It returns within 50 ms with what it has, unless the request is Patient.
	Completions(ctx context.Context, request Request) ([]string, error)
	// Watch yields the newest matches of a request's Query, oldest first, and then what happens to those and
	// to newer ones, until ctx ends. It goes on after an ErrUnavailable, and catches up.
	Watch(ctx context.Context, request Request) iter.Seq2[Event, error]
	// Follow is Watch with only the posts, and ErrSkipped where it has left some out.
	Follow(ctx context.Context, query string) iter.Seq2[Post, error]
	// Post fetches anyone's post by its id. The answer holds none if that is deleted or was never made.
	Post(ctx context.Context, id string) (Answer[Post], error)
	// Trending returns the hashtags that are busy now, the busiest first. It ignores the request's Query and Cursor.
	Trending(ctx context.Context, request Request) (Answer[Trend], error)
	// People finds profiles by the start of their username, or of words in their display name.
	People(ctx context.Context, request Request) (Answer[Profile], error)
	Profile(ctx context.Context, key string) (Answer[Profile], error)

	Muting
	Following
}

// Identity is a signing key kept on this peer under a local name.
type Identity struct {
	Name string `json:"name"`
	Key  string `json:"key"`
}

// Draft is a post to be published.
type Draft struct {
	Text string `json:"text"`
	// Labels are up to 16 of reply:ID, root:ID, quote:ID, to:KEY, lang:TAG and has:WORD. They are signed, and a query
	// names one as it is written. A post that has any needs no text.
	Labels []string `json:"labels,omitempty"`
	As     string   `json:"as,omitempty"`
	// Time may lie in the past. The same text, time and identity always make the same post.
	Time time.Time `json:"time,omitzero"`
	// Import, if set, names a batch that DeletePosts can take back. Only this peer knows it.
	Import string `json:"import,omitempty"`
	// Replaces are the ids of older versions, whose place this post takes in their imports. It does not delete them.
	Replaces []string `json:"replaces,omitempty"`
	// UnlessDeleted publishes nothing, and gives a Deleted receipt, if the author has deleted a post of the SameMoment as Time.
	// It keeps an import from bringing back a post whose text has changed.
	UnlessDeleted bool `json:"unless_deleted,omitempty"`
	// UnlessDeletes, if set, does the same if the author has deleted at least so many posts of that moment.
	UnlessDeletes int `json:"unless_deletes,omitempty"`
	// UnlessDeletedAs does the same if the author has deleted one of these very posts, as which an import may have published it before.
	UnlessDeletedAs []Version `json:"unless_deleted_as,omitempty"`
	// MinutesMatch makes a time in whole minutes the same moment as any within its minute.
	MinutesMatch bool `json:"minutes_match,omitempty"`
	// DespiteDeletesOf are other posts, whose deletes count for neither UnlessDeleted nor UnlessDeletes.
	DespiteDeletesOf []OtherPost `json:"despite_deletes_of,omitempty"`
	// Payload is up to 512 bytes of the app's own, which are signed with the post and not searched.
	Payload []byte `json:"payload,omitempty"`
	// EditOf makes this an exported edit, which so keeps its post's id. It counts only for a local identity. Under
	// another key or Time the post gets an id that follows from that one.
	EditOf *Edited `json:"edit_of,omitempty"`
	// ExportedAs is a local identity's post's id in an export, which it so keeps where the network has lost all of it.
	ExportedAs string `json:"exported_as,omitempty"`
	// Again is the id of a local identity's post, which is sent to its words again, as the network has it. That puts it
	// back under any that has lost it. Such a draft has no other field than As.
	Again string `json:"again,omitempty"`
	// RequestID makes a retry safe: on this peer, drafts with the same one and the same identity make one post.
	RequestID string `json:"request_id,omitempty"`
}

// Version is the text and time of a post that has no payload.
type Version struct {
	Text string    `json:"text"`
	Time time.Time `json:"time"`
}

// OtherPost is all that makes a post, apart from its author.
type OtherPost struct {
	Text    string    `json:"text"`
	Time    time.Time `json:"time"`
	Payload []byte    `json:"payload,omitempty"`
	Labels  []string  `json:"labels,omitempty"`
}

// MaxOtherPosts bounds Draft.DespiteDeletesOf.
const MaxOtherPosts = 128

// SameMoment reports whether two times of posts are within a millisecond, as a restore leaves them, or one is the other
// cut to a unit up to coarsest.
func SameMoment(a, b time.Time, coarsest time.Duration) bool {
	a, b = a.Truncate(time.Microsecond), b.Truncate(time.Microsecond)
	for _, unit := range []time.Duration{time.Millisecond, time.Second, coarsest} {
		if a.Truncate(unit).Equal(b) || b.Truncate(unit).Equal(a) {
			return true
		}
	}
	return a.Sub(b).Abs() < time.Millisecond
}

// ProfileDraft replaces an identity's profile.
type ProfileDraft struct {
	Username    string `json:"username"`
	DisplayName string `json:"display_name,omitempty"`
	Bio         string `json:"bio,omitempty"`
	Payload     []byte `json:"payload,omitempty"`
	As          string `json:"as,omitempty"`
}

// State says how far a post, delete or profile has got.
type State string

// The states of a write.
const (
	Pending State = "pending" // on this peer's disk, which keeps trying
	Saved   State = "saved"   // on a quorum of every one of its shards
	Refused State = "refused" // only in receipts that the first release left; a refusal is a RateLimitError
	Deleted State = "deleted"
	// Cancelled is what Cancel returns. The receipt of a cancelled post says Deleted.
	Cancelled State = "cancelled"
	// Recalled is what it returns for a delete that the network has already, and makes if the post ever comes.
	Recalled State = "recalled"
)

// Receipt tells where a post has been stored.
type Receipt struct {
	ID     string         `json:"id"`
	Time   time.Time      `json:"time"`
	State  State          `json:"state"`
	Shards []ShardReceipt `json:"shards"`
	// Held is that of the PendingWrite.
	Held Hold `json:"held,omitempty"`
	// Obstacles say what a pending post waits for.
	Obstacles []Obstacle `json:"obstacles,omitempty"`
}

// ShardReceipt names the replicas of one term's shard, and those that have the post on disk.
type ShardReceipt struct {
	Term     string   `json:"term"`
	Replicas []string `json:"replicas"`
	Acked    []string `json:"acked"`
}

// ProfileReceipt is the outcome of a profile update.
type ProfileReceipt struct {
	Key     string `json:"key"`
	Version uint64 `json:"version"`
	State   State  `json:"state"`
}

// Request asks for one page.
type Request struct {
	Query string
	// Limit is DefaultLimit if zero.
	Limit int
	// Cursor is the Next of the page before, or empty.
	Cursor string
	// As is whose mutes apply, and whom from:me and to:me stand for: the name of a local identity, or a key.
	As string
	// Unmuted leaves nobody out for being muted.
	Unmuted bool
	// Suggest is for Search alone. If nothing matches, the answer waits for its Suggestions.
	Suggest bool
	// Loose, for Search and Watch, also finds the other forms of the query's words.
	Loose bool
	// Language is that of a Loose query, as a tag such as "pt-BR". English needs none.
	Language string
	// Patient lets Completions wait for the network.
	// It lets Search take over 2 s on a link that is too slow or thin for an answer by then.
	// One for from:me also waits, for up to 10 s, until it is sure to have all that this peer has saved.
	Patient bool
	// Profiles is for Search alone. The answer then has the profiles of its authors.
	Profiles bool
	// Resume is for Watch alone. It carries on a stream that has ended, and is the Since of its last EventCurrent.
	Resume *time.Time
}

// CallsForSuggestions reports whether the answer to a search shows that nothing matches.
func (r Request) CallsForSuggestions(answer Answer[Post]) bool {
	return r.Cursor == "" && len(answer.Results) == 0 && !answer.Unsettled()
}

// Answer is one page of verified results, with an account of who answered.
type Answer[T any] struct {
	// Query is the exact query that a Loose search ran. Every result matches it.
	Query   string `json:"query,omitempty"`
	Results []T    `json:"results"`
	// Partial means that the page may lack a result: a shard is missing or has lost posts, or time ran out.
	Partial bool `json:"partial"`
	// Lost means that it is partial only for a shard's GapLost, so that asking again will not help.
	Lost bool `json:"lost,omitempty"`
	// Next continues the search, and is nil at its end.
	Next   *string       `json:"next"`
	TookMS float64       `json:"took_ms"`
	Shards []ShardAnswer `json:"shards"`
	// Suggestions are near queries that have results, if a search that asked for them has none.
	Suggestions []string `json:"suggestions,omitempty"`
	// Profiles are those of the authors, by key, if a search asked for them. One that was not read in time is left out.
	Profiles map[string]Profile `json:"profiles,omitzero"`
	// Muted are the keys that a page of people leaves out because they are muted.
	Muted []string `json:"muted,omitempty"`
}

// ShardState says what became of one term's shard in a search.
type ShardState string

// The states of a shard in an answer.
const (
	Responded ShardState = "responded" // a quorum answered, directly or through relays
	Missing   ShardState = "missing"   // asked, without a quorum
	Skipped   ShardState = "skipped"   // not needed: another term's shard holds every match
)

// ShardAnswer is the account of one term of a search.
type ShardAnswer struct {
	Term       string     `json:"term"`
	State      ShardState `json:"state"`
	Responders []string   `json:"responders"`
	// Covered is set on a missing shard when another responded, so that nothing is lacking.
	Covered bool `json:"covered"`
	// GapUntil is set if posts dated up to then may be lacking, and deleted ones may show. Newer ones are complete.
	GapUntil time.Time `json:"gap_until,omitzero"`
	Gap      GapKind   `json:"gap,omitempty"`
}

// Post is a search result. Signature is Author's Ed25519 signature of Signed, which holds Text and Labels verbatim.
type Post struct {
	ID        string    `json:"id"`
	Author    string    `json:"author"`
	Time      time.Time `json:"time"`
	Edited    time.Time `json:"edited,omitzero"`
	Text      string    `json:"text"`
	Labels    []string  `json:"labels,omitempty"`
	Hashtags  []Span    `json:"hashtags,omitempty"`
	Payload   []byte    `json:"payload,omitempty"`
	Signed    []byte    `json:"signed"`
	Signature []byte    `json:"signature"`
}

// Profile is a people search result, signed like a Post.
type Profile struct {
	Key         string `json:"key"`
	Username    string `json:"username"`
	DisplayName string `json:"display_name"`
	Bio         string `json:"bio"`
	Version     uint64 `json:"version"`
	Payload     []byte `json:"payload,omitempty"`
	Signed      []byte `json:"signed"`
	Signature   []byte `json:"signature"`
	// Merged are other versions that fields are from, if edits have crossed. The username is always that of Signed.
	Merged []SignedVersion `json:"merged,omitempty"`
	// In a search for people, Followed says that the viewer follows this key. Among namesakes, FollowedBy counts
	// those whom the viewer follows that do. Neither is signed.
	Followed   bool `json:"followed,omitempty"`
	FollowedBy int  `json:"followed_by,omitempty"`
}

// SignedVersion is a version of a profile, or a purge, as its author signed it.
type SignedVersion struct {
	Signed    []byte `json:"signed"`
	Signature []byte `json:"signature"`
}

// Status is a peer's account of itself.
type Status struct {
	Peer string `json:"peer"`
	// Ready means that the peer has joined, and can search and publish.
	Ready     bool      `json:"ready"`
	Postings  int       `json:"postings"`
	BytesSent BytesSent `json:"bytes_sent"`

	Network string `json:"network"`
	Rate    string `json:"rate"`
	Work    int    `json:"work"`
	Closed  bool   `json:"closed"`
	Role    Role   `json:"role"`
	// Position is the peer's place on the ring, from 0 to 1.
	Position   float64 `json:"position"`
	Neighbours int     `json:"neighbours"`
	// Outbox counts the writes that are not yet saved, including those that a replica delivers for other authors.
	Outbox     int   `json:"outbox"`
	StoreBytes int64 `json:"store_bytes"`
	// Dropped counts junk and other packets that were thrown away.
	Dropped  uint64    `json:"dropped"`
	Problems []Problem `json:"problems"`
}

// BytesSent counts the upload since the peer started, IP and UDP headers included.
type BytesSent struct {
	Search     uint64 `json:"search"`
	Publish    uint64 `json:"publish"`
	Repair     uint64 `json:"repair"`
	Membership uint64 `json:"membership"`
}

// Role says whether a peer stores shards.
type Role string

// The roles of a peer.
const (
	Client     Role = "client"
	CatchingUp Role = "catching-up"
	Storing    Role = "storing"
)

// Problem is something that is wrong with a peer, and what to do about it.
type Problem struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	Advice  string `json:"advice"`
}
