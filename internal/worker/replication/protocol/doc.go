// Package protocol makes one worker's decisions under the lease protocol: what a replica takes,
// when a record is committed, and who takes a tenant over. docs/internals/protocol.md states the rules, and
// comments here cite them by name (C2, T4 and so on).
//
// The package has no goroutine, socket, file or clock. Its caller feeds a [Node] messages, ticks and
// results, one at a time, and carries out what it asks of its [Env]. The same inputs always give the
// same effects, which is what lets the simulation replay a seed.
//
// Time decides only when a takeover starts (liveness.go, schedule.go). Safety rests on lease numbers
// and replica ids alone (standby.go, takeover.go, leasestate.go, tenure.go).
package protocol
