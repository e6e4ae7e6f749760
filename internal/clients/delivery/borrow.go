package delivery

import (
	"strings"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/hrana"
	"paddock/internal/base/readlease"
)

// A transaction goes through the standby in this zone, which borrows the write turn and answers its statements itself (N1).
// Any worker can pass any request on, so a wrong choice costs only time.

// leastSaving is how much a standby must save on each statement's shortest round trip, for half a dozen to repay what a loan costs.
const leastSaving = 150 * time.Microsecond

// borrowersWay returns the way to that standby, or nil if the request should go to the writer.
func (s *Sender) borrowersWay(r *Request, writer *way) *way {
	if !r.Kind.sql() || r.Upload != nil {
		return nil
	}
	r.borrows = !r.SQL.InTransaction() && readlease.ThisMachine() != 0 && hrana.LikelyBegins(r.Body)
	if !r.borrows && r.SQL.Loan == 0 || !writer.direct || r.Standbys[0].way == nil || r.Attempts > 0 {
		return nil
	}
	now := time.Now()
	far, known := s.roundTrip(writer, r, now)
	for _, standby := range r.Standbys {
		if standby.way == nil || standby.way.worker == writer.worker {
			continue
		}
		near, prompt := s.roundTrip(standby.way, r, now)
		if prompt && (known && far-near > max(near, leastSaving) || fault.Near()) && !s.hasFailed(standby.way.worker) {
			return standby.way
		}
	}
	return nil
}

// passesStandby says whether a direct way is a standby's, which confirms the answers that it passes on.
func (r *Request) passesStandby(to *way) bool {
	return (r.borrows || r.SQL.Loan != 0) && to.worker.URL != strings.TrimSuffix(r.Writer, "/")
}

func (s *Sender) roundTrip(to *way, r *Request, now time.Time) (_ time.Duration, known bool) {
	if conn := s.sharedTo(to, r.Token, 0); conn != nil {
		return conn.RoundTrip(now)
	}
	return 0, false
}

// learnStandbyURLs takes in the answer to a request that begins a transaction. It keeps the replicas that are known.
func (s *Sender) learnStandbyURLs(r *Request, urls string) {
	if urls == "" {
		return
	}
	var now Standbys
	first, second, _ := strings.Cut(urls, " ")
	for i, url := range [...]string{first, second} {
		if !s.workers.Permits(url) {
			continue
		}
		now[i].way = &s.waysTo(s.workers.Worker(url)).direct
		for _, known := range r.Standbys {
			if known.way == now[i].way {
				now[i] = known
			}
		}
	}
	r.Standbys = now
}
