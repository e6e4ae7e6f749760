#include "statement.h"

#include <limits.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "parameters.h"
#include "shell.h"
#include "text.h"

// The calls for a statement's columns can't fail, and drivers remember what those say. So a
// statement is described as it is prepared, which can fail, unless this process has shown that its
// driver takes a step before it asks. Only statements with parameters show that, since drivers run
// others in ways of their own.
static _Atomic enum { UNTRIED, STEPS_FIRST, ASKS_FIRST } driver;

struct statement *statement_of(sqlite3_stmt *handle) {
    return registry_find(handle);
}

static long long now_ns(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1000000000LL + t.tv_nsec;
}

static int fail_locally(struct failure *f, int code) {
    return fail(f, code, "%s", sqlite3_errstr(code));
}

static bool same_text(const char *a, const char *b) { return a && b ? strcmp(a, b) == 0 : a == b; }

static bool same_columns(const struct statement *s, const struct answer *a) {
    bool same = s->has_columns && s->column_count == a->column_count;
    for (int i = 0; same && i < a->column_count; i++) {
        same = same_text(s->columns[i].name, a->columns[i].name) &&
               same_text(s->columns[i].decltype, a->columns[i].decltype);
    }
    return same;
}

// The program's limits on its own SQL don't apply to this.
static int compile_row(struct connection *c, const char *sql, sqlite3_stmt **row) {
    int parameters = sqlite3_limit(c->shadow, SQLITE_LIMIT_VARIABLE_NUMBER, INT_MAX);
    int length = sqlite3_limit(c->shadow, SQLITE_LIMIT_SQL_LENGTH, INT_MAX);
    int rc = connection_compile(c, sql, row);
    sqlite3_limit(c->shadow, SQLITE_LIMIT_VARIABLE_NUMBER, parameters);
    sqlite3_limit(c->shadow, SQLITE_LIMIT_SQL_LENGTH, length);
    return rc;
}

// The names that a program has been given stay valid unless the columns have changed.
static int take_columns(struct statement *s, struct answer *a, struct failure *f) {
    if (same_columns(s, a)) return SQLITE_OK;
    sqlite3_stmt *row = NULL;
    if (a->column_count) {
        sqlite3_str *select = sqlite3_str_new(NULL);
        for (int i = 0; i < a->column_count; i++) {
            sqlite3_str_appendf(select, "%s ? AS \"%w\"", i ? "," : "SELECT",
                                a->columns[i].name ? a->columns[i].name : "");
        }
        char *sql = sqlite3_str_finish(select);
        int rc = sql ? compile_row(s->connection, sql, &row) : SQLITE_NOMEM;
        sqlite3_free(sql);
        if (rc)
            return fail(f, rc, "paddock: the statement has run, but its result can't be read: %s",
                        sqlite3_errmsg(s->connection->shadow));
    }
    REAL(finalize)(s->row);
    columns_free(s->columns, s->column_count);
    s->row = row;
    s->columns = a->columns;
    s->column_count = a->column_count;
    s->has_columns = true;
    a->columns = NULL;
    return SQLITE_OK;
}

void statement_describe(struct statement *s) {
    if (s->described || s->undescribed.code) return;
    struct answer a = {0};
    struct request r = {.type = REQUEST_DESCRIBE, .sql = s->sql, .kind = s->kind};
    struct descriptions *known = &s->connection->descriptions;
    s->presumed = s->kind == SQL_QUERY && descriptions_find(known, s->sql, &a);
    if (!s->presumed && !connection_send(s->connection, &r, &a, &s->undescribed) &&
        s->kind == SQL_QUERY)
        descriptions_add(known, s->sql, &a);
    s->described = !s->undescribed.code && (s->running || !take_columns(s, &a, &s->undescribed));
    s->read_only = s->described && a.read_only;
    answer_free(&a);
    if (s->undescribed.code) connection_raise(s->connection, &s->undescribed);
}

// SQLite takes no mutex for this, so it takes one only to ask the server.
void statement_need_columns(struct statement *s) {
    if (!s->stepped) {
        s->told = true;
        driver = ASKS_FIRST;
    }
    if (s->has_columns || !s->may_give_rows || s->failure.code || s->running) return;
    connection_lock(s->connection);
    statement_describe(s);
    connection_unlock(s->connection);
}

static void stop(struct statement *s) {
    REAL(reset)(s->row);
    if (s->running && s->kind == SQL_CHANGE) connection_count(s->connection, &s->answer);
    answer_free(&s->answer);
    s->rows_read = 0;
    if (!s->running) return;
    s->running = false;
    s->connection->running--;
    long long took = now_ns() - s->started_ns;
    connection_trace(s->connection, SQLITE_TRACE_PROFILE, s->handle, &took);
}

