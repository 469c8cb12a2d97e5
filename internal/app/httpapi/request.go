package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/murmur-search/murmur/internal/api"
)

// maxBodyBytes holds the longest post with every character escaped, several times over.
const maxBodyBytes = 64 << 10

var errNotUTF8 = api.Errorf(api.ErrInvalid, "the text is not valid UTF-8")

// ReadBody decodes a request's JSON body. It refuses unknown fields and null, so that a misspelt or unset "as"
// cannot publish under the wrong identity.
func ReadBody[Body any](r *http.Request) (Body, error) {
	var body Body
	data, err := readBytes(r)
	switch {
	case err != nil:
		return body, err
	case !utf8.Valid(data) || hasLoneSurrogate(data):
		// encoding/json would put U+FFFD there, and the author would sign what they never wrote.
		return body, errNotUTF8
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&body); err != nil {
		return body, explainJSON(err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return body, api.Errorf(api.ErrInvalid, "the body goes on after its JSON object")
	}
	var untyped any
	if err := json.Unmarshal(data, &untyped); err != nil {
		return body, explainJSON(err)
	}
	return body, checkSet("body", untyped)
}

func readBytes(r *http.Request) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(r.Body, maxBodyBytes+1))
	switch {
	case err != nil:
		return nil, api.Errorf(api.ErrInvalid, "cannot read the body: %w", err)
	case len(data) > maxBodyBytes:
		return nil, api.Errorf(errTooLarge, "the body is larger than %d bytes", maxBodyBytes)
	}
	return data, nil
}

func explainJSON(err error) error {
	if _, ok := errors.AsType[*time.ParseError](err); ok {
		return api.Errorf(api.ErrInvalid, "time must be RFC 3339, such as 2026-01-31T09:30:00Z")
	}
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && mismatch.Field != "" {
		return api.Errorf(api.ErrInvalid, "%s cannot be a JSON %s", mismatch.Field, mismatch.Value)
	}
	return api.Errorf(api.ErrInvalid, "the body is not the JSON object that this route takes: %w", err)
}

// hasLoneSurrogate finds a \uXXXX escape in JSON that is half of a character.
func hasLoneSurrogate(data []byte) bool {
	const escapeBytes = len(`\u0000`)
	for i := 0; i < len(data); i++ {
		if data[i] != '\\' {
			continue
		}
		first := escapedUnit(data[i:])
		switch {
		case !utf16.IsSurrogate(first):
			i++ // the escaped byte may be another backslash
		case utf16.DecodeRune(first, escapedUnit(data[i+escapeBytes:])) == utf8.RuneError:
			return true
		default:
			i += 2*escapeBytes - 1
		}
	}
	return false
}

// escapedUnit returns the value of the \uXXXX that data starts with, or 0.
func escapedUnit(data []byte) rune {
	digits, ok := bytes.CutPrefix(data, []byte(`\u`))
	if !ok || len(digits) < 4 {
		return 0
	}
	unit, _ := strconv.ParseUint(string(digits[:4]), 16, 16) // 0 if malformed
	return rune(unit)
}

// readQuery is r.URL.Query without its habit of dropping what it cannot parse.
func readQuery(r *http.Request) (url.Values, error) {
	values, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, api.Errorf(api.ErrInvalid, "malformed query string: %w", err)
	}
	return values, checkUTF8(values.Get("q"), values.Get("as"))
}

func readPageRequest(r *http.Request) (api.Request, error) {
	values, err := readQuery(r)
	if err != nil {
		return api.Request{}, err
	}
	request := api.Request{Query: values.Get("q"), Cursor: values.Get("cursor"), As: values.Get("as")}
	request.Language = values.Get("language")
	if limit := values.Get("limit"); limit != "" {
		request.Limit, err = strconv.Atoi(limit)
		if err != nil || request.Limit < 1 || request.Limit > api.MaxLimit {
			return api.Request{}, api.Errorf(api.ErrInvalid, "limit must be a number from 1 to %d", api.MaxLimit)
		}
	}
	flags := map[string]*bool{
		"unmuted": &request.Unmuted, "suggest": &request.Suggest, "patient": &request.Patient, "loose": &request.Loose,
		"profiles": &request.Profiles,
	}
	for name, flag := range flags {
		if !values.Has(name) {
			continue
		}
		if *flag, err = strconv.ParseBool(values.Get(name)); err != nil {
			return api.Request{}, api.Errorf(api.ErrInvalid, "%s must be true or false", name)
		}
	}
	if values.Has("resume") {
		since, err := time.Parse(time.RFC3339Nano, values.Get("resume"))
		if err != nil {
			return api.Request{}, api.Errorf(api.ErrInvalid, "resume must be a time, as in the since of a current event")
		}
		request.Resume = &since
	}
	return request, nil
}
