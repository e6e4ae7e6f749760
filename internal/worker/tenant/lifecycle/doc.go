// Package lifecycle decides what one tenure of a tenant may do next, from its opening until it has gone to sleep,
// moved away or been deleted. docs/internals/architecture.md states the rules, and comments here cite them (J1 to J6).
//
//	opening ──▶ serving ◀──▶ draining ──▶ closed
//
// Any phase ends in closed when the lease is lost. A tenant whose files are damaged is purged without opening.
//
// The package has no goroutine, lock, file or clock. Its caller counts each request with a [Visit], and runs all
// other work as a [Job], whose steps it carries out. The same calls always give the same steps, so the simulation runs it.
//
// That no commit is lost or shown stale rests on package protocol alone. The rules here keep a planned change from
// failing requests, and two pieces of work from spoiling each other.
package lifecycle
