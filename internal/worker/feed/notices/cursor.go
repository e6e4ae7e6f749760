package notices

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"paddock/api"
	"paddock/internal/base/wire"
)

const maxParts = 1024

// A part is the tenants whose names hash to index, modulo count.
type part struct{ index, count uint64 }

func parsePart(text string) (p part, _ error) {
	if text == "" {
		return part{0, 1}, nil
	}
	_, err := fmt.Sscanf(text, "%d/%d", &p.index, &p.count)
	if p.index--; err != nil || !p.valid() || p.String() != text {
		return p, api.Errorf(api.BadRequest, "part must be like 2/8, for the second of eight, with at most %d parts", maxParts)
	}
	return p, nil
}

func (p part) valid() bool          { return p.index < p.count && p.count <= maxParts }
func (p part) String() string       { return fmt.Sprint(p.index+1, "/", p.count) }
func (p part) has(name string) bool { return xxh3.HashString(name)%p.count == p.index }
func (p part) within(whole part) bool {
	return p.count%whole.count == 0 && p.index%whole.count == whole.index
}
func (p part) append(b []byte) []byte { return wire.Uint(wire.Uint(b, p.index), p.count) }

func readPart(r *wire.Reader) part {
	p := part{r.Uint(), r.Uint()}
	if !p.valid() {
		r.Fail(wire.ErrMalformed)
	}
	return p
}

// A Cursor is what one consumer has had. Its size doesn't grow with the cluster's.
type Cursor struct {
	part part

	census uint64 // which one, or 0 if it has seen none
	seen   stamp  // it has had all of that up to here
	aim    stamp  // and up to here for the names as far as after
	after  string

	since stamp            // it has had the workers' ledgers up to here
	lags  map[uint32]stamp // apart from these, by the hashes of their names
}

const (
	cursorFormat = 1
	maxLags      = 32
)

// ParseCursor reads a cursor, or "" or "0" for a consumer that has had nothing. It may be of a larger part than the one that is given.
func ParseCursor(text, partText string) (*Cursor, error) {
	own, err := parsePart(partText)
	if err != nil || text == "" || text == api.AfterBirth {
		return &Cursor{part: own}, err
	}
	b, _ := base64.RawURLEncoding.DecodeString(text) // it is compared below
	r := wire.NewReader(b)
	r.Version("a cursor", cursorFormat)
	c := &Cursor{part: readPart(r), census: r.Fixed(), seen: stamp(r.Uint()), aim: stamp(r.Uint()), after: r.Text(), since: stamp(r.Uint()), lags: map[uint32]stamp{}}
	for range r.Len() {
		worker := uint32(r.Uint())
		c.lags[worker] = stamp(r.Uint())
	}
	if r.Err() != nil || c.String() != text {
		return nil, api.Errorf(api.BadRequest, "that is no cursor from the feed of all tenants; to start, give none, or now")
	}
	if !own.within(c.part) {
		return nil, api.Errorf(api.BadRequest, "the cursor is of part %s, which doesn't have all of part %s", c.part, own)
	}
	c.part = own
	return c, nil
}

// String encodes the cursor. Applications store it, so the form must stay readable.
func (c *Cursor) String() string {
	b := wire.Uint(wire.Uint(wire.Fixed(c.part.append([]byte{cursorFormat}), c.census), c.seen), c.aim)
	b = wire.Len(wire.Uint(wire.Bytes(b, c.after), c.since), len(c.lags))
	for _, worker := range slices.Sorted(maps.Keys(c.lags)) {
		b = wire.Uint(wire.Uint(b, worker), c.lags[worker])
	}
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

func lagKey(worker string) uint32 { return uint32(xxh3.HashString(worker)) }

func (c *Cursor) sinceAt(worker string) stamp {
	if since, lags := c.lags[lagKey(worker)]; lags {
		return since
	}
	return c.since
}

// advance takes in how far each worker's ledger has been had, of all that was asked for up to a stamp.
// If too many lag, those that have more to give hold all back, and the silent are left to the census.
func (c *Cursor) advance(upTo stamp, pages map[string]*page) {
	lags, least := map[uint32]stamp{}, upTo
	for worker, p := range pages {
		if p == nil {
			lags[lagKey(worker)] = c.sinceAt(worker)
		} else if p.more {
			reached := p.entries[len(p.entries)-1].changed
			lags[lagKey(worker)], least = reached, min(least, reached)
		}
	}
	if c.since, c.lags = upTo, lags; len(lags) > maxLags {
		c.since, c.lags = least, nil
	}
}
