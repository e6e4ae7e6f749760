// sqlite3_exec, which for a tenant sends each statement by itself.

#include <stdlib.h>

#include "statement.h"

typedef int row_function(void *, int, char **, char **);

static int deliver(sqlite3_stmt *stmt, row_function *callback, void *context) {
    int count = sqlite3_column_count(stmt), rc = SQLITE_OK;
    char **values = calloc(2 * (size_t)count + 1, sizeof *values);
    if (!values) return SQLITE_NOMEM;
    char **names = values + count + 1;
    for (int i = 0; i < count; i++) {
        names[i] = (char *)sqlite3_column_name(stmt, i);
        values[i] = (char *)sqlite3_column_text(stmt, i);
        if (!values[i] && sqlite3_column_type(stmt, i) != SQLITE_NULL) rc = SQLITE_NOMEM;
    }
    if (!rc && callback(context, count, values, names)) rc = SQLITE_ABORT;
    free(values);
    return rc;
}

static int run(struct connection *c, sqlite3_stmt *stmt, row_function *callback, void *context) {
    struct failure stopped = {0};
    while (!stopped.code && sqlite3_step(stmt) == SQLITE_ROW) {
        if (callback) stopped.code = deliver(stmt, callback, context);
    }
    int rc = sqlite3_finalize(stmt);
    return stopped.code ? connection_raise(c, &stopped) : rc;
}

int sqlite3_exec(sqlite3 *db, const char *sql, row_function *callback, void *context,
                 char **message) {
    struct connection *c = connection_of(db);
    if (!c) return REAL(exec)(db, sql, callback, context, message);
    connection_lock(c);
    int rc = connection_raise(c, &(struct failure){0});
    while (!rc && sql && *sql) {
        sqlite3_stmt *stmt = NULL;
        rc = statement_prepare(c, sql, -1, true, &stmt, &sql);
        if (stmt) rc = run(c, stmt, callback, context);
    }
    if (message) *message = rc ? sqlite3_mprintf("%s", sqlite3_errmsg(db)) : NULL;
    connection_unlock(c);
    return rc;
}
