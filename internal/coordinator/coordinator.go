// Package coordinator runs an embedded etcd server that needs no care.
//
// Nothing in etcd has to last: nodes register again by themselves. So a coordinator never trusts its
// disk. At every start, and whenever it loses its quorum, it throws its data away. It then joins the
// running cluster as a learner, or, if there is none, forms a new one with a majority of the others.
// A lost, old or corrupt disk, and a new address, are all that one case.
package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/parallel"
	"paddock/internal/base/peer"
	"paddock/internal/cluster"
)

const (
	waitingPoll = 50 * time.Millisecond
	runningPoll = 500 * time.Millisecond
	// A server that hasn't served for this many polls in a row starts afresh: soon if no other is left in
	// its cluster, and otherwise late, since they may only be overloaded. Counting polls, and not time,
	// keeps a pause from counting.
	patienceAlone, patience = 6, 40
	// A new cluster takes no nodes until the other coordinators have joined, or for this long. A
	// thousand nodes that register at once would keep them from catching up.
	formingLimit = 5 * time.Second
)

var errOutranked = errors.New("the other coordinators have a cluster of their own")

// Config describes one coordinator.
type Config struct {
	Node cluster.Config
	// Where etcd serves the nodes, and the other coordinators.
	Etcd, Raft Address
}

// An Address is where a server listens, and where others reach that.
type Address struct{ Listen, Advertise string }

type coordinator struct {
	config   Config
	node     *cluster.Node
	identity *peer.Identity
	log      *slog.Logger
	server   atomic.Pointer[server] // nil while waiting
	open     atomic.Bool            // its cluster has finished forming
}

// Run serves until ctx ends.
func Run(ctx context.Context, config Config) error {
	if !slices.Contains(config.Node.Coordinators, config.Node.Name) {
		return fmt.Errorf("%s isn't among the coordinators %v: list it there, on every node", config.Node.Name, config.Node.Coordinators)
	}
	// A coordinator talks only to other nodes. Nothing but this variable keeps etcd's Raft from a web proxy.
	if err := os.Setenv("NO_PROXY", "*"); err != nil {
		return err
	}
	identity, err := config.Node.Identity(config.Raft.host(), config.Etcd.host())
	if err := errors.Join(err, config.Etcd.resolve(), config.Raft.resolve()); err != nil {
		return err
	}
	config.Node.Metrics = cmp.Or(config.Node.Metrics, prometheus.NewRegistry())
	node, err := cluster.Join(config.Node)
	if err != nil {
		return err
	}
	c := &coordinator{config: config, node: node, identity: identity, log: config.Node.Logger}
	cluster.ServeCoordinator(node.Peers(), c.status)
	promauto.With(config.Node.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_coordinator_leader", Help: "1 on the coordinator that leads, and 0 on the others.",
	}, c.leading)

	// The node leaves first, while its own server can still take the news.
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		err = node.Close()
		stop()
	})
	for serving.Err() == nil {
		if err := c.term(serving); serving.Err() == nil {
			c.log.Warn("starting etcd afresh", "cause", err)
			ctxtime.Sleep(serving, runningPoll)
		}
	}
	return err
}

func (c *coordinator) leading() float64 {
	if s := c.server.Load(); s != nil && s.etcd.Server.Leader() == s.etcd.Server.MemberID() {
		return 1
	}
	return 0
}

func (c *coordinator) status() cluster.CoordinatorStatus {
	if s := c.server.Load(); s != nil {
		status := s.status()
		status.Open = status.Serving && c.open.Load()
		return status
	}
	return cluster.CoordinatorStatus{}
}

// term runs one etcd server, from an empty disk until it is of no more use.
func (c *coordinator) term(ctx context.Context) error {
	c.node.SetState(cluster.CatchingUp)
	via, err := c.await(ctx)
	if err != nil {
		return err
	}
	s, err := startServer(ctx, c.config, c.identity, via)
	if err != nil {
		return err
	}
	c.server.Store(s)
	defer c.server.Store(nil)
	defer s.stop(ctx)
	if err := c.join(ctx, s); err != nil {
		return err
	}
	c.log.Info("etcd serves", "etcd_cluster", fmt.Sprintf("%x", s.status().Cluster), "founded", via == "")
	if err := c.awaitOthers(ctx, s); err != nil {
		return err
	}
	c.open.Store(true)
	defer c.open.Store(false)
	c.node.SetState(cluster.Up)
	return c.supervise(ctx, s)
}

// await returns the address of a server whose cluster to join, or "" when it is time to found one.
func (c *coordinator) await(ctx context.Context) (via string, err error) {
	var formation formation
	for {
		others := c.askOthers(ctx)
		if best, ok := strongest(others); ok {
			if formation.shouldJoin(c.config.Node.Name, others, time.Now()) {
				return best.Etcd, nil
			}
		} else if formation.shouldFound(c.config.Node.Name, c.config.Node.Coordinators, others, time.Now()) {
			return "", nil
		}
		if !ctxtime.Sleep(ctx, waitingPoll) {
			return "", ctx.Err()
		}
	}
}

// join waits until s is a voter. Its cluster may dissolve meanwhile, and then that never comes.
func (c *coordinator) join(ctx context.Context, s *server) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel(nil)
	watching.Go(func() {
		for ctxtime.Sleep(ctx, runningPoll) {
			if others := c.askOthers(ctx); outranked(s.status(), others) {
				cancel(errOutranked)
			}
		}
	})
	if err := s.becomeVoter(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

func (c *coordinator) awaitOthers(ctx context.Context, s *server) error {
	ctx, cancel := context.WithTimeout(ctx, formingLimit)
	defer cancel()
	for {
		others, own := c.askOthers(ctx), s.status()
		if outranked(own, others) {
			return errOutranked
		}
		if formed(own.Cluster, others) || !ctxtime.Sleep(ctx, waitingPoll) {
			return nil
		}
	}
}

func (c *coordinator) supervise(ctx context.Context, s *server) error {
	for idle := 0; idle < patience; idle++ {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.stopped():
			return errors.New("it has stopped")
		case <-time.After(runningPoll):
		}
		if err := s.renew(c.identity.PEM()); err != nil {
			return err
		}
		others, own := c.askOthers(ctx), s.status()
		if outranked(own, others) {
			return errOutranked
		}
		if own.Serving {
			idle = 0
		} else if idle >= patienceAlone && !anyStatus(others, func(o cluster.CoordinatorStatus) bool { return o.Cluster == own.Cluster }) {
			break
		}
	}
	return errors.New("it has lost its quorum")
}

// askOthers returns the statuses of the coordinators that answer.
func (c *coordinator) askOthers(ctx context.Context) map[string]cluster.CoordinatorStatus {
	others := slices.DeleteFunc(slices.Clone(c.config.Node.Coordinators), func(name string) bool { return name == c.config.Node.Name })
	return parallel.Answers(others, func(name string) (cluster.CoordinatorStatus, error) {
		return cluster.AskCoordinator(ctx, c.node.Peers(), name)
	})
}
