// A statement of a tenant. Its first step runs it at the server and takes the whole result, so
// a request can be sent again whenever it fails.
#pragma once

#include "connection.h"

struct statement {
    struct registered entry;
    sqlite3_stmt *handle;
    struct connection *connection;
    struct statement *next, *previous;
    char *sql;
    enum sql_kind kind;
    bool may_give_rows;
    bool is_scripted; // it comes from sqlite3_exec
    bool stepped;
    bool told; // the program has asked for its columns before its first step

    // The row is SELECT ? AS name, ... on the shadow. It holds the current row's values, so SQLite
    // itself converts them. It is NULL if there are no columns.
    sqlite3_stmt *row;
    struct column *columns;
    int column_count;
    bool has_columns;
    bool described, read_only;
    bool presumed; // the columns are those of an earlier statement with its text

    bool running;
    struct answer answer; // while it is running
    long long rows_read, started_ns;

    struct failure failure; // of the last step, until a reset
    // The failure of a description. The program was told of no columns, so every step gives this.
    struct failure undescribed;
};

// Returns NULL for a statement of a local database.
struct statement *statement_of(sqlite3_stmt *handle);

// Asks the server what the statement gives, unless it has told. It needs the connection's mutex.
void statement_describe(struct statement *s);

// Comes before the program is told of a statement's columns.
void statement_need_columns(struct statement *s);

// This is sqlite3_prepare_v2. For a script, it never asks the server.
int statement_prepare(struct connection *c, const char *sql, int size, bool is_scripted,
                      sqlite3_stmt **handle, const char **tail);
