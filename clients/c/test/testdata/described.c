// Asks for columns before the first step, as JDBC's and Ruby's drivers do. Usage: described TENANT

#include "check.h"

// Returns the result of the first step.
static int ask(sqlite3 *db, const char *sql, const char *last_column) {
    sqlite3_stmt *stmt = NULL;
    checking = sql;
    CHECK(sqlite3_prepare_v2(db, sql, -1, &stmt, NULL) == SQLITE_OK);
    CHECK(!strcmp(sqlite3_column_name(stmt, sqlite3_column_count(stmt) - 1), last_column));
    int rc = sqlite3_step(stmt);
    sqlite3_finalize(stmt);
    return rc;
}

static void run(sqlite3 *db, const char *sql) { CHECK(!sqlite3_exec(db, sql, NULL, NULL, NULL)); }

int main(int count, char **args) {
    sqlite3 *db = NULL, *other = NULL;
    CHECK(count == 2 && !sqlite3_open(args[1], &db) && !sqlite3_open(args[1], &other));
    run(db, "CREATE TABLE t(a INTEGER PRIMARY KEY); INSERT INTO t VALUES (1)");
    const char *named = "SELECT count(*), rowid FROM t", *all = "SELECT t.* FROM t WHERE a";
    for (int i = 0; i < 10; i++) CHECK(ask(db, named, "a") == SQLITE_ROW);

    CHECK(ask(db, all, "a") == SQLITE_ROW);
    run(other, "ALTER TABLE t ADD COLUMN b");
    CHECK(ask(db, all, "b") == SQLITE_ROW && ask(db, all, "b") == SQLITE_ROW);

    run(other, "ALTER TABLE t RENAME a TO c");
    CHECK(ask(db, named, "a") == SQLITE_SCHEMA && ask(db, named, "c") == SQLITE_ROW);
    run(db, "ALTER TABLE t RENAME c TO d");
    CHECK(ask(db, named, "d") == SQLITE_ROW);
    CHECK(!sqlite3_close(db) && !sqlite3_close(other));
}
