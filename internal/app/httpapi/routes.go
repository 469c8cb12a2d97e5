package httpapi

import (
	"context"
	"net/http"

	"github.com/murmur-search/murmur/internal/api"
)

func (h *handler) peerRoutes() map[string]Route {
	return map[string]Route{
		"GET /v1/status":                   h.status,
		"GET /v1/peers":                    h.peers,
		"POST /v1/peers/retire":            withBody(h.retire),
		"POST /v1/peers/accept-loss":       h.acceptLoss,
		"POST /v1/invitations":             withBody(h.invite),
		"GET /v1/identities":               h.identities,
		"POST /v1/identities":              withBody(h.createIdentity),
		"GET /v1/identities/{name}/secret": h.secret,
		"POST /v1/posts":                   withBody(h.publish),
		"POST /v1/labels":                  withBody(h.labels),
		"GET /v1/posts/{id}":               h.receipt,
		"PUT /v1/posts/{id}":               h.editPost,
		"DELETE /v1/posts/{id}":            h.deletePost,
		"GET /v1/search":                   paged(h.Peer.Search),
		"GET /v1/suggestions":              h.suggestions,
		"GET /v1/completions":              h.completions,
		"GET /v1/trending":                 paged(h.Peer.Trending),
		"PUT /v1/profile":                  withBody(h.setProfile),
		"PATCH /v1/profile":                withBody(h.changeProfile),
		"GET /v1/posts/{id}/content":       h.post,
		"POST /v1/purges":                  withBody(h.purge),
		"POST /v1/purges/plan":             withBody(h.planPurge),
		"GET /v1/imports":                  h.imports,
		"DELETE /v1/profile":               h.removeProfile,
		"DELETE /v1/identities/{name}":     h.removeIdentity,
		"GET /v1/pending":                  h.pending,
		"DELETE /v1/pending/{id}":          h.cancel,
		"POST /v1/pending/{id}/confirm":    h.confirm,
		"POST /v1/writes/prepare":          withBody(h.prepare),
		"POST /v1/writes":                  withBody(h.submit),
		"GET /v1/profiles/{key}":           h.profile,
		"GET /v1/people":                   paged(h.Peer.People),
		"GET /v1/follows":                  h.follows,
		"PUT /v1/follows/{key}":            listChange(h.setFollowed),
		"DELETE /v1/follows/{key}":         listChange(h.setFollowed),
		"POST /v1/follow-changes":          withBody(h.beginFollowChange),
		"GET /v1/muted":                    h.muted,
		"PUT /v1/muted/{key}":              h.setMuted,
		"DELETE /v1/muted/{key}":           h.setMuted,
		"PUT /v1/followed-mutes/{key}":     listChange(h.followMutes),
		"DELETE /v1/followed-mutes/{key}":  listChange(h.followMutes),
		"PUT /v1/published-mutes":          listChange(h.publishMutes),
		"DELETE /v1/published-mutes":       listChange(h.publishMutes),
		"POST /v1/mute-list-changes":       withBody(h.beginListChange),
		"POST /v1/mute-list-changes/{id}":  listChange(h.makeListChange),
	}
}

func (h *handler) status(r *http.Request) (int, any, error) {
	status, err := h.Peer.Status(r.Context())
	status.Problems = orEmpty(status.Problems)
	return http.StatusOK, status, err
}

func (h *handler) identities(r *http.Request) (int, any, error) {
	identities, err := h.Peer.Identities(r.Context())
	return http.StatusOK, identitiesReply{orEmpty(identities)}, err
}

func (h *handler) createIdentity(ctx context.Context, request identityRequest) (int, any, error) {
	identity, err := h.Peer.CreateIdentity(ctx, request.Name, request.Secret)
	return http.StatusCreated, identity, err
}

func (h *handler) secret(r *http.Request) (int, any, error) {
	secret, err := h.Peer.Secret(r.Context(), r.PathValue("name"))
	return http.StatusOK, secretReply{secret}, err
}

func (h *handler) publish(ctx context.Context, draft api.Draft) (int, any, error) {
	receipt, err := h.Peer.Publish(ctx, draft)
	return writeStatus(receipt.State, http.StatusCreated), withLists(receipt), err
}

func (h *handler) labels(ctx context.Context, draft api.Draft) (int, any, error) {
	labelling, err := api.LabelsFor(ctx, h.Peer, draft)
	return http.StatusOK, labelling, err
}

func (h *handler) receipt(r *http.Request) (int, any, error) {
	receipt, err := h.Peer.Receipt(r.Context(), r.PathValue("id"))
	return http.StatusOK, withLists(receipt), err
}

func (h *handler) deletePost(r *http.Request) (int, any, error) {
	state, err := h.Peer.Delete(r.Context(), r.PathValue("id"), asOf(r))
	return writeStatus(state, http.StatusOK), stateReply{state}, err
}

func (h *handler) setProfile(ctx context.Context, draft api.ProfileDraft) (int, any, error) {
	receipt, err := h.Peer.SetProfile(ctx, draft)
	return writeStatus(receipt.State, http.StatusOK), receipt, err
}

func (h *handler) profile(r *http.Request) (int, any, error) {
	return answered(h.Peer.Profile(r.Context(), r.PathValue("key")))
}

func withBody[Body any](serve func(context.Context, Body) (int, any, error)) Route {
	return func(r *http.Request) (int, any, error) {
		body, err := ReadBody[Body](r)
		if err != nil {
			return 0, nil, err
		}
		return serve(r.Context(), body)
	}
}

func paged[T any](search func(context.Context, api.Request) (api.Answer[T], error)) Route {
	return func(r *http.Request) (int, any, error) {
		request, err := readPageRequest(r)
		if err != nil {
			return 0, nil, err
		}
		return answered(search(r.Context(), request))
	}
}

func answered[T any](answer api.Answer[T], err error) (int, any, error) {
	answer.Results = orEmpty(answer.Results)
	shards := make([]api.ShardAnswer, len(answer.Shards)) // a copy, since the peer may share its own
	for i, shard := range answer.Shards {
		shard.Responders = orEmpty(shard.Responders)
		shards[i] = shard
	}
	answer.Shards = shards
	return http.StatusOK, answer, err
}

func withLists(receipt api.Receipt) api.Receipt {
	shards := make([]api.ShardReceipt, len(receipt.Shards))
	for i, shard := range receipt.Shards {
		shard.Replicas, shard.Acked = orEmpty(shard.Replicas), orEmpty(shard.Acked)
		shards[i] = shard
	}
	receipt.Shards = shards
	return receipt
}

// orEmpty keeps a list from being sent as null.
func orEmpty[T any](list []T) []T {
	if list == nil {
		return []T{}
	}
	return list
}

func writeStatus(state api.State, saved int) int {
	if state == api.Pending {
		return http.StatusAccepted
	}
	return saved
}
