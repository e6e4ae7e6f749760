// Package admit decides whose work a worker takes on when there isn't enough for all. Every resource
// is shared by one rule: a tenant that uses little goes first, and one that uses much waits or is
// refused, before its work is spent.
//
//   - A [Throttle] shares the rate of requests, whatever it is that limits it, by the gates of its two [Guard]s.
//   - A [Pool] shares bytes, of memory or of disk.
//   - A [CPU] shares the cores among statements that run long.
//
// Failovers, wakes and background work take what they leave, in that order: see package pace.
//
// Each keeps its decisions in a type with no lock, clock or I/O: delayLaw, ledger, and schedule.
// journal/admission.md and journal/overload.md have the reasons.
package admit

import "paddock/api"

// refusal returns an error that reaches the client as a 429.
func refusal(format string, args ...any) error { return api.Errorf(api.Overloaded, format, args...) }
