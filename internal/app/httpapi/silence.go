package httpapi

import (
	"context"
	"io"
	"os"
	"time"
)

// deadSilence is how long a reply that has begun may give no byte. A stream has then missed two comments.
const deadSilence = 2*longestSilence + 5*time.Second

// openWatched is open for a reply that fails once it falls silent, as on a link that has died without a close.
func (c *Client) openWatched(ctx context.Context, method, path string, body any) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	reply, err := c.open(ctx, method, path, body)
	if err != nil {
		cancel(nil)
		return nil, err
	}
	return watched{reply, cancel}, nil
}

type watched struct {
	reply  io.ReadCloser
	cancel context.CancelCauseFunc
}

func (w watched) Read(p []byte) (int, error) {
	defer time.AfterFunc(deadSilence, func() { w.cancel(os.ErrDeadlineExceeded) }).Stop()
	return w.reply.Read(p)
}

func (w watched) Close() error {
	defer w.cancel(nil)
	return w.reply.Close()
}
