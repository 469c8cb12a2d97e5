package cli

import (
	"os"
	"os/signal"
	"syscall"
)

// outliveClosedPipes keeps a log line from killing the process once its reader has gone, as a tee does at Ctrl-C.
// The signal is caught and dropped, since children would inherit an ignored one.
func outliveClosedPipes() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }
