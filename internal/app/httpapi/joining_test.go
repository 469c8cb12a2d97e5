package httpapi

import (
	"strings"
	"testing"
)

func TestMetricsNameAPeerThatHasNotJoined(t *testing.T) {
	got := request(t, listen(t, nil).Client(), "GET /metrics", "", nil)
	if !strings.Contains(got.body, `murmur_problem{code="not_joined"} 1`) {
		t.Errorf("%d: %s", got.status, got.body)
	}
}
