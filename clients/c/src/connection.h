// A connection to a tenant. The program's handle for it is a real, empty database in memory, the
// shadow. That keeps the mutex, the last error and the bound values, so those behave as in SQLite.
// It runs no SQL but this library's: its authorizer denies the rest.
#pragma once

#include <stdatomic.h>

#include "descriptions.h"
#include "real.h"
#include "registry.h"
#include "session.h"

// What a program may ask of SQLite, with no way to hear a refusal. While one is in force, every
// statement fails.
enum obstacle {
    AUTHORIZER,
    COMMIT_HOOK,
    ROLLBACK_HOOK,
    UPDATE_HOOK,
    PREUPDATE_HOOK,
    WAL_HOOK,
    OLD_TRACE,
    OLD_PROFILE,
    SET_ROWID,
    OWN_COLLATION,
    OBSTACLE_COUNT,
};

// A function, a module or a collation of the program's own.
struct definition {
    struct definition *next;
    bool collation;
    int arguments;
    char name[];
};

struct connection {
    struct registered entry;
    sqlite3 *shadow;
    struct name name;
    sqlite3_filename filename;
    struct session session;
    struct descriptions descriptions;

    struct statement *statements;
    int running;  // how many of them have rows left, or are waiting for the server
    bool closing; // it closes with its last statement
    bool trusted; // this library is compiling SQL on the shadow
    const struct failure *raising;

    // As in SQLite, these are read without the mutex.
    atomic_llong counters[STEP_COUNT];
    atomic_int txn_state;
    atomic_bool in_transaction;

    struct counter
        servers_total; // its total_changes(), which other statements than changes move too
    bool query_only;   // the PRAGMA that a read-only connection needs has been sent
    atomic_bool interrupted;

    const char *obstacles[OBSTACLE_COUNT]; // the name of the function that has set each
    const char *refused; // a function whose refusal programs miss, so that the next statement fails
    struct definition *definitions;

    int (*progress)(void *);
    void *progress_context;
    int (*trace)(unsigned, void *, void *, void *);
    void *trace_context;
    unsigned trace_events;
};

// Returns NULL for a local database.
struct connection *connection_of(sqlite3 *db);

// The mutex is recursive. All that follows needs it.
void connection_lock(struct connection *c);
void connection_unlock(struct connection *c);

// These compile and run the library's own SQL on the shadow. A first step may compile it again.
int connection_compile(struct connection *c, const char *sql, sqlite3_stmt **stmt);
int connection_step(struct connection *c, sqlite3_stmt *stmt);

// Makes f what sqlite3_errmsg and sqlite3_errcode tell, and returns the code for the program.
int connection_raise(struct connection *c, const struct failure *f);

// Sends a request, unless something that the program has set up would be ignored.
int connection_send(struct connection *c, const struct request *r, struct answer *a,
                    struct failure *f);

// Follows the end of a change, which is when SQLite counts its rows.
void connection_count(struct connection *c, const struct answer *a);

void connection_trace(struct connection *c, unsigned event, void *subject, void *detail);

// Unlocks, and frees the connection if it is closing and has no statement left.
void connection_release(struct connection *c);

// Takes the mutex, and raises the error for an entry point that a tenant can't serve.
int connection_refuse(struct connection *c, const char *function);

// The same, where programs take the error for an answer or ignore it. The next statement fails too.
int connection_refuse_twice(struct connection *c, const char *function);
