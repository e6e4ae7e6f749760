// Package stock holds all that Paddock knows of particular clients, in one table. Nothing else may recognise a client
// by what it sends. The table looks at decoded requests, so neither their spacing, the order of their fields nor their way in matters.
//
// To be recognised gets a client more refusals, so a wrong match costs an error and never data. The one exception is
// [Client.OmitsRollback]. TestEachRowOfTheTableOfClientsKnowsItsRealClient, in e2e, checks each row.
package stock

import (
	"bytes"
	"slices"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
)

// A Client is a row of the table.
type Client struct {
	Package string
	// ForgetsTransactions says that it drops its baton after a request that fails on the way, and sends no ROLLBACK after a failed script.
	ForgetsTransactions bool
	// IgnoresFailedSteps says that it commits whatever the errors of a batch's steps are, and stops only for one of a whole request.
	IgnoresFailedSteps bool
	// OmitsRollback says that the request is the BEGIN with which it goes on after a failed COMMIT. That counts as the
	// ROLLBACK which it never sends. Other clients do send one, which on a shared stream might end the new transaction.
	OmitsRollback bool

	sends func(*sqlcall.Call) bool
	// forgets knows its COMMIT. If that fails, it goes on as if the transaction had ended.
	forgets func(*sqlcall.Request) bool
	// check returns the refusal of a statement that would otherwise run.
	check func(*Guard, Statement) error
	// The rules for all of its SQL, for a foreign key's action in a write batch, and for integers beyond a float's precision.
	everything, cascades, integers *Rule
}

// The first row that knows a request counts.
var table = []*Client{
	{Package: "@tursodatabase/sync", sends: likeTursoSync, everything: TursoSync, check: checkTursoSync},
	{Package: "libsql", sends: likeLibSQL, everything: LibSQL, check: checkLibSQL},
	{
		Package: "@tursodatabase/serverless", sends: likeServerless, ForgetsTransactions: true,
		check: checkServerless, cascades: serverlessCascades, integers: serverlessIntegers,
	},
	{Package: "libsql-client-go", sends: likePartOfGoScript, IgnoresFailedSteps: true},
	{Package: "dbeaver-jdbc-libsql", sends: likeDBeaver, everything: dbeaver},
	{Package: "knex", sends: likeKnexsBegin, OmitsRollback: true},
	{Package: "knex", sends: hasKnexsCommit, forgets: isKnexsCommit},
}

var unknown = new(Client)

// Recognise returns the client that sends such a call. For most calls, and any that names its client, that is the zero Client.
func Recognise(c *sqlcall.Call) *Client {
	if len(c.Requests) > 0 && !c.Named {
		for _, client := range table {
			if client.sends(c) {
				return client
			}
		}
	}
	return unknown
}

// Packages returns those that have rows.
func Packages() (names []string) {
	for _, c := range table {
		names = append(names, c.Package)
	}
	return slices.Compact(names)
}

