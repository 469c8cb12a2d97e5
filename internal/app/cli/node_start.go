package cli

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/murmur-search/murmur"
	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/app/web"
)

const gatewayAddressFile = "gateway-address"

// start runs the peer and its API. If a new peer is kept waiting, the API starts first, so that its status can say why.
func (f *nodeFlags) start(ctx context.Context) (peer *murmur.Peer, server *httpapi.Server, err error) {
	config := f.config
	if err := checkAPIPort(ctx, config.Dir, f.api); err != nil {
		return nil, nil, err
	}
	config.Unanswered = func() {
		server, _ = serve(config.Dir, f.api, httpapi.Config{Log: config.Log}) // a failure shows at the second try, below
	}
	if peer, err = startPeer(ctx, config); errors.Is(err, murmur.ErrLocked) {
		err = folderInUse(config.Dir)
	}
	if err == nil {
		err = httpapi.WriteLine(config.Dir, httpapi.PeerAddressFile, httpapi.Dialable(peer.Addr()).String())
	}
	if err == nil && config.Gateway != "" {
		err = httpapi.WriteLine(config.Dir, gatewayAddressFile, httpapi.Dialable(peer.GatewayAddr()).String())
	}
	switch {
	case err == nil && server == nil:
		server, err = serve(config.Dir, f.api, httpapi.Config{Peer: peer, Log: config.Log})
	case err == nil:
		server.SetPeer(peer)
	case server != nil:
		err = errors.Join(err, server.Close())
	}
	if err != nil && peer != nil {
		err = errors.Join(err, peer.Close())
	}
	return peer, server, err
}

// checkAPIPort keeps a start that is bound to fail from founding a network first.
func checkAPIPort(ctx context.Context, dir, address string) error {
	listeners, err := httpapi.Bind(address)
	if err == nil {
		return httpapi.CloseAll(listeners)
	}
	if isRunning(ctx, dir) {
		return folderInUse(dir)
	}
	return adviseOn("--api", fmt.Errorf("cannot serve the API: %w", err))
}

func folderInUse(dir string) error {
	return fmt.Errorf("%s is in use by another peer or network\n"+
		"If that one is stopping, wait: it runs on until the others can spare it. "+
		"Otherwise stop it, or name another folder with --dir", dir)
}

// startPeer takes port 0 to mean the port of the last run while that is free, because that is
// the one that other peers remember.
func startPeer(ctx context.Context, config murmur.Config) (*murmur.Peer, error) {
	host, port, _ := net.SplitHostPort(config.Listen)
	last, _ := httpapi.ReadLine(config.Dir, httpapi.PeerAddressFile)
	if _, lastPort, err := net.SplitHostPort(last); err == nil && port == "0" {
		again := config
		again.Listen = net.JoinHostPort(host, lastPort)
		if peer, err := murmur.Start(ctx, again); !isListenError(err) {
			return peer, err
		}
	}
	peer, err := murmur.Start(ctx, config)
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Net == "tcp" {
		return nil, adviseOn("--gateway", err)
	}
	return peer, adviseOn("--listen", err)
}

// serve starts the API and the web page, for a peer or for a local network.
func serve(dir, address string, config httpapi.Config) (*httpapi.Server, error) {
	config.Page = web.Handler()
	server, err := httpapi.Listen(dir, address, config)
	return server, adviseOn("--api", err)
}

// adviseOn names the flag to change if err is about an address that cannot be had.
func adviseOn(flag string, err error) error {
	if isListenError(err) {
		return fmt.Errorf("%w\nChoose another address with %s; port 0 picks a free one", err, flag)
	}
	return err
}

func isListenError(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Op == "listen"
}
