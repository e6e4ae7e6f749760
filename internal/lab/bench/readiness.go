package bench

import (
	"context"
	"net/http"
	"sync"
	"time"

	"paddock/client"
	"paddock/internal/base/ctxtime"
)

// readiness is a load balancer's check of /readyz, once a second.
type readiness struct {
	unready sync.Map // by URL
	stop    context.CancelFunc
}

func watchReadiness(config client.Config, urls []string) *readiness {
	ctx, stop := context.WithCancel(context.Background())
	r := &readiness{stop: stop}
	checks := &http.Client{Transport: &http.Transport{TLSClientConfig: config.TLS}}
	context.AfterFunc(ctx, checks.CloseIdleConnections)
	for _, url := range urls {
		go func() {
			for ctxtime.Sleep(ctx, time.Second) {
				r.check(ctx, checks, url)
			}
		}()
	}
	return r
}

// check leaves a worker that doesn't answer to the picker.
func (r *readiness) check(ctx context.Context, checks *http.Client, url string) {
	req, err := http.NewRequestWithContext(ctx, http.MethodHead, url+"/readyz", nil)
	if err != nil {
		return
	}
	resp, err := checks.Do(req)
	if err != nil {
		return
	}
	resp.Body.Close()
	if resp.StatusCode == http.StatusOK {
		r.unready.Delete(url)
	} else {
		r.unready.Store(url, nil)
	}
}

func (r *readiness) ready(url string) bool {
	_, unready := r.unready.Load(url)
	return !unready
}
