// Package oldcopy keeps a worker from serving on an old copy of its storage, which has the same identity. Storage may be
// swapped for one between any two calls, with no sign. But heads never go back, so a copy lacks a version that some worker has seen.
//
// A [Guard] keeps these invariants, each in one file:
//
//   - No call runs until storage has shown the marks on this worker's disk, and those of some neighbours (guard.go).
//   - No call that anything may depend on succeeds unless its group shows the newest mark that this worker knows (calls.go).
//   - A publish returns only once its head is in a frontier on this worker's disk, and for a tenant on a second worker's too,
//     unless those are failing (frontier.go).
//   - Within about a second of a write, one mark stands for it (watch.go). The newest marks reach every worker (gossip.go).
//   - A worker that has lost its marks says so, until another's have vouched for storage (amnesia.go).
//
// verify.go reads marks from storage, and state.go keeps them on the disk. Package watermark decides which those are.
// docs/internals/storage.md has the promise, and docs/internals/promises.md the copies that pass.
package oldcopy
