package notices

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"paddock/api"
	"paddock/internal/storage"
)

const (
	// readFor is about how long one poll reads chunks, so that the workers' news doesn't wait behind them.
	readFor = 100 * time.Millisecond
	// storageWait is the longest that it waits for storage. After a failure, polls leave that alone for shunFor.
	storageWait = 3 * time.Second
	shunFor     = 5 * time.Second
)

var errOtherCensus = api.Errorf(api.StartAfresh,
	"the cursor is from another cluster, or from before this one was restored: start with no cursor, and drop the tenants that aren't named again")

// A censusReader reads the census for one worker's consumers.
type censusReader struct {
	Config
	loads singleflight.Group

	mu       sync.Mutex
	register *register // a settled one, or nil
	failed   time.Time
}

// registerFor returns a register that the cursor can go on in, and reads it anew unless it is as late as a stamp.
func (s *censusReader) registerFor(ctx context.Context, c *Cursor, published stamp) (*register, error) {
	s.mu.Lock()
	g := s.register
	s.mu.Unlock()
	suits := func() bool {
		return g != nil && (c.census == 0 || c.census == g.id) && g.published >= max(c.seen, c.aim)
	}
	for loads := 0; loads < 2 && (!suits() || g.published < published); loads++ { // the first may have begun before the cursor was made
		loaded, err, _ := s.loads.Do("", func() (any, error) { return s.load(ctx) })
		if err != nil {
			return nil, err
		}
		g = loaded.(*register)
	}
	if !suits() {
		return nil, errOtherCensus
	}
	return g, nil
}

func (s *censusReader) load(ctx context.Context) (*register, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), storageWait)
	defer cancel()
	head, err := s.Settled(ctx, storage.ChangesName)
	if err != nil {
		return nil, err
	}
	g, err := readRegister(head)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.register = g
	return g, nil
}

// fail notes that storage hasn't given a register or a chunk. The consumer is then behind, and still gets the workers' news.
func (s *censusReader) fail() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failed = time.Now()
}

func (s *censusReader) shunned() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.failed) < shunFor
}

// read emits some of the entries that the cursor hasn't had. It goes through the names in order, up to the stamp that
// the register had when it began. An entry that changes meanwhile gets a later stamp, and so comes in the next round.
func (s *censusReader) read(ctx context.Context, c *Cursor, published stamp, emit func(api.Notice) error) error {
	if s.shunned() {
		return nil
	}
	g, err := s.registerFor(ctx, c, published)
	if api.CodeOf(err) == api.StartAfresh {
		return err
	} else if g == nil {
		s.fail()
		return nil
	}
	if c.census = g.id; c.after == "" {
		c.aim = g.published
	}
	began := time.Now()
	for _, chunk := range g.chunks[g.chunkAfter(c.after):] {
		entries, ok := s.news(ctx, chunk, c.seen)
		if !ok {
			return nil
		}
		for _, e := range entries {
			if e.changed > c.seen && e.Name > c.after && c.part.has(e.Name) {
				if err := emit(e.notice(c.seen)); err != nil {
					return err
				}
			}
		}
		if c.after = chunk.last; c.after != lastName && time.Since(began) > readFor {
			return nil
		}
	}
	c.seen, c.aim, c.after = c.aim, 0, ""
	return nil
}

// news returns a chunk's entries, if any is later than a stamp.
func (s *censusReader) news(ctx context.Context, chunk chunk, seen stamp) (_ []entry, ok bool) {
	if chunk.changed <= seen {
		return nil, true
	}
	reading, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	entries, err := chunk.read(reading, s.Storage)
	if err != nil && ctx.Err() == nil && !errors.Is(err, storage.ErrNoFile) { // a later register has another file
		s.fail()
	}
	return entries, err == nil
}
