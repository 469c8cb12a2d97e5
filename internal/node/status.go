package node

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/client/search"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/server/replica"
)

const (
	// A peer that has joined can search and publish. It waits up to this long after its start to say so,
	// in case it is about to store as well: in a new network the first posts need it as a replica.
	storingPatience = 4500 * time.Millisecond
	// formingPatience replaces that for a newcomer that may yet be one of a network's first replicas.
	formingPatience = 30 * time.Second
	noticeableSkew  = 2 * time.Second
)

const upgradeAdvice = "Upgrade whichever is older. All the peers of a network need the same wire version."

// presence leaves out a rival that is only hearsay, if this peer's fellows give it leases.
func (n *Node) presence() overlay.Presence {
	p := n.client.Overlay.Presence()
	if p.RivalIsHearsay && n.replica != nil && n.replica.Health().Serving && n.client.Overlay.IsMember() {
		p.Rival = peerid.Peer{}
	}
	return p
}

// Status returns the peer's account of itself.
func (n *Node) Status(ctx context.Context) (api.Status, error) {
	n.client.Overlay.Refresh(ctx)
	o, stats := n.client.Overlay, n.Stats()
	self, mayStore := o.Self()
	presence, broken := n.presence(), n.cfg.Store.Check()
	var health replica.Health
	role := api.Client
	if n.replica != nil && mayStore && !presence.Rival.Addr.IsValid() && broken == nil {
		if health, role = n.replica.Health(), api.CatchingUp; health.Serving && o.IsMember() {
			role = api.Storing
		}
	}
	patience := storingPatience
	if n.isNew && !presence.Unreachable && o.Sizes().Network < ring.Replicas {
		patience = formingPatience
	}
	if n.replica == nil || role == api.Storing || presence.Rival.Addr.IsValid() || time.Since(n.started) > patience {
		n.settled.Store(true)
	}
	status := api.Status{
		Peer:     n.client.Endpoint.ID().String(),
		Ready:    o.Joined() && n.settled.Load() && broken == nil && !n.cfg.Store.Stalled(),
		Postings: n.cfg.Store.Count(store.Postings),
		BytesSent: api.BytesSent{
			Search: stats.BytesSent[transport.Search], Publish: stats.BytesSent[transport.Publish],
			Repair: stats.BytesSent[transport.Repair], Membership: stats.BytesSent[transport.Membership],
		},
		Network: fmt.Sprintf("%x", n.rules.ID()), Rate: formatRate(n.rules.Rate, n.rules.Period), Work: n.rules.Work,
		Closed: n.rules.Closed,
		Role:   role, Position: fraction(self.Pos), Neighbours: o.Sizes().Members,
		Outbox: n.cfg.Store.Count(store.Outbox), StoreBytes: n.cfg.Store.Bytes(),
		Problems: append(n.problems(role, health, presence, broken), n.lossProblems(ctx)...),
	}
	for _, dropped := range stats.Drops {
		status.Dropped += dropped
	}
	// Late replies to calls that already had their quorum are routine.
	status.Dropped -= stats.Drops[transport.DropLate]
	return status, nil
}

// fraction returns a position as a part of the ring.
func fraction(p ring.Position) float64 { return float64(p) / math.Exp2(64) }

