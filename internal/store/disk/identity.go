package disk

import (
	"cmp"
	"encoding/json"

	"github.com/cockroachdb/pebble/v2"

	"paddock/internal/base/wire"
	"paddock/internal/storage"
)

const (
	storageKey   = "storage"
	directoryKey = "directory"
)

// EarlierDirectory is the id of every directory that was made before they had ids.
const EarlierDirectory uint64 = 1

// Directory returns the directory's random id. A new index gets a new one.
func (d *Disk) Directory() uint64 { return cmp.Or(d.id(directoryKey), EarlierDirectory) }

// Storage returns the storage that the directory is part of, or 0 if it doesn't know yet.
func (d *Disk) Storage() storage.ID { return storage.ID(d.id(storageKey)) }

func (d *Disk) id(key string) uint64 {
	value, ok := d.get(identity, key)
	if !ok {
		return 0
	}
	r := wire.NewReader(value)
	id := r.Fixed()
	d.check(r.Close())
	return id
}

// A Note is something small that a store keeps about its group, as JSON.
type Note string

// The notes that hold the parts of [olddisk.Minutes].
const (
	RosterNote       Note = "roster"
	IncarnationsNote Note = "sittings"
	TicketsNote      Note = "tickets"
)

// StartsNote holds the starts of a peer.
func StartsNote(peer string) Note { return Note("starts " + peer) }

// CursorNote holds the position in a peer's log up to which the store has all that the peer had (K3).
func CursorNote(peer string) Note { return Note("cursor " + peer) }

// ScrubNote holds what the store knows of the state of its files.
const ScrubNote Note = "scrub"

// Note reads one into v, and says whether there is one.
func (d *Disk) Note(name Note, v any) bool {
	value, ok := d.get(identity, string(name))
	return ok && d.check(json.Unmarshal(value, v))
}

// SetNote returns once the note is durable.
func (d *Disk) SetNote(name Note, v any) error { return d.SetNotes(map[Note]any{name: v}) }

// SetNotes is [Disk.SetNote] for several, of which a crash leaves all or none.
func (d *Disk) SetNotes(notes map[Note]any) error {
	d.write(func(b *pebble.Batch) {
		for name, v := range notes {
			d.putNote(b, name, v)
		}
	})
	return d.Sync()
}

func (d *Disk) putNote(b *pebble.Batch, name Note, v any) {
	if value, err := json.Marshal(v); d.check(err) {
		_ = b.Set(identity.key(string(name)), value, nil)
	}
}

// SetStorage records it. No later write becomes durable before this one.
func (d *Disk) SetStorage(id storage.ID) {
	d.write(func(b *pebble.Batch) { _ = b.Set(identity.key(storageKey), wire.Fixed(nil, id), nil) })
}
