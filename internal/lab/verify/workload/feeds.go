package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"paddock/internal/lab/verify/history"
)

// This file follows the rows of some lasting tenants, hot and cold. Each poll goes to any worker, and some answers are cut short.

const followedTenants = 6

// errLater means that a poll of a feed may succeed if it is sent again.
var errLater = errors.New("the feed hasn't given all yet")

// An event is one of either feed's.
type event struct {
	Type, Cursor, Code, Message, Table string
	Tenant, ID                         string
	TXID                               uint64
	Behind                             bool
	Before, After                      json.RawMessage
}

// poll passes take the events up to each cursor that arrives. It returns nil only if the feed has caught up.
func (w *Workload) poll(random *rand.Rand, path string, take func([]event) error) error {
	to := w.Workers[random.IntN(len(w.Workers))]
	if w.Proxy != "" {
		to.URL = w.Proxy
	}
	status, _, body, err := w.exchange(to, request{method: http.MethodGet, path: path, token: w.AdminToken, patience: 12 * time.Second})
	if status == http.StatusOK && random.IntN(8) == 0 {
		body = body[:random.IntN(len(body)+1)]
	}
	var events []event
	for text := range bytes.Lines(body[:bytes.LastIndexByte(body, '\n')+1]) {
		var e event
		switch err := json.Unmarshal(text, &e); {
		case e.Code == "UNAVAILABLE" || e.Code == "OVERLOADED":
			return fmt.Errorf("%w: %s", errLater, e.Message)
		case err != nil || e.Code != "":
			return fmt.Errorf("%s answered %s with %.300s", to.Name, path, text)
		}
		if events = append(events, e); e.Cursor == "" {
			continue
		}
		if err := take(events); err != nil || e.Type == "position" && !e.Behind {
			return err
		}
		events = nil
	}
	return errors.Join(errLater, err)
}

// catchUp polls until that succeeds, or fails for good. Every fault has healed by then.
func catchUp(ctx context.Context, poll func() error) error {
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if err := poll(); !errors.Is(err, errLater) || ctx.Err() != nil || time.Since(began) > 2*giveUpAfter {
			return err
		}
	}
}

type follower struct {
	history.Feed
	random  *rand.Rand
	cursor  string
	failure error
}

// findCursors comes while the books are empty.
func (w *Workload) findCursors(ctx context.Context) error {
	if w.Episodes == 0 {
		return nil
	}
	n := min(followedTenants, len(w.tenants))
	for i := range n {
		f := &follower{Feed: history.Feed{Tenant: w.tenants[i*len(w.tenants)/n].name}, cursor: "now", random: rand.New(rand.NewPCG(w.Seed, 1<<33+uint64(i)))}
		if err := catchUp(ctx, func() error { return w.pollRows(f, "0s") }); err != nil {
			return err
		}
		w.followers = append(w.followers, f)
	}
	return nil
}

func (w *Workload) follow(f *follower) {
	for f.failure == nil && w.Pause(time.Duration(f.random.Int64N(int64(4*time.Second)))>>f.random.IntN(6)) {
		if err := w.pollRows(f, "1s"); !errors.Is(err, errLater) {
			f.failure = err
		}
	}
}

func (w *Workload) pollRows(f *follower, wait string) error {
	return w.poll(f.random, "/db/"+f.Tenant+"/changes?wait="+wait+"&after="+f.cursor, func(events []event) (err error) {
		end := events[len(events)-1]
		c := history.FedCommit{TXID: end.TXID}
		for _, e := range events {
			var row struct{ Mark history.Mark }
			switch e.Table {
			case "book":
				err = errors.Join(err, json.Unmarshal(e.Before, &c.Before), json.Unmarshal(e.After, &c.After))
			case "marks":
				err = errors.Join(err, json.Unmarshal(e.After, &row))
				c.Marks = append(c.Marks, row.Mark)
			}
		}
		if f.cursor = end.Cursor; c.Marks != nil || c.After != c.Before {
			f.Commits = append(f.Commits, c)
		}
		return err
	})
}

// RecordFeeds comes after [Workload.RecordBooks].
func (w *Workload) RecordFeeds(ctx context.Context) {
	if len(w.consumers) > 0 {
		w.recordNotices(ctx)
	}
	for _, f := range w.followers {
		if f.failure == nil {
			f.failure = catchUp(ctx, func() error { return w.pollRows(f, "0s") })
		}
		if f.failure != nil {
			f.Error = f.failure.Error()
		}
		w.History.Feed(f.Feed)
	}
}