static void destroy(struct statement *s) {
    stop(s);
    registry_remove(&s->entry);
    if (s->connection->statements == s) s->connection->statements = s->next;
    if (s->previous) s->previous->next = s->next;
    if (s->next) s->next->previous = s->previous;
    REAL(finalize)(s->row);
    REAL(finalize)(s->handle);
    columns_free(s->columns, s->column_count);
    failure_clear(&s->failure);
    failure_clear(&s->undescribed);
    free(s->sql);
    free(s);
}

// Programs prepare SELECT * FROM t to learn whether a table exists.
static bool is_described_at_once(const struct statement *s, struct scanner sql) {
    return !s->is_scripted && s->may_give_rows &&
           (driver != STEPS_FIRST || sql_selects_whole_table(sql));
}

static int compile(struct statement *s, struct failure *f) {
    struct connection *c = s->connection;
    if (!s->sql) return fail_locally(f, SQLITE_NOMEM);
    size_t size = strlen(s->sql);
    if (size > (size_t)sqlite3_limit(c->shadow, SQLITE_LIMIT_SQL_LENGTH, -1))
        return fail(f, SQLITE_TOOBIG, "statement too long");
    if (!is_utf8((const unsigned char *)s->sql, size)) {
        return fail(f, SQLITE_ERROR,
                    "paddock: SQL must be valid UTF-8. Bind other text as a parameter");
    }
    int rc = parameters_compile(c, s->sql, &s->handle);
    if (rc)
        return fail(f, rc, "%s",
                    rc == SQLITE_NOMEM ? sqlite3_errstr(rc) : sqlite3_errmsg(c->shadow));
    s->entry.handle = s->handle;
    if (!registry_add(&s->entry)) return fail_locally(f, SQLITE_NOMEM);
    if (is_described_at_once(s, (struct scanner){s->sql, size})) statement_describe(s);
    return s->undescribed.code ? fail(f, s->undescribed.code, "%s", s->undescribed.message)
                               : SQLITE_OK;
}

static int create(struct connection *c, struct scanner sql, bool is_scripted, sqlite3_stmt **handle,
                  struct failure *f) {
    enum sql_kind kind = sql_classify(sql);
    if (kind == SQL_NONE) return SQLITE_OK;
    struct statement *s = malloc(sizeof *s);
    if (!s) return fail_locally(f, SQLITE_NOMEM);
    *s = (struct statement){
        .connection = c, .next = c->statements, .sql = strndup(sql.at, sql.left), .kind = kind};
    s->is_scripted = is_scripted;
    s->may_give_rows = sql_may_give_rows(sql, kind);
    if (s->next) s->next->previous = s;
    c->statements = s;
    if (compile(s, f)) {
        destroy(s);
    } else {
        *handle = s->handle;
    }
    return f->code;
}

int statement_prepare(struct connection *c, const char *sql, int size, bool is_scripted,
                      sqlite3_stmt **handle, const char **tail) {
    *handle = NULL;
    if (!sql) return SQLITE_MISUSE;
    struct failure f = {0};
    struct scanner rest = {sql, size < 0 ? SIZE_MAX : (size_t)size};
    shell_report();
    connection_lock(c);
    if (c->closing) {
        fail_locally(&f, SQLITE_MISUSE);
    } else if (!sql_cut(&rest)) {
        fail_locally(&f, SQLITE_NOMEM);
    } else {
        create(c, (struct scanner){sql, (size_t)(rest.at - sql)}, is_scripted, handle, &f);
    }
    if (tail) *tail = rest.at;
    if (f.code) shell_note(&f);
    int rc = connection_raise(c, &f);
    connection_unlock(c);
    failure_clear(&f);
    return rc;
}

int sqlite3_prepare(sqlite3 *db, const char *sql, int size, sqlite3_stmt **handle,
                    const char **tail) {
    struct connection *c = connection_of(db);
    return c ? statement_prepare(c, sql, size, false, handle, tail)
             : REAL(prepare)(db, sql, size, handle, tail);
}

int sqlite3_prepare_v2(sqlite3 *db, const char *sql, int size, sqlite3_stmt **handle,
                       const char **tail) {
    struct connection *c = connection_of(db);
    return c ? statement_prepare(c, sql, size, false, handle, tail)
             : REAL(prepare_v2)(db, sql, size, handle, tail);
}

int sqlite3_prepare_v3(sqlite3 *db, const char *sql, int size, unsigned flags,
                       sqlite3_stmt **handle, const char **tail) {
    struct connection *c = connection_of(db);
    return c ? statement_prepare(c, sql, size, false, handle, tail)
             : REAL(prepare_v3)(db, sql, size, flags, handle, tail);
}

// The program may read the rows by the columns that it was told.
static int check_presumed(struct statement *s, struct failure *f) {
    if (!s->presumed || !s->told || same_columns(s, &s->answer)) {
        s->presumed = false;
        return SQLITE_OK;
    }
    descriptions_clear(&s->connection->descriptions);
    return fail(f, SQLITE_SCHEMA,
                "paddock: the schema has changed this query's columns. Prepare it again");
}

