// The entry points that tell or set a connection's state.

#include "connection.h"

#define COUNTER(type, name, which)                                                                 \
    type sqlite3_##name(sqlite3 *db) {                                                             \
        struct connection *c = connection_of(db);                                                  \
        return c ? (type)c->counters[which] : REAL(name)(db);                                      \
    }

COUNTER(int, changes, STEP_CHANGES)
COUNTER(sqlite3_int64, changes64, STEP_CHANGES)
COUNTER(int, total_changes, STEP_TOTAL_CHANGES)
COUNTER(sqlite3_int64, total_changes64, STEP_TOTAL_CHANGES)
COUNTER(sqlite3_int64, last_insert_rowid, STEP_ROWID)

int sqlite3_get_autocommit(sqlite3 *db) {
    struct connection *c = connection_of(db);
    return c ? !c->in_transaction : REAL(get_autocommit)(db);
}

static bool is_main(const char *schema) { return !schema || sqlite3_stricmp(schema, "main") == 0; }

int sqlite3_txn_state(sqlite3 *db, const char *zSchema) {
    struct connection *c = connection_of(db);
    if (!c) return REAL(txn_state)(db, zSchema);
    return is_main(zSchema) ? c->txn_state : -1;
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

static int set_busy(struct connection *c, int timeout_ms, int (*handler)(void *, int),
                    void *context) {
    connection_lock(c);
    struct turn *t = &c->session.turn;
    t->timeout_ms = timeout_ms;
    t->handler = handler;
    t->handler_context = context;
    connection_unlock(c);
    return SQLITE_OK;
}

int sqlite3_busy_timeout(sqlite3 *db, int ms) {
    struct connection *c = connection_of(db);
    return c ? set_busy(c, ms, NULL, NULL) : REAL(busy_timeout)(db, ms);
}

int sqlite3_busy_handler(sqlite3 *db, int (*handler)(void *, int), void *context) {
    struct connection *c = connection_of(db);
    return c ? set_busy(c, 0, handler, context) : REAL(busy_handler)(db, handler, context);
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
