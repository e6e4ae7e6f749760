package keys

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"paddock/internal/base/crypt"
	"paddock/internal/worker/keys/kms"
)

// A purpose says which part of a service's rate a call counts against.
type purpose int

const (
	forTenants  purpose = iota // three quarters, which the workers share equally
	forRotation                // the rest, since one worker does that
	forChecks                  // none, so that no burst delays a denial. A check makes few calls
)

var errRate = errors.New("the cluster is calling it as often as its rate allows")

// services calls key services, within their rates.
type services struct {
	client  kms.Client
	workers func() int

	mu     sync.Mutex
	limits map[lane]*rate.Limiter

	calls   *prometheus.CounterVec
	seconds prometheus.Counter
}

type lane struct {
	service string
	rate    int
	purpose purpose
}

func newServices(workers func() int, metrics promauto.Factory) *services {
	s := &services{workers: workers, limits: map[lane]*rate.Limiter{}}
	s.calls = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "paddock_key_service_calls_total", Help: "Keys that a key service was asked to wrap or unwrap, by outcome: ok, refused or failed.",
	}, []string{"outcome"})
	for _, outcome := range []string{"ok", "refused", "failed"} {
		s.calls.WithLabelValues(outcome)
	}
	s.seconds = metrics.NewCounter(prometheus.CounterOpts{Name: "paddock_key_service_seconds_total", Help: "The time that those calls took."})
	return s
}

// await returns once so many calls may be made.
func (s *services) await(ctx context.Context, u kms.URL, why purpose, calls int) error {
	if u.Rate == 0 || why == forChecks {
		return nil
	}
	share := float64(u.Rate) / 4
	if why == forTenants {
		share *= 3 / float64(max(s.workers(), 1))
	}
	s.mu.Lock()
	key := lane{u.Service(), u.Rate, why}
	limit, burst := s.limits[key], max(int(share/8), 2)
	if limit == nil {
		limit = rate.NewLimiter(rate.Limit(share), burst)
		s.limits[key] = limit
	} else if limit.Limit() != rate.Limit(share) {
		limit.SetLimit(rate.Limit(share))
		limit.SetBurst(burst)
	}
	s.mu.Unlock()
	if limit.WaitN(ctx, calls) != nil {
		return errRate
	}
	return nil
}

func (s *services) note(began time.Time, err error) {
	outcome := "ok"
	if kms.Refused(err) {
		outcome = "refused"
	} else if err != nil {
		outcome = "failed"
	}
	s.calls.WithLabelValues(outcome).Inc()
	s.seconds.Add(time.Since(began).Seconds())
}

func (s *services) unwrap(ctx context.Context, r *Record, why purpose) (*crypt.Key, error) {
	if r.Shredded {
		return nil, r.ShreddedError()
	} else if r.Damage != nil {
		return nil, r.Damage
	}
	u, err := kms.Parse(r.KMS)
	if err == nil {
		err = s.await(ctx, u, why, 1)
	}
	if err != nil {
		return nil, explain(r.TenantName(), err)
	}
	began := time.Now()
	key, err := r.Unwrap(ctx, &s.client)
	s.note(began, err)
	return key, err
}

// wrap returns the record with the key under another master key.
func (s *services) wrap(ctx context.Context, r Record, key *crypt.Key, to Wrapping, why purpose) (Record, error) {
	u, err := kms.Parse(to.KMS)
	if err == nil {
		err = s.await(ctx, u, why, 2)
	}
	if r.Wrapping = to; err == nil {
		began := time.Now()
		r.Wrapped, r.By, err = s.client.Wrap(ctx, u, key)
		s.note(began, err)
	}
	return r, explain(r.TenantName(), err)
}
