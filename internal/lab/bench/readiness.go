package bench

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"paddock/client"
	"paddock/internal/base/ctxtime"
)

// checkGap spaces one generator's checks. A fleet has dozens of generators where it would have two or
// three load balancers, and checks of every worker each second would be a large part of the traffic.
const checkGap = 10 * time.Millisecond

// readiness is a load balancer's check of /readyz: once a second, or less often for over 100 workers.
type readiness struct {
	unready sync.Map // by URL
	stop    context.CancelFunc
}

func watchReadiness(config client.Config, urls []string) *readiness {
	ctx, stop := context.WithCancel(context.Background())
	r := &readiness{stop: stop}
	checks := &http.Client{Transport: &http.Transport{TLSClientConfig: config.TLS}}
	context.AfterFunc(ctx, checks.CloseIdleConnections)
	every := max(time.Second, time.Duration(len(urls))*checkGap)
	for _, url := range urls {
		go func() {
			for pause := rand.N(every); ctxtime.Sleep(ctx, pause); pause = every {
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
