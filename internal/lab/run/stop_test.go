package run

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
)

func TestPeersThatHangFailTheRunAndLeaveTheirStacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stacks strings.Builder
		hung := make(chan struct{})
		defer close(hung)
		r := &runner{Config: Config{Stacks: &stacks}}
		err := r.stopPeers(func() error {
			<-hung
			return nil
		})
		if !errors.Is(err, ErrPeerFailed) || !strings.Contains(stacks.String(), t.Name()+".func1.1") {
			t.Errorf("got %v, and these stacks:\n%s", err, &stacks)
		}
	})
}
