// Package sqlite runs statements in a sandbox, on connections that tenants take turns to use.
//
// A connection's parsed schema and prepared statements are worth far more than its page cache, and
// most tenants have much the same tables. So a [Pool] keeps connections for all, and [Conn.Attach]
// points one at a tenant's pages for the length of a request. A connection goes back to the pool only
// if all that it has done is on the short list in sharing.go.
package sqlite

import (
	"context"
	"io"
	"runtime"
	"sync/atomic"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/rights"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/sqlite/core"
	"paddock/internal/worker/pages/sqlitefile"
)

// Pages is a database file to read.
type Pages interface {
	ReadAt(ctx context.Context, p []byte, off int64) (int, error)
	Size() int64
}

// FilePages are the [Pages] of a file that needs no context.
type FilePages struct{ File *io.SectionReader }

// ReadAt reads the file.
func (f FilePages) ReadAt(_ context.Context, p []byte, off int64) (int, error) {
	return f.File.ReadAt(p, off)
}

// Size returns the file's.
func (f FilePages) Size() int64 { return f.File.Size() }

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
	Ctx            context.Context
	Owner          uint64 // tells the database from all others; may be 0 for a connection that isn't shared
	Defines        bool   // the request may change the schema, after which the connection is closed
	Stays          bool   // the request may leave a transaction open, which keeps the connection
	GuardsFixes    bool   // see [FixTables]
	ChecksDecimals bool   // see [core.Stmt.CheckDecimals]; not for checks and repairs, which compute what is stored
	Rights         rights.Rights
	Pages          Pages
	Draft          Draft // nil if the connection may not write
	Version        Version
	TXID           lease.TXID // of the last commit in Pages, even where a draft makes Version zero
	Limits         *Limits
	TempBytes      *atomic.Int64 // in the temporary files of all the tenant's connections
	Session        *Session
	Watcher        Watcher
	Gate           Gate                          // nil if every index may be used
	Task           interface{ HasThread() bool } // that the statements run as; may be nil
	Chance         Chance                        // nil leaves the time, random numbers and new rowids to SQLite
	Plans          *Plans                        // nil unless the statements must get the same plans on another worker
}

// A Chance decides what would otherwise differ between two runs of the same statements.
type Chance = core.Chance

// An Order follows a transaction whose rowids may be out of order.
type Order = core.Order

// A Watcher follows a running statement. It may block, and an error ends the statement.
type Watcher interface {
	// Tick is called before each row, and about every thousand steps of SQLite's machine.
	Tick() error
	// PageRead is called after each page that was read from the [Pages]. It must not block.
	PageRead()
	// Grow is called before the connection takes so many more bytes. An error breaks the connection.
	Grow(bytes int64) error
	// Stuck is called about once a second while SQLite stays in one call. That is on another goroutine, but the
	// statement's own can't leave SQLite meanwhile. It must not block, and an error breaks the connection.
	Stuck() error
}

// A Conn is one SQLite connection, with a memory of its own. One goroutine uses it at a time.
type Conn struct {
	pool       *Pool
	db         *core.Conn
	main       mainFile
	journal    scratchFile
	killSwitch killSwitch
	on         Binding

	schema         Schema // what db parses from; zero if a statement may have changed it
	layout         layout // of the only kind of file that db can open
	dialect        sqlitefile.Dialect
	doubts         *doubts // that its statements were planned with
	detour         int     // see limitDetour
	detourAt       time.Time
	version        Version // what db's page cache holds
	settings       Settings
	switches       core.Switches // that db should have
	quoting        core.Quoting
	bearsQuoted    bool // see [Conn.BearQuoted]
	limits         Limits
	inherited      inheritance
	guard          guard
	stmts          stmtCache
	form           sqltext.Form  // of the running statement
	args           []sqlcall.Arg // likewise, unless they are the request's own
	statisticsRoom statisticsRoom
	progresses     uint64 // each is about a thousand steps of SQLite's machine
	pageRoom       []byte
	row            []sqlcall.Value

	whole               bool  // SQLite has read the schema itself: see parse.go
	spells              bool  // see spellDefault
	extended            bool  // has FTS5 and R*Tree
	modules, collations int   // how many it has without any tenant's doing
	broken              bool  // must be closed
	committed           bool  // the running statement has committed to the draft
	cause               error // why we made the running statement fail

	idleList   *idleList // that it is or was last on. This and the rest belong to the pool
	group      group
	idleBytes  int64
	idleSchema SchemaMemory
	lent       int64 // see freeLoan
}

const setup = `
	PRAGMA journal_mode = TRUNCATE;
	PRAGMA synchronous = OFF;
	PRAGMA cache_size = -4096;
	SELECT 1 FROM ` + sharedTables + ` WHERE 0;`

