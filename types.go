package murmur

import (
	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/disk/store"
)

type (
	// Methods is the interface of a Peer, for programs that want to stand something in for one.
	Methods = api.Peer
	// Identity is a signing key kept on a peer under a local name.
	Identity = api.Identity
	// Draft is a post to be published.
	Draft = api.Draft
	// Labelling is the labels that follow from a draft.
	Labelling = api.Labelling
	// Version is the text and time of a post that has no payload.
	Version = api.Version
	// ProfileDraft replaces an identity's profile.
	ProfileDraft = api.ProfileDraft
	// ProfileChange sets some fields of a profile.
	ProfileChange = api.ProfileChange
	// PendingWrite is a write that the peer has accepted and not yet saved.
	PendingWrite = api.PendingWrite
	// WriteKind says what a PendingWrite is.
	WriteKind = api.WriteKind
	// Wait says what a PendingWrite is waiting for.
	Wait = api.Wait
	// Write is a write by a key that the caller holds.
	Write = api.Write
	// Prepared is a Write as bytes to sign.
	Prepared = api.Prepared
	// Outcome is what came of a signed Write.
	Outcome = api.Outcome
	// Edit is the new text of a post.
	Edit = api.Edit
	// EditOf is an Edit in a Write.
	EditOf = api.EditOf
	// Edited names a later version of a post.
	Edited = api.Edited
	// Purge asks for all of an identity's posts to be deleted, or those of one import.
	Purge = api.Purge
	// PurgeReceipt says how far a Purge has got.
	PurgeReceipt = api.PurgeReceipt
	// Import is the posts that were published on a peer under one name.
	Import = api.Import
	// State says how far a post, delete or profile has got.
	State = api.State
	// Receipt tells where a post has been stored.
	Receipt = api.Receipt
	// ShardReceipt is one term's part of a Receipt.
	ShardReceipt = api.ShardReceipt
	// Obstacle is something that a pending post waits for.
	Obstacle = api.Obstacle
	// ProfileReceipt is the outcome of a profile update.
	ProfileReceipt = api.ProfileReceipt
	// Request asks for one page of a search.
	Request = api.Request
	// ShardAnswer is one term's part of an Answer.
	ShardAnswer = api.ShardAnswer
	// ShardState says what became of a term's shard in a search.
	ShardState = api.ShardState
	// GapKind says why a shard may lack posts up to a date.
	GapKind = api.GapKind
	// Post is a verified search result.
	Post = api.Post
	// Event is one item of a live search.
	Event = api.Event
	// EventKind says what an Event has to tell.
	EventKind = api.EventKind
	// Profile is a verified result of a people search.
	Profile = api.Profile
	// SignedVersion is one of the versions that a merged Profile has its fields from.
	SignedVersion = api.SignedVersion
	// Trend is a hashtag that is busy now.
	Trend = api.Trend
	// Follows are the keys that somebody follows.
	Follows = api.Follows
	// FollowReceipt is the outcome of following or unfollowing a key.
	FollowReceipt = api.FollowReceipt
	// Mutes are the keys that an identity has muted itself, and the lists that it follows.
	Mutes = api.Mutes
	// MuteList is the keys that one member's published list hides.
	MuteList = api.MuteList
	// MuteListChange is one publishing or withdrawal of such a list.
	MuteListChange = api.MuteListChange
	// MuteListReceipt is the outcome of publishing or withdrawing such a list.
	MuteListReceipt = api.MuteListReceipt
	// Status is a peer's account of itself.
	Status = api.Status
	// Member is a storing peer, as one peer sees it.
	Member = api.Member
	// Presence says whether a Member takes part in the network.
	Presence = api.Presence
	// BytesSent counts a peer's upload by its purpose.
	BytesSent = api.BytesSent
	// Role says whether a peer stores shards.
	Role = api.Role
	// Problem is something that is wrong with a peer, and what to do about it.
	Problem = api.Problem
	// RateLimitError refuses a publish beyond the identity's rate, and says when to retry.
	RateLimitError = api.RateLimitError
	// BusyError refuses a very long query while the peer has too many of those, and says when to retry.
	BusyError = api.BusyError
	// Answer is one page of results, with an account of who answered.
	Answer[T any] = api.Answer[T]
)

// The states of a write.
const (
	Pending   = api.Pending
	Saved     = api.Saved
	Refused   = api.Refused
	Deleted   = api.Deleted
	Cancelled = api.Cancelled
	Recalled  = api.Recalled
)

// The kinds of pending write, and what one may be waiting for.
const (
	PostWrite    = api.PostWrite
	EditWrite    = api.EditWrite
	DeleteWrite  = api.DeleteWrite
	ProfileWrite = api.ProfileWrite
	PurgeWrite   = api.PurgeWrite

	ForNetwork      = api.ForNetwork
	ForRate         = api.ForRate
	ForPost         = api.ForPost
	ForConfirmation = api.ForConfirmation
	ForLeaving      = api.ForLeaving
)

// The states of a shard in an Answer.
const (
	Responded = api.Responded
	Missing   = api.Missing
	Skipped   = api.Skipped
)

// The kinds of gap in a shard of an Answer.
const (
	GapUnreachable = api.GapUnreachable
	GapLost        = api.GapLost
	GapAccepted    = api.GapAccepted
)

// The kinds of Event.
const (
	EventPost    = api.EventPost
	EventEdited  = api.EventEdited
	EventDeleted = api.EventDeleted
	EventSkipped = api.EventSkipped
	EventCurrent = api.EventCurrent
)

// The roles of a peer.
const (
	Client     = api.Client
	CatchingUp = api.CatchingUp
	Storing    = api.Storing
)

// Defaults and limits of requests.
const (
	DefaultLimit    = api.DefaultLimit
	MaxLimit        = api.MaxLimit
	DefaultIdentity = api.DefaultIdentity
)

// The kinds of error that a peer's methods return. Test for them with errors.Is.
var (
	ErrInvalid     = api.ErrInvalid
	ErrNotFound    = api.ErrNotFound
	ErrForbidden   = api.ErrForbidden
	ErrExists      = api.ErrExists
	ErrConflict    = api.ErrConflict
	ErrUnavailable = api.ErrUnavailable
	ErrSkipped     = api.ErrSkipped
	ErrDiskFull    = api.ErrDiskFull
)

// The reasons for which Start cannot use a folder. It leaves the folder as it was.
var (
	ErrLocked  = store.ErrLocked
	ErrDamaged = store.ErrDamaged
	ErrVersion = store.ErrVersion
)

// The kinds of Presence.
const (
	MemberPresent  = api.MemberPresent
	MemberMissing  = api.MemberMissing
	MemberRetiring = api.MemberRetiring
	MemberRetired  = api.MemberRetired
)

// Hold says why a pending write waits for its member to Confirm it.
type Hold = api.Hold

// The causes of a hold.
const (
	ByCopy    = api.ByCopy
	ByPurge   = api.ByPurge
	ByFlag    = api.ByFlag
	ByProfile = api.ByProfile
	ByClock   = api.ByClock
	ByLoss    = api.ByLoss
	ByVersion = api.ByVersion
	ByOffline = api.ByOffline
)
