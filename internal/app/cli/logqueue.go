package cli

import (
	"bytes"
	"io"
	"time"
)

// queuedLines is how many lines of the log can wait for its reader, and drainPatience how long an exit does.
const queuedLines, drainPatience = 1024, 2 * time.Second

// A logQueue keeps a terminal that is held, or a full pipe, from holding up the peer.
type logQueue struct {
	// lines ends with nil. It is never closed, since a line may still come after that.
	lines   chan []byte
	written chan struct{}
}

func newLogQueue(out io.Writer) *logQueue {
	q := &logQueue{lines: make(chan []byte, queuedLines), written: make(chan struct{})}
	go func() {
		defer close(q.written)
		for line := <-q.lines; line != nil; line = <-q.lines {
			_, _ = out.Write(line) // there is nowhere else to say so
		}
	}()
	return q
}

// Write takes one line, and drops it if the queue is full.
func (q *logQueue) Write(line []byte) (int, error) {
	select {
	case q.lines <- bytes.Clone(line):
	default:
	}
	return len(line), nil
}

// drain returns once the lines so far are written, or their reader has had its time.
func (q *logQueue) drain() {
	go func() { q.lines <- nil }()
	select {
	case <-q.written:
	case <-time.After(drainPatience):
	}
}
