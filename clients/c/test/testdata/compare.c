// Makes the same calls on a local file and on a tenant, and fails at the first difference.
// Usage: compare FILE TENANT, in a folder that has the locale "comma", which writes 0,5 for 0.5.

#include <float.h>
#include <locale.h>
#include <math.h>
#include <stdint.h>

#include "check.h"

static sqlite3 *db[2];
static sqlite3_stmt *stmt[2];

#define BOTH for (int side = 0; side < 2; side++)
#define SAME(f, ...) CHECK(f(stmt[0], ##__VA_ARGS__) == f(stmt[1], ##__VA_ARGS__))
#define SAME_TEXT(f, ...) CHECK(same_text(f(stmt[0], ##__VA_ARGS__), f(stmt[1], ##__VA_ARGS__)))
#define SAME_STATE(f) CHECK(f(db[0]) == f(db[1]))

static uint64_t draw(void) {
    static uint64_t state = 1;
    state ^= state << 13;
    state ^= state >> 7;
    return state ^= state << 17;
}

static uint64_t bits(double value) {
    uint64_t b = 0;
    memcpy(&b, &value, sizeof b);
    return b;
}

static void compare_state(void) {
    SAME_STATE(sqlite3_errcode);
    SAME_STATE(sqlite3_extended_errcode);
    SAME_STATE(sqlite3_get_autocommit);
    SAME_STATE(sqlite3_changes64);
    SAME_STATE(sqlite3_total_changes64);
    SAME_STATE(sqlite3_last_insert_rowid);
    if (sqlite3_errcode(db[0]) == SQLITE_DONE) return; // SQLite may then keep an older message
    CHECK(same_text(sqlite3_errmsg(db[0]), sqlite3_errmsg(db[1])));
}

static void compare_columns(void) {
    SAME(sqlite3_column_count);
    for (int i = -1; i <= sqlite3_column_count(stmt[0]); i++) {
        SAME_TEXT(sqlite3_column_name, i);
        SAME_TEXT(sqlite3_column_decltype, i);
    }
}

static void compare_row(void) {
    SAME(sqlite3_data_count);
    for (int i = 0; i < sqlite3_data_count(stmt[0]); i++) {
        SAME(sqlite3_column_type, i);
        SAME(sqlite3_column_int64, i);
        CHECK(bits(sqlite3_column_double(stmt[0], i)) == bits(sqlite3_column_double(stmt[1], i)));
        const void *a = sqlite3_column_blob(stmt[0], i), *b = sqlite3_column_blob(stmt[1], i);
        SAME(sqlite3_column_bytes, i);
        CHECK(a && b ? !memcmp(a, b, (size_t)sqlite3_column_bytes(stmt[0], i)) : a == b);
        SAME(sqlite3_column_bytes16, i);
    }
}

static void prepare(const char *sql) {
    const char *tail[2];
    checking = sql;
    BOTH CHECK(sqlite3_prepare_v2(db[side], sql, -1, &stmt[side], &tail[side]) == SQLITE_OK);
    CHECK(tail[0] == tail[1] && !stmt[0] == !stmt[1]);
    SAME_TEXT(sqlite3_sql);
    SAME(sqlite3_stmt_isexplain);
    SAME(sqlite3_bind_parameter_count);
    for (int i = 1; i <= sqlite3_bind_parameter_count(stmt[0]); i++) {
        SAME_TEXT(sqlite3_bind_parameter_name, i);
    }
}

static void step_to_end(void) {
    int rc = SQLITE_ROW;
    while (rc == SQLITE_ROW) {
        rc = sqlite3_step(stmt[0]);
        CHECK(sqlite3_step(stmt[1]) == rc);
        if (rc == SQLITE_ROW || rc == SQLITE_DONE) SAME(sqlite3_stmt_busy);
        compare_row();
    }
    compare_state();
    compare_columns();
    SAME(sqlite3_reset);
    compare_state();
}

static void finish(void) {
    step_to_end();
    SAME(sqlite3_finalize);
}

// Each parameter gets a value of its own, but for the last, which stays NULL.
static void run(const char *sql) {
    prepare(sql);
    if (!stmt[0]) return;
    for (int i = 1; i < sqlite3_bind_parameter_count(stmt[0]); i++)
        SAME(sqlite3_bind_int, i, 10 * i);
    char *expanded[2];
    BOTH expanded[side] = sqlite3_expanded_sql(stmt[side]);
    CHECK(same_text(expanded[0], expanded[1]));
    BOTH sqlite3_free(expanded[side]);
    compare_columns();
    finish();
}

