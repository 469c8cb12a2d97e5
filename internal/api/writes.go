package api

import "time"

// MaxRequestID bounds the bytes of Draft.RequestID.
const MaxRequestID = 128

// ProfileChange sets the fields that are not nil. The others stay as in the newest version, even one that is pending.
type ProfileChange struct {
	Username    *string `json:"username,omitempty"`
	DisplayName *string `json:"display_name,omitempty"`
	Bio         *string `json:"bio,omitempty"`
	Payload     *[]byte `json:"payload,omitempty"`
	As          string  `json:"as,omitempty"`
	// Remove, with no field set, removes the profile.
	Remove bool `json:"remove,omitempty"`
}

// Change returns the change that sets every field.
func (d ProfileDraft) Change() ProfileChange {
	payload := append([]byte{}, d.Payload...) // in JSON, nil would read as "keep it"
	return ProfileChange{Username: &d.Username, DisplayName: &d.DisplayName, Bio: &d.Bio, Payload: &payload, As: d.As}
}

// WriteKind says what a pending write is.
type WriteKind string

// The kinds of write.
const (
	PostWrite    WriteKind = "post"
	EditWrite    WriteKind = "edit"
	DeleteWrite  WriteKind = "delete"
	ProfileWrite WriteKind = "profile"
	PurgeWrite   WriteKind = "purge"
)

// Wait says what a pending write is waiting for.
type Wait string

// The causes of a wait.
const (
	ForNetwork Wait = "network" // too few replicas have answered
	ForRate    Wait = "rate"    // the identity's allowance is used up until the next period
	ForPost    Wait = "post"    // a delete's post has yet to reach the network from another device
	// ForConfirmation is a write that only its member can decide on, by Confirm or Cancel. Its Held says why.
	ForConfirmation Wait = "confirmation"
	// ForLeaving is a purge that has ended, and keeps its identity from writing until that is removed.
	ForLeaving Wait = "leaving"
)

// Hold says why a peer will not make a write on its own judgement.
type Hold string

// The causes of a hold.
const (
	// ByCopy is a write from before a restore, a move or an upgrade, or a leaving from before a restart.
	// It may have been cancelled since.
	ByCopy Hold = "copy"
	// ByPurge is a post that may be older than another device's purge.
	ByPurge Hold = "purge"
	// ByFlag is a post whose author's shard is flagged, and may hide such a purge. It goes on when the flag ends.
	// So is an edit of a profile whose date is unknown, while that shard may hide another.
	ByFlag Hold = "flag"
	// ByClock is a post that a wrong clock has dated. One that is dated ahead goes on when its date comes.
	ByClock Hold = "clock"
	// ByLoss is a saved post or profile that every shard has lost, so that its delete may have been lost too.
	// So is an edit of such a post.
	ByLoss Hold = "lost"
	// ByVersion is the delete of an imported post that may be a later version of one that the member has deleted.
	// Or it is an edit whose date may be wrong.
	ByVersion Hold = "version"
	// ByOffline is a purge that did not reach the network during its request. If confirmed, it begins then.
	ByOffline Hold = "offline"
	// ByProfile is a change of a profile whose field another device has set meanwhile, or that meets a removal.
	ByProfile Hold = "profile"
)

// RestoredSuffix ends the pending id of a post whose delete was cancelled.
const RestoredSuffix = ".again"

// PendingWrite is a write that this peer has accepted and not yet saved.
type PendingWrite struct {
	// ID is what Cancel and Confirm take. For a post or a delete it is the post's, perhaps with RestoredSuffix.
	ID   string    `json:"id"`
	Kind WriteKind `json:"kind"`
	Key  string    `json:"key"`
	// As is the local identity, and empty if an app holds the key.
	As      string    `json:"as"`
	Since   time.Time `json:"since"`
	Waiting Wait      `json:"waiting"`
	// Held is set if Confirm would let the write go on.
	Held Hold `json:"held,omitempty"`
	// Cancellable is false once the write may have reached others and this peer cannot take it back.
	Cancellable bool `json:"cancellable"`

	// A Profile without a username is a removal.
	// Text, Labels, Time and Payload are the post's. A delete has the first two only if this peer knows it.
	Text    string        `json:"text,omitempty"`
	Labels  []string      `json:"labels,omitempty"`
	Time    time.Time     `json:"time,omitzero"`
	Payload []byte        `json:"payload,omitempty"`
	Profile *ProfileDraft `json:"profile,omitempty"`
	// Sets names the fields of Profile that the change sets. It has the others from the version before.
	Sets []string `json:"sets,omitempty"`
	// Post is the id of the post that an edit is for.
	Post string `json:"post,omitempty"`
	// Import and Deleted are those of a purge, and Time is its until.
	Import  string `json:"import,omitempty"`
	Deleted int    `json:"deleted,omitempty"`
}
