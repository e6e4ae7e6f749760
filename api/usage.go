package api

import (
	"cmp"
	"time"
)

// Usage is what a tenant's SQL has used since the tenant was made, or over a span of time.
type Usage struct {
	Requests    int64 `json:"requests"`
	RowsRead    int64 `json:"rows_read"`    // that statements returned
	RowsWritten int64 `json:"rows_written"` // that statements named, whether or not they committed
	CPUMicros   int64 `json:"cpu_us"`
	TimeMicros  int64 `json:"time_us"` // that requests ran, or waited for a turn or for storage
	Bytes       int64 `json:"bytes"`   // of requests and answers
}

// Counts returns its fields, in the order in which they are stored.
func (u *Usage) Counts() [6]*int64 {
	return [...]*int64{&u.Requests, &u.RowsRead, &u.RowsWritten, &u.CPUMicros, &u.TimeMicros, &u.Bytes}
}

// Top answers GET /v1/top. It has the tenants that used most of each worker's CPU, time or bytes while the call lasted.
type Top struct {
	Seconds float64     `json:"seconds"`
	Tenants []TopTenant `json:"tenants"` // by CPU, the highest first
	Silent  []string    `json:"silent_workers,omitempty"`
}

// A TopTenant is one row of a [Top].
type TopTenant struct {
	Name   string `json:"name"`
	Writer string `json:"writer"`
	Usage
}

// TopOrders sort a [Top] by each of its measures, the highest first.
var TopOrders = map[string]func(a, b TopTenant) int{
	"cpu":   func(a, b TopTenant) int { return cmp.Compare(b.CPUMicros, a.CPUMicros) },
	"time":  func(a, b TopTenant) int { return cmp.Compare(b.TimeMicros, a.TimeMicros) },
	"bytes": func(a, b TopTenant) int { return cmp.Compare(b.Bytes, a.Bytes) },
}

// Activity answers GET /v1/tenants/{tenant}/activity. For POST /v1/tenants/{tenant}/cancel, Running has what was cancelled.
type Activity struct {
	Running []Running       `json:"running"`
	Slowest []SlowStatement `json:"slowest"`
}

// Running is a request that has run for a while, or a transaction that waits for its client.
type Running struct {
	ID      string  `json:"id"`
	SQL     string  `json:"sql,omitempty"` // without its values; a waiting transaction has none
	Seconds float64 `json:"seconds"`       // since the request arrived, or the transaction's last one ended
	Writing bool    `json:"writing"`       // other writes wait for it
}

// A SlowStatement sums up the slow runs of statements that differ only in their values.
type SlowStatement struct {
	SQL     string    `json:"sql"`
	Count   int64     `json:"count"`
	MaxMS   float64   `json:"max_ms"`
	TotalMS float64   `json:"total_ms"`
	Last    time.Time `json:"last"`
}

// Cancel is the body of POST /v1/tenants/{tenant}/cancel. It has one of its fields.
type Cancel struct {
	ID  string `json:"id,omitempty"`
	All bool   `json:"all,omitempty"`
}