static const char *const script[] = {
    "PRAGMA foreign_keys=ON",
    " -- nothing\n ; /* at all",
    "CREATE TABLE p(id INTEGER PRIMARY KEY, name VARCHAR(9) UNIQUE NOT NULL, n CHECK (n != 13)); "
    "rest",
    "CREATE TABLE c(p REFERENCES p ON DELETE CASCADE, d REFERENCES p DEFERRABLE INITIALLY "
    "DEFERRED)",
    "CREATE TABLE log(what)",
    "CREATE TABLE w(k PRIMARY KEY) WITHOUT ROWID",
    "CREATE TRIGGER t AFTER INSERT ON p BEGIN INSERT INTO log VALUES (';'); SELECT CASE 1 WHEN 1 "
    "THEN 2 END; END; rest",
    "UPDATE p SET n = 1",
    "INSERT INTO p(name) VALUES ('a'), ('b?'), (':c')",
    "INSERT INTO p(name) VALUES ('d'), ('a')",
    "INSERT OR FAIL INTO p(name) VALUES ('e'), ('a')",
    "INSERT OR IGNORE INTO p(name) VALUES ('a')",
    "INSERT INTO p(name) VALUES ('a') ON CONFLICT DO UPDATE SET n = 5 RETURNING id, n AS "
    "\"x\"\"y\"",
    "INSERT INTO p(name) VALUES (NULL)",
    "INSERT INTO p(name, n) VALUES ('z', 13)",
    "INSERT INTO p(id, name) VALUES (1, 'z')",
    "INSERT INTO p(id, name) VALUES ('one', 'z')",
    "REPLACE INTO p(id, name) VALUES (-9223372036854775808, 'least')",
    "INSERT INTO w VALUES (1), (2)",
    "INSERT INTO c VALUES (99, NULL)",
    "WITH a(x) AS (SELECT 1), b AS MATERIALIZED (SELECT (2)) INSERT INTO c(p) SELECT x FROM a, p",
    "WITH replace AS (SELECT 1) SELECT * FROM replace",
    "SELECT changes(), total_changes(), last_insert_rowid()",
    "CREATE INDEX i ON c(p)",
    "DELETE FROM p WHERE id = 1",
    "\xef\xbb\xbf SELECT * FROM p ORDER BY id",
    "SELECT * FROM p WHERE 0",
    "SELECT ?, :a, ?7, @b, :a, $c::d(e), ?, ?2, '?', [name], ? /* ? */ FROM p -- ?",
    "SELECT ?3 - ?1, ?4",
    "SELECT $2 - $1, :b - :a, @a, ?",
    "SELECT abs(-9223372036854775808)",
    "SELECT 1e999, -1e999, -0.0, 1e20, 0.1 + 0.2, x'', '', CAST(x'ff00c0' AS TEXT), char(0, 127, "
    "128512)",
    "BEGIN",
    "INSERT INTO c VALUES (NULL, 99)",
    "COMMIT",
    "DELETE FROM c WHERE d = 99",
    "SAVEPOINT s",
    "DELETE FROM log",
    "ROLLBACK TO s",
    "INSERT INTO p(name) VALUES ('b?')",
    "BEGIN",
    "COMMIT",
    "COMMIT",
    "ROLLBACK",
    "BEGIN DEFERRED TRANSACTION;",
    "END",
    "BEGIN",
    "ROLLBACK TO absent",
    "ROLLBACK",
    "BEGIN",
    "BEGIN",
    "ROLLBACK TRANSACTION",
    "BEGIN",
    "PRAGMA foreign_keys=ON",
    "COMMIT",
    "SAVEPOINT outermost",
    "UPDATE log SET what = 2",
    "RELEASE outermost",
    "BEGIN IMMEDIATE",
    "DELETE FROM log RETURNING what",
    "ROLLBACK",
    "SELECT * FROM log",
    "PRAGMA defer_foreign_keys=ON",
    "BEGIN",
    "INSERT INTO c VALUES (97, NULL)",
    "COMMIT",
    "ROLLBACK",
    "PRAGMA defer_foreign_keys=ON",
    "BEGIN IMMEDIATE",
    "INSERT INTO c VALUES (97, NULL)",
    "ROLLBACK",
    "BEGIN",
    "INSERT INTO c VALUES (97, NULL)",
    "ROLLBACK",
    "CREATE TEMP TABLE scratch AS SELECT name FROM p",
    "INSERT INTO scratch VALUES ('new')",
    "SELECT * FROM scratch ORDER BY 1",
    "PRAGMA foreign_keys=OFF",
    "INSERT INTO c VALUES (98, NULL)",
    "PRAGMA foreign_keys",
    "PRAGMA table_info(p)",
    "PRAGMA user_version=7",
    "PRAGMA user_version",
    "DROP TABLE scratch",
    "CREATE TABLE v(any)",
};

