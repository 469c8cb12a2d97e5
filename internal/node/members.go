package node

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/standing"
)

const (
	// shortKey is how many hex digits of its key name a member.
	shortKey = 8
	// mostNamed is how many missing members a problem names.
	mostNamed = 12
)

var presences = map[standing.Presence]api.Presence{
	standing.Present: api.MemberPresent, standing.Absent: api.MemberMissing,
	standing.Retiring: api.MemberRetiring, standing.Retired: api.MemberRetired,
}

// Peers lists the members that this peer knows, and those that it misses. A client asks a storing peer.
func (n *Node) Peers(ctx context.Context) ([]api.Member, error) {
	roster, err := n.client.Overlay.Roster(ctx)
	if err != nil {
		return nil, api.Errorf(api.ErrUnavailable, "this peer keeps no list of members, and %w", err)
	}
	var members []api.Member
	var peers []peerid.Peer
	for _, e := range roster.Entries {
		if presence, valid := presences[e.Presence]; valid {
			members = append(members, api.Member{Peer: e.Peer.ID.String(), Address: e.Peer.Addr.String(), Presence: presence})
			peers = append(peers, e.Peer)
		}
	}
	if n.cfg.Version != "" {
		n.askVersions(ctx, members, peers)
	}
	return members, nil
}

// Retire takes the operator's word that some members are gone for good.
func (n *Node) Retire(ctx context.Context, names []string) error {
	o := n.client.Overlay
	known := o.OwnRoster()
	switch {
	case len(names) == 0:
		return api.Errorf(api.ErrInvalid, "name at least one member")
	case len(known) == 0:
		return errNoSay
	}
	var gone []peerid.Peer
	for _, name := range names {
		named, err := findMember(known, name)
		if err != nil {
			return err
		}
		if named[0].ID == n.client.Endpoint.ID() {
			return api.Errorf(api.ErrConflict, "%q is this peer, so nobody was retired", name)
		}
		gone = append(gone, named...)
	}
	running, err := o.Retire(ctx, gone)
	if len(running) > 0 {
		return api.Errorf(api.ErrConflict, "still running, so nobody was retired: %s", listPeers(running))
	}
	return err
}

// AcceptLoss takes the operator's word that answers need not be partial for what may have been lost so far.
func (n *Node) AcceptLoss(context.Context) error {
	if n.replica == nil {
		return errNoSay
	}
	return n.replica.AcceptLosses()
}

var errNoSay = api.Errorf(api.ErrConflict, "this peer stores no shards, so it has no say; tell the storing peers")

// findMember takes a key, its start or an address. It returns each place that the member has had.
func findMember(known []standing.Entry, name string) (named []peerid.Peer, err error) {
	key, _, _ := strings.Cut(strings.ToLower(strings.Trim(name, " ,.\r\n")), "@")
	for _, e := range known {
		if len(key) >= shortKey && strings.HasPrefix(e.Peer.ID.String(), key) || e.Peer.Addr.String() == key {
			named = append(named, e.Peer)
		}
	}
	switch {
	case len(named) == 0:
		return nil, api.Errorf(api.ErrNotFound,
			"this peer knows no member %q, so nobody was retired; give an address, or %d or more digits of a key",
			name, shortKey)
	case slices.ContainsFunc(named, func(p peerid.Peer) bool { return p.ID != named[0].ID }):
		return nil, api.Errorf(api.ErrInvalid, "%q fits several members, so give a whole key: %s", name, listPeers(named))
	}
	return named, nil
}

// lossProblems says what waits for other members, here or elsewhere.
func (n *Node) lossProblems(ctx context.Context) []api.Problem {
	trouble, stuck := n.client.Overlay.Trouble(ctx)
	if !stuck {
		return nil
	}
	absent := map[standing.Presence][]peerid.Peer{}
	for _, e := range trouble.Entries {
		absent[e.Presence] = append(absent[e.Presence], e.Peer)
	}
	missing := slices.Concat(absent[standing.Absent], absent[standing.Retiring])
	problem := api.Problem{Code: "replicas_lost", Message: "Too many members were lost at once, so answers are partial."}
	if trouble.Status.Standing == standing.CutOff {
		problem.Code = "cut_off"
		problem.Message = "No majority of the members answers, so posts stay pending and answers are partial."
	}
	if len(missing) > 0 {
		problem.Message += " Missing: " + listPeers(missing) + "."
	}
	if trouble.From.ID == n.client.Endpoint.ID() {
		if problem.Advice = lossAdvice(trouble.Status.Standing, absent); n.client.Overlay.Offline() {
			problem.Advice += " " + api.GatewayAdvice
		}
		return []api.Problem{problem}
	}
	if len(trouble.Entries) == 0 {
		return nil // it is only starting or catching up
	}
	problem.Code, problem.Advice = "members_missing", nothingToRetire
	problem.Message = fmt.Sprintf("The member %v reports: %s", trouble.From, problem.Message)
	if len(missing) > 0 {
		problem.Advice = "Ask their operators to start them. If they are gone for good, " +
			"the operators of the storing peers run 'murmur retire'."
	}
	return []api.Problem{problem}
}

const acceptAdvice = "run 'murmur accept-loss' on each storing peer that reports this."

const nothingToRetire = "Posts may have been lost with retired peers or restored folders. " +
	"To go on without them, " + acceptAdvice

// lostPosts reports a loss in one of the peer's ranges, up to a Unix time.
func lostPosts(until int64) api.Problem {
	return api.Problem{
		Code: "posts_lost",
		Message: fmt.Sprintf("Posts from before %s may have been lost with members that have not returned, "+
			"so answers that reach back that far are partial.", time.Unix(until, 0).UTC().Format(time.RFC3339)),
		Advice: "Start those members, with their folders. If they are gone for good, " + acceptAdvice,
	}
}

func lossAdvice(level standing.Level, absent map[standing.Presence][]peerid.Peer) string {
	missing, advice := slices.Concat(absent[standing.Absent], absent[standing.Retiring]), ""
	share := "most"
	if level == standing.CutOff {
		advice, share = "Check the connection. ", "each"
	}
	command := "'murmur retire' with those that 'murmur peers' misses"
	if len(missing) <= mostNamed {
		command = "'murmur retire"
		for _, p := range missing {
			command += " " + p.ID.String()[:shortKey]
		}
		command += "'"
	}
	switch {
	case len(absent[standing.Absent]) > 0:
		return advice + "Bring them back. Only if they are gone for good, and not just out of reach, run " +
			command + " on " + share + " of the storing peers that are left."
	case len(missing) > 0:
		return "This peer has been told to retire them. Run " + command +
			" on " + share + " of the other storing peers too."
	case level == standing.CutOff:
		return advice + "It resumes by itself."
	default:
		return nothingToRetire
	}
}

func listPeers(peers []peerid.Peer) string {
	var names []string
	for _, p := range peers[:min(len(peers), mostNamed)] {
		names = append(names, p.String())
	}
	if len(peers) > mostNamed {
		names = append(names, fmt.Sprintf("and %d more", len(peers)-mostNamed))
	}
	return strings.Join(names, ", ")
}
