// Package sqlite runs statements in a sandbox, on connections that tenants take turns to use.
//
// A connection's parsed schema and prepared statements are worth far more than its page cache, and
// most tenants have the same schema. So a [Pool] keeps connections by [Schema], and [Conn.Attach]
// points one at a tenant's pages for the length of a request. A connection goes back to the pool only
// if all that it has done is on the short list in sharing.go.
package sqlite

import (
	"container/list"
	"context"
	"errors"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ncruces/go-sqlite3"

	"paddock/internal/base/hrana"
	"paddock/internal/base/lease"
	"paddock/internal/base/sqltext"
)

// Pages is a database file to read.
type Pages interface {
	ReadAt(ctx context.Context, p []byte, off int64) (int, error)
	Size() int64
}

// A Draft takes the writes to a database file. Commit keeps those made since the last Commit, and
// Rollback drops them.
type Draft interface {
	WriteAt(ctx context.Context, p []byte, off int64) error
	Truncate(ctx context.Context, size int64) error
	PendingBytes() int64 // of the pages that have changed since the last Commit
	Commit()
	Rollback()
}

// A Version names one content of one open database. The zero Version equals no other, or itself.
type Version struct {
	Database uint64
	TXID     lease.TXID
}

// A Binding is what a connection works on.
type Binding struct {
	Ctx       context.Context
	Pages     Pages
	Draft     Draft // nil if the connection may not write
	Version   Version
	Limits    *Limits
	TempBytes *atomic.Int64 // in the temporary files of all the tenant's connections
	Session   *Session
	Watcher   Watcher
}

// A Watcher is called before each row, and about every thousand steps of SQLite's machine. It may
// block. An error ends the statement.
type Watcher interface{ Tick() error }

// A Conn is one SQLite connection, with a memory of its own. One goroutine uses it at a time.
type Conn struct {
	pool   *Pool
	db     *sqlite3.Conn
	fs     *fileSystem
	memory reflect.Value // the slice that is the sandbox's memory
	handle uint64        // where in that memory SQLite keeps the connection
	leash  leash
	on     Binding

	schema   Schema  // what db has parsed; zero if unknown
	layout   layout  // of the only kind of file that db can open
	version  Version // what db's page cache holds
	settings Settings
	limits   Limits
	guard    guard
	stmts    stmtCache
	row      []hrana.Value

	extended      bool  // has the virtual table modules, which cache one tenant's data
	oddCollations bool  // has parsed a schema that names a collation which it lacks
	broken        bool  // must be closed
	committed     bool  // the running statement has committed to the draft
	cause         error // why we made the running statement fail

	idle      *list.Element // the rest belongs to the pool
	idleSince time.Time
	idleBytes int64
}

const setup = `
	PRAGMA journal_mode = TRUNCATE;
	PRAGMA synchronous = OFF;
	PRAGMA cache_size = -4096;
	SELECT 1 FROM ` + sharedTables + ` WHERE 0;`

// open returns a connection to on's pages.
func (p *Pool) open(on Binding, layout layout) (*Conn, error) {
	c := &Conn{pool: p, on: on, layout: layout}
	c.fs = mount(c, p.tempDir)
	if err := c.safely(c.configure); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Conn) configure() (err error) {
	ctx := sqlite3.WithMaxMemory(context.Background(), maxMemoryBytes)
	if c.db, err = sqlite3.OpenContext(ctx, "file:main?vfs="+c.fs.name); err != nil {
		return err
	}
	// The library has no call that says how far its memory has grown, and it never shrinks.
	c.memory = reflect.ValueOf(c.db).Elem().FieldByName("wrp").Elem().FieldByName("Buf")
	c.handle = reflect.ValueOf(c.db).Elem().FieldByName("handle").Uint()
	c.attachLeash()
	c.db.SetInterrupt(interrupt{ctx, c})
	c.db.Limit(sqlite3.LIMIT_ATTACHED, 0)
	for _, option := range []sqlite3.DBConfig{
		sqlite3.DBCONFIG_DEFENSIVE,
		// These three are on in stock SQLite, and existing schemas rely on them.
		sqlite3.DBCONFIG_TRUSTED_SCHEMA, sqlite3.DBCONFIG_DQS_DDL, sqlite3.DBCONFIG_DQS_DML,
	} {
		if _, err := c.db.Config(option, true); err != nil {
			return err
		}
	}
	return errors.Join(c.db.SetAuthorizer(c.authorize), c.exec(setup))
}

// interrupt turns the library's polling of a context into calls of the Watcher.
type interrupt struct {
	context.Context
	conn *Conn
}