static void bind_bytes(size_t size, uint64_t form) {
    static const char *const pieces[] = {"a", "\"", "\\", "\n",           "\x01", "\x7f",
                                         "é", "€",  "😀",  "\xef\xbf\xbf", "/",    ""};
    char *bytes = malloc(size + 4);
    size_t n = 0;
    while (n < size) {
        const char *piece = pieces[draw() % (sizeof pieces / sizeof *pieces)];
        do {
            bytes[n++] =
                (char)(form % 3 == 2 || (form % 3 && draw() % 8 == 0) ? (char)draw() : *piece);
        } while (*piece && *++piece);
    }
    if (form % 4 == 0) SAME(sqlite3_bind_blob, 1, bytes, (int)n, SQLITE_TRANSIENT);
    if (form % 4 != 0) SAME(sqlite3_bind_text, 1, bytes, (int)n, SQLITE_TRANSIENT);
    free(bytes);
}

static void compare_values(void) {
    static const double floats[] = {
        0.0,     -0.0,    1,      0.1,      1e21,      123456789012345678.,
        DBL_MAX, DBL_MIN, 5e-324, INFINITY, -INFINITY, NAN};
    static const sqlite3_int64 integers[] = {0, -1, INT64_MAX, INT64_MIN, (1LL << 53) + 1};
    static const char *const almost_utf8[] = {"\xed\xa0\x80", "\xc0\x80", "\xf4\x90\x80\x80",
                                              "\xe2\x82",     "\x80",     "\xf8\x88\x80\x80\x80"};
    run("BEGIN");
    prepare("INSERT INTO v VALUES (?) RETURNING any, hex(CAST(any AS BLOB)) = '', typeof(any)");
    for (size_t i = 0; i < 400; i++) {
        uint64_t random = draw();
        double real = 0;
        memcpy(&real, &random, sizeof real);
        SAME(sqlite3_bind_double, 1, i < sizeof floats / sizeof *floats ? floats[i] : real);
        step_to_end();
        SAME(sqlite3_bind_int64, 1,
             i < sizeof integers / sizeof *integers ? integers[i] : (sqlite3_int64)random);
        step_to_end();
        bind_bytes(i < 12 ? 300000 : random % 24, i);
        step_to_end();
    }
    for (size_t i = 0; i < sizeof almost_utf8 / sizeof *almost_utf8; i++) {
        SAME(sqlite3_bind_text, 1, almost_utf8[i], -1, SQLITE_STATIC);
        step_to_end();
    }
    SAME(sqlite3_bind_text16, 1, u"ü😀", -1, SQLITE_STATIC);
    step_to_end();
    SAME(sqlite3_bind_zeroblob, 1, 70);
    step_to_end();
    SAME(sqlite3_bind_int, 2, 0);
    compare_state();
    SAME(sqlite3_clear_bindings);
    finish();
    run("COMMIT");
    run("SELECT any FROM v ORDER BY rowid");
    run("SELECT hex(any) FROM v WHERE typeof(any) != 'real' ORDER BY rowid"); // what the server
                                                                              // holds
}

static int no_order(void *unused, int a_size, const void *a, int b_size, const void *b) {
    (void)unused, (void)a_size, (void)a, (void)b_size, (void)b;
    return 0;
}

