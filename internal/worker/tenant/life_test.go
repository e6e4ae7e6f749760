package tenant

import (
	"sync"

	"paddock/internal/worker/tenant/lifecycle"
)

// occupy begins a job on a tenant of w0, and stays in its own step until release or the end of the test.
func (f *fleet) occupy(name string, kind lifecycle.Kind) (release func()) {
	t, began, end := f.workers[0].lookup(name), make(chan struct{}), make(chan struct{})
	var job sync.WaitGroup
	job.Go(func() {
		must(0, t.do(f.Context(), kind, func() error {
			close(began)
			<-end
			return nil
		}))
	})
	<-began
	release = sync.OnceFunc(func() {
		close(end)
		job.Wait()
	})
	f.Cleanup(release)
	return release
}
