package nemesis

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
)

const (
	recoveryLimit = time.Minute
	// The next fault may spoil another disk, so one good answer, which may be stale, is not enough.
	secondOpinionAfter = time.Second
)

// recover does what a service manager would, and no more: it restarts nodes whenever they aren't
// running, which is an error for all but the victims. It calls recovered when the cluster is whole,
// and returns once that is confirmed.
func (n *Nemesis) recover(ctx context.Context, victims []string, recovered func()) error {
	deadline := time.Now().Add(recoveryLimit)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*recoveryLimit)
	defer cancel()
	var crashes []error
	var since time.Time
	for ; ; time.Sleep(100 * time.Millisecond) {
		for _, node := range n.members("") {
			if node.Running() {
				continue
			}
			if !slices.Contains(victims, node.Name) {
				crashes = append(crashes, fmt.Errorf("%s ended by itself: see its log", node.Name))
				victims = append(slices.Clone(victims), node.Name)
			}
			n.must(node.Start())
			since = time.Time{}
		}
		switch err := n.whole(ctx); {
		case err == nil && since.IsZero():
			since = time.Now()
			recovered()
		case err == nil && time.Since(since) >= secondOpinionAfter:
			return errors.Join(crashes...)
		case errors.Is(err, errOverstays), err != nil && time.Now().After(deadline):
			return errors.Join(append(crashes, err)...)
		}
	}
}

// whole returns nil if every node is up and the cluster is redundant. A worker that has been slow needn't
// be back at work until its probation is over.
func (n *Nemesis) whole(ctx context.Context) error {
	workers := n.members("worker")
	for _, w := range workers {
		if _, err := n.ready(ctx, w); err != nil {
			return err
		}
	}
	via := workers[rand.IntN(len(workers))]
	var list struct {
		Nodes []struct{ Name, State string }
	}
	if _, err := n.get(ctx, via, "/v1/nodes", &list); err != nil {
		return err
	}
	for _, node := range n.members("") {
		listed := func(state string) bool {
			return slices.Contains(list.Nodes, struct{ Name, State string }{node.Name, state})
		}
		if !listed("up") && !listed("slow") {
			return fmt.Errorf("%s doesn't list %s as up: %v", via.Name, node.Name, list.Nodes)
		}
	}
	return n.Redundant(ctx, via)
}

// Redundant returns nil if a worker says that any one more node may fail.
func (n *Nemesis) Redundant(ctx context.Context, via *devcluster.Node) error {
	var status struct{ Redundant bool }
	body, err := n.get(ctx, via, "/v1/status", &status)
	if err == nil && !status.Redundant {
		return fmt.Errorf("%s says %s", via.Name, body)
	}
	return err
}

func (n *Nemesis) get(ctx context.Context, via *devcluster.Node, path string, answer any) ([]byte, error) {
	body, err := n.Call(ctx, http.MethodGet, via.URL+path)
	if err != nil {
		return nil, err
	}
	return body, json.Unmarshal(body, answer)
}

// Call makes an administration call that has no body, and returns the answer if it succeeded.
func (n *Nemesis) Call(ctx context.Context, method, url string) ([]byte, error) {
	return n.send(ctx, method, url, "")
}

func (n *Nemesis) send(ctx context.Context, method, url, content string) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(content))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+n.AdminToken)
	req.Header.Set(api.HeaderDeadline, strconv.FormatInt(time.Now().AddDate(100, 0, 0).UnixMilli(), 10)) // later than any wrong clock
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode/100 != 2 {
		err = fmt.Errorf("%s %s: %s %s", method, url, resp.Status, body)
	}
	return body, err
}
