package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"syscall"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/process"
	"paddock/internal/lab/load"
	"paddock/internal/lab/zones"
)

// A Network is the three zones that servers are dealt out to. The zero value has no delay, and no relay.
type Network struct {
	zones.Plan
	relay process.Process // of its own, so that its CPU is nobody else's and no collection here delays it
}

// WithNetwork runs fn with zones whose round trip is as given.
func WithNetwork(roundTrip time.Duration, fn func(*Network) error) error {
	n := &Network{}
	if roundTrip == 0 {
		return fn(n)
	}
	created, release, err := zones.Create()
	if err != nil {
		return err
	}
	defer release()
	echo, releaseEcho := devcluster.Reserve(1)
	defer releaseEcho()
	defer n.relay.Kill()
	n.Zones, n.RoundTrip, n.Echo = created, roundTrip, echo[0]
	return fn(n)
}

// Connect joins the zones. It takes the zone of each address that a server will listen on.
func (n *Network) Connect(ctx context.Context, homes map[string]int) error {
	if n.RoundTrip == 0 {
		return nil
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	n.Homes = homes
	plan, err := json.Marshal(n.Plan)
	n.relay.Name, n.relay.Argv = "the relay", []string{self, "bench", "relay", string(plan)}
	if err := errors.Join(err, n.relay.Start()); err != nil {
		return err
	}
	for n.relay.Running() && ctxtime.Sleep(ctx, 20*time.Millisecond) {
		if conn, err := n.Zones[0].Dial(ctx, "tcp", n.Echo); err == nil {
			return conn.Close()
		}
	}
	return cmp.Or(ctx.Err(), errors.New("the relay between the zones has ended: see its output above"))
}

// ToggleCap begins to apply the plan's cap, or ends that.
func (n *Network) ToggleCap() { _ = syscall.Kill(n.relay.PID(), zones.ToggleCap) } // fails only if the relay has ended, and the run with it

// RelayCPU returns the processor time that the delay has taken.
func (n *Network) RelayCPU() time.Duration { return n.relay.CPU() }

// Carried returns how many bytes have crossed between zones. Without a delay it counts none.
func (n *Network) Carried() (int64, error) {
	if n.RoundTrip == 0 {
		return 0, nil
	}
	return n.Plan.Carried()
}

// Watch times round trips between two zones, until stop is called. Without a delay it times none.
func (n *Network) Watch(ctx context.Context) (stop func() (Waits, error)) {
	if n.RoundTrip == 0 {
		return func() (Waits, error) { return Waits{}, nil }
	}
	ctx, cancel := context.WithCancel(ctx)
	var trips load.Second
	ended := make(chan error, 1)
	go func() { ended <- n.Probe(ctx, trips.Succeeded.Add) }()
	return func() (Waits, error) {
		cancel()
		err := <-ended
		return Summarize(trips), err
	}
}
