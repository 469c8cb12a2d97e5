package api

import "context"

func (s *signing) Completions(ctx context.Context, request Request) ([]string, error) {
	request.As = s.key
	return s.Peer.Completions(ctx, request)
}
