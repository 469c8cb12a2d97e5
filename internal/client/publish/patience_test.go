package publish

import (
	"context"
	"testing"
)

func TestAnAbandonedWaitPassesItsTurnOn(t *testing.T) {
	var p Publisher
	done, _ := p.TakeTurn(t.Context(), "list")
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := p.TakeTurn(ended, "list"); err == nil {
		t.Fatal("two hold the turn")
	}
	done()
	if _, err := p.TakeTurn(t.Context(), "list"); err != nil {
		t.Fatal(err)
	}
}