func (n *Node) problems(role api.Role, health replica.Health, presence overlay.Presence, broken error) []api.Problem {
	o, problems := n.client.Overlay, []api.Problem{}
	report := func(wrong bool, code, message, advice string) {
		if wrong {
			problems = append(problems, api.Problem{Code: code, Message: message, Advice: advice})
		}
	}
	report(broken != nil, "store_failed", fmt.Sprintf("The peer's store has failed, so nothing can be saved here (%v).", broken),
		"Restart the peer. If it will not start, restore its folder from a backup, or join again on an empty --dir and import your identities.")
	stalled := n.cfg.Store.Stalled()
	report(stalled, "disk_stalled", fmt.Sprintf("The disk has not finished a write for over %v, so nothing can be saved here.", store.StallTime),
		"Check the disk or its mount. The peer resumes when that does.")
	version := n.client.Endpoint.OtherVersion()
	if version != nil {
		report(true, "other_version", fmt.Sprintf("The peer at %v speaks wire version %d and this one version %d, so they cannot talk.",
			version.Addr, version.Version, transport.WireVersion), upgradeAdvice)
	}
	problems = append(problems, n.folderProblems(role)...)
	reachAdvice := fmt.Sprintf("Open or forward its UDP port for %v, with --advertise if the port differs, or run it with --client-only. It tests again by itself.", presence.Realm)
	if n.rules.Public {
		reachAdvice += " The network was founded on a public address, so only peers on public addresses store."
	}
	joined, level, skew := o.Joined(), o.Standing().Level, n.clock.Skew()
	report(presence.Outside, "other_addresses", outsideMessage(presence), outsideAdvice(presence))
	report(!joined && !presence.Outside && version == nil, "not_joined", "No other peer of the network has answered.",
		"Check the connection, and that it does not block UDP. Or restart with --join and the address of a running peer. "+
			api.GatewayAdvice)
	report(joined && n.replica != nil && presence.Unreachable, "not_reachable",
		"Other peers cannot reach this one, so it stores no shards. It can still search and publish.",
		reachAdvice)
	report(presence.ThinUplink, "thin_uplink",
		"This connection is too slow to serve others, so the peer stores no shards. It can still search and publish.",
		"Nothing, or use a quicker connection. It measures again by itself.")
	report(presence.Rival.Addr.IsValid(), "subnet_taken",
		fmt.Sprintf("The peer at %v stores for this subnet, and a public network takes one from each. This one stands by, and can search and publish.", presence.Rival.Addr),
		"Nothing, if it is meant as a spare. Otherwise move it to another /24 (IPv6: /48), or run it with --client-only.")
	twin, hasTwin := o.Twin()
	report(hasTwin, "key_in_use", fmt.Sprintf("The peer at %v has this one's key, so one runs on a copy of the other's folder, and they keep taking each other's place.", twin),
		"Stop one of them. For another peer, start it on an empty --dir.")
	report(presence.Displaced, "advertise_unused", "The advertised address does not work for this network, so the peer stores at the one at which others see it.",
		"Correct --advertise. If the address changes, give a name that follows it.")
	report(joined && role == api.Client && o.Offline(), "cut_off", "No other peer answers, so searches fail and posts stay pending.",
		"Check the connection. If web pages load, this network blocks UDP, which the peer needs. It resumes by itself. "+
			api.GatewayAdvice)
	roundTrip := n.client.Endpoint.TypicalRTT().Round(10 * time.Millisecond)
	report(2*roundTrip > search.Deadline, "slow_link",
		fmt.Sprintf("A round trip to other peers takes %v, so answers may be partial and posts are slow.", roundTrip),
		fmt.Sprintf("Use a quicker connection. From %v on, posts stay pending.", quorum.AnswerLife))
	banEnds, banned := o.BannedUntil()
	report(banned, "banned",
		fmt.Sprintf("Its neighbours found that this peer ignores writes, so it stores nothing for another %v.",
			banEnds.Sub(n.clock.Now()).Round(time.Second)),
		"Check its disk and its connection. It can still search and publish, and joins again by itself.")
	full := health.DiskFull || n.cfg.Store.Full()
	copying := role == api.CatchingUp && level != standing.CutOff && !full && !stalled && version == nil
	report(copying && !banned, "catching_up", "The peer is copying its shards from its neighbours.",
		"Wait. It can already search and publish.")
	report(role == api.Storing && o.Thin(), "settling", "Peers that have left still count, so answers would be marked partial if another stopped now.",
		"Stop no other peer until this has passed. "+
			"That takes under a minute, unless over a third have left: then start more peers.")
	if role == api.Storing {
		short, is := n.replica.Shortage()
		report(is, "short_of_copies",
			fmt.Sprintf("Only %d of the %d replicas of the range from %.6f to %.6f have all of it. The others are copying it.",
				short.Copies, short.Replicas, fraction(short.Lo), fraction(short.Hi)),
			"Kill no peer, and remove no stopped peer's folder, until this has passed.")
		at, migrating := n.replica.MigratingAt()
		report(migrating, "migrating",
			fmt.Sprintf("Searches for words are partial until old posts have their newer terms. "+
				"That now waits for the range at %.6f.", fraction(at)),
			"Wait. If that range's members have been off since the upgrade, start them, or accept their loss.")
	}
	if health.LostUntil != 0 {
		problems = append(problems, lostPosts(health.LostUntil))
	}
	report(role == api.Storing && o.Sizes().Members < 3, "too_few_peers",
		"The network has fewer than three storing peers, so posts stay pending, and answers may be marked partial.",
		"Start more peers with --join.")
	report(full, "disk_full",
		"The disk is full, so the peer takes no new posts or postings, and shows no profile that it has not seen before.",
		"Free some space, or raise --max-disk.")
	report(skew.Abs() > noticeableSkew, "clock_wrong", fmt.Sprintf("This device's clock is %s off the network's, which the peer uses instead.", skew.Abs().Round(time.Second)),
		"Turn on automatic time.")
	return problems
}
