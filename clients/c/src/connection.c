#include "connection.h"

#include <stdlib.h>
#include <string.h>

#include "text.h"

enum { SERVERS_PARAMETERS = 32766 };

struct connection *connection_of(sqlite3 *db) {
    return registry_find(db);
}

void connection_lock(struct connection *c) { sqlite3_mutex_enter(sqlite3_db_mutex(c->shadow)); }
void connection_unlock(struct connection *c) { sqlite3_mutex_leave(sqlite3_db_mutex(c->shadow)); }

static int authorize(void *context, int action, const char *a, const char *b, const char *schema,
                     const char *trigger) {
    (void)action, (void)a, (void)b, (void)schema, (void)trigger;
    return ((struct connection *)context)->trusted ? SQLITE_OK : SQLITE_DENY;
}

int connection_compile(struct connection *c, const char *sql, sqlite3_stmt **stmt) {
    c->trusted = true;
    int rc = REAL(prepare_v2)(c->shadow, sql, -1, stmt, NULL);
    c->trusted = false;
    return rc;
}

int connection_step(struct connection *c, sqlite3_stmt *stmt) {
    c->trusted = true;
    int rc = REAL(step)(stmt);
    c->trusted = false;
    return rc;
}

// SQLite has no call that sets a connection's error, but an SQL function can fail with any.
static void raise_function(sqlite3_context *call, int count, sqlite3_value **arguments) {
    (void)count, (void)arguments;
    const struct failure *f = ((struct connection *)sqlite3_user_data(call))->raising;
    sqlite3_result_error(call, f->message ? f->message : sqlite3_errstr(f->code), -1);
    sqlite3_result_error_code(call, f->code);
}

int connection_raise(struct connection *c, const struct failure *f) {
    if (!f->code) return REAL(exec)(c->shadow, "", NULL, NULL, NULL);
    sqlite3_stmt *stmt = NULL;
    c->raising = f;
    int rc = connection_compile(c, "SELECT paddock_raise()", &stmt);
    if (rc == SQLITE_OK) rc = connection_step(c, stmt); // SQLITE_SCHEMA has it compiled again
    REAL(finalize)(stmt);
    return rc;
}

int connection_refuse(struct connection *c, const char *function) {
    struct failure f = {0};
    fail(&f, SQLITE_ERROR, "paddock: %s doesn't work on a tenant", function);
    connection_lock(c);
    int rc = connection_raise(c, &f);
    connection_unlock(c);
    failure_clear(&f);
    return rc;
}

int connection_refuse_twice(struct connection *c, const char *function) {
    connection_lock(c);
    c->refused = function;
    int rc = connection_refuse(c, function);
    connection_unlock(c);
    return rc;
}

void connection_trace(struct connection *c, unsigned event, void *subject, void *detail) {
    if (c->trace_events & event) c->trace(event, c->trace_context, subject, detail);
}

// A program may define a collation only once SQLite says that it needs it.
static void ask_for_collations(struct connection *c, struct scanner s) {
    for (struct token last = {0}, t = sql_next(&s); t.size; last = t, t = sql_next(&s)) {
        if (!token_is(last, "collate")) continue;
        sqlite3_stmt *stmt = NULL;
        char *sql = sqlite3_mprintf("SELECT ? < ? COLLATE %.*s", (int)t.size, t.text);
        if (sql) connection_compile(c, sql, &stmt);
        REAL(finalize)(stmt);
        sqlite3_free(sql);
    }
}

// The server takes these for PRAGMAs that it doesn't know, and so ignores them.
static int check_pragma(struct pragma p, struct failure *f) {
    bool on = token_is_on(p.value);
    bool changes_results = on ? token_names(p.name, "count_changes") ||
                                    token_names(p.name, "full_column_names") ||
                                    token_names(p.name, "empty_result_callbacks")
                              : p.value.size && token_names(p.name, "short_column_names");
    if (!changes_results) return SQLITE_OK;
    return fail(f, SQLITE_ERROR, "paddock: PRAGMA %.*s doesn't work on a tenant", (int)p.name.size,
                p.name.text);
}