static int run(struct statement *s) {
    struct connection *c = s->connection;
    struct failure *f = &s->failure;
    struct request r = {.type = REQUEST_RUN, .sql = s->sql, .kind = s->kind};
    r.argument_count = sqlite3_bind_parameter_count(s->handle);
    r.arguments = calloc((size_t)r.argument_count + 1, sizeof(sqlite3_value *));
    if (!r.arguments) return fail_locally(f, SQLITE_NOMEM);
    if (r.argument_count && !s->is_scripted && driver == UNTRIED) driver = STEPS_FIRST;
    if (!c->running++) c->interrupted = false;
    s->running = true;
    s->started_ns = now_ns();
    connection_trace(c, SQLITE_TRACE_STMT, s->handle, s->sql);
    int rc = parameters_read(c, s->handle, s->sql, r.arguments);
    if (rc) {
        fail_locally(f, rc);
    } else if (!connection_send(c, &r, &s->answer, f) && !check_presumed(s, f)) {
        take_columns(s, &s->answer, f);
    }
    for (int i = 0; i < r.argument_count; i++) sqlite3_value_free(r.arguments[i]);
    free(r.arguments);
    return f->code;
}

static int load_value(struct statement *s, int number) {
    struct cell cell;
    if (!spool_read(&s->answer.rows, &cell, sizeof cell)) return SQLITE_IOERR;
    if (cell.type == SQLITE_NULL) return sqlite3_bind_null(s->row, number);
    if (cell.type == SQLITE_INTEGER) return sqlite3_bind_int64(s->row, number, cell.integer);
    if (cell.type == SQLITE_FLOAT) return sqlite3_bind_double(s->row, number, cell.real);
    char *bytes = malloc((size_t)cell.size + 1);
    if (!bytes) return SQLITE_NOMEM;
    if (!spool_read(&s->answer.rows, bytes, (size_t)cell.size)) {
        free(bytes);
        return SQLITE_IOERR;
    }
    if (cell.type == SQLITE_TEXT) return sqlite3_bind_text(s->row, number, bytes, cell.size, free);
    return sqlite3_bind_blob(s->row, number, bytes, cell.size, free);
}

// A change has been made by now, so an interrupt mustn't say that it failed.
static int load_row(struct statement *s) {
    int rc = s->connection->interrupted && s->kind == SQL_QUERY ? SQLITE_INTERRUPT : SQLITE_OK;
    REAL(reset)(s->row);
    for (int i = 1; !rc && i <= s->column_count; i++) rc = load_value(s, i);
    if (!rc) rc = connection_step(s->connection, s->row);
    s->rows_read++;
    return rc == SQLITE_ROW ? SQLITE_OK : fail_locally(&s->failure, rc);
}

static int step(struct statement *s) {
    failure_clear(&s->failure);
    s->stepped = true;
    if (!s->running && s->undescribed.code) {
        fail(&s->failure, s->undescribed.code, "%s", s->undescribed.message);
    } else if (!s->running) {
        run(s);
    }
    if (!s->failure.code && s->rows_read < s->answer.row_count && !load_row(s)) {
        connection_trace(s->connection, SQLITE_TRACE_ROW, s->handle, NULL);
        return SQLITE_ROW;
    }
    stop(s);
    if (!s->failure.code) return REAL(step)(s->handle); // it is at its last row, so it ends too
    REAL(reset)(s->handle);
    shell_note(&s->failure);
    return connection_raise(s->connection, &s->failure);
}

int sqlite3_step(sqlite3_stmt *handle) {
    struct statement *s = statement_of(handle);
    if (!s) return REAL(step)(handle);
    connection_lock(s->connection);
    int rc = step(s);
    connection_unlock(s->connection);
    return rc;
}

// As in SQLite, a statement that hasn't run since its last reset leaves the connection's error
// alone.
static int reset(struct statement *s) {
    stop(s);
    REAL(reset)(s->handle);
    int rc = s->failure.code ? connection_raise(s->connection, &s->failure) : SQLITE_OK;
    failure_clear(&s->failure);
    return rc;
}

int sqlite3_reset(sqlite3_stmt *handle) {
    struct statement *s = statement_of(handle);
    if (!s) return REAL(reset)(handle);
    connection_lock(s->connection);
    int rc = reset(s);
    connection_unlock(s->connection);
    return rc;
}

int sqlite3_finalize(sqlite3_stmt *handle) {
    struct statement *s = statement_of(handle);
    if (!s) return REAL(finalize)(handle);
    struct connection *c = s->connection;
    connection_lock(c);
    int rc = reset(s);
    destroy(s);
    connection_release(c);
    return rc;
}
