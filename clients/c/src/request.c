#include "request.h"

#include <stdlib.h>
#include <string.h>

#include "text.h"

static void word(yajl_gen g, const char *text) {
    yajl_gen_string(g, (const unsigned char *)text, strlen(text));
}

static void field(yajl_gen g, const char *key, const char *text) {
    word(g, key);
    word(g, text);
}

static void flag(yajl_gen g, const char *key) {
    word(g, key);
    yajl_gen_bool(g, true);
}

static void object(yajl_gen g, const char *key) {
    word(g, key);
    yajl_gen_map_open(g);
}

static void array(yajl_gen g, const char *key) {
    word(g, key);
    yajl_gen_array_open(g);
}

static bool base64(yajl_gen g, const unsigned char *bytes, size_t size) {
    unsigned char *text = malloc(size * 4 / 3 + 1);
    if (!text) return false;
    word(g, "base64");
    yajl_gen_string(g, text, base64_encode(text, bytes, size));
    free(text);
    return true;
}

static bool string(yajl_gen g, sqlite3_value *v, bool is_text) {
    const unsigned char *bytes = is_text ? sqlite3_value_text(v) : sqlite3_value_blob(v);
    size_t size = (size_t)sqlite3_value_bytes(v);
    if (!bytes && (is_text || size)) return false;
    field(g, "type", is_text ? "text" : "blob");
    if (!is_text || !is_utf8(bytes, size)) return base64(g, bytes, size);
    word(g, "value");
    yajl_gen_string(g, bytes, size);
    return true;
}

static bool argument(yajl_gen g, sqlite3_value *v) {
    char number[NUMBER_BYTES];
    int type = v ? sqlite3_value_type(v) : SQLITE_NULL;
    yajl_gen_map_open(g);
    if (type == SQLITE_NULL) {
        field(g, "type", "null");
    } else if (type == SQLITE_INTEGER) {
        field(g, "type", "integer");
        field(g, "value", sqlite3_snprintf(sizeof number, number, "%lld", sqlite3_value_int64(v)));
    } else if (type == SQLITE_FLOAT) {
        format_float(number, sqlite3_value_double(v));
        field(g, "type", "float");
        word(g, "value");
        yajl_gen_number(g, number, strlen(number));
    } else if (!string(g, v, type == SQLITE_TEXT)) {
        return false;
    }
    yajl_gen_map_close(g);
    return true;
}

// The caller closes the statement, and then the step. An outcome is "ok" or "error".
static void open_step(yajl_gen g, const char *sql, const char *outcome, int of_step) {
    yajl_gen_map_open(g);
    if (outcome) {
        object(g, "condition");
        field(g, "type", outcome);
        word(g, "step");
        yajl_gen_integer(g, of_step);
        yajl_gen_map_close(g);
    }
    object(g, "stmt");
    field(g, "sql", sql);
}

static void plain_step(yajl_gen g, const char *sql, const char *outcome, int of_step) {
    open_step(g, sql, outcome, of_step);
    yajl_gen_map_close(g);
    yajl_gen_map_close(g);
}

int request_preludes(const struct request *r) {
    return r->counts_first + r->defers_keys + (r->begin != NULL);
}

// Each step up to the statement runs only if the one before it has succeeded.
static void prelude(yajl_gen g, const char *sql, int *steps) {
    plain_step(g, sql, *steps ? "ok" : NULL, *steps - 1);
    ++*steps;
}

static bool batch(yajl_gen g, const struct request *r) {
    object(g, "batch");
    array(g, "steps");
    int preludes = 0;
    if (r->counts_first) prelude(g, "SELECT total_changes()", &preludes);
    if (r->defers_keys) prelude(g, "PRAGMA defer_foreign_keys=ON", &preludes);
    if (r->begin) prelude(g, r->begin, &preludes);
    open_step(g, r->sql, preludes ? "ok" : NULL, preludes - 1);
    array(g, "args");
    for (int i = 0; i < r->argument_count; i++) {
        if (!argument(g, r->arguments[i])) return false;
    }
    yajl_gen_array_close(g);
    yajl_gen_map_close(g);
    yajl_gen_map_close(g);
    if (r->kind == SQL_CHANGE) {
        plain_step(g, "SELECT total_changes()", NULL, 0);
        plain_step(g, "SELECT changes()", "error", preludes);
        plain_step(g, "SELECT last_insert_rowid()", "error", preludes);
    }
    yajl_gen_array_close(g);
    yajl_gen_map_close(g);
    return true;
}

static bool pipeline(yajl_gen g, const struct request *r) {
    static const char *const types[] = {
        [REQUEST_RUN] = "batch", [REQUEST_DESCRIBE] = "describe", [REQUEST_CLOSE] = "close"};
    array(g, "requests");
    yajl_gen_map_open(g);
    field(g, "type", types[r->type]);
    if (r->type == REQUEST_DESCRIBE) field(g, "sql", r->sql);
    if (r->type == REQUEST_RUN && !batch(g, r)) return false;
    yajl_gen_map_close(g);
    yajl_gen_array_close(g);
    return true;
}

yajl_gen request_encode(const struct request *r, const char *baton) {
    yajl_gen g = yajl_gen_alloc(NULL);
    if (!g) return NULL;
    yajl_gen_map_open(g);
    if (baton) field(g, "baton", baton); // it must come first
    field(g, "client", "paddock-sqlite");
    flag(g, "pinned");
    flag(g, "text_as_base64");
    if (!(r->type == REQUEST_CURSOR ? batch(g, r) : pipeline(g, r))) {
        yajl_gen_free(g);
        return NULL;
    }
    yajl_gen_map_close(g);
    return g;
}
