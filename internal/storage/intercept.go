package storage

import (
	"context"

	"paddock/internal/base/lease"
)

// A Call describes one call to a [Storage].
type Call struct {
	Kind  string // read, claim, put_file and so on
	Name  string // empty for a call about many names
	Bytes int    // of a file, sent or asked for
}

// An Interceptor stands around each call, and makes it with run.
type Interceptor func(ctx context.Context, call Call, run func(context.Context) error) error

// Intercept returns s with every call passed through around.
func Intercept(s Storage, around Interceptor) Storage { return intercepted{s, around} }

type intercepted struct {
	inner  Storage
	around Interceptor
}

func get[T any](ctx context.Context, s intercepted, call Call, run func(context.Context) (T, error)) (v T, err error) {
	err = s.around(ctx, call, func(ctx context.Context) (err error) {
		v, err = run(ctx)
		return err
	})
	return v, err
}

func (s intercepted) Read(ctx context.Context, name string, opts ...ReadOption) (State, error) {
	return get(ctx, s, Call{"read", name, 0}, func(ctx context.Context) (State, error) { return s.inner.Read(ctx, name, opts...) })
}

func (s intercepted) Claim(ctx context.Context, name string, n lease.Number) (lease.Head, error) {
	return get(ctx, s, Call{"claim", name, 0}, func(ctx context.Context) (lease.Head, error) { return s.inner.Claim(ctx, name, n) })
}

func (s intercepted) Publish(ctx context.Context, name string, head lease.Head, opts ...PublishOption) error {
	return s.around(ctx, Call{"publish", name, 0}, func(ctx context.Context) error { return s.inner.Publish(ctx, name, head, opts...) })
}

func (s intercepted) Reopen(ctx context.Context, name string, cold lease.Version, head lease.Head) error {
	return s.around(ctx, Call{"reopen", name, 0}, func(ctx context.Context) error { return s.inner.Reopen(ctx, name, cold, head) })
}

func (s intercepted) List(ctx context.Context, q Query) (Page, error) {
	return get(ctx, s, Call{Kind: "list"}, func(ctx context.Context) (Page, error) { return s.inner.List(ctx, q) })
}

func (s intercepted) Leases(ctx context.Context, writers func(string) bool) ([]Entry, error) {
	return get(ctx, s, Call{Kind: "list"}, func(ctx context.Context) ([]Entry, error) { return s.inner.Leases(ctx, writers) })
}

func (s intercepted) Changes(ctx context.Context, since Cursor) (Changes, error) {
	return get(ctx, s, Call{Kind: "list"}, func(ctx context.Context) (Changes, error) { return s.inner.Changes(ctx, since) })
}

func (s intercepted) Due(ctx context.Context, now int64, limit int) ([]Reminder, error) {
	return get(ctx, s, Call{Kind: "due"}, func(ctx context.Context) ([]Reminder, error) { return s.inner.Due(ctx, now, limit) })
}

func (s intercepted) Dismiss(ctx context.Context, r Reminder) error {
	return s.around(ctx, Call{"due", r.Name, 0}, func(ctx context.Context) error { return s.inner.Dismiss(ctx, r) })
}

func (s intercepted) PutFile(ctx context.Context, name string, n lease.Number, file string, data []byte) error {
	return s.around(ctx, Call{"put_file", name, len(data)}, func(ctx context.Context) error { return s.inner.PutFile(ctx, name, n, file, data) })
}

func (s intercepted) ReadFile(ctx context.Context, name, file string, offset int64, dst []byte, parts ...Part) error {
	return s.around(ctx, Call{"read_file", name, len(dst)}, func(ctx context.Context) error { return s.inner.ReadFile(ctx, name, file, offset, dst, parts...) })
}

func (s intercepted) DeleteFiles(ctx context.Context, name string, n lease.Number, files []string) error {
	return s.around(ctx, Call{"delete_files", name, 0}, func(ctx context.Context) error { return s.inner.DeleteFiles(ctx, name, n, files) })
}

func (s intercepted) ListFiles(ctx context.Context, name string, opts ...FilesOption) ([]File, error) {
	return get(ctx, s, Call{"list_files", name, 0}, func(ctx context.Context) ([]File, error) { return s.inner.ListFiles(ctx, name, opts...) })
}
