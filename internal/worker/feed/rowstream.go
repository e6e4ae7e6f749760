package feed

import (
	"context"
	"io"
	"time"

	"paddock/api"
	"paddock/internal/base/pace"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/feed/commits"
	"paddock/internal/worker/feed/rows"
)

const (
	// A long row is held before and after, each as a record and as values, which leave garbage.
	rowCopies = 8
)

// A rowStream sends one tenant's rows to one caller.
type rowStream struct {
	visit
	whole bool // it begins with all the content at its position

	out    output
	rows   *admit.Claim // for long ones
	begin  *api.Change  // that is yet to be sent
	events int
	wrote  time.Time
}

func (s *rowStream) Abandon() { s.close() }

func (s *rowStream) Run(ctx context.Context, w io.Writer, terms Terms) error {
	s.feeds.ofRows.streams.Inc()
	defer s.feeds.ofRows.streams.Dec()
	s.ctx, s.out, s.rows, s.wrote = ctx, output{Terms: terms, to: w}, s.feeds.Memory.Claim(s.tenant), time.Now()
	err := s.run()
	if err == nil {
		s.feeds.park(s.follower) // first, for the poll that follows at once
		err = s.out.flush(ctx)
	} else {
		s.close()
	}
	return s.out.finish(err)
}

func (s *rowStream) run() error {
	for began, reported := time.Now(), (time.Time{}); ; {
		sent := s.out.bytes()
		behind, err := s.catchUp()
		if err != nil {
			return err
		}
		at, patience := s.reader.Position(), s.out.patience(began, s.out.bytes() > sent)
		if patience <= 0 || time.Since(reported) >= api.FeedHeartbeat/2 {
			reported = time.Now()
			s.out.add(api.Change{Type: api.ChangePosition, TXID: new(uint64(at.TXID)), Cursor: at.String(), Behind: behind}, at.String())
		}
		if patience <= 0 {
			return s.authorize()
		}
		if err := s.flush(); err != nil {
			return err
		}
		if err := s.reader.Await(s.ctx, patience); err != nil {
			return err
		}
		s.checked = time.Now()
	}
}

// catchUp sends the commits that the reader knows of. An answer that has an end stops once it has passed the tenant's result_bytes.
func (s *rowStream) catchUp() (behind bool, err error) {
	defer func() {
		s.leave()
		s.feeds.ofRows.events.Add(float64(s.events))
		s.events = 0
	}()
	if err = s.enter(); err == nil && s.whole {
		s.whole, err = false, s.send(api.Change{Snapshot: true}, nil, nil)
	}
	for first := true; err == nil; first = false {
		if tail := s.reader.Tail(); !first && !s.out.Events && s.out.bytes() >= tail.ResultBytes {
			return s.reader.Position().TXID < tail.Last, nil
		}
		var c *commits.Commit
		if c, err = s.reader.Next(s.ctx); c == nil {
			break
		}
		err = s.send(api.Change{Time: c.Time, Author: c.Author, RestoredTo: (*uint64)(c.Restored)}, c.Before, c.Pages)
	}
	return false, err
}

// send sends the commit that leads to the reader's position.
func (s *rowStream) send(begin api.Change, before rows.Content, changed []uint32) error {
	defer s.rows.Release()
	at := s.reader.Position()
	begin.Type, begin.TXID = api.ChangeBegin, new(uint64(at.TXID))
	s.begin = &begin
	if err := s.differ.Diff(s.ctx, before, s.reader.Content(), changed, s, s.emit); err != nil {
		return err
	}
	s.announce()
	cursor := at.String()
	s.out.add(api.Change{Type: api.ChangeCommit, TXID: begin.TXID, Cursor: cursor}, cursor)
	s.memory.Force(followerBytes + s.differ.Bytes())
	return s.pauseIfFull()
}

// announce sends the commit's begin, once. A client that resumes within a commit skips as many events as it has had, unless the time is another.
// So a commit for which release 0.4.0 may send other events gets another time.
func (s *rowStream) announce() {
	if s.begin == nil {
		return
	}
	if !s.begin.Snapshot && s.differ.ComparesKeys() {
		s.begin.Time = s.begin.Time.Add(time.Microsecond)
	}
	s.out.add(*s.begin, "")
	s.begin = nil
}

// emit sends a long event in parts, since its JSON may be six times as large as its row.
func (s *rowStream) emit(e *rows.Event) (err error) {
	s.announce()
	s.events++
	last := appendEvent(s.out.begin(), e, func(part []byte) []byte {
		if len(part) < unfinishedBytes {
			return part
		}
		if err == nil {
			s.out.pending, s.out.unfinished = part, true
			err = s.pause()
		}
		return part[:0]
	})
	if err != nil {
		return err
	}
	s.out.end(last, "")
	if s.out.unfinished { // so that a failure can't drop its end
		return s.pause()
	}
	return s.pauseIfFull()
}

func (s *rowStream) pauseIfFull() error {
	if len(s.out.pending) < flushBytes {
		return nil
	}
	return s.pause()
}

// Read is a [rows.Meter]'s.
func (s *rowStream) Read() error {
	if s.pages++; s.pages%pausePages != 0 && time.Since(s.wrote) < api.FeedHeartbeat {
		return nil
	}
	return s.pause()
}

// Hold is a [rows.Meter]'s.
func (s *rowStream) Hold(bytes int64) error {
	if bytes *= rowCopies; bytes <= followerBytes || bytes <= s.rows.Bytes() {
		return nil
	}
	s.rows.Release() // or two streams could wait for each other
	return s.rows.Await(bytes, pace.MaxWait, s.ctx.Err)
}

// Keep is a [rows.Meter]'s.
func (s *rowStream) Keep(bytes int64) error {
	s.rows.Release()
	return s.feeds.grow(s.tenant, s.follower, followerBytes+bytes)
}

// pause lets others have a turn, and sends what is ready meanwhile. So a slow caller holds no place at the gate.
func (s *rowStream) pause() error {
	s.leave()
	if err := s.flush(); err != nil {
		return err
	}
	return s.enter()
}

func (s *rowStream) flush() error {
	if err := s.authorize(); err != nil {
		return err
	}
	if s.wrote = time.Now(); len(s.out.pending) == 0 {
		s.out.keepAlive()
	}
	return s.out.flush(s.ctx)
}
