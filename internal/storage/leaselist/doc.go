// Package leaselist gives a bucket the two indexes that it lacks: which tenants are open, and which heads have changed.
//
// Each worker has a list of names, which is kept in the bucket and trusts no disk. These invariants hold:
//
//   - A name is on a list before its head is written: on the writer's list if that head has members (list.go).
//   - A name stays there while its head names that worker as the writer, and while a write of it may still arrive (tidy.go).
//   - A name that leaves a list is in that list's next numbered record of dropped names (tidy.go).
//   - Nobody goes by the lists until one pass has added the heads that were written without them (trust.go).
//
// Every change of a list is conditional. So any number of processes may work on one, as a worker's earlier start may.
// docs/internals/formats.md has the objects, and journal/lease-lists.md the reasons.
package leaselist
