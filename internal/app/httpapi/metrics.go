package httpapi

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

// waitBuckets are upper bounds in seconds, placed around the waits that Murmur aims for.
var waitBuckets = [...]float64{0.01, 0.05, 0.1, 0.2, 0.4, 0.8, 2, 5}

var bit = map[bool]int{true: 1}

// metrics times the API's requests. Prometheus's text format is written directly, because its
// client library would add 0.65 MiB to every peer's memory for the sake of a dozen numbers.
type metrics struct {
	mu sync.Mutex
	// waits is keyed by its labels, a route and a status, so it is bounded.
	waits map[string]*histogram
	// partial counts the flagged answers of each route that has given any answer.
	partial map[string]uint64
}

// gatewayMetrics are those of the process's gateway. Its callers may not read them, so the local API serves them.
var gatewayMetrics metrics

type histogram struct {
	atMost  [len(waitBuckets)]uint64
	count   uint64
	seconds float64
}

func (m *metrics) observe(route string, status int, body any, wait time.Duration) {
	labels := fmt.Sprintf(`route=%q,status="%d"`, route, status)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.waits == nil {
		m.waits, m.partial = map[string]*histogram{}, map[string]uint64{}
	}
	if answer, is := body.(interface{ IsPartial() bool }); is && status == http.StatusOK {
		m.partial[route] += uint64(bit[answer.IsPartial()])
	}
	h := m.waits[labels]
	if h == nil {
		h = new(histogram)
		m.waits[labels] = h
	}
	h.count++
	h.seconds += wait.Seconds()
	for i, bound := range waitBuckets {
		if wait.Seconds() <= bound {
			h.atMost[i]++
		}
	}
}

func (m *metrics) write(out io.Writer, prefix string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	name := prefix + "_partial_answers_total"
	describe(out, name, "counter", "Answers that were flagged partial.")
	for _, route := range slices.Sorted(maps.Keys(m.partial)) {
		fmt.Fprintf(out, "%s{route=%q} %d\n", name, route, m.partial[route])
	}
	name = prefix + "_request_seconds"
	describe(out, name, "histogram", "Time to answer a request.")
	for _, labels := range slices.Sorted(maps.Keys(m.waits)) {
		h := m.waits[labels]
		for i, bound := range waitBuckets {
			fmt.Fprintf(out, "%s_bucket{%s,le=\"%g\"} %d\n", name, labels, bound, h.atMost[i])
		}
		fmt.Fprintf(out, "%s_bucket{%s,le=\"+Inf\"} %d\n", name, labels, h.count)
		fmt.Fprintf(out, "%s_sum{%s} %g\n%s_count{%s} %d\n", name, labels, h.seconds, name, labels, h.count)
	}
}

func (h *handler) serveMetrics(w http.ResponseWriter, r *http.Request) {
	status, err := h.Peer.Status(r.Context())
	if err != nil {
		h.fail(w, r, err)
		return
	}
	h.sendMetrics(w, status)
}

func (h *handler) sendMetrics(w http.ResponseWriter, status api.Status) {
	var out bytes.Buffer
	writeStatusMetrics(&out, status)
	h.metrics.write(&out, "murmur_api")
	gatewayMetrics.write(&out, "murmur_gateway")
	w.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
	_ = send(w, out.String()) // fails only when the client has gone
}

func writeStatusMetrics(out io.Writer, status api.Status) {
	single := func(name, kind, help string, value any) {
		describe(out, name, kind, help)
		fmt.Fprintln(out, name, value)
	}
	single("murmur_ready", "gauge", "1 if the peer can search and publish.", bit[status.Ready])
	single("murmur_storing", "gauge", "1 if the peer has caught up and stores shards.", bit[status.Role == api.Storing])
	single("murmur_neighbours", "gauge", "Live storing peers in this peer's neighbourhood.", status.Neighbours)
	single("murmur_postings", "gauge", "Postings held.", status.Postings)
	single("murmur_store_bytes", "gauge", "Size of the store.", status.StoreBytes)
	single("murmur_outbox_writes", "gauge", "Writes that are not yet saved, its own and those that it delivers for others.", status.Outbox)
	single("murmur_dropped_packets_total", "counter", "Junk and other packets thrown away.", status.Dropped)

	describe(out, "murmur_sent_bytes_total", "counter", "Upload to other peers, with IP and UDP headers.")
	const sent = "murmur_sent_bytes_total{class=%q} %d\n"
	fmt.Fprintf(out, sent, "search", status.BytesSent.Search)
	fmt.Fprintf(out, sent, "publish", status.BytesSent.Publish)
	fmt.Fprintf(out, sent, "repair", status.BytesSent.Repair)
	fmt.Fprintf(out, sent, "membership", status.BytesSent.Membership)

	describe(out, "murmur_problem", "gauge", "1 for each problem that murmur status reports.")
	for _, problem := range status.Problems {
		fmt.Fprintf(out, "murmur_problem{code=%q} 1\n", problem.Code)
	}
}

func describe(out io.Writer, name, kind, help string) {
	fmt.Fprintf(out, "# HELP %s %s\n# TYPE %s %s\n", name, help, name, kind)
}
