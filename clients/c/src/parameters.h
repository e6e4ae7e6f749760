// The program's handle for a statement is one on the shadow, VALUES (?), (:a), ..., with a row for
// each place where the statement has a parameter. So SQLite itself numbers, names and binds them.
#pragma once

#include "connection.h"

int parameters_compile(struct connection *c, const char *sql, sqlite3_stmt **handle);

// Fills values, which has a zeroed place for each parameter. The handle is left busy, so that
// nothing can be bound until it is reset. The caller frees each value.
int parameters_read(struct connection *c, sqlite3_stmt *handle, const char *sql,
                    sqlite3_value **values);

// This is sqlite3_expanded_sql.
char *parameters_expand(sqlite3_stmt *handle, const char *sql);
