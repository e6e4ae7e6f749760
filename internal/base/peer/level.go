package peer

import (
	"paddock/internal/base/level"
	"paddock/internal/base/wire"
)

// Nodes speak at the cluster's level, and not at the newest that both know: a message is encoded before it is known which
// process will read it. The level goes in front of the first frame that follows its rise. So whoever reads a message, or
// data that it carries, knows at least the level at which that was written.

// tellLevel comes before each frame. The caller holds mu.
func (c *conn) tellLevel() {
	if tracker := c.link.t.level; tracker.Known() > c.toldLevel {
		stamp := tracker.Stamp()
		c.toldLevel = stamp.Level
		*c.queue = appendFrame(*c.queue, header{typ: frameLevel}, [][]byte{appendStamp(nil, stamp)})
	}
}

func (c *conn) hearLevel(payload []byte) {
	r := wire.NewReader(payload)
	if stamp := readStamp(r); r.Err() == nil {
		c.link.t.level.Learn(stamp)
	}
}

func appendStamp(b []byte, s level.Stamp) []byte { return wire.Bytes(wire.Uint(b, s.Level), s.Release) }

func readStamp(r *wire.Reader) level.Stamp {
	return level.Stamp{Level: level.Level(r.Uint()), Release: r.Text()}
}