// open returns a connection to on's pages.
func (p *Pool) open(on Binding, schema *Schema) (*Conn, error) {
	c := &Conn{pool: p, on: on, layout: schema.layout}
	c.stmts = stmtCache{texts: map[textKey]*text{}, maxBytes: minStatementBytes}
	c.main.conn, c.journal.conn = c, c
	if err := c.safely(func() error { return c.configure(schema) }); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Conn) configure(schema *Schema) (err error) {
	c.db, err = core.Open((*host)(c))
	if err != nil {
		return err
	}
	c.attachKillSwitch()
	c.useCompatibility(schema)
	c.db.Reset(schema.catalog) // since setting up parses the schema
	c.db.LimitAttached(0)
	// The last three are on in stock SQLite, and existing schemas rely on them. A core.Quoting narrows the last two.
	for _, option := range []core.Option{core.Defensive, core.TrustedSchema, core.QuotedStringsDDL, core.QuotedStringsDML} {
		c.db.Set(option, true)
	}
	c.collations = c.db.Collations()
	err = c.exec(setup)
	c.modules, c.switches = c.db.Modules(), c.db.Switches()
	return err
}

// A host is a Conn as SQLite sees it.
type host Conn

func (h *host) Chance() core.Chance { return h.on.Chance }

func (h *host) Progress() bool {
	defer h.killSwitch.tighten(h.killSwitch.slacken())
	// Go would let a neighbour's short request wait 10 ms for the core. On a thread of its own, the kernel
	// interrupts the statement, and each call of Gosched would cost two switches between threads.
	h.progresses++
	if h.progresses%16 == 0 && (h.on.Task == nil || !h.on.Task.HasThread()) {
		runtime.Gosched()
	}
	return (*Conn)(h).tick() == nil && (*Conn)(h).limitDetour() == nil
}

func (h *host) Grow(bytes int64) bool {
	defer h.killSwitch.tighten(h.killSwitch.slacken())
	c := (*Conn)(h)
	return !c.stoppable() || c.fail(c.on.Watcher.Grow(bytes)) == nil
}

func (c *Conn) tick() error {
	if !c.stoppable() {
		return nil
	}
	return c.fail(c.on.Watcher.Tick())
}

// stoppable says whether a statement of the tenant's is running. After its commit it is too late to stop one.
func (c *Conn) stoppable() bool {
	s := c.guard.running
	return !c.guard.trusted && s != nil && s.kind != sqltext.Rollback && !c.committed
}

// fail notes why the running statement is about to fail, if err isn't nil, and returns err.
func (c *Conn) fail(err error) error {
	if c.cause == nil {
		c.cause = err
	}
	return err
}

// Attach points c at on, whose schema is given. While c is Reading, the pages must be the ones it has
// been reading, and schema is ignored.
func (c *Conn) Attach(on Binding, schema *Schema) error {
	c.on, c.detour = on, 0
	err := c.safely(func() error {
		c.applyLimits()
		if c.Reading() {
			return nil
		}
		if c.version != on.Version || on.Version == (Version{}) {
			c.db.DropCache()
			c.version = on.Version
		}
		if err := c.useSchema(schema); err != nil {
			return err
		}
		return c.adoptSession()
	})
	c.broken = c.broken || err != nil
	return err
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
func (c *Conn) InTransaction() bool { return c.db.InTransaction() }

// Reading says whether the open transaction has seen any page.
func (c *Conn) Reading() bool { return c.main.reading() }

// Writing says whether the open transaction has the right to write.
func (c *Conn) Writing() bool { return c.main.writing() }

// Private says whether c holds temporary objects, or a rollback may bring some back, and so belongs to its stream.
func (c *Conn) Private() bool { return c.guard.hasTemp }

// Broken says whether c is good only for closing. That loses the open transaction.
func (c *Conn) Broken() bool { return c.broken }

// Break makes c Broken.
func (c *Conn) Break() { c.broken = true }

// Inherited returns the bytes that c occupied when it left the pool.
func (c *Conn) Inherited() int64 { return c.inherited.memory }

// Memory returns the bytes that c occupies.
func (c *Conn) Memory() int64 { return c.db.Memory() + c.db.SharedObjectBytes() }

// Close rolls back the open transaction and frees c.
func (c *Conn) Close() {
	if c.Writing() {
		c.on.Draft.Rollback()
	}
	c.on, c.main.lock = Binding{}, core.Unlocked
	c.pool.killSwitches.Delete(&c.killSwitch)
	c.Claimed()
	switch {
	case c.db == nil:
	case c.broken || c.killSwitch.wasPulled():
		c.db.Close()
	default:
		c.db.Retire()
	}
}
