// Package storage is the contract of Paddock's shared storage: one fenced head per name, and
// immutable files beneath that name. Paddock's own stores and S3 both meet it.
package storage

import (
	"context"
	"errors"

	"paddock/internal/base/lease"
)

var (
	// ErrStale means that the call carried a lease number that storage has moved past. A refused
	// Publish may still have reached one store, and so may still be returned by a later claim.
	ErrStale = errors.New("storage has promised a later lease")
	// ErrDamaged means that storage has given a head which is not as it was written.
	ErrDamaged = errors.New("the head is damaged")
	// ErrNoFile means that the file doesn't exist.
	ErrNoFile = errors.New("no such file in storage")
	// ErrUnlisted means that a listing of files might lack some, until a store is back. See [MayBeIncomplete].
	ErrUnlisted = errors.New("files can't be listed while one store that holds them is down, since another has restarted")
	// ErrFull means that too many of a group's stores have no room for a file. They may still take heads.
	ErrFull = errors.New("the stores' disks are full")
	// ErrDeleted means that a file can't be stored, since it was deleted lately. Not all storage remembers that.
	ErrDeleted = errors.New("the file was deleted")
)

// MaxFile is the largest file, in bytes.
const MaxFile = 64 << 20

// MaxHead is the most bytes that a head's manifest and settings may have. Only the cluster record comes near it.
const MaxHead = 16 << 20

// State is all that storage keeps about a name, files aside.
type State struct {
	Promised lease.Number // the highest number claimed
	Head     lease.Head   // the zero Head if none was ever published
}

// An Entry is one name in a listing.
type Entry struct {
	Name  string
	Head  lease.Head
	Doubt Doubt

	// These are set only with [Query.Known] or [Query.AllKnown].
	Tag   uint64 // changes whenever the head does; 0 if the storage has no tags
	Known bool   // the head was left unread

	Unreadable bool // there is a head, which is damaged or refused. See [Query.KeepUnreadable]
}

// Doubt says how far a listed head is from being settled (S3).
type Doubt int

// The degrees.
const (
	Settled   Doubt = iota
	Contested       // two stores have it, but a later claim may have missed it
	Lone            // one store has it, and a later claim keeps it from the others
)

// A Page is a stretch of a listing.
type Page struct {
	Entries []Entry
	Next    string // the name to go on after, or "" at the end. Only this ends a listing
}

// A Cursor stands for the beginning of a call of [Heads.Changes]. It is only for that storage, and says nothing once that has gone back.
type Cursor []byte

// Changes is the result of [Heads.Changes].
type Changes struct {
	// Complete says that Names has, in order, every tenant that was open when the call began, and each name whose head changed
	// between the cursor and then. It may have any others.
	Complete bool
	Names    []string
	Next     Cursor // none if storage won't be able to tell next time either
}

// A Reminder says that a name may have reached its sweep time.
type Reminder struct {
	Name    string
	At      int64
	Version lease.Version // of the head that first had that time, if the storage needs that
}

// A File is one in a listing.
type File struct {
	Name string
	Size int64
}

// Storage is safe for concurrent use. Any error other than those above leaves the outcome unknown.
// A call keeps its whole contract unless an argument relaxes it: a context gives only its time, and its rank in queues.
//
// A name is a tenant's, or starts with a dot and belongs to Paddock: see names.go.
type Storage interface {
	Heads
	Files
}

// Heads keeps one fenced [State] for each name.
type Heads interface {
	// Read returns a state at least as late as every Claim and Publish that succeeded before the
	// call. Its head may be one whose Publish never succeeds.
	Read(ctx context.Context, name string, opts ...ReadOption) (State, error)
	// Claim succeeds only if n is above the promised number. It promises n and returns the head.
	// A number is won at most once.
	Claim(ctx context.Context, name string, n lease.Number) (lease.Head, error)
	// Publish succeeds only if head.Lease is not below the promised number, and keeps the later of
	// the two heads. A head whose Publish has succeeded is settled: no later claim misses it.
	Publish(ctx context.Context, name string, head lease.Head, opts ...PublishOption) error
	// Reopen is Claim and Publish in one step, for a head with members. It succeeds only if the name's
	// head has the version cold and head.Lease is above the promised number, or if an earlier call with
	// the same writer has. Storage that needs two steps anyway returns [errors.ErrUnsupported].
	Reopen(ctx context.Context, name string, cold lease.Version, head lease.Head) error

	// List returns, in order, the names that match and have a head, tombstones included. Its cost goes by the limit alone.
	List(ctx context.Context, q Query) (Page, error)
	// Due returns up to limit reminders, the earliest first. Each head with 0 < SweepAt <= now has one, tombstones included.
	// Storage that pays for each head that it reads also returns those that heads have outdated, until they are dismissed.
	// Its cost doesn't depend on how many names aren't due.
	Due(ctx context.Context, now int64, limit int) ([]Reminder, error)
	// Dismiss ends a reminder, unless its name's head has that sweep time, or may yet get it.
	Dismiss(ctx context.Context, r Reminder) error
	// Leases returns, in order, the tenants whose heads have members, each with only its head's version and members, and
	// any [Entry.Unreadable] that may. It has every lease that lasts through the call, but may leave out those whose writers
	// aren't chosen, unless that is nil. Its cost doesn't depend on how many are cold. With an error it may still return some.
	Leases(ctx context.Context, writers func(worker string) bool) ([]Entry, error)
	// Changes returns the [Tracked] names whose heads have changed since an earlier call, or that are open, if storage can tell.
	// Its cost depends only on how many those are.
	Changes(ctx context.Context, since Cursor) (Changes, error)
}

// Files keeps immutable files beneath each name, fenced by that name's promised number.
// A file's name is 1 to 128 characters of a-z, 0-9, '-' and '.', starts with no dot, and is never reused.
type Files interface {
	// PutFile stores a file durably. It is refused if n is below the promised number.
	PutFile(ctx context.Context, name string, n lease.Number, file string, data []byte) error
	// ReadFile fills dst from the file, starting at offset. A range past the end is an error.
	//
	// If it is given parts, which are in order and don't overlap, it need fill only those. The read is then one of very
	// many, and may wait a moment to share a call with others.
	ReadFile(ctx context.Context, name, file string, offset int64, dst []byte, parts ...Part) error
	// DeleteFiles removes files, missing or not. It is refused if n is below the promised number.
	DeleteFiles(ctx context.Context, name string, n lease.Number, files []string) error
	// ListFiles returns all files beneath name.
	ListFiles(ctx context.Context, name string, opts ...FilesOption) ([]File, error)
}
