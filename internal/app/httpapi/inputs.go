package httpapi

import (
	"cmp"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

const liveRoute = "GET /v1/search/live"

// inputs is what a route takes besides its path.
type inputs struct {
	parameters []string
	body       bool
}

// routeInputs leaves out the routes that take nothing.
var routeInputs = map[string]inputs{
	"GET /v1/search": {parameters: []string{
		"q", "limit", "cursor", "as", "unmuted", "suggest", "patient", "loose", "language", "profiles",
	}},
	"GET /v1/suggestions":     {parameters: []string{"q", "as", "unmuted"}},
	"GET /v1/completions":     {parameters: []string{"q", "as", "unmuted", "patient"}},
	"GET /v1/trending":        {parameters: []string{"limit", "as", "unmuted"}},
	liveRoute:                 {parameters: []string{"q", "as", "unmuted", "resume", "loose", "language"}},
	"GET /v1/people":          {parameters: []string{"q", "limit", "cursor", "as", "unmuted"}},
	exportRoute:               {parameters: []string{"as"}},
	"PUT /v1/posts/{id}":      {body: true},
	"DELETE /v1/posts/{id}":   {parameters: []string{"as"}},
	"DELETE /v1/profile":      {parameters: []string{"as"}},
	"POST /v1/identities":     {body: true},
	"POST /v1/peers/retire":   {body: true},
	"POST /v1/invitations":    {body: true},
	"POST /v1/posts":          {body: true},
	"POST /v1/labels":         {body: true},
	"PUT /v1/profile":         {body: true},
	"PATCH /v1/profile":       {body: true},
	"POST /v1/purges":         {body: true},
	"POST /v1/purges/plan":    {body: true},
	"POST /v1/writes/prepare": {body: true},
	"POST /v1/writes":         {body: true},

	"GET /v1/follows":          {parameters: []string{"as"}},
	"PUT /v1/follows/{key}":    {parameters: []string{"as"}},
	"DELETE /v1/follows/{key}": {parameters: []string{"as"}},
	"POST /v1/follow-changes":  {body: true},

	"GET /v1/muted":                   {parameters: []string{"as"}},
	"PUT /v1/muted/{key}":             {parameters: []string{"as"}},
	"DELETE /v1/muted/{key}":          {parameters: []string{"as"}},
	"PUT /v1/followed-mutes/{key}":    {parameters: []string{"as"}},
	"DELETE /v1/followed-mutes/{key}": {parameters: []string{"as"}},
	"PUT /v1/published-mutes":         {parameters: []string{"as"}},
	"DELETE /v1/published-mutes":      {parameters: []string{"as"}},
	"POST /v1/mute-list-changes":      {body: true},
}

// An empty name mostly comes from a variable that was never set, and must not stand for the default identity.
var errEmptyName = api.Errorf(api.ErrInvalid, "as is empty: name an identity, or leave it out for %q", api.DefaultIdentity)

func checked(route Route) Route {
	return func(r *http.Request) (int, any, error) {
		if err := checkInputs(r); err != nil {
			return 0, nil, err
		}
		return route(r)
	}
}

// checkInputs refuses what the route would ignore, so that a misplaced "as" cannot write as the default identity.
func checkInputs(r *http.Request) error {
	takes := routeInputs[r.Pattern]
	values, err := readQuery(r)
	if err != nil {
		return err
	}
	if err := takes.checkParameters(values); err != nil {
		return err
	}
	if (r.Method == http.MethodDelete || r.Method == http.MethodPut) && values.Has("as") && values.Get("as") == "" {
		return errEmptyName
	}
	if takes.body {
		return nil
	}
	return checkNoBody(r)
}

func (in inputs) checkParameters(values url.Values) error {
	for name, given := range values {
		switch {
		case !slices.Contains(in.parameters, name):
			return api.Errorf(api.ErrInvalid, "this route takes no parameter %.40q; it takes %s", name, in)
		case len(given) > 1:
			return api.Errorf(api.ErrInvalid, "the parameter %s is given more than once", name)
		}
	}
	return nil
}

func (in inputs) String() string {
	switch {
	case in.body:
		return "its fields in a JSON body"
	case in.parameters == nil:
		return "only its path"
	}
	return strings.Join(in.parameters, ", ") + " in the query string"
}

// checkNoBody lets an empty object pass, which some clients send with every request.
func checkNoBody(r *http.Request) error {
	data, err := readBytes(r)
	if err != nil {
		return err
	}
	var fields map[string]any
	if len(data) > 0 && (json.Unmarshal(data, &fields) != nil || len(fields) > 0) {
		return api.Errorf(api.ErrInvalid, "this route takes no body; it takes %s", routeInputs[r.Pattern])
	}
	return nil
}

// checkSet refuses what a variable that was never set gives in JSON. A body's own type would take that for a field
// that is left out, and so act as the default identity, purge up to now, or make a new key.
func checkSet(name string, value any) (err error) {
	switch value := value.(type) {
	case nil:
		return api.Errorf(api.ErrInvalid, "%.40q cannot be null: give it a value, or leave it out", name)
	case string:
		field := strings.ToLower(strings.ToUpper(name)) // the decoder also takes ſ for s
		if value == "" {
			return emptyFields[field]
		}
		if at, err := time.Parse(time.RFC3339, value); err == nil && at.IsZero() && timeFields[field] {
			return api.Errorf(api.ErrInvalid, "%s is a time that was never set: give a real one, or leave it out", name)
		}
	case []any:
		for _, item := range value {
			err = cmp.Or(err, checkSet(name, item))
		}
	case map[string]any:
		for field, item := range value {
			err = cmp.Or(err, checkSet(field, item))
		}
	}
	return err
}

var timeFields = map[string]bool{"time": true, "until": true}

var emptyFields = map[string]error{
	"as":     errEmptyName,
	"secret": api.Errorf(api.ErrInvalid, "secret is empty: give an identity's secret, or leave it out for a new key"),
}

// asQuery is the query string that names an identity, or none for the default one.
func asQuery(as string) string {
	if as == "" {
		return ""
	}
	return "?as=" + url.QueryEscape(as)
}
