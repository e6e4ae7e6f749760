package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"time"

	"github.com/valyala/bytebufferpool"
	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/client"
	"paddock/internal/clients/picker"
	"paddock/internal/lab/ledger"
	"paddock/internal/lab/load"
)

// retryFor bounds a request's attempts.
const retryFor = 30 * time.Second

// stock stands for many @libsql/client programs behind a load balancer, which picks a ready
// worker at random, and tries another if it can't connect.
type stock struct {
	via     Via
	workers *picker.Picker
	pools   map[*picker.Worker]*connPool
	*readiness
}

func newStock(config client.Config, via Via) (*stock, error) {
	s := &stock{via: via, workers: picker.New(config.URLs, config.TLS, nil), pools: map[*picker.Worker]*connPool{}}
	var urls []string
	for _, url := range config.URLs {
		worker := s.workers.Worker(url)
		pool, err := newConnPool(worker.URL, config.TLS, config.MaxConns)
		if err != nil {
			return nil, err
		}
		s.pools[worker], urls = pool, append(urls, worker.URL)
	}
	s.readiness = watchReadiness(config, urls)
	return s, nil
}

// pick takes a worker that isn't ready only if hardly any is.
func (s *stock) pick() *picker.Worker {
	worker := s.workers.Pick("")
	for tries := 0; tries < 16 && !s.ready(worker.URL); tries++ {
		worker = s.workers.Pick("")
	}
	return worker
}

func (s *stock) Post(ctx context.Context, t *Tenant) load.Outcome {
	body := bytebufferpool.Get()
	defer bytebufferpool.Put(body)
	p := t.Book.Next()
	body.B = appendBatch(body.B, p.Statements())
	o := s.send(ctx, t, body.B, checkPosting)
	t.Book.Settle(p, Fate(o.Err))
	return o
}

func (s *stock) Read(ctx context.Context, t *Tenant) load.Outcome {
	return s.send(ctx, t, appendExecute(nil, client.SQL(ledger.ReadBalance, RandomAccount())), checkRead)
}

// send delivers one pipeline, and passes a successful answer to check.
func (s *stock) send(ctx context.Context, t *Tenant, body []byte, check func([]byte) error) load.Outcome {
	start, before := time.Now(), t.Writer()
	var keyHeaders, via string
	switch s.via {
	case ViaKeyed:
		keyHeaders = fmt.Sprintf("%s: %s\r\n%s: %d\r\n", api.HeaderKey, rand.Text(), api.HeaderStamp, start.UnixMilli())
	case ViaPlain:
		keyHeaders = fmt.Sprintf("%s: %s\r\n", api.HeaderKey, rand.Text())
	}
	answer := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(answer)
	inDoubt := false
	for backoff := 5 * time.Millisecond; ; backoff = min(2*backoff, time.Second) {
		worker := s.pick()
		watched, watch := worker.Watch(context.Background(), nil, picker.Times{Sent: time.Now()})
		err := s.pools[worker].exchange(watched, t, keyHeaders, body, answer)
		watch.Stop()
		if err == nil {
			worker.Answered()
		}
		if err == nil && answer.StatusCode() == http.StatusOK {
			o := t.outcome(check(answer.Body()), before, string(answer.Header.Peek(api.HeaderWriter)))
			o.Via = via
			return o
		}
		retry := keyHeaders != "" || errors.Is(err, errNotSent)
		if err != nil {
			worker.Fail()
			via = cmp.Or(via, worker.URL)
			inDoubt = inDoubt || !errors.Is(err, errNotSent)
		} else {
			err = refusal(answer)
			inDoubt = inDoubt || answer.StatusCode() == http.StatusGatewayTimeout
			retry = retry && answer.StatusCode() >= http.StatusTooManyRequests
		}
		if !retry || time.Since(start) > retryFor || ctx.Err() != nil {
			if inDoubt {
				err = fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
			}
			o := t.outcome(err, before, "")
			o.Via = via
			return o
		}
		time.Sleep(backoff/2 + mathrand.N(backoff/2))
	}
}

func refusal(answer *fasthttp.Response) error {
	var refused api.Error
	if json.Unmarshal(answer.Body(), &refused) != nil || refused.Code.Status() != answer.StatusCode() {
		return api.Errorf(WrongAnswer, "status %d: %.1000s", answer.StatusCode(), answer.Body())
	}
	return &refused
}

func (s *stock) close() {
	s.stop()
	s.workers.Close()
	for _, pool := range s.pools {
		pool.close()
	}
}