func (i interrupt) Err() error {
	inside := i.conn.leash.slacken()
	err := i.conn.tick()
	i.conn.leash.tighten(inside)
	return err
}

func (c *Conn) tick() error {
	// SQLite may ask once more after a commit, when it is too late to stop.
	s := c.guard.running
	if c.guard.trusted || s == nil || s.kind == sqltext.Rollback || c.committed {
		return nil
	}
	return c.fail(c.on.Watcher.Tick())
}

// fail notes why the running statement is about to fail, if err isn't nil, and returns err.
func (c *Conn) fail(err error) error {
	if c.cause == nil {
		c.cause = err
	}
	return err
}

// trust lifts the sandbox for SQL of our own, until the result is called.
func (c *Conn) trust() (end func()) {
	c.guard.trusted = true
	return func() { c.guard.trusted = false }
}

func (c *Conn) exec(sql string) error {
	defer c.trust()()
	return c.db.Exec(sql)
}

// query runs SQL of our own, and calls row for each row.
func (c *Conn) query(sql string, row func(*sqlite3.Stmt)) error {
	defer c.trust()()
	s, _, err := c.db.Prepare(sql)
	if err != nil {
		return err
	}
	for s.Step() {
		row(s)
	}
	return s.Close()
}

// Attach points c at on. schema is that of on.Pages, or was until its statistics changed; Attach
// returns the one that holds now. While c is Reading, the pages must be the ones it has been
// reading, and schema is ignored.
func (c *Conn) Attach(on Binding, schema Schema) (Schema, error) {
	c.on = on
	err := c.safely(func() error {
		c.applyLimits()
		if c.Reading() {
			return nil
		}
		if c.version != on.Version || on.Version == (Version{}) {
			if _, err := c.db.FileControl("", sqlite3.FCNTL_RESET_CACHE); err != nil {
				return err
			}
			c.version = on.Version
		}
		if c.schema.sum != schema.sum {
			if err := c.loadSchema(schema.owner); err != nil {
				return err
			}
			schema = c.schema
		}
		return c.adoptSession()
	})
	c.broken = c.broken || err != nil
	return schema, err
}

// loadSchema parses the schema and takes its fingerprint from the same pages, so that the two
// can't disagree.
func (c *Conn) loadSchema(owner uint64) error {
	schema, err := ReadSchema(c.on.Ctx, c.on.Pages, owner)
	if err != nil {
		return err
	}
	if schema.virtual {
		if err := c.extend(); err != nil {
			return err
		}
	}
	c.stmts.clear()
	if err := c.exec(`PRAGMA writable_schema = RESET; SELECT 1 FROM sqlite_schema WHERE 0`); err != nil {
		return err
	}
	c.schema = schema
	return c.noteCollations()
}

// Detach ends a request. version names what c has been reading, with what it committed. An open
// transaction stays open.
func (c *Conn) Detach(version Version) {
	c.version = version
	c.on = Binding{Draft: c.on.Draft} // Close may have to roll back
	if !c.Writing() {
		c.on.Draft = nil
	}
}

// InTransaction says whether a transaction has begun and not ended.
func (c *Conn) InTransaction() bool { return !c.db.GetAutocommit() }

// Reading says whether the open transaction has seen any page.
func (c *Conn) Reading() bool { return c.fs.main.reading() }

// Writing says whether the open transaction has the right to write.
func (c *Conn) Writing() bool { return c.fs.main.writing() }

// Private says whether c holds temporary tables, and so belongs to its stream.
func (c *Conn) Private() bool { return c.guard.hasTemp }

// Broken says whether c is good only for closing. That loses the open transaction.
func (c *Conn) Broken() bool { return c.broken }

// Break makes c Broken.
func (c *Conn) Break() { c.broken = true }

// Memory returns the bytes that c occupies.
func (c *Conn) Memory() int64 { return int64(c.memory.Len()) }

// Close rolls back the open transaction and frees c.
func (c *Conn) Close() {
	if c.Writing() {
		c.on.Draft.Rollback()
	}
	// From here on SQLite reaches no page, so finalizing a statement can't commit it.
	c.on, c.fs.main.lock, c.guard.running = Binding{}, 0, nil
	// The first try is all that a connection needs if it panicked in the middle of a call.
	if c.db != nil && c.safely(c.db.Close) != nil {
		for _, stmt := range slices.Collect(c.db.Stmts()) {
			_ = c.safely(stmt.Close)
		}
		_ = c.safely(c.db.Close)
	}
	c.fs.unmount()
	c.pool.leashes.Delete(&c.leash)
}
