package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
	"paddock/internal/base/level"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/engine/sqlite"
)

// maxFullCheckBytes is the largest file whose indexes SQLite compares with their tables. That takes a random read
// for each entry, so those of larger files are scanned.
const maxFullCheckBytes = 256 << 20

// maxCheckedValue is SQLite's own limit on a value.
const maxCheckedValue = 1e9

const (
	quickCheck = "quick_check"
	fullCheck  = "integrity_check"
)

// Check has SQLite examine a file before it becomes a tenant or a template. The error quotes SQLite.
func (e *Engine) Check(ctx context.Context, file io.ReaderAt, size int64) error {
	c := &check{engine: e, ctx: ctx, file: io.NewSectionReader(file, 0, size)}
	if err := c.open(sqlite.Binding{Pages: c}, Limits{ResultBytes: maxCheckedValue}); err != nil {
		return err
	}
	defer c.close()
	err := c.verifyAll()
	if err != nil && !c.conn.Broken() && !level.Has(level.Fourth) {
		return c.verifyUnderEitherLike(err)
	}
	return err
}

// verifyAll checks the pages, and compares each index with its table.
func (c *check) verifyAll() error {
	pragma := fullCheck
	if c.Size() > maxFullCheckBytes {
		pragma = quickCheck
	}
	if err := c.verify(pragma); err != nil {
		return err
	}
	return c.verifyIndexes(pragma)
}

// verify runs one of SQLite's checks. A row that only breaks a rule of its table is no damage, since it may have kept
// the rules of its time: libSQL's ALTER COLUMN, for one, changes a type or adds NOT NULL without a look at the rows.
func (c *check) verify(pragma string) error {
	if _, err := c.query("PRAGMA ignore_check_constraints = ON"); err != nil {
		return err
	}
	// The pages come first, and SQLite gathers all that is wrong with them in memory. So ask for more only if they are sound.
	for _, most := range []int{1, math.MaxInt32} {
		found := findings{excused: c.excused}
		err := c.execute(&hrana.Step{SQL: hrana.SQL{Text: fmt.Appendf(nil, "PRAGMA %s(%d)", pragma, most)}}, &found)
		if found.damage != "" {
			return fmt.Errorf("PRAGMA %s says: %s", pragma, found.damage)
		} else if own, is := errors.AsType[*hrana.Error](err); is && own.Code == "SQLITE_ERROR" {
			return c.verifyEachTable(pragma, err)
		} else if err != nil || !found.brokenRule {
			return err
		}
	}
	return nil
}

// findings are the rows of a check, up to the first that tells of damage.
type findings struct {
	brokenRule bool
	damage     string
	excused    []string
}

var brokenRule = regexp.MustCompile(`^(NULL|NUMERIC|TEXT|non-[A-Z]+) value in `)

func (*findings) Begin(hrana.Columns) {}

func (f *findings) Row(values []hrana.Value) error {
	switch finding := values[0].Bytes; {
	case brokenRule.Match(finding), slices.ContainsFunc(f.excused, func(start string) bool { return bytes.HasPrefix(finding, []byte(start)) }):
		f.brokenRule = true
	case string(finding) != "ok":
		f.damage = string(finding)
		return io.EOF
	}
	return nil
}

type check struct {
	engine   *Engine
	ctx      context.Context
	file     *io.SectionReader
	task     admit.Task
	stuck    int           // calls of Stuck since the last Tick
	deadline time.Duration // by the engine's clock, if it isn't 0
	conn     *sqlite.Conn
	memory   *admit.Claim
	excused  []string // the starts of findings that are no damage

	uncomputed map[string]bool // the folded names of the tables whose check a failing column has cut short
	eitherLike bool            // see likes.go
}

// uploads stands for a tenant's name in the pool, so all files together get one share. No tenant can have it.
const uploads = "(uploads)"

// open gives the check a core, and a connection with as much memory as any statement may have.
func (c *check) open(on sqlite.Binding, limits Limits) (err error) {
	e := c.engine
	limits.MemoryBytes = min(1<<30, cmp.Or(e.cfg.StatementMemory, 1<<30))
	on.Ctx, on.Limits, on.TempBytes, on.Session, on.Watcher = c.ctx, new(limits.WithDefaults()), new(atomic.Int64), new(sqlite.Session), c
	c.memory = e.running.Claim(uploads)
	e.cpu.Start(&c.task, new(admit.Share), e.now())
	if c.conn, err = e.pool.OpenAlone(on); err != nil {
		c.close()
	}
	return err
}

func (c *check) close() {
	if c.conn != nil {
		c.conn.Close()
	}
	c.task.End()
	c.memory.Release()
}

func (c *check) execute(step *hrana.Step, rows sqlite.Rows) error {
	_, err := c.conn.Execute(step, rows)
	if own, is := errors.AsType[*hrana.Error](err); is && own.Code == "SQLITE_NOMEM" && c.engine.cfg.StatementMemory < 1<<30 && c.engine.cfg.StatementMemory > 0 {
		return call.Refuse(api.TooLarge, "examining the file takes more than the %d bytes that this worker's --memory allows a statement; "+
			"it has a very large value or schema", c.engine.cfg.StatementMemory)
	}
	return err
}

func (c *check) scan(query string, rows sqlite.Rows) error {
	return c.execute(&hrana.Step{SQL: hrana.SQL{Text: []byte(query)}}, rows)
}

func (c *check) ReadAt(_ context.Context, p []byte, off int64) (int, error) {
	return c.file.ReadAt(p, off)
}
func (c *check) Size() int64 { return c.file.Size() }

// Grow claims what the connection has, and so many bytes more.
func (c *check) Grow(bytes int64) error {
	if c.conn != nil {
		bytes += c.conn.Memory()
	}
	if bytes <= max(freeMemory, c.memory.Bytes()) {
		return nil
	}
	defer c.engine.makeRoom()
	if c.memory.Grow(bytes+bytes/4) == nil {
		return nil
	}
	c.task.Pause()
	return c.memory.Await(bytes+bytes/4, memoryPatience, c.ctx.Err)
}

// maxStuckSeconds is how long one call into SQLite may take while a file is examined.
const maxStuckSeconds = 30

func (c *check) Stuck() error {
	if c.stuck++; c.stuck >= maxStuckSeconds {
		return (&Limits{SQLTime: maxStuckSeconds * time.Second}).TimeError()
	}
	return c.ctx.Err()
}

func (*check) PageRead() {}

func (c *check) Tick() error {
	c.stuck = 0
	if c.task.Due(c.engine.now()) {
		if c.deadline != 0 && c.engine.now() > c.deadline {
			return fmt.Errorf("it has run for over %v", maxLoadedStatement)
		}
		if err := c.Grow(0); err != nil {
			return err
		}
		if err := c.task.Yield(c.engine.now, c.ctx.Err); err != nil {
			return err
		}
	}
	return c.ctx.Err()
}
