package httpapi

import (
	"cmp"
	"encoding/json"
	"net/http"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

const exportRoute = "GET /v1/export"

func (h *handler) export(w http.ResponseWriter, r *http.Request) {
	values, err := readQuery(r)
	if err = cmp.Or(err, checkInputs(r)); err != nil {
		h.fail(w, r, err)
		return
	}
	w.Header().Set("Content-Type", "application/jsonl")
	// An earlier reply on this connection has left its deadline. Not every writer has any.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Time{})
	switch posts, err := api.Export(r.Context(), h.Peer, values.Get("as"), w); {
	case err == nil:
	case posts == 0:
		h.fail(w, r, err)
	default:
		_, reason := EncodeError(err)
		_ = json.NewEncoder(w).Encode(reason) // the reply breaks off anyway
		_ = http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler) // the status has left, and only a broken reply can say that it is not whole
	}
}