// The rules that `paddock clients allow` can lift. LibSQL and TursoSync also cover the calls by which those clients' replicas sync.
var (
	LibSQL = &Rule{
		Name: "libsql", Covers: "libSQL's native library (the libsql package, and embedded replicas of @libsql/client)",
		Fault:   "it can swap the numbers of a LIMIT, rename columns, drop a BEGIN, and report writes that never commit",
		instead: "Use @libsql/client with an http:// or ws:// URL and no syncUrl",
	}
	TursoSync = &Rule{
		Name: "turso-sync", Covers: "@tursodatabase/sync (and old versions of @tursodatabase/serverless, whose requests are the same)",
		Fault:   "the replica keeps some writes in its own file, and computes other values than SQLite",
		instead: `Use @libsql/client, or @tursodatabase/serverless 1.4.1. If this is a client of your own, add "client": "ITS NAME" to each request's JSON`,
	}
	serverlessArguments = &Rule{
		Name: "serverless-arguments", Covers: "named or numbered parameters that @tursodatabase/serverless fills by position",
		Fault:   "that client drops the names of some arguments, so they may go to the wrong parameters",
		instead: "Write a plain ? for each parameter, and pass an array",
	}
	serverlessCascades = &Rule{
		Name: "serverless-cascades", Covers: `a foreign key's ON DELETE or ON UPDATE in a "write" batch of @tursodatabase/serverless`,
		Fault:   "that is also what its migrate() sends, which should have turned foreign keys off",
		instead: `If the rows should change, give batch() the mode "deferred". For a migration, use migrate() of @libsql/client`,
	}
	serverlessIntegers = &Rule{
		Name: "serverless-integers", Covers: "integers beyond 2^53, as results or new rowids, for @tursodatabase/serverless",
		Fault:   "that client rounds them, unless it was told to use safeIntegers",
		instead: "Select CAST(x AS TEXT), or use @libsql/client with intMode",
	}
	dbeaver = &Rule{
		Name: "dbeaver", Covers: "DBeaver's JDBC driver for libSQL (and any other client that sends to POST / without its name)",
		Fault:   "DBeaver's driver stores a blob's address in place of its bytes, and gives a statement's first rows again when it is run anew",
		instead: `Use sqlite-jdbc with Paddock's SQLite library. If this is a client of your own, add "client": "ITS NAME" to each request's JSON`,
	}
	// Rules has them all.
	Rules = []*Rule{LibSQL, TursoSync, serverlessArguments, serverlessCascades, serverlessIntegers, dbeaver}
)

// everyField is what Turso's clients give each statement.
const everyField = sqlcall.HasArgs | sqlcall.HasNamedArgs | sqlcall.HasWantRows

// sendsBatonLikeTurso says whether a call has a baton even if that is null, and nothing that Turso's clients don't send.
func sendsBatonLikeTurso(c *sqlcall.Call) bool {
	return !c.Pinned && (c.Traits == sqlcall.NullBaton || c.Traits == 0 && len(c.Baton) > 0)
}

// startsLikeTurso says whether a request's first step is written as Turso's clients write it.
func startsLikeTurso(r *sqlcall.Request) bool {
	return r.Type == sqlcall.Batch && len(r.Steps) > 0 && r.Steps[0].Fields == everyField && r.Steps[0].SQL.HasText && len(r.Steps[0].Condition) == 0
}

// likeTursoSync knows the start of a push, and the requests of the old @tursodatabase/serverless on which the replica's remote
// writes run. Any client might send its scripts and describes, so those count only as a stream's first request.
func likeTursoSync(c *sqlcall.Call) bool {
	switch first := &c.Requests[0]; {
	case len(first.Steps) > 0 && beginsPush(first.Steps[0].SQL.Text):
		return true
	case c.Cursor:
		return sendsBatonLikeTurso(c) && startsLikeTurso(first) && !c.AsksAutocommit()
	default:
		return sendsBatonLikeTurso(c) && len(c.Baton) == 0 && len(c.Requests) == 1 && first.SQL.HasText &&
			(first.Type == sqlcall.Sequence || first.Type == sqlcall.Describe)
	}
}

// beginsPush finds the only place to stop a push, since the replica's next request carries on after a step has failed.
func beginsPush(sql []byte) bool {
	return bytes.HasSuffix(sql, []byte(" FROM turso_sync_last_change_id WHERE client_id = ?"))
}

var (
	errPush = sqlcall.NewError("SQLITE_AUTH", "Paddock takes no pushes from a replica, since a push can overwrite what others have committed, "+
		"or commit half a transaction. Write with another client")
	errTursoTransaction = sqlcall.NewError("SQLITE_MISUSE", "a replica of @tursodatabase/sync can't begin a transaction on its tenant, since it may send only "+
		`half of it. Use an ordinary client. If this is another client, update it, or add "client": "ITS NAME" to each request's JSON`)
)

func checkTursoSync(g *Guard, s Statement) error {
	switch {
	case beginsPush(s.SQL):
		return errPush
	case s.Opens && len(g.call.Baton) == 0: // the replica opens a stream for each transaction
		return errTursoTransaction
	}
	return nil
}

