package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/murmur-search/murmur/internal/api"
)

const (
	// replyTimeout is far beyond the 2 s in which a working peer answers. It covers the proof of
	// work for a new key on a slow device.
	replyTimeout = 2 * time.Minute
	// maxReplyBytes is several times a full page of the longest posts.
	maxReplyBytes = 32 << 20
	// idleConnections lets that many concurrent callers reuse their connections.
	idleConnections = 64
)

// Client talks to a running peer. It is safe for concurrent use.
type Client struct {
	transport *http.Transport
	http      *http.Client
	scheme    string
	// tokenSource names where the token came from, for errors.
	tokenSource string
	// dir, if set, has the token of a peer that has restarted. isDirect says that its address there is the one to use.
	dir      string
	isDirect bool

	mu             sync.Mutex
	address, token string
}

var _ api.Peer = (*Client)(nil)

// NewClient returns a client that speaks plain HTTP to whatever is at address, which is HOST:PORT. It makes no request.
func NewClient(address, token string) *Client {
	// No proxy and no redirects: the token goes to this address alone.
	transport := &http.Transport{
		MaxIdleConnsPerHost:   idleConnections,
		IdleConnTimeout:       idleTimeout / 2,
		ResponseHeaderTimeout: replyTimeout,
	}
	return &Client{scheme: "http", address: address, token: token, transport: transport, http: &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// Address is the HOST:PORT of the API.
func (c *Client) Address() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.address
}

// Token is the secret that the client shares with its peer.
func (c *Client) Token() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.token
}

// PageURL opens the web page, on an origin of this run's own if localhost reaches the API.
// The token is in the fragment, which a browser never sends anywhere.
func (c *Client) PageURL() string {
	address := c.Address()
	host, port, _ := net.SplitHostPort(address)
	if addr, _ := netip.ParseAddr(host); host == "localhost" || otherLocalhost[addr].IsValid() {
		address = net.JoinHostPort(pageHost(c.Token()), port)
	}
	return c.PageURLAt(address)
}

// PageURLAt opens the web page at a HOST:PORT whose origin no other program has had.
func (c *Client) PageURLAt(address string) string {
	return "http://" + address + "/#token=" + c.Token()
}

// Close drops the client's idle connections. The peer goes on running.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Status implements api.Peer.
func (c *Client) Status(ctx context.Context) (api.Status, error) {
	return Call[api.Status](ctx, c, http.MethodGet, "/v1/status", nil)
}

// CreateIdentity implements api.Peer.
func (c *Client) CreateIdentity(ctx context.Context, name, secret string) (api.Identity, error) {
	if err := checkUTF8(name, secret); err != nil {
		return api.Identity{}, err
	}
	return Call[api.Identity](ctx, c, http.MethodPost, "/v1/identities", identityRequest{name, secret})
}

// Identities implements api.Peer.
func (c *Client) Identities(ctx context.Context) ([]api.Identity, error) {
	reply, err := Call[identitiesReply](ctx, c, http.MethodGet, "/v1/identities", nil)
	return reply.Identities, err
}

// Secret implements api.Peer.
func (c *Client) Secret(ctx context.Context, name string) (string, error) {
	if name == "" {
		name = api.DefaultIdentity
	}
	reply, err := Call[secretReply](ctx, c, http.MethodGet, "/v1/identities/"+url.PathEscape(name)+"/secret", nil)
	return reply.Secret, err
}

// Publish implements api.Peer.
func (c *Client) Publish(ctx context.Context, draft api.Draft) (api.Receipt, error) {
	if err := checkUTF8(draft.Text, draft.As, draft.RequestID); err != nil {
		return api.Receipt{}, err
	}
	return Call[api.Receipt](ctx, c, http.MethodPost, "/v1/posts", draft)
}

// Receipt implements api.Peer.
func (c *Client) Receipt(ctx context.Context, id string) (api.Receipt, error) {
	return Call[api.Receipt](ctx, c, http.MethodGet, "/v1/posts/"+url.PathEscape(id), nil)
}

// Delete implements api.Peer.
func (c *Client) Delete(ctx context.Context, id, as string) (api.State, error) {
	path := "/v1/posts/" + url.PathEscape(id) + asQuery(as)
	reply, err := Call[stateReply](ctx, c, http.MethodDelete, path, nil)
	return reply.State, err
}

// SetProfile implements api.Peer.
func (c *Client) SetProfile(ctx context.Context, draft api.ProfileDraft) (api.ProfileReceipt, error) {
	if err := checkUTF8(draft.Username, draft.DisplayName, draft.Bio, draft.As); err != nil {
		return api.ProfileReceipt{}, err
	}
	return Call[api.ProfileReceipt](ctx, c, http.MethodPut, "/v1/profile", draft)
}

