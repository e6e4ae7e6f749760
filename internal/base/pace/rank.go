// Package pace is the one way in which work queues, on workers, stores and clients.
//
// All work has a [Rank], and passes a [Gate]. A gate keeps only so much under way. What waits goes in by rank, and within a
// rank the tenant that has had least goes first. A gate that serves a lower rank narrows whenever a higher one
// feels its work, which a [Strain] tells. Every rank keeps a least share.
//
// The decisions are in [Window] and queue, which have no lock or clock. journal/order.md has the reasons.
package pace

import "context"

// A Rank says how important work is. A higher one goes first.
type Rank byte

// The ranks.
const (
	Background Rank = iota // no client waits for it
	Wake                   // of a cold tenant
	Failover               // of a tenant that has lost its writer
	Open                   // for a tenant that is being served, or for an operator
	ranks
)

type rankKey struct{}

// WithRank returns the context of work that has a rank, for the gates that it meets further on.
func WithRank(ctx context.Context, r Rank) context.Context {
	return context.WithValue(ctx, rankKey{}, r)
}

// RankOf returns the rank that [WithRank] gave, or else [Open].
func RankOf(ctx context.Context) Rank {
	if r, ok := ctx.Value(rankKey{}).(Rank); ok {
		return r
	}
	return Open
}
