package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/internal/lab/verify/history"
)

const tenantsAtOnce = 8

// persist sends a request that is safe to repeat to one worker after another, until one takes it.
func (w *Workload) persist(ctx context.Context, req request) (reply, error) {
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	for {
		r := w.send(w.Workers[rand.IntN(len(w.Workers))], req)
		if r.Succeeded() || r.Code == "ALREADY_EXISTS" {
			return r, nil
		}
		if ctx.Err() != nil || r.Status == http.StatusUnauthorized {
			return r, fmt.Errorf("%s %s: status %d %s: %s", req.method, req.path, r.Status, r.Code, r.Message)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (w *Workload) forEachTenant(fn func(*tenant) error) error {
	var group errgroup.Group
	group.SetLimit(tenantsAtOnce)
	for _, t := range w.tenants {
		group.Go(func() error { return fn(t) })
	}
	return group.Wait()
}

func (w *Workload) findWorkers(ctx context.Context) (err error) {
	w.Workers = []Worker{{URL: strings.TrimSuffix(w.URL, "/")}}
	w.Workers, err = w.listWorkers(ctx)
	return err
}

func (w *Workload) listWorkers(ctx context.Context) ([]Worker, error) {
	r, err := w.persist(ctx, w.admin(http.MethodGet, "nodes", nil))
	if err != nil {
		return nil, err
	}
	var list struct {
		Nodes []struct{ Name, Role, URL string }
	}
	if err := json.Unmarshal(r.body, &list); err != nil {
		return nil, err
	}
	var workers []Worker
	for _, node := range list.Nodes {
		if node.Role == "worker" {
			workers = append(workers, Worker{node.Name, node.URL})
		}
	}
	if len(workers) == 0 {
		return nil, fmt.Errorf("%s lists no workers", w.URL)
	}
	return workers, nil
}

// ForgetRemoved stops calling the workers that somebody else has removed from the cluster, and notes them in the history.
// Call it after [Workload.Stop].
func (w *Workload) ForgetRemoved(ctx context.Context) error {
	left, err := w.listWorkers(ctx)
	if err != nil {
		return err
	}
	w.Workers = slices.DeleteFunc(w.Workers, func(worker Worker) bool {
		gone := !slices.ContainsFunc(left, func(l Worker) bool { return l.Name == worker.Name })
		if gone {
			w.History.Fault(history.Fault{Kind: history.Removed, Victims: []string{worker.Name}, Silences: true, End: w.History.Now()})
		}
		return gone
	})
	if len(w.Workers) == 0 {
		w.Workers = left
	}
	return nil
}

func (w *Workload) createTenants(ctx context.Context) error {
	for i := range w.Tenants {
		w.tenants = append(w.tenants, &tenant{name: fmt.Sprint(w.prefix, "-", i)})
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return w.forEachTenant(func(t *tenant) error {
		err := w.create(ctx, t)
		if err != nil {
			cancel()
		}
		return err
	})
}

func (w *Workload) create(ctx context.Context, t *tenant) error {
	if _, err := w.persist(ctx, w.admin(http.MethodPut, "tenants/"+t.name, nil)); err != nil {
		return err
	}
	r, err := w.persist(ctx, w.admin(http.MethodPost, "tenants/"+t.name+"/tokens", nil))
	if err != nil {
		return err
	}
	var answer struct{ Token string }
	if err := json.Unmarshal(r.body, &answer); err != nil {
		return err
	}
	t.token = answer.Token
	sql := fmt.Sprintf("%s INSERT OR IGNORE INTO book VALUES('%s', 0, %d)", schema, t.name, history.FirstChain(t.name))
	_, err = w.persist(ctx, t.pipeline(history.Admin, "", 0, object{"type": "sequence", "sql": sql}, closeStream))
	return err
}

func (w *Workload) makeConcurrent(ctx context.Context) error {
	if !w.Concurrent {
		return nil
	}
	return w.forEachTenant(func(t *tenant) error {
		_, err := w.persist(ctx, w.admin(http.MethodPut, "tenants/"+t.name+"/limits", object{"concurrent": true}))
		return err
	})
}

// RecordBooks reads every tenant's final content into the history. It first puts each to sleep, so
// that what it reads has been through storage.
func (w *Workload) RecordBooks(ctx context.Context) {
	_ = w.forEachTenant(func(t *tenant) error { // errors go into the history
		book := history.Book{Tenant: t.name}
		if err := w.readBook(ctx, t, &book); err != nil {
			book.Error = err.Error()
		}
		w.History.Book(book)
		return nil
	})
}

func (w *Workload) readBook(ctx context.Context, t *tenant, book *history.Book) error {
	if _, err := w.persist(ctx, w.admin(http.MethodPost, "tenants/"+t.name+"/sleep", nil)); err != nil {
		return err
	}
	query := func(sights int, sql string, args ...uint64) (reply, error) {
		return w.persist(ctx, t.pipeline(history.Read, "", sights, execute(statement(sql, args...)), closeStream))
	}
	r, err := query(1, auditSQL)
	if err != nil {
		return err
	}
	book.Last = r.Saw[0]

	// A write whose client gave up may still land meanwhile, so stop at the length just seen.
	for len(book.Marks) < book.Last.Length {
		if r, err = query(0, marksSQL, uint64(len(book.Marks))); err != nil {
			return err
		} else if len(r.rows) == 0 {
			return errors.New("its marks end early")
		}
		for _, row := range r.rows[:min(len(r.rows), book.Last.Length-len(book.Marks))] {
			mark, err := strconv.ParseUint(row[0].Value, 10, 64)
			if err != nil {
				return err
			}
			book.Marks = append(book.Marks, history.Mark(mark))
		}
	}

	if r, err = query(0, misfiledSQL); err != nil {
		return err
	}
	if book.Misfiled, err = strconv.Atoi(r.rows[0][0].Value); err != nil {
		return err
	}

	r, err = query(0, "PRAGMA integrity_check")
	for _, row := range r.rows {
		book.Integrity += row[0].Value
	}
	return err
}

// DeleteTenants removes the run's tenants from a cluster that lives on.
func (w *Workload) DeleteTenants(ctx context.Context) error {
	remove := func(t *tenant) error {
		_, err := w.persist(ctx, w.admin(http.MethodDelete, "tenants/"+t.name, nil))
		return err
	}
	err := w.forEachTenant(remove)
	for _, from := range w.origins {
		err = errors.Join(err, remove(&from.tenant))
	}
	return err
}
