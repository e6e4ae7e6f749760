// Checks what has no local counterpart: names, refusals, threads and interrupts.
// Usage: calls TENANT, in an empty folder, with PADDOCK_TOKEN set.

#include <pthread.h>
#define SQLITE_CORE
#include <signal.h>
#include <sqlite3ext.h>
#include <stdatomic.h>
#include <unistd.h>

#include "check.h"

static const char *tenant;

static sqlite3 *open_as(const char *format) {
    sqlite3 *db = NULL;
    char *name = sqlite3_mprintf(format, tenant);
    CHECK(sqlite3_open(name, &db) == SQLITE_OK);
    sqlite3_free(name);
    return db;
}

static int run(sqlite3 *db, const char *sql) {
    checking = sql;
    return sqlite3_exec(db, sql, NULL, NULL, NULL);
}

static int says(sqlite3 *db, const char *words) {
    return strstr(sqlite3_errmsg(db), words) != NULL;
}

static int number(sqlite3 *db, const char *sql) {
    sqlite3_stmt *stmt = NULL;
    CHECK(sqlite3_prepare_v2(db, sql, -1, &stmt, NULL) == SQLITE_OK &&
          sqlite3_step(stmt) == SQLITE_ROW);
    int n = sqlite3_column_int(stmt, 0);
    CHECK(sqlite3_finalize(stmt) == SQLITE_OK);
    return n;
}

static void check_names(void) {
    static const char *const good[] = {"file:%s", "/some/folder/%s", "%s?tls=0&mode=rw"};
    for (size_t i = 0; i < sizeof good / sizeof *good; i++) {
        sqlite3 *db = open_as(good[i]);
        CHECK(number(db, "SELECT count(*) FROM t") == 0);
        CHECK(same_text(sqlite3_db_filename(db, "main"), tenant));
        sqlite3_close(db);
    }
    static const char *const bad[] = {
        "paddock:",
        "paddock:acme",
        "PADDOCK:acme",
        "./paddock:acme",
        "file:paddock:acme",
        "file:paddock%3Aacme",
        "file:%50addock%3aacme",
        "file:.%2Fpaddock:acme",
        "paddock:///acme",
        "paddock://localhost",
        "paddock://localhost/",
        "paddock://localhost/..",
        "paddock://localhost/db/acme",
        "paddock://me@localhost/acme",
        "paddock://localhost/acme?tls=no",
        "paddock://localhost/acme?mode=memory",
        "paddock://localhost/acme?tokn=x",
        "paddock://localhost/acme?token=",
        "paddock://localhost/acme?token=a%0D%0Ab",
        "paddock://localhost/acme?ca_file=x",
    };
    for (size_t i = 0; i < sizeof bad / sizeof *bad; i++) {
        sqlite3 *db = NULL;
        checking = bad[i];
        CHECK(sqlite3_open(bad[i], &db) == SQLITE_CANTOPEN && says(db, "paddock: "));
        CHECK(run(db, "CREATE TABLE never(a)") == SQLITE_CANTOPEN);
        sqlite3_close(db);
    }
    sqlite3 *db = NULL;
    CHECK(sqlite3_open16(u"paddock:acme", &db) == SQLITE_CANTOPEN);
    sqlite3_close(db);
    CHECK(sqlite3_open_v2(tenant, &db, SQLITE_OPEN_READONLY, NULL) == SQLITE_OK);
    CHECK(sqlite3_db_readonly(db, "main") == 1 &&
          run(db, "INSERT INTO t VALUES (1)") == SQLITE_READONLY);
    sqlite3_close(db);
    db = open_as("%s?token=wrong");
    CHECK(run(db, "SELECT 1") == SQLITE_AUTH);
    sqlite3_close(db);
}

