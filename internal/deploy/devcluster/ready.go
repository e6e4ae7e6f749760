package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/cluster/token"
)

const (
	readyTimeout = 3 * time.Minute
	probeTimeout = 5 * time.Second
	probeEvery   = 50 * time.Millisecond
)

// WaitReady returns once every running worker serves, and the first of them sees every running node.
func (c *Cluster) WaitReady(ctx context.Context) error {
	err := c.await(ctx, slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return !n.Running() }))
	for _, n := range c.Nodes {
		if err != nil && !n.Running() { // it may have been stopped on purpose, or be the cause
			err = fmt.Errorf("%w\n%s isn't running. Its log ends:\n%s", err, n.Name, n.LogTail(10))
		}
	}
	return err
}

func (c *Cluster) await(ctx context.Context, nodes []*Node) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	workers := withRole(nodes, "worker")
	if len(workers) == 0 {
		return errors.New("no worker is running")
	}
	for _, w := range workers {
		if err := poll(ctx, nodes, func() error { return c.get(ctx, w, "/healthz", nil) }); err != nil {
			return err
		}
	}
	return poll(ctx, nodes, func() error { return c.sees(ctx, workers[0], nodes) })
}

// poll waits for check to pass, unless one of the nodes ends.
func poll(ctx context.Context, nodes []*Node, check func() error) error {
	for {
		err := check()
		if err == nil {
			return nil
		}
		if err := checkRunning(nodes); err != nil {
			return err
		}
		if !ctxtime.Sleep(ctx, probeEvery+time.Duration(len(nodes))*time.Millisecond) {
			for _, n := range nodes {
				err = fmt.Errorf("%w\n%s's log ends:\n%s", err, n.Name, n.LogTail(5))
			}
			return fmt.Errorf("the cluster isn't ready (%w): %w", ctx.Err(), err)
		}
	}
}

func checkRunning(nodes []*Node) error {
	for _, n := range nodes {
		if !n.Running() {
			return fmt.Errorf("%s has ended. From %s:\n%s", n.Name, n.Log, lastWords(n.LogTail(200)))
		}
	}
	return nil
}

func (c *Cluster) sees(ctx context.Context, worker *Node, nodes []*Node) error {
	var list api.NodeList
	if err := c.get(ctx, worker, "/v1/nodes", &list); err != nil {
		return err
	}
	states := map[string]string{}
	for _, n := range list.Nodes {
		states[n.Name] = n.State
	}
	for _, n := range nodes {
		if state := states[n.Name]; state == "" || state == api.NodeDown || state == api.NodeCatchingUp {
			return fmt.Errorf("%s gives the state of %s as %q", worker.Name, n.Name, state)
		}
	}
	return nil
}

var currentGeneration = regexp.MustCompile(`admin-token --generation (\d+)`)

// probes keeps no connection, since the workers come and go.
var probes = &http.Client{Timeout: probeTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

func (c *Cluster) get(ctx context.Context, worker *Node, path string, answer any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, worker.URL+path, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.AdminToken)
	response, err := probes.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if named := currentGeneration.FindSubmatch(body); named != nil { // the admin token was rotated: the next try has the new one
		generation, _ := strconv.Atoi(string(named[1]))
		c.AdminToken = token.AdminAt(c.key, generation)
	}
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s answers %s with %s: %s", worker.Name, path, response.Status, body)
	}
	if err != nil || answer == nil {
		return err
	}
	return json.Unmarshal(body, answer)
}

var stack = regexp.MustCompile(`\n\ngoroutine \d+ .*(\n.*\n\t.*)*`)

// lastWords returns the end of a log, without the stacks that would push out the cause: etcd panics on a full disk.
func lastWords(log string) string {
	lines := strings.Split(stack.ReplaceAllString(log, ""), "\n")
	return strings.Join(lines[max(0, len(lines)-15):], "\n")
}
