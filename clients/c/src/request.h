// Writes the JSON of requests, as docs/internals/client-protocol.md has them.
#pragma once

#include <sqlite3.h>
#include <yajl/yajl_gen.h>

#include "sql.h"

// A run is a pipeline, which servers answer soonest. A cursor is for a result that is too large for
// one.
enum request_type { REQUEST_RUN, REQUEST_CURSOR, REQUEST_DESCRIBE, REQUEST_CLOSE };

struct request {
    enum request_type type;
    const char *sql; // valid UTF-8
    enum sql_kind kind;
    sqlite3_value **arguments; // one that is NULL stands for SQL's NULL
    int argument_count;
    bool after_write; // in its transaction, where no cursor streams
    bool begins;      // a run has a plain BEGIN before its statement
};

// The steps of a batch, not counting its BEGIN. Those after a change fetch the counters that SQLite
// keeps.
enum step {
    STEP_STATEMENT,
    STEP_TOTAL_CHANGES,
    STEP_CHANGES, // this and the next only if the statement failed, and so has reported neither
    STEP_ROWID,
    STEP_COUNT,
};

// Returns NULL if it has no memory. Free the result with yajl_gen_free.
yajl_gen request_encode(const struct request *r, const char *baton);
