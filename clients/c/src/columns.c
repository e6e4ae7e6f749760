// The entry points that tell about a statement, its columns and its current row.

#include "parameters.h"
#include "statement.h"

// For a row's values and its width, SQLite takes a NULL statement for one with no columns.
static sqlite3_stmt *row_of(sqlite3_stmt *handle) {
    struct statement *s = statement_of(handle);
    return s ? s->row : handle;
}

#define VALUE(type, name)                                                                          \
    type sqlite3_column_##name(sqlite3_stmt *handle, int i) {                                      \
        return REAL(column_##name)(row_of(handle), i);                                             \
    }

VALUE(const void *, blob)
VALUE(int, bytes)
VALUE(int, bytes16)
VALUE(double, double)
VALUE(int, int)
VALUE(sqlite3_int64, int64)
VALUE(const unsigned char *, text)
VALUE(const void *, text16)
VALUE(int, type)
VALUE(sqlite3_value *, value)

int sqlite3_data_count(sqlite3_stmt *handle) { return REAL(data_count)(row_of(handle)); }

static sqlite3_stmt *columns_of(sqlite3_stmt *handle) {
    struct statement *s = statement_of(handle);
    if (!s) return handle;
    statement_need_columns(s);
    return s->row;
}

int sqlite3_column_count(sqlite3_stmt *handle) { return REAL(column_count)(columns_of(handle)); }

const char *sqlite3_column_name(sqlite3_stmt *handle, int i) {
    sqlite3_stmt *columns = columns_of(handle);
    return columns ? REAL(column_name)(columns, i) : NULL;
}

const void *sqlite3_column_name16(sqlite3_stmt *handle, int i) {
    sqlite3_stmt *columns = columns_of(handle);
    return columns ? REAL(column_name16)(columns, i) : NULL;
}

const char *sqlite3_column_decltype(sqlite3_stmt *handle, int i) {
    struct statement *s = statement_of(handle);
    if (!s) return REAL(column_decltype)(handle, i);
    return i >= 0 && i < sqlite3_column_count(handle) ? s->columns[i].decltype : NULL;
}

// The server doesn't say where a column comes from. NULL is how these fail.
#define UNKNOWN(type, name)                                                                        \
    type sqlite3_column_##name(sqlite3_stmt *handle, int i) {                                      \
        struct statement *s = statement_of(handle);                                                \
        if (!s) return REAL(column_##name)(handle, i);                                             \
        connection_refuse(s->connection, __func__);                                                \
        return NULL;                                                                               \
    }

UNKNOWN(const char *, database_name)
UNKNOWN(const void *, database_name16)
UNKNOWN(const void *, decltype16)
UNKNOWN(const char *, origin_name)
UNKNOWN(const void *, origin_name16)
UNKNOWN(const char *, table_name)
UNKNOWN(const void *, table_name16)

const char *sqlite3_sql(sqlite3_stmt *handle) {
    struct statement *s = statement_of(handle);
    return s ? s->sql : REAL(sql)(handle);
}

char *sqlite3_expanded_sql(sqlite3_stmt *handle) {
    struct statement *s = statement_of(handle);
    return s ? parameters_expand(handle, s->sql) : REAL(expanded_sql)(handle);
}

int sqlite3_stmt_isexplain(sqlite3_stmt *handle) {
    struct statement *s = statement_of(handle);
    if (!s) return REAL(stmt_isexplain)(handle);
    return s->kind == SQL_EXPLAIN_PLAN ? 2 : s->kind == SQL_EXPLAIN;
}

int sqlite3_stmt_readonly(sqlite3_stmt *handle) {
    struct statement *s = statement_of(handle);
    if (!s) return REAL(stmt_readonly)(handle);
    if (s->kind == SQL_QUERY || s->kind == SQL_CHANGE) return s->kind == SQL_QUERY;
    if (s->described) return s->read_only;
    connection_lock(s->connection);
    statement_describe(s);
    connection_unlock(s->connection);
    return s->read_only;
}

// The server's counts aren't known here, and the handle's own would be false.
int sqlite3_stmt_status(sqlite3_stmt *handle, int op, int reset) {
    struct statement *s = statement_of(handle);
    if (!s) return REAL(stmt_status)(handle, op, reset);
    connection_refuse(s->connection, __func__);
    return 0;
}

sqlite3_stmt *sqlite3_next_stmt(sqlite3 *db, sqlite3_stmt *handle) {
    struct connection *c = connection_of(db);
    if (!c) return REAL(next_stmt)(db, handle);
    connection_lock(c);
    struct statement *next = handle ? statement_of(handle)->next : c->statements;
    handle = next ? next->handle : NULL;
    connection_unlock(c);
    return handle;
}
