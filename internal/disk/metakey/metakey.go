// Package metakey lists the keys of the table store.Meta, which many packages share.
package metakey

// The folder and the peer.
const (
	// FolderMark has the last mark's name and identity, and then a line for each of the folder's signs.
	FolderMark = "folder/mark"
	// Self holds the peer's key beside its data, so that a peer that has lost the one is a stranger to the other.
	Self     = "node/self"
	LastSent = "node/sent"
	// Founding is there while the peer may be one of a new network's first members.
	Founding = "node/founding"
	// NetworkSecret is there in a closed network.
	NetworkSecret = "node/secret"
)

// The overlay.
const (
	OverlayOwn      = "overlay/own"
	OverlayTables   = "overlay/tables"
	OverlayBaseline = "overlay/baseline"
	// OverlayCopied is there from a start on a copied disk until a baseline is saved,
	// which then says so itself.
	OverlayCopied = "overlay/copied"
	// OverlayUnproven has the places in the saved table whose members have not proven their addresses.
	OverlayUnproven = "overlay/unproven"
	// OverlayBans has the jury.Past of each place that has lately been banned.
	OverlayBans = "overlay/bans"
)

// A replica.
const (
	ReplicaTable = "replica/table"
	// ReplicaProven has each saved stretch's History.ProvenIn, in four bytes.
	ReplicaProven = "replica/proven"
	// ReplicaBroken has each one's BrokenUntil and SureAt, in eight bytes each.
	ReplicaBroken = "replica/broken"
	// ReplicaWaited has each one's two Waits, likewise.
	ReplicaWaited = "replica/waited"
	// ReplicaVotes has what each one holds for its voters. Tables of store versions up to 3 have none.
	ReplicaVotes = "replica/votes"
	Companions   = "replica/companions"
	// LossAccepted has the Unix time at which the operator last accepted a loss.
	LossAccepted = "replica/loss-accepted"
	// Returned is set until a return has been seen to, so that a restart does not end that.
	Returned = "replica/returned"
	Stamps   = "replica/stamps"
	// Unrestored has the spans whose copies from returners have yet to reach their other terms.
	Unrestored = "replica/unrestored"
	// Alibis are those of its neighbours on a side that has started over.
	Alibis = "replica/alibis"
	// ReplicaCopied is there from a start on a copied disk until the peer has caught up.
	// It has that run's number, or 0 before its first stamp.
	ReplicaCopied = "replica/copied"
	// PushedOut has that number from then on, while there are stretches left
	// that it has been pushed out of and that cannot catch up.
	PushedOut = "replica/copied-pushed-out"
	// CopyUntil has the Unix time at which it last caught up after such a start.
	CopyUntil = "replica/copy-until"
	// Forks has the fellows' runs that began on copies.
	Forks = "replica/forks"
	// Unshown has the stamps that fellows' later runs were not shown to hold.
	Unshown = "replica/unshown"
	// Begun has the Unix time of each run's first stamp.
	Begun = "replica/begun"
	// OthersCards is "owed" where the fifth release was waiting for the others' cards.
	OthersCards = "cards/others"
	// Cards is about the cards for posts that the first release left in a store.
	Cards         = "cards"
	SignersPrefix = "signers/"
	// LatePrefix comes before the key of each post that may lack late terms, and LateCopyPrefix before that of each
	// copy under a late term that may have been deleted.
	LatePrefix     = "late/"
	LateCopyPrefix = "late-copy/"
	// EditsPlaced is there once no edit lies under a term that it drops.
	EditsPlaced = "replica/edits-placed"
	// Migration is absent from the first four releases' stores, "owed" during the migration, and empty afterwards.
	Migration = "replica/late-noted"
	// OldPostsHeld lists, during the migration, the spans in which the store has all the old posts.
	OldPostsHeld = "replica/old-posts-held"
	// MigrationGap is what words may lack, while the migration is done but for ranges with a loss.
	MigrationGap = "replica/migration-gap"
)

// A member's writes and searches. A key that ends in a slash is a prefix.
const (
	// HeavyTerms has the map of heavy terms.
	HeavyTerms       = "heavy-terms"
	CheckPrefix      = "check/"
	CheckDuePrefix   = "check-due/"
	CheckLatePrefix  = "check-late/"
	PermitPrefix     = "app/"
	PurgePrefix      = "purge/"
	ImportPrefix     = "import/"
	EditPrefix       = "edit/"
	FormerNamePrefix = "former/"
	HeardPrefix      = "heard/"
	KnownPrefix      = "known/"
	RedatedPrefix    = "redated/"
	LiftedPrefix     = "lifted/"
	PurgedPrefix     = "purged/"
	PurgeCountPrefix = "purge-count/"
	ClearUpPrefix    = "clear-up/"
	RequestPrefix    = "request/"
	LastTime         = "last time"
	FamiliarPrefix   = "familiar/"
	UncheckedPrefix  = "unchecked/"
	// ProfilesForgotten is there once a gateway has erased profiles that it had shown.
	ProfilesForgotten = "profiles-forgotten"
)
