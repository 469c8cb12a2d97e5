package main

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers/legacy"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/app/localnet"
)

// Every operation of the description is called on a real network, and each request that should
// succeed and each reply is checked against its schema.
func TestTheServerMatchesItsOpenAPIDescription(t *testing.T) {
	network, err := localnet.Start(t.Context(), localnet.Config{Binary: self, Dir: t.TempDir(), Peers: 5, Rate: "2/720h"})
	check(t, err)
	defer network.Close()
	server := httptest.NewServer(httpapi.Handler(httpapi.Config{Peer: network.Peers[0].Client(), Token: "token", Routes: network.Routes()}))
	defer server.Close()

	description, err := openapi3.NewLoader().LoadFromFile("../../docs/build/openapi.yaml")
	check(t, err)
	description.Servers = nil
	router, err := legacy.NewRouter(description)
	check(t, err)
	called := map[string]bool{}

	call := func(status int, method, path, body string) (fields struct {
		ID, Key  string
		Messages [][]byte
	}) {
		t.Helper()
		request, err := http.NewRequestWithContext(t.Context(), method, server.URL+path, strings.NewReader(body))
		check(t, err)
		request.Header.Set("Authorization", "Bearer token")
		request.Header.Set("Content-Type", "application/json")
		route, parameters, err := router.FindRoute(request)
		check(t, err)
		called[route.Operation.OperationID] = true
		input := &openapi3filter.RequestValidationInput{Request: request, PathParams: parameters, Route: route,
			Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, SkipSettingDefaults: true}}
		if status < http.StatusBadRequest {
			check(t, openapi3filter.ValidateRequest(t.Context(), input))
		}

		response, err := server.Client().Do(request)
		check(t, err)
		defer response.Body.Close()
		if response.StatusCode != status {
			t.Fatalf("%s %s: %s, want %d", method, path, response.Status, status)
		}
		output := &openapi3filter.ResponseValidationInput{RequestValidationInput: input, Status: status, Header: response.Header, Body: response.Body}
		if err := openapi3filter.ValidateResponse(t.Context(), output); err != nil {
			t.Errorf("%s %s: %v", method, path, err)
		}
		if response.Header.Get("Content-Type") == "application/json" {
			check(t, json.NewDecoder(output.Body).Decode(&fields))
		}
		return fields
	}

	call(200, "GET", "/v1/status", "")
	call(200, "GET", "/v1/identities", "")
	key := call(201, "POST", "/v1/identities", `{"name": "a"}`).Key
	call(409, "POST", "/v1/identities", `{"name": "a"}`)
	call(200, "GET", "/v1/identities", "")
	call(200, "GET", "/v1/identities/a/secret", "")
	call(404, "GET", "/v1/identities/b/secret", "")

	call(200, "GET", "/v1/profiles/"+key, "")
	call(200, "PUT", "/v1/profile", `{"username": "schema", "display_name": "Schema", "bio": "Strict.", "as": "a"}`)
	call(200, "GET", "/v1/profiles/"+key, "")
	call(200, "GET", "/v1/people?q=s", "")

	id := call(201, "POST", "/v1/posts",
		`{"text": "well formed", "labels": ["lang:en"], "as": "a", "time": "2020-01-02T03:04:05.5Z"}`).ID
	call(429, "POST", "/v1/posts", `{"text": "one too many", "as": "a"}`)
	call(400, "POST", "/v1/posts", `{"text": ""}`)
	call(200, "GET", "/v1/posts/"+id, "")
	call(200, "GET", "/v1/search?q=well+formed&limit=1", "")
	call(200, "GET", "/v1/search?q=absent", "")
	call(200, "GET", "/v1/search?q=wells", "")
	call(200, "GET", "/v1/suggestions?q=ferries", "")
	call(200, "GET", "/v1/completions?q=ferr", "")
	call(200, "GET", "/v1/trending?limit=3", "")
	call(200, "POST", "/v1/labels", `{"text": "hello @nobody"}`)
	call(200, "GET", "/v1/search/live?q=well", "")
	call(201, "POST", "/v1/posts", `{"text": "by default"}`)
	call(201, "POST", "/v1/identities", `{"name": "editor"}`)
	draft := call(201, "POST", "/v1/posts", `{"text": "a tpyo", "as": "editor"}`).ID
	call(200, "PUT", "/v1/posts/"+draft, `{"text": "a typo", "as": "editor"}`)
	call(200, "GET", "/v1/posts/"+draft+"/content", "")
	call(403, "DELETE", "/v1/posts/"+id, "")
	call(200, "DELETE", "/v1/posts/"+id+"?as=a", "")
	call(200, "GET", "/v1/posts/"+id, "")

	call(201, "POST", "/v1/identities", `{"name": "b"}`)
	call(400, "PATCH", "/v1/profile", `{"bio": "No name yet.", "as": "b"}`)
	call(200, "PATCH", "/v1/profile", `{"username": "patch", "payload": "AQI=", "as": "b"}`)

	call(201, "POST", "/v1/identities", `{"name": "c"}`)
	id = call(201, "POST", "/v1/posts", `{"text": "imported", "payload": "AQI=", "import": "old", "as": "c"}`).ID
	call(200, "GET", "/v1/posts/"+id+"/content", "")
	call(200, "GET", "/v1/imports", "")
	call(200, "GET", "/v1/export?as=c", "")
	call(404, "GET", "/v1/export?as=nobody", "")
	call(400, "POST", "/v1/purges", `{"as": "c"}`)
	call(200, "POST", "/v1/purges", `{"import": "old", "as": "c"}`)
	call(200, "DELETE", "/v1/profile?as=c", "")
	call(200, "DELETE", "/v1/identities/c", "")

	public, secret, err := ed25519.GenerateKey(nil)
	check(t, err)
	signed := api.Prepared{Messages: call(200, "POST", "/v1/writes/prepare", fmt.Sprintf(`{"key": "%x", "post": {"text": "own key"}}`, public)).Messages}
	for _, message := range signed.Messages {
		signed.Signatures = append(signed.Signatures, ed25519.Sign(secret, message))
	}
	body, err := json.Marshal(signed)
	check(t, err)
	call(200, "POST", "/v1/writes", string(body))
	call(400, "POST", "/v1/writes", `{"messages": ["AQI="], "signatures": ["AQI="]}`)

	call(200, "PUT", "/v1/muted/"+key, "")
	call(201, "POST", "/v1/identities", `{"name": "warden"}`)
	call(200, "PUT", "/v1/muted/"+key+"?as=warden", "")
	warden := call(200, "PUT", "/v1/published-mutes?as=warden", "").Key
	call(200, "PUT", "/v1/followed-mutes/"+warden, "")
	call(200, "GET", "/v1/muted", "")
	call(200, "GET", "/v1/people?q=s&as=warden&unmuted=true", "")
	call(200, "DELETE", "/v1/followed-mutes/"+warden, "")
	call(200, "DELETE", "/v1/published-mutes?as=warden", "")
	call(201, "POST", "/v1/identities", `{"name": "deputy"}`)
	change := call(201, "POST", "/v1/mute-list-changes", `{"as": "deputy", "public": false}`).ID
	call(200, "POST", "/v1/mute-list-changes/"+change, "")
	byApp := call(201, "POST", "/v1/mute-list-changes", `{"as": "`+strings.Repeat("ab", 32)+`", "public": false}`).ID
	call(202, "POST", "/v1/mute-list-changes/"+byApp, "")
	call(201, "POST", "/v1/mute-list-changes", `{"as": "deputy", "public": true}`)
	call(409, "POST", "/v1/mute-list-changes/"+change, "")
	call(201, "POST", "/v1/identities", `{"name": "fan"}`)
	call(200, "PUT", "/v1/follows/"+key+"?as=fan", "")
	call(200, "GET", "/v1/follows?as=fan", "")
	call(200, "GET", "/v1/people?q=s&as=fan", "")
	call(200, "GET", "/v1/search?q=ferries&profiles=true", "")
	call(200, "DELETE", "/v1/follows/"+key+"?as=fan", "")
	call(400, "PUT", "/v1/follows/nobody", "")
	call(200, "POST", "/v1/purges/plan", `{"key": "`+key+`"}`)
	call(400, "POST", "/v1/purges/plan", `{"key": "me OR storm"}`)
	call(201, "POST", "/v1/follow-changes", `{"as": "fan", "key": "`+key+`", "followed": true}`)
	call(200, "GET", "/v1/peers", "")
	call(200, "POST", "/v1/invitations", `{}`)
	call(400, "POST", "/v1/invitations", `{"addresses": ["no port"]}`)
	call(404, "POST", "/v1/peers/retire", `{"peers": ["nobody"]}`)
	call(202, "POST", "/v1/peers/accept-loss", "")
	call(200, "DELETE", "/v1/muted/"+key, "")
	call(200, "GET", "/metrics", "")

	call(200, "GET", "/v1/network", "")
	call(404, "POST", "/v1/network/peers/5/kill", "")
	for _, peer := range []string{"1", "2", "3"} {
		call(200, "POST", "/v1/network/peers/"+peer+"/kill", "")
	}
	id = call(202, "POST", "/v1/posts", `{"text": "too few are left", "request_id": "1"}`).ID
	call(409, "POST", "/v1/posts", `{"text": "another text", "request_id": "1"}`)
	call(200, "GET", "/v1/pending", "")
	call(200, "DELETE", "/v1/pending/"+id, "")
	call(404, "DELETE", "/v1/pending/"+id, "")
	call(404, "POST", "/v1/pending/"+id+"/confirm", "")
	call(200, "POST", "/v1/network/event", "")
	call(200, "GET", "/v1/network", "")

	for _, item := range description.Paths.Map() {
		for _, operation := range item.Operations() {
			if !called[operation.OperationID] {
				t.Errorf("%s was not called", operation.OperationID)
			}
		}
	}
}