// A statement that has rows left goes on while others run, and its columns follow the schema.
static void compare_interleaving(void) {
    sqlite3_stmt *outer[2];
    prepare("SELECT * FROM w WHERE k > ?");
    SAME(sqlite3_bind_int, 1, 0);
    SAME(sqlite3_step);
    SAME(sqlite3_bind_int, 1, 5);
    CHECK(sqlite3_close(db[0]) == SQLITE_BUSY && sqlite3_close(db[1]) == SQLITE_BUSY);
    compare_state();
    memcpy(outer, stmt, sizeof outer);
    run("INSERT INTO log VALUES (3)");
    memcpy(stmt, outer, sizeof outer);
    compare_row();
    step_to_end();
    // This makes SQLite compile every statement again.
    for (int i = 0; i < 2; i++)
        BOTH sqlite3_create_collation(db[side], "own", SQLITE_UTF8, NULL, no_order);
    run("ALTER TABLE w ADD COLUMN more TEXT DEFAULT 'x'");
    memcpy(stmt, outer, sizeof outer);
    finish();
}

// A change is counted at its end, whatever has run since its first row.
static void compare_counts(void) {
    sqlite3_stmt *outer[2];
    prepare("UPDATE w SET more = 'y' RETURNING k");
    SAME(sqlite3_step);
    memcpy(outer, stmt, sizeof outer);
    run("INSERT INTO log VALUES (8)");
    memcpy(stmt, outer, sizeof outer);
    finish();

    // FTS5 writes its index at the COMMIT, which the next change must not be credited with.
    BOTH {
        sqlite3_limit(db[side], SQLITE_LIMIT_VARIABLE_NUMBER, 100);
        CHECK(!sqlite3_exec(db[side],
                            "CREATE VIRTUAL TABLE words USING fts5(a); BEGIN;"
                            "INSERT INTO words VALUES ('a'); COMMIT",
                            NULL, NULL, NULL));
        int before = sqlite3_total_changes(db[side]);
        CHECK(!sqlite3_exec(db[side], "DELETE FROM log WHERE 0", NULL, NULL, NULL));
        CHECK(sqlite3_total_changes(db[side]) == before);
    }
}

static int note_row(void *text, int count, char **values, char **names) {
    for (int i = 0; i < count; i++) sqlite3_str_appendf(text, "%s=%Q ", names[i], values[i]);
    return same_text(values[0], "stop");
}

static void compare_exec(const char *sql) {
    char *seen[2];
    checking = sql;
    BOTH {
        char *message = NULL;
        sqlite3_str *text = sqlite3_str_new(NULL);
        int rc = sqlite3_exec(db[side], sql, note_row, text, &message);
        sqlite3_str_appendf(text, "%d %z", rc, message);
        seen[side] = sqlite3_str_finish(text);
    }
    CHECK(same_text(seen[0], seen[1]));
    BOTH sqlite3_free(seen[side]);
    compare_state();
}

int main(int argc, char **argv) {
    // With LOCPATH set from the start, glibc would leak in a library that libcurl loads.
    CHECK(argc == 3 && !setenv("LOCPATH", ".", 1) && setlocale(LC_ALL, "comma"));
    BOTH CHECK(sqlite3_open(argv[1 + side], &db[side]) == SQLITE_OK);
    sqlite3_limit(db[0], SQLITE_LIMIT_VARIABLE_NUMBER, 32766); // as the server has it
    for (size_t i = 0; i < sizeof script / sizeof *script; i++) run(script[i]);
    BOTH sqlite3_extended_result_codes(db[side], 1);
    run("INSERT INTO w VALUES (1)");
    compare_values();
    compare_interleaving();
    compare_exec("INSERT INTO log VALUES (4);; SELECT 1 AS a, NULL; SELECT * FROM w; -- end");
    compare_exec("INSERT INTO log VALUES (5); SELECT * FROM absent; INSERT INTO log VALUES (6)");
    compare_exec("SELECT 'stop'; INSERT INTO log VALUES (7)");
    compare_exec("SELECT 'unclosed");
    compare_exec("SELECT ?0");
    BOTH sqlite3_limit(db[side], SQLITE_LIMIT_VARIABLE_NUMBER, 1);
    run("SELECT *, 2, ? FROM log");
    compare_exec("SELECT ?, ?");
    BOTH CHECK(sqlite3_prepare_v2(db[side], "SELECT * FROM absent", -1, &stmt[side], NULL) ==
               SQLITE_ERROR);
    compare_state();
    BOTH CHECK(sqlite3_prepare_v2(db[side], "SELECT 12345", 9, &stmt[side], NULL) == SQLITE_OK);
    BOTH CHECK(sqlite3_next_stmt(db[side], NULL) == stmt[side] &&
               !sqlite3_next_stmt(db[side], stmt[side]));
    finish();
    compare_counts();
    BOTH CHECK(sqlite3_close(db[side]) == SQLITE_OK);
}
