package tenant

import (
	"slices"
	"testing"
	"testing/synctest"

	"paddock/internal/base/pace"
)

func TestQueueRunsUrgentTenantsFirstAndEachOnceAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var order []string
		proceed := make(chan struct{})
		q := newQueue(pace.NewGate(pace.Config{Limits: pace.Limits{Floor: 1, Usual: 1, Ceiling: 1}}), func(t *tenant) {
			order = append(order, t.name)
			<-proceed
		})
		a, b, c := &tenant{name: "a"}, &tenant{name: "b"}, &tenant{name: "c"}
		q.push(a, routine)
		synctest.Wait()
		for range 3 {
			q.push(a, routine) // while it runs
			q.push(b, routine)
			q.push(c, routine)
		}
		q.push(c, urgent)
		close(proceed)
		synctest.Wait()
		if want := []string{"a", "c", "b", "a"}; !slices.Equal(order, want) || len(q.state) > 0 {
			t.Errorf("ran %v, want %v; %d are remembered", order, want, len(q.state))
		}
	})
}
