#include "parameters.h"

#include <stdlib.h>
#include <string.h>
#include <sys/param.h>

static struct token next_parameter(struct scanner *s) {
    struct token t = sql_next(s);
    while (t.type != TOKEN_END && t.type != TOKEN_PARAMETER) t = sql_next(s);
    return t;
}

// The first row is there so that the handle has one to stop at.
int parameters_compile(struct connection *c, const char *sql, sqlite3_stmt **handle) {
    struct scanner s = {sql, strlen(sql)};
    sqlite3_str *rows = sqlite3_str_new(NULL);
    sqlite3_str_appendall(rows, "VALUES (0)");
    for (struct token t = next_parameter(&s); t.size; t = next_parameter(&s)) {
        sqlite3_str_appendf(rows, ",( %.*s )", (int)t.size, t.text);
    }
    char *text = sqlite3_str_finish(rows);
    int rc = text ? connection_compile(c, text, handle) : SQLITE_NOMEM;
    sqlite3_free(text);
    return rc;
}

// Returns 0 if it has no memory.
static int number_of(sqlite3_stmt *handle, struct token t, int highest) {
    if (*t.text == '?') return t.size == 1 ? highest + 1 : (int)strtol(t.text + 1, NULL, 10);
    char *name = strndup(t.text, t.size);
    int number = sqlite3_bind_parameter_index(handle, name);
    free(name);
    return number;
}

int parameters_read(struct connection *c, sqlite3_stmt *handle, const char *sql,
                    sqlite3_value **values) {
    struct scanner s = {sql, strlen(sql)};
    int highest = 0, rc = connection_step(c, handle);
    for (struct token t = next_parameter(&s); t.size && rc == SQLITE_ROW; t = next_parameter(&s)) {
        int number = number_of(handle, t, highest);
        if (number < 1 || number > sqlite3_bind_parameter_count(handle)) return SQLITE_NOMEM;
        highest = MAX(highest, number);
        rc = REAL(step)(handle);
        if (rc != SQLITE_ROW || values[number - 1]) continue;
        values[number - 1] = sqlite3_value_dup(REAL(column_value)(handle, 0));
        if (!values[number - 1]) return SQLITE_NOMEM;
    }
    return rc == SQLITE_ROW ? SQLITE_OK : rc;
}

// Returns what the next row has between its parentheses.
static struct token next_row(struct scanner *rows) {
    struct token t = sql_next(rows);
    while (t.size && !token_is(t, "(")) t = sql_next(rows);
    struct token inside = t = sql_next(rows);
    for (int depth = 0; t.size && (depth || !token_is(t, ")")); t = sql_next(rows)) {
        depth += token_is(t, "(") - token_is(t, ")");
        inside.size = (size_t)(t.text + t.size - inside.text);
    }
    return inside;
}

char *parameters_expand(sqlite3_stmt *handle, const char *sql) {
    char *expanded = REAL(expanded_sql)(handle);
    if (!expanded) return NULL;
    struct scanner s = {sql, strlen(sql)}, rows = {expanded, strlen(expanded)};
    sqlite3_str *out = sqlite3_str_new(NULL);
    next_row(&rows);
    for (struct token t = next_parameter(&s); t.size; t = next_parameter(&s)) {
        struct token value = next_row(&rows);
        sqlite3_str_append(out, sql, (int)(t.text - sql));
        sqlite3_str_append(out, value.text, (int)value.size);
        sql = s.at;
    }
    sqlite3_str_appendall(out, sql);
    sqlite3_free(expanded);
    return sqlite3_str_finish(out);
}
