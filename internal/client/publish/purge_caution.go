package publish

import (
	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/profile"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// caution is what decides whether a write must wait for its member. It rests on no clock.
//
//	going ──found in a copy, overtaken, or meets a cutoff after its request──▶ held ──confirmed──▶ going
type caution struct {
	// Heard is the highest number of a cutoff that a post is known to come after.
	Heard uint64 `cbor:"1,keyasint,omitzero"`
	// Met is the cutoff that holds it.
	Met posting.ID `cbor:"2,keyasint,omitzero"`
	// Lost says that the record was saved, and that no shard has it any more.
	Lost bool `cbor:"40,keyasint,omitzero"`
	// Unsure says that a delete is of what may be a later edit of a deleted post, or that no clock can tell
	// whether an edit comes after another device's.
	Unsure bool `cbor:"41,keyasint,omitzero"`
	// Early says that a slow clock has dated a post, or may have.
	Early bool `cbor:"51,keyasint,omitzero"`
	// Copied says that the write was found in a copy of the folder, whose original may have cancelled it.
	Copied bool `cbor:"4,keyasint,omitzero"`
	// Insists says that the member wants a post sent though its author's shard may lack cutoffs.
	Insists bool `cbor:"5,keyasint,omitzero"`
	// Since is when they last said so, in microseconds since 1970. It decides nothing here, and dates the post's note.
	Since int64 `cbor:"52,keyasint,omitzero"`
	// Overtaken is the version that holds an edit of a profile, and Follows the profile over which the member wants it.
	Overtaken uint64        `cbor:"6,keyasint,omitzero"`
	Follows   profile.Marks `cbor:"50,keyasint,omitzero"`
}

// hold is empty for a write that may go on.
func (c caution) hold() api.Hold {
	switch {
	case c.Met.Number() > 0, c.Met.Until() > 0:
		return api.ByPurge
	case c.Copied || c.Met.IsCutoff(): // by a note, an earlier release found that this folder is a copy
		return api.ByCopy
	case c.Lost:
		return api.ByLoss
	case c.Unsure:
		return api.ByVersion
	case c.Early:
		return api.ByClock
	case c.Overtaken > 0:
		return api.ByProfile
	}
	return ""
}

// met takes in a cutoff, which may be known to come before the post.
func (c caution) met(cutoff posting.ID, cameFirst bool) caution {
	if cameFirst && cutoff.Number() > 0 {
		c.Heard = max(c.Heard, cutoff.Number())
	} else {
		c.Met = cutoff
	}
	return c
}

// confirmed takes in the member's word, which comes after every cutoff that the device has heard of.
func (c caution) confirmed(heard uint64, flagged bool) caution {
	return caution{
		Heard: max(c.Heard, heard, c.Met.Number()), Insists: c.Insists || flagged,
		Follows: c.Follows,
	}
}

// overtakenBy takes in the version that holds a profile, or 0 if none does any longer.
func (c caution) overtakenBy(version uint64) caution {
	c.Overtaken = version
	return c
}

// madeElsewhere takes in that the network has the write, so that it was not cancelled, and keeps its date.
func (c caution) madeElsewhere() caution {
	c.Copied, c.Lost, c.Early = false, false, false
	return c
}