// The server may have a function of the same name as the program's, which computes something else.
static int check(struct connection *c, const char *sql, struct failure *f) {
    for (int i = 0; i < OBSTACLE_COUNT; i++) {
        if (!c->obstacles[i]) continue;
        return fail(f, SQLITE_ERROR,
                    "paddock: this connection has used %s, which doesn't work on a tenant",
                    c->obstacles[i]);
    }
    struct scanner s = {sql, strlen(sql)};
    if (check_pragma(sql_pragma(s), f)) return f->code;
    if (strcasestr(sql, "collate")) ask_for_collations(c, s);
    for (const struct definition *d = c->definitions; d; d = d->next) {
        if (!strcasestr(sql, d->name)) continue;
        if (d->collation ? !sql_collates(s, d->name) : !sql_calls(s, d->name, d->arguments))
            continue;
        return fail(f, SQLITE_ERROR,
                    "paddock: the program's own %s \"%s\" can't run on the server. If the server's "
                    "of that name will do, add server_functions=%s to the tenant's name",
                    d->collation ? "collation" : "function", d->name, d->name);
    }
    return SQLITE_OK;
}

static int make_query_only(struct connection *c, struct failure *f) {
    struct answer a = {0};
    struct request r = {.type = REQUEST_RUN, .sql = "PRAGMA query_only=ON", .kind = SQL_OTHER};
    c->query_only = session_send(&c->session, &r, &a, f) == SQLITE_OK;
    answer_free(&a);
    return f->code;
}

static void publish_state(struct connection *c) {
    const struct transaction *t = &c->session.transaction;
    c->in_transaction = session_in_transaction(&c->session);
    c->txn_state = t->wrote                   ? SQLITE_TXN_WRITE
                   : t->phase > PHASE_PENDING ? SQLITE_TXN_READ
                                              : SQLITE_TXN_NONE;
}

// JDBC takes the total's rise for a statement's count, so that must be the statement's own.
static void read_counters(struct connection *c, const struct request *r, struct answer *a) {
    struct counter before = r->counts_first ? a->counters[STEP_TOTAL_BEFORE] : c->servers_total;
    struct counter after = c->servers_total = a->counters[STEP_TOTAL_CHANGES];
    a->total_added =
        before.known && after.known ? after.value - before.value : a->counters[STEP_CHANGES].value;
    if (a->counters[STEP_ROWID].known) c->counters[STEP_ROWID] = a->counters[STEP_ROWID].value;
}

void connection_count(struct connection *c, const struct answer *a) {
    struct counter changes = a->counters[STEP_CHANGES];
    if (changes.known) c->counters[STEP_CHANGES] = changes.value;
    c->counters[STEP_TOTAL_CHANGES] += a->total_added;
}

static int report_refusal(struct connection *c, struct failure *f) {
    fail(f, SQLITE_ERROR,
         "paddock: the statement hasn't run, since it follows %s, which doesn't work on a tenant",
         c->refused);
    c->refused = NULL;
    return f->code;
}

int connection_send(struct connection *c, const struct request *r, struct answer *a,
                    struct failure *f) {
    if (!c->running) c->interrupted = false;
    struct scanner sql = {r->sql, strlen(r->sql)};
    bool runs = r->type == REQUEST_RUN, changes = runs && r->kind == SQL_CHANGE;
    if (runs && c->refused && !sql_control(sql).verb) return report_refusal(c, f);
    if (check(c, r->sql, f)) return f->code;
    if (c->name.read_only && !c->query_only && make_query_only(c, f)) return f->code;
    struct request sent = *r;
    sent.counts_first = changes && !c->servers_total.known;
    char *marked = NULL;
    if (name_is_djangos(&c->name) && strcasestr(r->sql, "regexp")) {
        sent.sql = marked = sql_mark_patterns(sql);
        if (!marked) return fail(f, SQLITE_NOMEM, "out of memory");
    }
    session_send(&c->session, &sent, a, f);
    sqlite3_free(marked);
    if (changes) {
        read_counters(c, &sent, a);
    } else if (runs && (r->kind != SQL_QUERY || c->session.transaction.wrote)) {
        c->servers_total.known = false;
    }
    if (runs && r->kind == SQL_DEFINE && !sql_control(sql).verb)
        descriptions_clear(&c->descriptions);
    struct pragma p = sql_pragma(sql);
    if (runs && !f->code && p.value.size && token_names(p.name, "busy_timeout"))
        sqlite3_busy_timeout(c->shadow, token_number(p.value));
    publish_state(c);
    return f->code;
}

