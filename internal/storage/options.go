package storage

import "time"

// A ReadOption relaxes [Heads.Read]. Storage may ignore it.
type ReadOption int

const (
	// Deferrable marks a read that starts new work, such as the opening of a tenant. Storage that is
	// overloaded may refuse it, so as to finish the work that it has.
	Deferrable ReadOption = iota + 1
	// MayBeStale allows an earlier state, but only one that is [State.Asleep]. That will do to find the number to claim.
	MayBeStale
)

// A PublishOption says more about a [Heads.Publish]. Whatever wraps storage must pass it on.
type PublishOption int

// Settling says that the head isn't new: storage may have had it for any time (S3). So it shows
// neither how far storage has come, nor that a tenant has just begun or ended.
const Settling PublishOption = 1

// A FilesOption relaxes [Files.ListFiles]. Storage may ignore it.
type FilesOption int

// MayBeIncomplete allows a listing that lacks some files, in place of [ErrUnlisted].
const MayBeIncomplete FilesOption = 1

// A Part is some of the bytes of one [Files.ReadFile], counted from that read's offset.
type Part struct{ Start, End int }

// A Query says which heads [Heads.List] returns.
type Query struct {
	Prefix string // if it is empty, Paddock's own names are left out
	After  string
	Limit  int
	// Names, unless it is nil, takes the place of those three. They are in order, and the page has all that have heads, none of them unread.
	Names []string

	// KeepUnreadable lists a head that is damaged or refused as [Entry.Unreadable]. Otherwise it fails the listing.
	KeepUnreadable bool
	// Known, unless it is nil, asks for each [Entry.Tag]. It has the tags of the heads that the caller has already, by name.
	// Storage that pays for each head that it reads may leave those unread.
	Known map[string]uint64
	// AllKnown is as if Known had every head.
	AllKnown bool
	// ChangedWithin, unless it is 0, lets the listing leave out any tenant or template whose head hasn't changed within that
	// time before it ends. Storage that can tell which have is then quick, but fails if it doesn't remember that far back.
	ChangedWithin time.Duration
}

// Start returns the name after which the listing starts. No tenant's name sorts before Paddock's own.
func (q Query) Start() string {
	if q.Prefix == "" {
		return max(q.After, ".~")
	}
	return q.After
}
