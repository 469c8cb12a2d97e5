package cli

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAnInterruptEndsACommandThatWaitsForInput(t *testing.T) {
	terminal, err := os.OpenFile("/dev/zero", os.O_WRONLY, 0) // a character device, so questions are asked
	if err != nil {
		t.Fatal(err)
	}
	defer terminal.Close()
	peer := servePeer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			t.Errorf("an interrupted command sent %s %s", r.Method, r.URL)
		}
		_, _ = w.Write([]byte("{}")) // the command may have hung up
	}))
	defer peer.Close()

	for _, command := range [][]string{
		{"leave"}, {"delete", "--all"}, {"identity", "remove", "old"}, {"identity", "import", "new"}, {"post", "-"},
		{"post", "hello", "--key"}, {"post", "hello", "--payload-file"}, {"profile", "--payload-file"},
	} {
		t.Run(fmt.Sprint(command), func(t *testing.T) {
			input, keyboard, err := os.Pipe()
			if err != nil {
				t.Fatal(err)
			}
			defer input.Close()
			defer keyboard.Close()
			if last := command[len(command)-1]; last == "--key" || last == "--payload-file" {
				command = append(command, fmt.Sprint("/dev/fd/", input.Fd()))
			}
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			ended := make(chan int, 1)
			go func() {
				ended <- Run(ctx, append(command, "--api", peer.Listener.Addr().String()), input, terminal, terminal)
			}()
			if _, err := keyboard.WriteString("yes"); err != nil {
				t.Fatal(err)
			}
			waitUntilRead(t, input)
			interrupt()
			select {
			case code := <-ended:
				if code != exitFailed {
					t.Errorf("exit %d", code)
				}
			case <-time.After(20 * time.Second):
				t.Error("it still waits")
			}
		})
	}
}

// waitUntilRead waits for a pipe to be empty.
func waitUntilRead(t *testing.T, pipe *os.File) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		unread, err := unix.IoctlGetInt(int(pipe.Fd()), unix.TIOCINQ)
		if err != nil || time.Now().After(deadline) {
			t.Fatal("the input was not read: ", err)
		}
		if unread == 0 {
			return
		}
	}
}
