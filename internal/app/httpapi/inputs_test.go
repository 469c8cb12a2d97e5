package httpapi

import (
	"context"
	"math"
	"net/http"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
)

// The peer has no methods, so a request that gets through to it drops the connection.
func TestARouteRefusesWhatItDoesNotTake(t *testing.T) {
	c := listen(t, struct{ api.Peer }{}).Client()
	for _, test := range []struct{ line, body string }{
		{"POST /v1/purges?as=work", `{"all":true}`},
		{"POST /v1/posts?as=work", `{"text":"hello"}`},
		{"PUT /v1/profile?as=work", `{"username":"ana"}`},
		{"PATCH /v1/profile?as=work", `{"bio":"hello"}`},
		{"POST /v1/writes/prepare?as=work", `{}`},
		{"DELETE /v1/profile", `{"as":"work"}`},
		{"DELETE /v1/posts/id", `{"as":"work"}`},
		{"DELETE /v1/profile?As=work", ""},
		{"DELETE /v1/profile?identity=work", ""},
		{"DELETE /v1/profile?as=default&as=work", ""},
		{"DELETE /v1/identities/default?as=work", ""},
		{"GET /v1/search?q=storm&curser=next", ""},
		{"GET /v1/search?q=from:me", `{"as":"work"}`},
		{"GET /v1/search/live?q=storm&cursor=next", ""},
		{"GET /v1/pending?as=work", ""},

		{"DELETE /v1/profile?as=", ""},
		{"DELETE /v1/posts/id?as=", ""},
		{"POST /v1/purges", `{"all":true,"as":""}`},
		{"POST /v1/posts", `{"text":"hello","as":""}`},
		{"PUT /v1/profile", `{"username":"ana","as":""}`},
		{"POST /v1/posts", `{"text":"hello","AS":""}`},
		{"POST /v1/posts", `{"text":"hello","aſ":""}`},
		{"POST /v1/identities", `{"name":"work","ſecret":""}`},
		{"POST /v1/identities", `{"name":"work","secret":""}`},

		{"POST /v1/purges", `{"all":true,"as":null}`},
		{"POST /v1/purges", `{"all":true,"until":null}`},
		{"POST /v1/purges", `{"all":true,"until":"0001-01-01T00:00:00Z"}`},
		{"POST /v1/posts", `{"text":"hello","time":"0001-01-01T01:00:00.000+01:00"}`},
		{"POST /v1/posts", `{"text":"hello","as":null}`},
		{"POST /v1/posts", `{"text":"hello","labels":[null]}`},
		{"PUT /v1/profile", `{"username":"ana","as":null}`},
		{"PATCH /v1/profile", `{"bio":null}`},
		{"PATCH /v1/profile", `null`},
		{"POST /v1/identities", `{"name":"work","secret":null}`},
		{"POST /v1/writes/prepare", `{"key":"ab","purge":{"all":true,"until":null}}`},
	} {
		request(t, c, test.line, test.body, nil).expect(t, test, http.StatusBadRequest)
	}
}

func TestAnEmptyObjectIsNoBody(t *testing.T) {
	c := listen(t, &scriptedPeer{}).Client()
	request(t, c, "GET /v1/status", "{}", nil).expect(t, "status", http.StatusOK)
}

type unencodablePeer struct{ api.Peer }

func (unencodablePeer) Status(context.Context) (api.Status, error) {
	return api.Status{Position: math.NaN()}, nil
}

func TestAReplyThatCannotBeEncodedIsAnError(t *testing.T) {
	c := listen(t, unencodablePeer{}).Client()
	request(t, c, "GET /v1/status", "", nil).expect(t, "status", http.StatusInternalServerError)
}