// likeLibSQL knows the library by a field that it always sends, and always as null. It also names itself in a header, but no proxy passes that on.
func likeLibSQL(c *sqlcall.Call) bool { return c.Traits&sqlcall.NullIndex != 0 }

var errSwappedLimit = sqlcall.NewError("SQLITE_MISUSE", "the libsql package would run this statement's LIMIT a, b with its numbers swapped: write LIMIT b OFFSET a")

// checkLibSQL stops a statement that the library would next print anew with LIMIT a OFFSET b. It leaves only a CREATE TABLE as it is.
func checkLibSQL(_ *Guard, s Statement) error {
	if s.Described && sqltext.HasCommaLimit(s.SQL) && !sqltext.Starts(s.SQL, "create", "table") &&
		!sqltext.Starts(s.SQL, "create", "temp", "table") && !sqltext.Starts(s.SQL, "create", "temporary", "table") {
		return errSwappedLimit
	}
	return nil
}

// likeServerless knows its scripts, batches and cursors, each of which ends by asking whether the stream is in a transaction.
// Only a script needs the null baton, since Paddock's Go client sends the same without one.
func likeServerless(c *sqlcall.Call) bool {
	first := &c.Requests[0]
	switch {
	case c.Pinned:
		return false
	case c.Cursor:
		return startsLikeTurso(first) && c.AsksAutocommit()
	}
	return len(c.Requests) == 2 && c.Requests[1].Type == sqlcall.GetAutocommit &&
		(startsLikeTurso(first) || first.Type == sqlcall.Sequence && first.SQL.HasText && sendsBatonLikeTurso(c))
}

// checkServerless refuses arguments whose names may be lost. Its cursors may drop any name, even ?2, and its batches those that are numbers.
func checkServerless(g *Guard, s Statement) error {
	if s.Positional < 2 {
		return nil
	}
	if misnumbered, _ := sqltext.Misnumbered(s.SQL, s.Positional); misnumbered != "" || g.call.Cursor && sqltext.HasLabelledParameter(s.SQL) {
		return g.enforce(serverlessArguments)
	}
	return nil
}

// isWriteBatch says whether a call is a batch for which its client has written BEGIN IMMEDIATE. Version 1.4.0 sends that as a cursor.
func isWriteBatch(c *sqlcall.Call) bool {
	steps := c.Requests[0].Steps
	return len(steps) > 0 && steps[0].SkipRows && string(steps[0].SQL.Text) == "BEGIN IMMEDIATE"
}

// likePartOfGoScript knows each part of a script of over 20 MiB.
func likePartOfGoScript(c *sqlcall.Call) bool {
	steps := c.Requests[0].Steps
	if len(c.Baton) == 0 || c.Cursor || len(c.Requests) > 1 || c.Requests[0].Type != sqlcall.Batch || len(steps) == 0 {
		return false
	}
	last := &steps[len(steps)-1]
	return last.Fields == sqlcall.HasWantRows && last.SQL.HasText && len(last.Condition) == 0
}

// likeDBeaver goes by the call alone, since that driver's User-Agent is the application's to choose.
func likeDBeaver(c *sqlcall.Call) bool { return c.Traits&sqlcall.FromStatements != 0 }

// isKnexs knows a statement of Knex's own by its semicolon.
func isKnexs(r *sqlcall.Request, sql string) bool {
	return r.Type == sqlcall.Execute && string(r.Steps[0].SQL.Text) == sql
}

func isKnexsCommit(r *sqlcall.Request) bool { return isKnexs(r, "COMMIT;") }

// likeKnexsBegin lifts a refusal, and so takes only a lone request.
func likeKnexsBegin(c *sqlcall.Call) bool {
	return len(c.Requests) == 1 && isKnexs(&c.Requests[0], "BEGIN;")
}

// hasKnexsCommit looks at each request, since a stream joins those that have queued into one call.
func hasKnexsCommit(c *sqlcall.Call) bool {
	for i := range c.Requests {
		if isKnexsCommit(&c.Requests[i]) {
			return true
		}
	}
	return false
}
