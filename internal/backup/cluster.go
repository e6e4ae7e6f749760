package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"time"

	"golang.org/x/sync/semaphore"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/level"
	"paddock/internal/base/parallel"
	"paddock/internal/clients/delivery"
	"paddock/internal/worker/pages/pagefile"
)

const (
	namesAtOnce = 32
	filesAtOnce = 4 // of one name
	// waitsAtOnce is how many names a pass may be waiting for, until they have writers.
	waitsAtOnce = 512
	// bytesAtOnce bounds the files on their way, and so the memory that they take here and on workers.
	bytesAtOnce = 96 << 20
	retryFor    = time.Minute
)

// A Cluster is a running cluster, as a backup reads or fills it.
type Cluster struct {
	sender *delivery.Sender
	token  string
}

// Connect needs the admin token.
func Connect(config client.Config) (*Cluster, error) {
	sender, err := delivery.New(delivery.Config{URLs: config.URLs, TLS: config.TLS, RetryFor: retryFor, MaxConns: max((fetchesAtOnce+refetchesAtOnce)*filesAtOnce, waitsAtOnce) + namesAtOnce*filesAtOnce})
	return &Cluster{sender, config.Token}, err
}

// Close closes the idle connections.
func (c *Cluster) Close() { c.sender.Close() }

// send makes one of the calls under /v1/backup, all of which may be repeated.
func (c *Cluster) send(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	reply, err := c.sender.Send(ctx, &delivery.Request{Method: method, Path: "/v1/backup/" + path, Token: c.token, Body: body, Repeatable: true})
	return reply.Body, err
}

func get[T any](ctx context.Context, c *Cluster, path string) (out T, _ error) {
	body, err := c.send(ctx, http.MethodGet, path, nil)
	if err != nil {
		return out, err
	}
	return out, json.Unmarshal(body, &out)
}

// ErrRelease means that this program can't run at the cluster's level.
var ErrRelease = errors.New("a backup reads what the cluster stores")

// describe also learns the cluster's level, as a node would.
func (c *Cluster) describe(ctx context.Context, path string) (api.StoredCluster, error) {
	source, err := get[api.StoredCluster](ctx, c, path)
	if err != nil {
		return source, err
	}
	record := struct {
		Level level.Stamp `json:"level"`
	}{level.First.Stamp()}
	if err := json.Unmarshal(source.Record, &record); err != nil {
		return source, fmt.Errorf("the cluster record: %w", err)
	}
	if err := level.Own.Check(record.Level); err != nil {
		return source, fmt.Errorf("%w, and %w", ErrRelease, err)
	}
	level.Own.Learn(record.Level)
	return source, nil
}

func exchange[T any](ctx context.Context, c *Cluster, method, path string, in any) (out T, _ error) {
	body, err := json.Marshal(in)
	if err == nil {
		body, err = c.send(ctx, method, path, body)
	}
	if err != nil {
		return out, err
	}
	return out, json.Unmarshal(body, &out)
}

func (c *Cluster) put(ctx context.Context, path string, in any) error {
	body, err := json.Marshal(in)
	if err == nil {
		_, err = c.send(ctx, http.MethodPut, path, body)
	}
	return err
}

// names yields the pages of a listing of "tenants" or "templates", the last of which is empty. An error ends them.
// Unless since is zero, it may leave out those whose heads haven't changed since then.
func (c *Cluster) names(ctx context.Context, of string, since moment) iter.Seq2[[]api.Stored, error] {
	return func(yield func([]api.Stored, error) bool) {
		for after := ""; ; {
			page, err := c.page(ctx, "names?of="+of+"&after="+url.QueryEscape(after), since)
			if !yield(page.Names, err) || err != nil || len(page.Names) == 0 {
				return
			}
			after = page.Names[len(page.Names)-1].Name
		}
	}
}

// page asks for a span of time that is long enough however late the call is answered, so no two clocks need agree.
// But a machine that is suspended measures no time. So the worker also goes by the cluster's clock, and takes the longer span.
func (c *Cluster) page(ctx context.Context, path string, since moment) (api.StoredList, error) {
	if since.round == 0 {
		return get[api.StoredList](ctx, c, path)
	}
	deadline := time.Now().Add(callWait)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	within := deadline.Sub(since.began) + since.busy
	list, err := get[api.StoredList](ctx, c, fmt.Sprintf("follow/%s&within=%dms&since=%s", path, (within+within/16).Milliseconds(), since.time.Add(-since.busy).UTC().Format(time.RFC3339)))
	if time.Now().After(deadline) {
		err = context.DeadlineExceeded
	}
	return list, err
}

func namePath(name string) string { return "names/" + url.PathEscape(name) }

func filePath(name, file string) string { return namePath(name) + "/files/" + url.PathEscape(file) }

func (c *Cluster) readFile(ctx context.Context, name string, f file) ([]byte, error) {
	return c.send(ctx, http.MethodGet, fmt.Sprint(filePath(name, f.Name), "?size=", f.Size), nil)
}

// reader reads the files beneath a name from the cluster's storage.
func (c *Cluster) reader(name string) pagefile.ReadFunc {
	return func(ctx context.Context, id pagefile.FileID, offset int64, dst []byte) error {
		data, err := c.readFile(ctx, name, file{StoredFile: api.StoredFile{Name: id.String(), Size: offset + int64(len(dst))}})
		if err == nil {
			_, err = bytes.NewReader(data).ReadAt(dst, offset)
		}
		return err
	}
}

// A budget bounds the bytes of the files that are on their way.
type budget struct{ *semaphore.Weighted }

func newBudget() budget { return budget{semaphore.NewWeighted(bytesAtOnce)} }

// each runs move for the files side by side, and stops at the first error.
func (b budget) each(ctx context.Context, files []file, move func(context.Context, *file) error) error {
	return parallel.Times(ctx, filesAtOnce, len(files), func(ctx context.Context, i int) error {
		size := min(files[i].Size, bytesAtOnce)
		if err := b.Acquire(ctx, size); err != nil {
			return err
		}
		defer b.Release(size)
		return move(ctx, &files[i])
	})
}
