// Package balance evens out the workers' commits, CPU and open tenants. Within that, it moves tenants to their callers' zones.
//
// One worker at a time reads everyone's load, and tells those with too much how much to give to whom.
// They choose the tenants, so the balancer's work doesn't grow with the number of tenants. It keeps
// nothing that matters: a move is safe whoever asks for it, and a second balancer only wastes a few.
package balance

import (
	"context"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/internal/base/peer"
	"paddock/internal/base/placement"
	"paddock/internal/base/wire"
	"paddock/internal/cluster"
)

const (
	round = 5 * time.Second
	// An order that takes longer is cut short, since the loads that it was based on have changed.
	orderTimeout = 2 * round
)

// Config ties the balancer to one worker.
type Config struct {
	Node *cluster.Node
	// Shed carries out a [placement.Order] on this worker, and returns how many tenants it moved.
	Shed func(ctx context.Context, to string, commitsPerS float64, tenants int) (moved int)
	// Relieve takes its place while the worker is strained.
	Relieve func(ctx context.Context, o placement.Order, full bool) (moved int)
	// Follow does the same for an order that follows callers.
	Follow  func(context.Context, placement.Order) (moved int)
	Metrics prometheus.Registerer
	Logger  *slog.Logger
}

// Run takes orders, and gives them while this worker is the elected one, until ctx ends.
func Run(ctx context.Context, c Config) {
	moves := promauto.With(c.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "paddock_balancer_moves_total", Help: "Tenants that this worker gave away on the balancer's orders.",
	})
	followed := promauto.With(c.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "paddock_balancer_followed_total", Help: "Tenants that this worker gave to the standby in their callers' zone.",
	})
	c.Node.Peers().Handle(peer.Balance, func(r *peer.Request) error {
		o, err := readOrder(r.Body)
		if err != nil {
			return err
		}
		if o.Follows {
			followed.Add(float64(c.Follow(r.Context(), o)))
		} else if moved := c.shed(r.Context(), o); moved > 0 {
			moves.Add(float64(moved))
			c.Logger.Info("gave tenants away, for balance", "to", o.To, "tenants", moved, "balancer", r.From)
		}
		return nil
	})

	var planner placement.Planner
	ticker := time.NewTicker(round)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if elected(c.Node.View()) == c.Node.Peers().Name() {
			c.issue(ctx, planner.Plan(c.candidates(ctx)))
		} else {
			planner = placement.Planner{}
		}
	}
}

func (c Config) shed(ctx context.Context, o placement.Order) (moved int) {
	if own := c.Node.CoreLoad(); own.Strained() {
		return c.Relieve(ctx, o, own.Full())
	}
	return c.Shed(ctx, o.To, o.CommitsPerS, o.Tenants)
}

// elected returns the first worker by name that is up. The coordinator gives all the same view, so
// they agree. While it is out of reach they might not, and nobody is elected.
func elected(view *cluster.View) string {
	i := slices.IndexFunc(view.Members, eligible)
	if i < 0 || !view.Live {
		return ""
	}
	return view.Members[i].Name
}

func eligible(m cluster.Member) bool { return m.Role == cluster.Worker && m.State == cluster.Up }

// candidates leaves out the workers that are silent, starting, in trouble, or busy recovering from a failure.
func (c Config) candidates(ctx context.Context) (workers []placement.Load) {
	loads, _ := c.Node.Loads(ctx) // fails only when ctx has ended
	peers := c.Node.Peers()
	for _, m := range c.Node.View().Members {
		load, answered := loads[m.Name]
		if answered && eligible(m) && !peers.KnownLate(m.Name) && load.Unprotected == 0 && !load.Isolated && !load.Starting {
			workers = append(workers, candidate(m, load))
		}
	}
	return workers
}

func candidate(m cluster.Member, load cluster.Load) placement.Load {
	w := load.Work()
	w.Name, w.Domain = m.Name, m.Domain
	return w
}

func (c Config) issue(ctx context.Context, orders []placement.Order) {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	var turns [][]placement.Order
	byGiver := map[string][]placement.Order{}
	for _, o := range orders {
		if o.Urgent {
			turns = append(turns, []placement.Order{o})
		} else {
			byGiver[o.From] = append(byGiver[o.From], o)
		}
	}
	var wg sync.WaitGroup
	for _, own := range slices.AppendSeq(turns, maps.Values(byGiver)) {
		wg.Go(func() {
			for _, o := range own { // in turn, or they would all choose the same tenants
				if _, err := c.Node.Peers().Call(ctx, o.From, peer.Balance, encode(o)); err != nil {
					c.Logger.Debug("an order wasn't finished", "from", o.From, "to", o.To, "error", err)
					return
				}
			}
		})
	}
	wg.Wait()
}

const orderFormat = 1

// encode leaves out From, which is the receiver.
func encode(o placement.Order) []byte {
	b := wire.Int(wire.Fixed(wire.Bytes([]byte{orderFormat}, o.To), math.Float64bits(o.CommitsPerS)), o.Tenants)
	if o.Follows {
		b = wire.Bool(b, true)
	}
	return b
}

func readOrder(b []byte) (placement.Order, error) {
	r := wire.NewReader(b)
	r.Version("the balancer's order", orderFormat)
	o := placement.Order{To: r.Text(), CommitsPerS: math.Float64frombits(r.Fixed()), Tenants: int(r.Int())}
	o.Follows = r.More() && r.Bool()
	return o, r.Close()
}
