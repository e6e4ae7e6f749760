package router

import (
	"context"
	"sync"
	"time"
)

const (
	probeWait = 120 * time.Millisecond // how long a healthy worker may take to answer a probe
	silentFor = time.Second            // how long a probe that went unanswered counts against a home
	// maxTrust bounds how long one answer vouches for a worker.
	maxTrust = time.Second
)

// A prober tells a slow request from a silent worker. All the requests that wait for a worker share
// one probe, and the slower its answer, the later the next is sent, since a probe is load too.
type prober struct {
	ping func(node string) (answered bool)

	mu     sync.Mutex
	latest map[string]*probe
}

type probe struct {
	verdict context.Context // ends once it is answered or late

	// Guarded by the prober's mutex.
	answered, prompt bool
	staleAt          time.Time // zero while it is under way
}

// silent says, without waiting, whether a worker has just failed to answer.
func (p *prober) silent(node string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	latest := p.latest[node]
	return latest != nil && latest.verdict.Err() != nil && !latest.answered &&
		(latest.staleAt.IsZero() || time.Since(latest.staleAt) < silentFor)
}

// ask says whether a worker answers, and whether it does so in time.
func (p *prober) ask(node string) (answered, prompt bool) {
	p.mu.Lock()
	latest := p.latest[node]
	if latest == nil || !latest.staleAt.IsZero() && time.Now().After(latest.staleAt) {
		latest = p.send(node)
		p.latest[node] = latest
	}
	p.mu.Unlock()
	<-latest.verdict.Done()
	p.mu.Lock()
	defer p.mu.Unlock()
	return latest.answered, latest.prompt
}

func (p *prober) answers(node string) bool {
	answered, _ := p.ask(node)
	return answered
}

func (p *prober) send(node string) *probe {
	verdict, decide := context.WithCancel(context.Background())
	sent, probe := time.Now(), &probe{verdict: verdict}
	late := time.AfterFunc(probeWait, decide)
	go func() {
		defer decide()
		answered, trust := p.ping(node), 2*probeWait
		prompt := late.Stop() && answered
		if answered {
			trust = min(max(trust, 2*time.Since(sent)), maxTrust)
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		probe.answered, probe.prompt, probe.staleAt = answered, prompt, time.Now().Add(trust)
	}()
	return probe
}
