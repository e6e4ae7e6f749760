package nemesis

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/lab/verify/check"
	"paddock/internal/lab/verify/history"
)

// members returns the nodes of a role, or of all roles if it is "", that haven't been removed.
func (n *Nemesis) members(role string) []*devcluster.Node {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(n.Nodes), func(node *devcluster.Node) bool {
		_, removed := n.removed[node.Name]
		return removed || slices.Contains(n.retired, node.Name) || role != "" && node.Role != role
	})
}

// Remove silences some workers, and asks to remove them all at once, never accepting a loss.
// It then lets them run again, and those that were removed must leave. It says whether the cluster recovered.
func (n *Nemesis) Remove(ctx context.Context, how string, victims ...string) bool {
	f := history.Fault{Kind: "remove", Victims: victims, Silences: true, Compound: len(victims) > 1}
	others := n.Names("worker", victims...)
	return n.Record(ctx, f, func(f *history.Fault) {
		var asked, done sync.WaitGroup
		asked.Add(len(victims))
		details, errs := make([]string, len(victims)), make([]error, len(victims))
		for i, name := range victims {
			done.Go(func() {
				victim, start := n.Node(name), n.history.Now()
				release := n.silence(victim, how)
				err := n.askToRemove(ctx, name, n.Node(others[i%len(others)]))
				asked.Done()
				asked.Wait()
				release()
				switch {
				case err == nil:
					details[i], errs[i] = "removed", n.seeOff(ctx, victim, start)
				case wouldLoseData(err) && len(victims) > 1:
					details[i] = "refused"
				default:
					details[i], errs[i] = "failed", err
				}
			})
		}
		done.Wait()
		f.Detail = how + ": " + strings.Join(details, ", ")
		if err := errors.Join(errs...); err != nil {
			f.Error = err.Error()
		}
	})
}

func wouldLoseData(err error) bool { return strings.Contains(err.Error(), "WOULD_LOSE_DATA") }

// The ways to make a worker look gone for good.
var silencers = []string{"kill", "pause", "isolate"}

func (n *Nemesis) silence(victim *devcluster.Node, how string) (release func()) {
	switch how {
	case "pause":
		victim.Pause()
		return victim.Resume
	case "isolate":
		return n.Isolate(victim.Name)
	default:
		victim.Kill()
		return func() { n.must(victim.Start()) }
	}
}

// askToRemove asks until the cluster has noticed that the worker is silent, and has given a verdict.
func (n *Nemesis) askToRemove(ctx context.Context, name string, via *devcluster.Node) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), check.RepairLimit)
	defer cancel()
	for {
		_, err := n.Call(ctx, http.MethodPost, via.URL+"/v1/nodes/"+name+"/remove")
		if err == nil || wouldLoseData(err) || !ctxtime.Sleep(ctx, 20*time.Millisecond) {
			return err
		}
	}
}

// seeOff waits for a removed worker to exit. Its clients go on calling it meanwhile.
func (n *Nemesis) seeOff(ctx context.Context, victim *devcluster.Node, since time.Duration) error {
	n.mu.Lock()
	n.removed[victim.Name] = since
	n.mu.Unlock()
	defer victim.Kill()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), check.RepairLimit)
	defer cancel()
	for victim.Running() {
		if !ctxtime.Sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("%s was removed, but goes on running", victim.Name)
		}
	}
	return nil
}

// removeSome removes up to two of the workers that the schedule may still remove.
func (n *Nemesis) removeSome(ctx context.Context, s Schedule, random *rand.Rand) bool {
	workers := n.Names("worker")
	left := s.Removals - (len(n.Role("worker")) - len(workers))
	if left == 0 || random.IntN(3) > 0 {
		return true
	}
	random.Shuffle(len(workers), func(i, j int) { workers[i], workers[j] = workers[j], workers[i] })
	return n.Remove(ctx, silencers[random.IntN(len(silencers))], workers[:min(left, 1+random.IntN(2))]...)
}

// addGroups adds the unused groups of stores at times spread over the schedule, whatever faults are in force.
func (n *Nemesis) addGroups(ctx context.Context, s Schedule, random *rand.Rand) {
	stores := n.Names("store")
	unused := slices.Collect(slices.Chunk(stores[min(n.GroupSize, len(stores)):], n.GroupSize))
	start := time.Now()
	for i, group := range unused {
		due := time.Duration((float64(i) + random.Float64()) / float64(len(unused)+1) * float64(s.For))
		if s.Drains { // which leaves the time for those
			due /= 4
		}
		if !ctxtime.Sleep(ctx, due-time.Since(start)) {
			return
		}
		n.changeStores(ctx, "add-stores", strings.Join(group, ","), func(ctx context.Context) error { return n.addGroup(ctx, group) })
	}
	if s.Drains {
		n.weighGroups(ctx, start.Add(s.For), random)
	}
}

// addGroup returns once the group has fetched its share.
func (n *Nemesis) addGroup(ctx context.Context, stores []string) error {
	err := n.onAnyWorker(ctx, func(ctx context.Context, via *devcluster.Node) error {
		_, err := n.send(ctx, http.MethodPost, via.URL+"/v1/store-groups", `{"stores": ["`+strings.Join(stores, `", "`)+`"]}`)
		return err
	})
	if err != nil {
		return err
	}
	return n.onAnyWorker(ctx, func(ctx context.Context, via *devcluster.Node) error {
		var status api.Status
		body, err := n.get(ctx, via, "/v1/status", &status)
		if err == nil && slices.ContainsFunc(status.Problems, func(p api.Problem) bool { return !strings.Contains(p.What, "that are slow") }) {
			return fmt.Errorf("%s says %s", via.Name, body)
		}
		return err
	})
}

// onAnyWorker tries one worker after another until a call succeeds.
func (n *Nemesis) onAnyWorker(ctx context.Context, call func(context.Context, *devcluster.Node) error) error {
	for {
		workers := n.members("worker")
		attempt, cancel := context.WithTimeout(ctx, 3*time.Second)
		err := call(attempt, workers[rand.IntN(len(workers))])
		cancel()
		if err == nil || !ctxtime.Sleep(ctx, 100*time.Millisecond) {
			return err
		}
	}
}
