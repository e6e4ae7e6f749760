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
    bool brief; // it had better be refused than wait long for the write turn

    // The preludes, which a run may have before its statement, in this order.
    bool counts_first; // for STEP_TOTAL_BEFORE
    bool defers_keys;
    const char *begin;
};

// The steps of a batch, not counting its preludes. Those after a change fetch the counters that
// SQLite keeps.
enum step {
    STEP_STATEMENT,
    STEP_TOTAL_CHANGES,
    STEP_CHANGES, // this and the next only if the statement failed, and so has reported neither
    STEP_ROWID,
    STEP_TOTAL_BEFORE, // the first prelude
    STEP_COUNT,
};

int request_preludes(const struct request *r);

// Returns NULL if it has no memory. Free the result with yajl_gen_free.
yajl_gen request_encode(const struct request *r, const char *baton);
