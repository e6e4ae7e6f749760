// Paddock hosts one SQLite database for each tenant. This program is every kind of node, and the
// operator's command line.
package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/signal"
	"sync"
	"syscall"

	"paddock/internal/base/dns"
	"paddock/internal/base/logqueue"
)

// stderr takes the program's last error.
var stderr io.Writer = os.Stderr

// queuedStderr is for a server, which a stalled reader must keep neither from its work nor from exiting.
var queuedStderr = sync.OnceValue(func() io.Writer {
	stderr = logqueue.New(os.Stderr)
	return stderr
})

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // so that a second signal ends the program at once
	net.DefaultResolver = dns.Resolver()
	root.InitDefaultCompletionCmd()
	if completion, _, err := root.Find([]string{"completion"}); err == nil {
		group(completion) // or a start-up file with a mistyped shell would run its help text
	}
	makeDecimal(root)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(stderr, "paddock:", err)
		os.Exit(1)
	}
}