static bool is_cancelled(void *context) {
    struct connection *c = context;
    return c->interrupted || (c->progress && c->progress(c->progress_context));
}

static void destroy(struct connection *c) {
    registry_remove(&c->entry);
    c->progress = NULL;
    c->interrupted = false;
    session_close(&c->session);
    REAL(close_v2)(c->shadow);
    while (c->definitions) {
        struct definition *d = c->definitions;
        c->definitions = d->next;
        free(d);
    }
    descriptions_clear(&c->descriptions);
    sqlite3_free_filename(c->filename);
    name_free(&c->name);
    free(c);
}

void connection_release(struct connection *c) {
    bool unused = c->closing && !c->statements;
    connection_unlock(c);
    if (unused) destroy(c);
}

// As in SQLite, a name that can't be opened still gives a handle, which tells why. It does no more.
static int open_tenant(const char *rest, sqlite3 **db, int flags) {
    int shadow_flags = SQLITE_OPEN_READWRITE | SQLITE_OPEN_FULLMUTEX | SQLITE_OPEN_PRIVATECACHE |
                       (flags & SQLITE_OPEN_EXRESCODE);
    *db = NULL;
    struct connection *c = calloc(1, sizeof *c);
    if (!c) return SQLITE_NOMEM;
    session_start(&c->session, &c->name, is_cancelled, c);
    int rc = REAL(open_v2)(":memory:", &c->shadow, shadow_flags, NULL);
    c->entry.handle = c->shadow;
    if (!rc)
        rc = REAL(create_function)(c->shadow, "paddock_raise", 0, SQLITE_UTF8, c, raise_function,
                                   NULL, NULL);
    if (!rc) rc = REAL(set_authorizer)(c->shadow, authorize, c);
    if (!rc && !registry_add(&c->entry)) rc = SQLITE_NOMEM;
    if (rc) {
        destroy(c);
        return rc;
    }
    *db = c->shadow;
    // Django sizes its statements by this.
    sqlite3_limit(c->shadow, SQLITE_LIMIT_VARIABLE_NUMBER, SERVERS_PARAMETERS);
    struct failure *f = &c->session.ended;
    if (name_parse(&c->name, rest, f)) return connection_raise(c, f);
    c->name.read_only |= (flags & SQLITE_OPEN_READONLY) != 0;
    c->filename = sqlite3_create_filename(c->name.display, "", "", 0, NULL);
    if (!c->filename) fail(f, SQLITE_NOMEM, "out of memory");
    return connection_raise(c, f);
}

int sqlite3_open_v2(const char *filename, sqlite3 **ppDb, int flags, const char *zVfs) {
    const char *rest = name_find(filename);
    return rest ? open_tenant(rest, ppDb, flags) : REAL(open_v2)(filename, ppDb, flags, zVfs);
}

int sqlite3_open(const char *filename, sqlite3 **ppDb) {
    const char *rest = name_find(filename);
    return rest ? open_tenant(rest, ppDb, 0) : REAL(open)(filename, ppDb);
}

int sqlite3_open16(const void *filename, sqlite3 **ppDb) {
    char *narrow = filename ? utf16_to_ascii(filename) : NULL;
    *ppDb = NULL;
    if (filename && !narrow) return SQLITE_NOMEM;
    const char *rest = name_find(narrow);
    int rc = rest ? open_tenant(rest, ppDb, 0) : REAL(open16)(filename, ppDb);
    free(narrow);
    return rc;
}

static int close_tenant(struct connection *c, bool may_wait) {
    connection_lock(c);
    connection_trace(c, SQLITE_TRACE_CLOSE, c->shadow, NULL);
    struct failure f = {0};
    c->closing = may_wait || !c->statements;
    if (!c->closing)
        fail(&f, SQLITE_BUSY,
             "unable to close due to unfinalized statements or unfinished backups");
    int rc = connection_raise(c, &f);
    failure_clear(&f);
    connection_release(c);
    return rc;
}

int sqlite3_close(sqlite3 *db) {
    struct connection *c = connection_of(db);
    return c ? close_tenant(c, false) : REAL(close)(db);
}

int sqlite3_close_v2(sqlite3 *db) {
    struct connection *c = connection_of(db);
    return c ? close_tenant(c, true) : REAL(close_v2)(db);
}
