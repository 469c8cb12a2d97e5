package exchange

import (
	"context"
	"encoding/gob"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
)

// Council is a standing line from every machine to machine 0, for decisions that they take many times a second.
// A nil Council is that of a machine alone.
type Council struct {
	chairs bool
	lines  []line // in the order of the machines
	close  context.CancelFunc
}

type line struct {
	net.Conn
	machine int // at the other end
	out     *gob.Encoder
	in      *gob.Decoder
}

func newLine(conn net.Conn, machine int) line {
	return line{conn, machine, gob.NewEncoder(conn), gob.NewDecoder(conn)}
}

// Convene fails unless all machines come within the exchange's patience. The lines close when ctx ends.
func (x *Exchange) Convene(ctx context.Context) (c *Council, err error) {
	c = &Council{chairs: x.Machine == 0}
	ctx, c.close = context.WithCancel(ctx)
	waiting, cancel := context.WithTimeout(ctx, x.Patience)
	defer cancel()
	if c.chairs {
		c.lines, err = x.awaitLines(waiting)
	} else {
		c.lines, err = x.callChair(waiting)
	}
	for _, l := range c.lines {
		context.AfterFunc(ctx, func() { l.Close() })
	}
	if err != nil {
		c.Close()
	}
	return c, err
}

func (x *Exchange) awaitLines(ctx context.Context) (lines []line, err error) {
	var absent []int
	for machine := 1; machine < len(x.Hosts); machine++ {
		absent = append(absent, machine)
	}
	for len(absent) > 0 {
		select {
		case l := <-x.callers:
			lines, absent = append(lines, l), slices.DeleteFunc(absent, func(m int) bool { return m == l.machine })
			if len(lines)+len(absent) == len(x.Hosts) {
				return lines, fmt.Errorf("machine %d came twice", l.machine)
			}
		case <-ctx.Done():
			return lines, fmt.Errorf("machines %v did not come, or have other settings", absent)
		}
	}
	slices.SortFunc(lines, func(a, b line) int { return a.machine - b.machine })
	return lines, nil
}

func (x *Exchange) acceptLine(w http.ResponseWriter, r *http.Request) {
	machine, err := strconv.Atoi(r.PathValue("machine"))
	if err != nil {
		http.NotFound(w, r)
	} else if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
		l := newLine(conn, machine)
		_ = l.out.Encode(true) // a broken line shows at the first decision
		x.callers <- l
	}
}

func (x *Exchange) callChair(ctx context.Context) ([]line, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", x.Hosts[0].String())
	for err != nil && async.Sleep(ctx, x.Patience/200) {
		conn, err = new(net.Dialer).DialContext(ctx, "tcp", x.Hosts[0].String())
	}
	if err != nil {
		return nil, fmt.Errorf("machine 0 did not come: %w", err)
	}
	fmt.Fprintf(conn, "GET /%s/line/%d HTTP/1.0\r\n\r\n", x.Run, x.Machine)
	l := newLine(conn, 0)
	if err = l.in.Decode(new(bool)); err != nil {
		err = fmt.Errorf("machine 0 has other settings, or has gone: %w", err)
	}
	return []line{l}, err
}

// Close leaves the council.
func (c *Council) Close() {
	if c != nil {
		c.close()
	}
}

// Decide has machine 0 call decide with the word of every machine, in their order, and returns the result on all.
// A machine that has left, or is silent for longer than patience unless that is 0, has no part from then on.
// It fails on a machine that has lost machine 0.
func Decide[Word, R any](c *Council, own Word, patience time.Duration, decide func([]Word) R) (R, error) {
	words := []Word{own}
	if c == nil {
		return decide(words), nil
	}
	if !c.chairs {
		return ask[R](c.lines[0], own, 2*patience) // machine 0 may be waiting for another
	}
	c.lines = slices.DeleteFunc(c.lines, func(l line) bool {
		var word Word
		if l.allow(patience); l.in.Decode(&word) != nil {
			l.Close()
			return true
		}
		words = append(words, word)
		return false
	})
	result := decide(words)
	for _, l := range c.lines {
		_ = l.out.Encode(result) // a broken line shows at the next decision
	}
	return result, nil
}

func ask[Result any](chair line, word any, patience time.Duration) (result Result, err error) {
	chair.allow(patience)
	if err = chair.out.Encode(word); err == nil {
		err = chair.in.Decode(&result)
	}
	if err != nil {
		chair.Close()
		err = fmt.Errorf("machine 0 is lost: %w", err)
	}
	return result, err
}

func (l line) allow(patience time.Duration) {
	var deadline time.Time
	if patience > 0 {
		deadline = time.Now().Add(patience)
	}
	_ = l.SetReadDeadline(deadline) // the read fails too
}
