package restore

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// ErrDamaged means that the place answers, but lacks something that the backup needs, or has it wrong.
var ErrDamaged = errors.New("the backup is damaged")

// IsStretch says whether something that the operator gives up is a damaged part of the index, and no name. The Backup then hides its names.
func IsStretch(without string) bool { return strings.Contains(without, "/") }

// A Backup is one state of a lost cluster. It gives the same answers on every worker, for as long as the restore runs.
type Backup interface {
	// Find looks for a tenant or a template, by its name in storage.
	Find(ctx context.Context, name string) (_ Found, ok bool, _ error)
	// After yields the tenants, or the templates, that follow a name, in order. An error ends it.
	After(ctx context.Context, templates bool, name string) iter.Seq2[Found, error]
	// Key returns the head of a wrapped key, which may have been shredded. Unlike the rest, that may change while the restore runs.
	Key(ctx context.Context, name string) (_ lease.Head, ok bool, _ error)
	// KeyNames yields the names of all those that follow one, in an order of its own. None follows any other name but "".
	KeyNames(ctx context.Context, after string) iter.Seq2[string, error]
	// Splits returns names, in order, that cut the tenants into ranges of about the same length.
	Splits() []string
}

// Found is a tenant or a template as a backup has it.
type Found struct {
	Name  string
	Head  lease.Head     // its last checkpoint
	Log   [][]byte       // the records after that, with no gap
	Files []storage.File // all that the head and the records name
	// Key is the name of its wrapped key, if it has one. A tenant whose key was Shredded is left out.
	Key      string
	Shredded bool
	// Lagging is set if the copy may lack the rollback of a migration. It turns the settings after the last record into those to restore.
	Lagging func(settings []byte) []byte
	Data
	// Kept has the name's deleted tenants that are kept, the earliest first. If it has no live one, Head is only Deleted.
	Kept []Found
	// Deletion is set in each of those.
	Deletion *Deletion
}

// A Deletion is what the record of a deleted tenant has beside its head. See package deleted.
type Deletion struct {
	At       time.Time
	OnlyTags bool
	Revived  bool
	Before   lease.Number
}

// tenants returns all of the name's, the earliest first.
func (f Found) tenants() []Found {
	if f.Head.Deleted {
		return f.Kept
	}
	return append(slices.Clip(f.Kept), f)
}

// Last returns the txid of its last record, or the head's if none follows that.
func (f Found) Last() lease.TXID { return f.Head.TXID + lease.TXID(len(f.Log)) }

// Data reads what a backup has beneath one name.
type Data interface {
	// ReadFile returns a whole file, once it has matched its checksum.
	ReadFile(ctx context.Context, file string) ([]byte, error)
	// ReadAt fills dst from a file. The blocks of a file have checksums of their own.
	ReadAt(ctx context.Context, file string, offset int64, dst []byte) error
}

func (f Found) allFiles() (all []storage.File) {
	for _, t := range f.tenants() {
		all = append(all, t.Files...)
	}
	return all
}
