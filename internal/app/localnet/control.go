package localnet

import (
	"context"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
)

const (
	// statusTimeout keeps one stuck peer from holding up the view of the others.
	statusTimeout = 500 * time.Millisecond
	// loadSpan is the shortest time over which upload is averaged.
	loadSpan = 500 * time.Millisecond
)

// View is the network as the page draws it.
type View struct {
	Peers []PeerView `json:"peers"`
	// Event is nil unless one is under way.
	Event *Event `json:"event"`
}

// PeerView is one peer. Of a peer that is not running it shows what was last known.
type PeerView struct {
	Index int   `json:"index"`
	State State `json:"state"`
	// Peer is the id that answers and receipts use.
	Peer     string   `json:"peer"`
	Position float64  `json:"position"`
	Ready    bool     `json:"ready"`
	Role     api.Role `json:"role"`
	Postings int      `json:"postings"`
	// Upload is the mean since the view before.
	Upload int64 `json:"upload_bits_per_second"`
}

// load is what is remembered of a peer between views.
type load struct {
	status api.Status
	sent   uint64 // bytes, as of at
	at     time.Time
	upload int64
}

func (l *load) update(status api.Status, now time.Time) {
	l.status = status
	span := now.Sub(l.at)
	if span < loadSpan {
		return
	}
	b := status.BytesSent
	sent := b.Search + b.Publish + b.Repair + b.Membership
	l.upload = 0
	if !l.at.IsZero() && sent >= l.sent { // a restart sets the count back
		l.upload = int64(float64(8*(sent-l.sent)) / span.Seconds())
	}
	l.sent, l.at = sent, now
}

// View asks every running peer for its status.
func (n *Network) View(ctx context.Context) View {
	view := View{Peers: make([]PeerView, len(n.Peers)), Event: n.currentEvent()}
	var asking sync.WaitGroup
	for i, peer := range n.Peers {
		asking.Go(func() { view.Peers[i] = peer.View(ctx) })
	}
	asking.Wait()
	return view
}

// View asks the peer for its status if it is running.
func (p *Peer) View(ctx context.Context) PeerView {
	var status api.Status
	answered := false
	if p.State() == Running {
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		var err error
		status, err = p.Client().Status(ctx)
		answered = err == nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	var upload int64
	if answered {
		p.load.update(status, time.Now())
		upload = p.load.upload
	}
	known := p.load.status
	return PeerView{
		Index: p.Index, State: p.state, Peer: known.Peer, Position: known.Position,
		Ready: answered && known.Ready, Role: known.Role, Postings: known.Postings, Upload: upload,
	}
}

// Routes is the control API, to be served next to a peer's own routes.
func (n *Network) Routes() map[string]httpapi.Route {
	return map[string]httpapi.Route{
		"GET /v1/network": func(r *http.Request) (int, any, error) {
			return http.StatusOK, n.View(r.Context()), nil
		},
		"POST /v1/network/peers/{index}/{action}": n.control,
		"POST /v1/network/event": func(*http.Request) (int, any, error) {
			return http.StatusOK, n.StartEvent(), nil
		},
	}
}

func (n *Network) control(r *http.Request) (int, any, error) {
	index, err := strconv.Atoi(r.PathValue("index"))
	if err != nil || index < 0 || index >= len(n.Peers) {
		return 0, nil, api.Errorf(api.ErrNotFound, "the peers are numbered 0 to %d", len(n.Peers)-1)
	}
	peer := n.Peers[index]
	peer.View(r.Context()) // its last status, before it can no longer be asked
	switch r.PathValue("action") {
	case "kill":
		peer.Kill()
	case "pause":
		err = peer.Pause()
	case "resume":
		err = peer.Resume()
	case "restart":
		err = peer.Restart(r.Context())
	default:
		err = api.Errorf(api.ErrNotFound, "the actions are kill, pause, resume and restart")
	}
	return http.StatusOK, peer.View(r.Context()), err
}
