package cli

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestALogThatNobodyReadsHoldsUpNoWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unread, out := io.Pipe()
		queue := newLogQueue(out)
		var want strings.Builder
		for i := range 2 * queuedLines {
			fmt.Fprintln(queue, i)
			if i < queuedLines {
				fmt.Fprintln(&want, i)
			}
		}
		go func() {
			queue.drain()
			fmt.Fprintln(queue, "late")
			out.Close()
		}()
		if got, err := io.ReadAll(unread); err != nil || !strings.HasPrefix(string(got), want.String()) {
			t.Errorf("the log has %d bytes, and not the first %d: %v", len(got), want.Len(), err)
		}
	})
}

func TestALogThatNobodyReadsHoldsUpNoExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unread, out := io.Pipe()
		defer unread.Close()
		queue, began := newLogQueue(out), time.Now()
		for i := range 2 * queuedLines {
			fmt.Fprintln(queue, i)
		}
		if queue.drain(); time.Since(began) != drainPatience {
			t.Errorf("it waited %v", time.Since(began))
		}
	})
}