#define REFUSES(function, ...)                                                                     \
    CHECK(function(db, __VA_ARGS__) == SQLITE_ERROR && says(db, #function))

static int veto(void *unused) { return !unused; }

static void check_refusals(sqlite3 *db) {
    sqlite3 *local = NULL;
    sqlite3_blob *blob = NULL;
    sqlite3_stmt *stmt = NULL;
    char **table = NULL;
    int n = 0;
    REFUSES(sqlite3_blob_open, "main", "t", "a", 1, 0, &blob);
    REFUSES(sqlite3_deserialize, "main", NULL, 0, 0, 0);
    REFUSES(sqlite3_get_table, "SELECT 1", &table, &n, &n, NULL);
    REFUSES(sqlite3_prepare16_v2, u"SELECT 1", -1, &stmt, NULL);
    REFUSES(sqlite3_load_extension, "x", NULL, NULL);
    REFUSES(sqlite3_db_config, SQLITE_DBCONFIG_ENABLE_FKEY, 0, &n);
    CHECK(run(db, "INSERT INTO t VALUES (1)") && says(db, "sqlite3_db_config"));
    REFUSES(sqlite3_table_column_metadata, "main", "t", "a", NULL, NULL, NULL, NULL, NULL);
    CHECK(run(db, "INSERT INTO t VALUES (1)") && says(db, "sqlite3_table_column_metadata"));
    CHECK(run(db, "PRAGMA main.count_changes = 1") && says(db, "count_changes"));
    CHECK(run(db, "PRAGMA count_changes = OFF; PRAGMA short_column_names = 'on'") == SQLITE_OK);
    CHECK(!sqlite3_serialize(db, "main", NULL, 0) && says(db, "sqlite3_serialize"));
    CHECK(sqlite3_open(":memory:", &local) == SQLITE_OK);
    CHECK(!sqlite3_backup_init(db, "main", local, "main") && says(db, "sqlite3_backup_init") &&
          says(local, "sqlite3_backup_init"));
    CHECK(!sqlite3_backup_init(local, "main", db, "main") && says(local, "sqlite3_backup_init"));
    CHECK(sqlite3_db_config(local, SQLITE_DBCONFIG_ENABLE_FKEY, 1, &n) == SQLITE_OK && n == 1);
    sqlite3_close(local);

    sqlite3_commit_hook(db, veto, NULL);
    CHECK(run(db, "INSERT INTO t VALUES (1)") == SQLITE_ERROR && says(db, "sqlite3_commit_hook"));
    sqlite3_commit_hook(db, NULL, NULL);
    CHECK(number(db, "SELECT count(*) FROM t") == 0);
    CHECK(run(db, "SELECT '\xff'") == SQLITE_ERROR && says(db, "UTF-8"));

    // Once this process has stepped without asking for the columns, a prepare no longer does.
    // If they are then asked for in vain, the statement never runs, even if it could by now.
    CHECK(sqlite3_prepare_v2(db, "SELECT *, ? FROM later", -1, &stmt, NULL) == SQLITE_ERROR);
    CHECK(number(db, "SELECT ? IS NULL") == 1);
    CHECK(sqlite3_prepare_v2(db, "SELECT *, ? FROM later", -1, &stmt, NULL) == SQLITE_OK);
    CHECK(sqlite3_column_count(stmt) == 0 && run(db, "CREATE TABLE later(a)") == SQLITE_OK);
    for (int i = 0; i < 2; i++) {
        CHECK(sqlite3_step(stmt) == SQLITE_ERROR && says(db, "no such table: later"));
        sqlite3_reset(stmt);
    }
    sqlite3_finalize(stmt);
    CHECK(sqlite3_prepare_v2(db, "SELECT *, ? FROM absent", -1, &stmt, NULL) == SQLITE_ERROR);
}

static void own_function(sqlite3_context *call, int count, sqlite3_value **values) {
    sqlite3_result_value(call, values[count - 1]);
}

static int own_order(void *unused, int a_size, const void *a, int b_size, const void *b) {
    (void)unused, (void)a, (void)b;
    return a_size - b_size;
}

static void define_late(void *unused, sqlite3 *db, int encoding, const char *name) {
    sqlite3_create_collation(db, name, encoding, unused, own_order);
}

static void check_definitions(void) {
    sqlite3 *db = open_as("%s?server_functions=x,ABS");
    static const char *const names[] = {"abs", "lower", "mine", "t", "like"};
    for (int i = 0; i < 5; i++) {
        CHECK(!sqlite3_create_function(db, names[i], i == 4 ? 2 : 1, SQLITE_UTF8, NULL,
                                       own_function, NULL, NULL));
    }
    CHECK(run(db, "SELECT mine(1)") && says(db, "\"mine\""));
    CHECK(run(db, "SELECT \"LOWER\" /**/ (max(1, 2))") && says(db, "\"lower\""));
    CHECK(run(db, "SELECT 'a' LIKE 'b'") && says(db, "\"like\""));
    CHECK(number(db, "SELECT abs(-2), 'lower(1)' AS lower") == 2);
    CHECK(run(db, "INSERT INTO t(a) SELECT 1 WHERE 0") == SQLITE_OK);
    CHECK(!sqlite3_create_function(db, "lower", 1, SQLITE_UTF8, NULL, NULL, NULL, NULL));
    CHECK(run(db, "SELECT lower(1)") == SQLITE_OK);
    CHECK(!sqlite3_create_collation(db, "length", SQLITE_UTF8, NULL, own_order));
    CHECK(run(db, "SELECT 'a' < 'b' COLLATE length") && says(db, "\"length\""));
    CHECK(!sqlite3_collation_needed(db, NULL, define_late));
    CHECK(run(db, "SELECT 'a' < 'b' COLLATE uint") && says(db, "\"uint\""));
    CHECK(!sqlite3_create_function(db, "sum", 1, SQLITE_UTF8, NULL, own_function, NULL, NULL));
    CHECK(run(db, "SELECT sum(a ORDER BY a, -a) FROM t") && says(db, "\"sum\""));
    CHECK(!sqlite3_create_collation(db, "NOCASE", SQLITE_UTF8, NULL, own_order));
    CHECK(run(db, "SELECT 1") && says(db, "NOCASE"));
    sqlite3_close(db);
}

// An extension gets SQLite's own functions, which would take the handle for an empty database.
static int (*extension_exec)(sqlite3 *, const char *, int (*)(void *, int, char **, char **),
                             void *, char **);

static int extension(sqlite3 *db, char **message, const sqlite3_api_routines *api) {
    (void)db, (void)message;
    extension_exec = api->exec;
    return SQLITE_OK;
}

static void check_extensions(void) {
    sqlite3_auto_extension((void (*)(void))extension);
    sqlite3 *db = open_as("%s");
    CHECK(extension_exec &&
          extension_exec(db, "CREATE TABLE never(a)", NULL, NULL, NULL) == SQLITE_AUTH);
    sqlite3_reset_auto_extension();
    sqlite3_close(db);
}

enum { THREADS = 6, INSERTS = 20 };

static void *insert(void *shared) {
    sqlite3 *db = shared ? shared : open_as("%s");
    for (int i = 0; i < INSERTS; i++) {
        CHECK(sqlite3_exec(db, "INSERT INTO t VALUES (1)", NULL, NULL, NULL) == SQLITE_OK);
        CHECK(number(db, "SELECT count(*) FROM t") > i);
    }
    if (!shared) sqlite3_close(db);
    return NULL;
}

static void check_threads(sqlite3 *db) {
    pthread_t threads[THREADS];
    for (int i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, insert, i % 2 ? db : NULL);
    for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    CHECK(number(db, "SELECT count(*) FROM t") == THREADS * INSERTS);
}

static atomic_int stopped;

static void *interrupt(void *db) {
    for (; !stopped; sqlite3_sleep(20)) sqlite3_interrupt(db);
    return NULL;
}

static void check_interrupt(sqlite3 *db) {
    pthread_t thread;
    pthread_create(&thread, NULL, interrupt, db);
    CHECK(run(db, "WITH n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT count(*) FROM n") ==
          SQLITE_INTERRUPT);
    CHECK(says(db, "interrupted"));
    stopped = 1;
    pthread_join(thread, NULL);
    CHECK(number(db, "SELECT 5") == 5);
}

static int commit_at_third_try(void *holder, int tries) {
    return tries < 2 || run(holder, "COMMIT") == SQLITE_OK;
}

// At the server, the second writer would wait until the first had lost its transaction.
static void check_own_turn(sqlite3 *db) {
    sqlite3 *other = open_as("%s");
    CHECK(run(db, "CREATE TABLE turns(a); BEGIN; INSERT INTO turns VALUES (1)") == SQLITE_OK);
    CHECK(run(other, "INSERT INTO turns VALUES (2)") == SQLITE_BUSY && says(other, "locked"));
    CHECK(run(other, "PRAGMA optimize") == SQLITE_BUSY);
    CHECK(run(other, "PRAGMA main.incremental_vacuum(1)") == SQLITE_BUSY);
    CHECK(run(other, "PRAGMA busy_timeout=20; BEGIN IMMEDIATE") == SQLITE_BUSY);
    CHECK(run(other, "BEGIN") == SQLITE_OK && sqlite3_txn_state(other, NULL) == SQLITE_TXN_NONE);
    CHECK(number(other, "SELECT count(*) FROM turns") == 0 && run(other, "COMMIT") == SQLITE_OK);
    sqlite3_busy_handler(other, commit_at_third_try, db);
    CHECK(run(other, "INSERT INTO turns VALUES (4)") == SQLITE_OK);
    CHECK(number(db, "SELECT sum(a) FROM turns") == 5);
    sqlite3_close(other);
}

static sqlite3 *signalled;

static void on_alarm(int unused) {
    (void)unused;
    sqlite3_interrupt(signalled); // NOLINT(bugprone-signal-handler,cert-sig30-c): SQLite allows it
}

// A handler that took a lock would soon meet its own thread inside it.
static void check_signals(sqlite3 *db) {
    sqlite3_stmt *stmt = NULL;
    signalled = db;
    CHECK(!sqlite3_prepare_v2(db, "SELECT 1", -1, &stmt, NULL) && sqlite3_step(stmt) == SQLITE_ROW);
    CHECK(signal(SIGALRM, on_alarm) != SIG_ERR);
    ualarm(100, 100);
    for (int i = 0; i < 2000000; i++) CHECK(sqlite3_column_int(stmt, 0) == 1);
    ualarm(0, 0);
    sqlite3_finalize(stmt);
}

// The last statement closes the connection, and that rolls back.
static void check_late_close(sqlite3 *db) {
    sqlite3 *other = open_as("%s");
    sqlite3_stmt *stmt = NULL;
    CHECK(run(other, "BEGIN; DELETE FROM t") == SQLITE_OK &&
          sqlite3_txn_state(other, NULL) == SQLITE_TXN_WRITE);
    CHECK(sqlite3_prepare_v2(other, "SELECT ?", -1, &stmt, NULL) == SQLITE_OK);
    CHECK(sqlite3_close_v2(other) == SQLITE_OK && sqlite3_finalize(stmt) == SQLITE_OK);
    CHECK(run(db, "DELETE FROM t") == SQLITE_OK && sqlite3_changes(db) == THREADS * INSERTS);
}

int main(int argc, char **argv) {
    CHECK(argc == 2);
    tenant = argv[1];
    sqlite3 *db = open_as("%s");
    CHECK(run(db, "CREATE TABLE t(a)") == SQLITE_OK);
    check_names();
    check_refusals(db);
    check_definitions();
    check_extensions();
    check_threads(db);
    check_interrupt(db);
    check_signals(db);
    check_own_turn(db);
    check_late_close(db);
    CHECK(sqlite3_close(db) == SQLITE_OK);
}
