// Gives libFuzzer's input to each of the library's parsers. It opens no connection.

#include <stdint.h>

#include "check.h"
#include "parameters.h"
#include "response.h"
#include "text.h"

// An answer that is accepted has whole rows, however it was split.
static long long read_answer(const char *data, size_t size, size_t split) {
    struct answer a = {.preludes = (int)(size % 4), .counts_first = size % 4 > 1};
    bool ok = answer_feed(&a, data, split) && answer_feed(&a, data + split, size - split) &&
              answer_end(&a);
    for (long long i = 0; ok && i < a.row_count * a.column_count; i++) {
        struct cell c;
        CHECK(spool_read(&a.rows, &c, sizeof c) && c.type >= SQLITE_INTEGER &&
              c.type <= SQLITE_NULL);
        for (char byte = 0; c.size > 0; c.size--) CHECK(spool_read(&a.rows, &byte, 1));
    }
    CHECK(!ok || !spool_read(&a.rows, &(char){0}, 1));
    long long rows = ok ? a.row_count : -1;
    answer_free(&a);
    return rows;
}

// However a response is split, it has the same status, end and rows.
static long long read_response(const char *data, size_t size, size_t split) {
    struct response r = {0};
    struct answer a = {0};
    bool ok = response_feed(&r, data, split, &a) &&
              response_feed(&r, data + split, size - split, &a) && r.part >= PART_UNTIL_CLOSE &&
              answer_end(&a);
    long long seen = ok ? (r.status + a.row_count) * 4 + (r.part == PART_END) * 2LL + r.closes : -1;
    answer_free(&a);
    return seen;
}

static bool controls; // the last statement, by SQLite's word

static int only_compile(void *unused, int action, const char *a, const char *b, const char *c,
                        const char *d) {
    (void)unused, (void)a, (void)b, (void)c, (void)d;
    controls |= action == SQLITE_TRANSACTION || action == SQLITE_SAVEPOINT;
    return action == SQLITE_PRAGMA ? SQLITE_DENY : SQLITE_OK; // those act as they are compiled
}

// Whatever SQLite compiles, the library cuts at the same place, and gives the same parameters.
static void read_sql(const char *sql) {
    static struct connection c;
    if (!c.shadow) {
        CHECK(!sqlite3_open(":memory:", &c.shadow) &&
              !sqlite3_exec(c.shadow, "CREATE TABLE t(a)", NULL, NULL, NULL));
        sqlite3_set_authorizer(c.shadow, only_compile, NULL);
    }
    struct scanner rest = {sql, SIZE_MAX};
    CHECK(sql_cut(&rest));
    char *first = strndup(sql, (size_t)(rest.at - sql));
    struct scanner whole = {first, strlen(first)};
    enum sql_kind kind = sql_classify(whole);
    bool gives_rows = sql_may_give_rows(whole, kind);
    (void)(sql_calls(whole, "a", 1) + sql_collates(whole, "a") + sql_writes(whole, kind) +
           token_is_on(sql_pragma(whole).value) + sql_selects_whole_table(whole) +
           sql_may_select_all(whole));
    sqlite3_free(sql_mark_patterns(whole));
    struct control control = sql_control(whole);
    if (control.savepoint.size) {
        char *name = malloc(control.savepoint.size + 1);
        token_unquote(control.savepoint, name);
        CHECK(token_spells(control.savepoint, name));
        free(name);
    }

    sqlite3_stmt *real = NULL, *ours = NULL;
    const char *tail = NULL;
    int rc = parameters_compile(&c, first, &ours);
    if (!rc) sqlite3_free(parameters_expand(ours, first));
    controls = false;
    if (!sqlite3_prepare_v2(c.shadow, sql, -1, &real, &tail) && real) {
        CHECK(!rc && tail == rest.at && kind != SQL_NONE);
        CHECK(!control.verb == !controls || kind == SQL_EXPLAIN || kind == SQL_EXPLAIN_PLAN);
        CHECK(gives_rows || !sqlite3_column_count(real));
        CHECK((kind != SQL_QUERY && kind != SQL_CHANGE) ||
              sqlite3_stmt_readonly(real) == (kind == SQL_QUERY));
        CHECK(sqlite3_bind_parameter_count(real) == sqlite3_bind_parameter_count(ours));
    }
    sqlite3_finalize(real);
    sqlite3_finalize(ours);
    free(first);
}

static void read_name(const char *text) {
    struct name n;
    struct failure f = {0};
    const char *rest = name_find(text);
    if (!rest) return;
    CHECK(name_parse(&n, rest, &f) ||
          (!strpbrk(n.url, " ?#\r\n") && !strpbrk(n.tenant, " ?#/\r\n") &&
           !strpbrk(n.token, "\r\n")));
    name_leaves_to_server(&n, "a");
    name_free(&n);
    failure_clear(&f);
}

int LLVMFuzzerTestOneInput(const char *data, size_t size);

int LLVMFuzzerTestOneInput(const char *data, size_t size) {
    char *text = strndup(data, size);
    checking = text;
    CHECK(read_answer(data, size, 0) == read_answer(data, size, size / 2));
    CHECK(read_response(data, size, 0) == read_response(data, size, size / 2));
    read_sql(text);
    read_name(text);
    unsigned char *copy = malloc(size * 4 / 3 + 1);
    size_t encoded = base64_encode(copy, (const unsigned char *)data, size);
    CHECK(base64_decode(copy, copy, encoded) == (ptrdiff_t)size && !memcmp(copy, data, size));
    is_utf8((const unsigned char *)data, size);
    free(copy);
    free(text);
    return 0;
}
