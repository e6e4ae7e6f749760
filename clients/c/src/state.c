// The entry points that tell or set a connection's state.

#include "connection.h"

static long long counter(struct connection *c, enum step which) {
    connection_lock(c);
    long long value = c->counters[which];
    connection_unlock(c);
    return value;
}

#define COUNTER(type, name, which)                                                                 \
    type sqlite3_##name(sqlite3 *db) {                                                             \
        struct connection *c = connection_of(db);                                                  \
        return c ? (type)counter(c, which) : REAL(name)(db);                                       \
    }

COUNTER(int, changes, STEP_CHANGES)
COUNTER(sqlite3_int64, changes64, STEP_CHANGES)
COUNTER(int, total_changes, STEP_TOTAL_CHANGES)
COUNTER(sqlite3_int64, total_changes64, STEP_TOTAL_CHANGES)
COUNTER(sqlite3_int64, last_insert_rowid, STEP_ROWID)

static int transaction_state(struct connection *c) {
    connection_lock(c);
    int state = SQLITE_TXN_NONE;
    if (session_in_transaction(&c->session)) state = c->wrote ? SQLITE_TXN_WRITE : SQLITE_TXN_READ;
    connection_unlock(c);
    return state;
}

int sqlite3_get_autocommit(sqlite3 *db) {
    struct connection *c = connection_of(db);
    return c ? transaction_state(c) == SQLITE_TXN_NONE : REAL(get_autocommit)(db);
}

static bool is_main(const char *schema) { return !schema || sqlite3_stricmp(schema, "main") == 0; }

int sqlite3_txn_state(sqlite3 *db, const char *zSchema) {
    struct connection *c = connection_of(db);
    if (!c) return REAL(txn_state)(db, zSchema);
    return is_main(zSchema) ? transaction_state(c) : -1;
}

sqlite3_filename sqlite3_db_filename(sqlite3 *db, const char *zDbName) {
    struct connection *c = connection_of(db);
    return c && is_main(zDbName) ? c->filename : REAL(db_filename)(db, zDbName);
}

int sqlite3_db_readonly(sqlite3 *db, const char *zDbName) {
    struct connection *c = connection_of(db);
    return c && is_main(zDbName) ? c->name.read_only : REAL(db_readonly)(db, zDbName);
}

void sqlite3_interrupt(sqlite3 *db) {
    struct connection *c = connection_of(db);
    if (c) {
        c->interrupted = true;
    } else {
        REAL(interrupt)(db);
    }
}

void sqlite3_progress_handler(sqlite3 *db, int steps, int (*progress)(void *), void *context) {
    struct connection *c = connection_of(db);
    if (!c) {
        REAL(progress_handler)(db, steps, progress, context);
        return;
    }
    connection_lock(c);
    c->progress = steps > 0 ? progress : NULL;
    c->progress_context = context;
    connection_unlock(c);
}

int sqlite3_trace_v2(sqlite3 *db, unsigned uMask,
                     int (*xCallback)(unsigned, void *, void *, void *), void *pCtx) {
    struct connection *c = connection_of(db);
    if (!c) return REAL(trace_v2)(db, uMask, xCallback, pCtx);
    connection_lock(c);
    c->trace = xCallback;
    c->trace_context = pCtx;
    c->trace_events = xCallback ? uMask : 0;
    connection_unlock(c);
    return SQLITE_OK;
}
