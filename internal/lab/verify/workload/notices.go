package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"paddock/internal/lab/verify/history"
)

// Two consumers divide the feed of all tenants. One keeps up, and the other is mostly away, so that workers fail with its news.
var consumersAway = [...]time.Duration{300 * time.Millisecond, 30 * time.Second}

type consumer struct {
	part    int
	random  *rand.Rand
	cursor  string
	got     []history.Notice
	failure error
}

func (w *Workload) startConsumers() {
	for i, away := range consumersAway {
		c := &consumer{part: i + 1, random: rand.New(rand.NewPCG(w.Seed, 1<<34+uint64(i)))}
		w.consumers = append(w.consumers, c)
		w.running.Go(func() {
			for more := true; more; more = c.failure == nil && w.Pause(time.Duration(c.random.Int64N(int64(away)))) {
				if err := w.pollNotices(c); !errors.Is(err, errLater) {
					c.failure = err
				}
			}
		})
	}
}

func (w *Workload) pollNotices(c *consumer) error {
	return w.poll(c.random, fmt.Sprintf("/v1/changes?part=%d/%d&cursor=%s", c.part, len(consumersAway), c.cursor), func(events []event) error {
		for _, e := range events {
			if c.cursor = e.Cursor; strings.HasPrefix(e.Tenant, w.prefix) {
				c.got = append(c.got, history.Notice{Tenant: e.Tenant, ID: e.ID, TXID: e.TXID, Deleted: e.Type == "deleted", Part: c.part})
			}
		}
		return nil
	})
}

// recordNotices gives the feed time to tell what failed workers couldn't.
func (w *Workload) recordNotices(ctx context.Context) {
	var n history.Notices
	if err := catchUp(ctx, func() (err error) {
		n.Got = nil
		n.Final, err = w.finalStates(ctx)
		for _, c := range w.consumers {
			err = errors.Join(err, c.failure, w.pollNotices(c))
			n.Got = append(n.Got, c.got...)
		}
		if err == nil && len(n.Missed()) > 0 {
			time.Sleep(time.Second)
			return fmt.Errorf("%w: it says that it has caught up, but lacks notices", errLater)
		}
		return err
	}); err != nil {
		n.Error = err.Error()
	}
	w.History.Notices(n)
}

func (w *Workload) finalStates(ctx context.Context) (states []history.Notice, _ error) {
	get := func(path string, into any) error {
		r, err := w.persist(ctx, w.admin(http.MethodGet, path, nil))
		if err != nil {
			return fmt.Errorf("%w: %w", errLater, err) // a deletion whose client gave up may land meanwhile
		}
		return json.Unmarshal(r.body, into)
	}
	for after := ""; ; {
		var page struct {
			Tenants []struct{ Name string }
			Next    string
		}
		if err := get("tenants?prefix="+w.prefix+"&after="+after, &page); err != nil {
			return nil, err
		}
		for _, t := range page.Tenants {
			states = append(states, history.Notice{Tenant: t.Name})
			if err := get("tenants/"+t.Name, &states[len(states)-1]); err != nil {
				return nil, err
			}
		}
		if after = page.Next; after == "" {
			return states, nil
		}
	}
}