// Search implements api.Peer.
func (c *Client) Search(ctx context.Context, request api.Request) (api.Answer[api.Post], error) {
	query := pageQuery(request) + looseQuery(request)
	if request.Suggest {
		query += "&suggest=true"
	}
	if request.Profiles {
		query += "&profiles=true"
	}
	if request.Patient {
		query += "&patient=true"
	}
	return Call[api.Answer[api.Post]](ctx, c, http.MethodGet, "/v1/search?"+query, nil)
}

// People implements api.Peer.
func (c *Client) People(ctx context.Context, request api.Request) (api.Answer[api.Profile], error) {
	return Call[api.Answer[api.Profile]](ctx, c, http.MethodGet, "/v1/people?"+pageQuery(request), nil)
}

// Profile implements api.Peer.
func (c *Client) Profile(ctx context.Context, key string) (api.Answer[api.Profile], error) {
	return Call[api.Answer[api.Profile]](ctx, c, http.MethodGet, "/v1/profiles/"+url.PathEscape(key), nil)
}

// Call makes any request of the API. A body that is not nil is sent as JSON.
func Call[Reply any](ctx context.Context, c *Client, method, path string, body any) (Reply, error) {
	var reply Reply
	stream, err := c.openWatched(ctx, method, path, body)
	if err != nil {
		return reply, err
	}
	defer stream.Close()
	data, err := io.ReadAll(io.LimitReader(stream, maxReplyBytes))
	if err != nil {
		return reply, c.unreachable(ctx, err)
	}
	if err := json.Unmarshal(data, &reply); err != nil {
		return reply, fmt.Errorf("%s is not a Murmur peer: %w", c.Address(), err)
	}
	return reply, nil
}

// open returns the body of a successful reply, or the error that the peer sent.
func (c *Client) open(ctx context.Context, method, path string, body any) (io.ReadCloser, error) {
	var payload []byte
	if body != nil {
		var err error
		if payload, err = json.Marshal(body); err != nil {
			return nil, api.Errorf(api.ErrInvalid, "%w", err)
		}
	}
	address, token := c.find()
	request, err := http.NewRequestWithContext(ctx, method, c.scheme+"://"+address+path, bytes.NewReader(payload))
	if err != nil {
		return nil, api.Errorf(api.ErrInvalid, "%w", err)
	}
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := c.http.Do(request)
	if err != nil {
		return nil, c.unreachable(ctx, err)
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return response.Body, nil
	}
	defer response.Body.Close()
	var failure ErrorBody
	data, _ := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes)) // a short read fails just below
	if json.Unmarshal(data, &failure) != nil || failure.Error.Code == "" {
		return nil, fmt.Errorf("%s answered %s, and not as a Murmur peer does", c.Address(), response.Status)
	}
	return nil, failure.decode()
}

func (c *Client) unreachable(ctx context.Context, cause error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	isPlain := errors.Is(cause, http.ErrSchemeMismatch)
	switch {
	case c.isDirect && (isPlain || errors.Is(cause, errWrongKey)):
		return fmt.Errorf("%w: what listens at %s is not the peer of %s, or is an older version that needs a restart",
			ErrUnreachable, c.Address(), c.dir)
	case isPlain:
		return fmt.Errorf("%w: what listens at %s is another program, an HTTP proxy, "+
			"or an older version that needs a restart", ErrUnreachable, c.Address())
	case errors.Is(cause, errWrongKey):
		return api.Errorf(ErrUnauthorized, "what listens at %s did not make the token in %s\n"+
			"A peer has a new token after each start", c.Address(), c.tokenSource)
	}
	// The cause can be tested for, but is left out of the message, which members read.
	return api.Errorf(errors.Join(ErrUnreachable, cause), "%v at %s", ErrUnreachable, c.Address())
}

func pageQuery(request api.Request) string {
	values := url.Values{}
	if request.Query != "" {
		values.Set("q", request.Query)
	}
	if request.Limit != 0 {
		values.Set("limit", strconv.Itoa(request.Limit))
	}
	if request.Cursor != "" {
		values.Set("cursor", request.Cursor)
	}
	if request.As != "" {
		values.Set("as", request.As)
	}
	if request.Unmuted {
		values.Set("unmuted", "true")
	}
	return values.Encode()
}

func looseQuery(request api.Request) string {
	if !request.Loose {
		return ""
	}
	return "&loose=true&language=" + url.QueryEscape(request.Language)
}

// checkUTF8 refuses text that encoding/json would silently alter.
func checkUTF8(texts ...string) error {
	for _, s := range texts {
		if !utf8.ValidString(s) {
			return errNotUTF8
		}
	}
	return nil
}
