#include "answer.h"

#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <yajl/yajl_parse.h>

#include "text.h"

enum { MAX_DEPTH = 16, MAX_COLUMNS = 32767 };

// A place is what a JSON value means, which follows from the keys that lead to it. Whatever this
// file doesn't know is IGNORED, so the server may add fields.
enum place {
    IGNORED,
    LINE,
    BATON,
    LINE_TYPE,
    STEP,
    AFFECTED,
    ROWID,
    COLUMNS,
    COLUMN,
    COLUMN_NAME,
    COLUMN_DECLTYPE,
    ROW,
    VALUE,
    VALUE_TYPE,
    VALUE_VALUE,
    VALUE_BASE64,
    ERROR,
    CODE,
    EXTENDED_CODE,
    MESSAGE,
    RESULTS,
    RESULT,
    RESPONSE,
    OUTCOME,
    READ_ONLY,
    STEP_RESULTS,
    STEP_RESULT,
    STEP_ROWS,
    STEP_ROW,
    STEP_ERRORS,
};

static const struct {
    enum place from;
    enum place to;
    const char *key; // NULL for the items of an array
} paths[] = {
    {VALUE, VALUE_TYPE, "type"},
    {VALUE, VALUE_VALUE, "value"},
    {VALUE, VALUE_BASE64, "base64"},
    {STEP_ROW, VALUE, NULL},
    {STEP_ROWS, STEP_ROW, NULL},
    {ROW, VALUE, NULL},
    {LINE, LINE_TYPE, "type"},
    {LINE, ROW, "row"},
    {LINE, BATON, "baton"},
    {LINE, STEP, "step"},
    {LINE, COLUMNS, "cols"},
    {LINE, AFFECTED, "affected_row_count"},
    {LINE, ROWID, "last_insert_rowid"},
    {LINE, ERROR, "error"},
    {LINE, CODE, "code"},
    {LINE, MESSAGE, "message"},
    {LINE, RESULTS, "results"},
    {COLUMNS, COLUMN, NULL},
    {COLUMN, COLUMN_NAME, "name"},
    {COLUMN, COLUMN_DECLTYPE, "decltype"},
    {ERROR, CODE, "code"},
    {ERROR, EXTENDED_CODE, "extended_code"},
    {ERROR, MESSAGE, "message"},
    {RESULTS, RESULT, NULL},
    {RESULT, ERROR, "error"},
    {RESULT, RESPONSE, "response"},
    {RESPONSE, OUTCOME, "result"},
    {OUTCOME, COLUMNS, "cols"},
    {OUTCOME, READ_ONLY, "is_readonly"},
    {OUTCOME, STEP_RESULTS, "step_results"},
    {OUTCOME, STEP_ERRORS, "step_errors"},
    {STEP_RESULTS, STEP_RESULT, NULL},
    {STEP_RESULT, COLUMNS, "cols"},
    {STEP_RESULT, STEP_ROWS, "rows"},
    {STEP_RESULT, AFFECTED, "affected_row_count"},
    {STEP_RESULT, ROWID, "last_insert_rowid"},
    {STEP_ERRORS, ERROR, NULL},
};

// Bytes always end in a NUL, which size doesn't count.
struct bytes {
    char *data;
    size_t size, capacity;
};

// What a line has said so far. It counts only once the line ends, so its fields may be in any
// order.
struct line {
    char type[16];
    long long step;
    struct counter affected, rowid;
    struct server_error error;
    struct column *columns;
    int column_count, value_count;
    bool has_result, has_steps;
};

struct parser {
    struct answer *answer;
    yajl_handle yajl;

    // YAJL reads an unfinished string again for each part. So while it is in one, the parts double.
    struct bytes unfed;
    size_t stuck; // bytes that it has been given since it last found a string's end

    enum place open[MAX_DEPTH], next;
    int depth;

    struct line line;
    long long step; // the one that has begun and not ended, or -1
    long long item; // the step of the next item in a pipeline's list. Preludes are below 0

    char value_type[16];
    enum place value_form; // VALUE_VALUE, VALUE_BASE64, or IGNORED if it has had neither
    struct bytes value;
};

static bool cannot_keep(struct answer *a) {
    a->local_errno = errno ? errno : ENOMEM;
    return false;
}

static bool append(struct parser *p, struct bytes *b, const char *data, size_t size) {
    if (b->size + size >= b->capacity) {
        size_t capacity = 2 * b->capacity + size + 1;
        char *larger = realloc(b->data, capacity);
        if (!larger) return cannot_keep(p->answer);
        b->data = larger;
        b->capacity = capacity;
    }
    memcpy(b->data + b->size, data, size);
    b->size += size;
    b->data[b->size] = 0;
    return true;
}

static bool keep(struct parser *p, char **field, const char *text, size_t size) {
    free(*field);
    *field = strndup(text, size);
    return *field || cannot_keep(p->answer);
}

// A word that doesn't fit is none that we know.
static bool keep_word(char *to, size_t room, const char *text, size_t size) {
    size = size < room ? size : 0;
    memcpy(to, text, size);
    to[size] = 0;
    return true;
}

static bool keep_integer(long long *to, const char *text, size_t size) {
    char digits[NUMBER_BYTES];
    return keep_word(digits, sizeof digits, text, size) && parse_integer(digits, to);
}

static void free_error(struct server_error *e) {
    free(e->code);
    free(e->extended_code);
    free(e->message);
    *e = (struct server_error){0};
}

void columns_free(struct column *columns, int count) {
    for (int i = 0; columns && i < count; i++) {
        free(columns[i].name);
        free(columns[i].decltype);
    }
    free(columns);
}

static void clear_line(struct line *l) {
    free_error(&l->error);
    columns_free(l->columns, l->column_count);
    *l = (struct line){.step = -1};
}

static bool add_column(struct parser *p) {
    struct line *l = &p->line;
    if (l->column_count == MAX_COLUMNS) return false;
    struct column *more = reallocarray(l->columns, (size_t)l->column_count + 1, sizeof *more);
    if (!more) return cannot_keep(p->answer);
    l->columns = more;
    more[l->column_count++] = (struct column){0};
    return true;
}

static bool read_cell(struct parser *p, struct cell *c) {
    const char *type = p->value_type;
    bool plain = p->value_form == VALUE_VALUE, encoded = p->value_form == VALUE_BASE64;
    if (strcmp(type, "integer") == 0) {
        c->type = SQLITE_INTEGER;
        return plain && parse_integer(p->value.data, &c->integer);
    }
    if (strcmp(type, "float") == 0) {
        c->type = SQLITE_FLOAT;
        return plain && parse_float(p->value.data, &c->real);
    }
    if (strcmp(type, "null") == 0) {
        c->type = SQLITE_NULL;
        return true;
    }
    unsigned char *bytes = (unsigned char *)p->value.data;
    ptrdiff_t size =
        encoded ? base64_decode(bytes, bytes, p->value.size) : (ptrdiff_t)p->value.size;
    c->type = strcmp(type, "text") == 0 ? SQLITE_TEXT : SQLITE_BLOB;
    c->size = (int)size;
    if (size < 0 || size != c->size) return false;
    return c->type == SQLITE_TEXT ? plain || encoded : encoded && strcmp(type, "blob") == 0;
}

static bool end_value(struct parser *p) {
    struct answer *a = p->answer;
    struct cell c = {0};
    if (p->step < 0 || p->line.value_count++ == MAX_COLUMNS || !read_cell(p, &c)) return false;
    if (p->step != STEP_STATEMENT) {
        a->counters[p->step] = (struct counter){true, c.integer};
        return c.type == SQLITE_INTEGER;
    }
    return (spool_write(&a->rows, &c, sizeof c) &&
            spool_write(&a->rows, p->value.data, (size_t)c.size)) ||
           cannot_keep(a);
}

static bool take_columns(struct answer *a, struct line *l) {
    if (a->columns || a->row_count) return false;
    a->columns = l->columns;
    a->column_count = l->column_count;
    l->columns = NULL;
    l->column_count = 0;
    return true;
}

static bool take_error(struct server_error *to, struct line *l) {
    free_error(to);
    *to = l->error;
    l->error = (struct server_error){0};
    return to->message != NULL;
}

static bool finish(struct answer *a) {
    bool first = !a->finished;
    a->finished = true;
    return first;
}

static bool end_row(struct parser *p) {
    bool ours = p->step == STEP_STATEMENT;
    int values = p->line.value_count;
    p->line.value_count = 0;
    p->answer->row_count += ours;
    return p->step >= 0 && values > 0 && values == (ours ? p->answer->column_count : 1);
}

static bool begin_step(struct parser *p, long long step) {
    bool between = p->step < 0 && !p->line.value_count;
    p->step = step;
    return between && step < STEP_COUNT;
}

static bool keep_columns(struct parser *p) {
    struct line *l = &p->line;
    if (p->step == STEP_STATEMENT) return !p->answer->finished && take_columns(p->answer, l);
    columns_free(l->columns, l->column_count);
    l->columns = NULL;
    l->column_count = 0;
    return true;
}

static bool end_step(struct parser *p) {
    bool ours = p->step == STEP_STATEMENT;
    p->step = -1;
    if (!ours) return true;
    p->answer->counters[STEP_CHANGES] = p->line.affected;
    p->answer->counters[STEP_ROWID] = p->line.rowid;
    return finish(p->answer);
}

// The failure of a prelude counts as that of its statement.
static bool fail_step(struct parser *p, long long step) {
    p->step = -1;
    if (step <= STEP_STATEMENT) return finish(p->answer) && take_error(&p->answer->error, &p->line);
    free_error(&p->line.error);
    return true;
}

static bool end_line(struct parser *p) {
    struct answer *a = p->answer;
    struct line *l = &p->line;
    if (strcmp(l->type, "row") == 0) return end_row(p);
    if (l->value_count) return false;
    if (strcmp(l->type, "step_begin") == 0)
        return l->step >= 0 && begin_step(p, l->step) && keep_columns(p);
    if (strcmp(l->type, "step_end") == 0) return p->step >= 0 && end_step(p);
    if (strcmp(l->type, "step_error") == 0) return fail_step(p, l->step);
    if (l->has_steps) return true;
    if (l->has_result)
        return finish(a) && (l->error.message ? take_error(&a->error, l) : take_columns(a, l));
    bool refuses = strcmp(l->type, "error") == 0 || l->error.message;
    return !refuses || take_error(&a->refusal, l);
}

static enum place follow(enum place from, const char *key, size_t size) {
    for (size_t i = 0; i < sizeof paths / sizeof *paths; i++) {
        const char *known = paths[i].key;
        if (paths[i].from != from || !known != !key) continue;
        if (!key || (strlen(known) == size && memcmp(known, key, size) == 0)) return paths[i].to;
    }
    return IGNORED;
}

// Inside an object, each key replaces what this sets.
static void expect_item(struct parser *p) {
    p->next = p->depth ? follow(p->open[p->depth - 1], NULL, 0) : LINE;
}

static int on_key(void *context, const unsigned char *key, size_t size) {
    struct parser *p = context;
    p->next = follow(p->open[p->depth - 1], (const char *)key, size);
    return true;
}

static int on_open(void *context) {
    struct parser *p = context;
    enum place place = p->next;
    if (p->depth == MAX_DEPTH) return false;
    p->open[p->depth++] = place;
    expect_item(p);
    if (place == VALUE) {
        p->value_type[0] = 0;
        p->value_form = IGNORED;
    }
    p->line.has_result |= place == RESPONSE || (place == ERROR && p->open[p->depth - 2] == RESULT);
    if (place == STEP_RESULTS || place == STEP_ERRORS) {
        p->line.has_steps = true;
        p->item = -p->answer->preludes;
    }
    if (place == STEP_RESULT) {
        bool counts = p->answer->counts_first && p->item == -p->answer->preludes;
        long long step = p->item++;
        return begin_step(p, counts ? STEP_TOTAL_BEFORE : step);
    }
    return place != COLUMN || add_column(p);
}

static int on_close(void *context) {
    struct parser *p = context;
    enum place place = p->open[--p->depth];
    expect_item(p);
    if (place == VALUE) return end_value(p);
    if (place == STEP_ROW) return end_row(p);
    if (place == STEP_RESULT) return end_step(p);
    if (place == COLUMNS && p->open[p->depth - 1] == STEP_RESULT) return keep_columns(p);
    if (place == ERROR && p->open[p->depth - 1] == STEP_ERRORS) return fail_step(p, p->item++);
    if (place != LINE) return true;
    bool ok = end_line(p);
    clear_line(&p->line);
    return ok;
}

// A number and a string are both taken as their text.
static int on_text(void *context, const char *text, size_t size) {
    struct parser *p = context;
    struct line *l = &p->line;
    p->stuck = 0;
    switch (p->next) {
    case IGNORED: return true;
    case BATON:
        p->answer->has_baton = true;
        return size > 0 && keep(p, &p->answer->baton, text, size);
    case LINE_TYPE: return keep_word(l->type, sizeof l->type, text, size);
    case STEP: return keep_integer(&l->step, text, size);
    case AFFECTED: return l->affected.known = keep_integer(&l->affected.value, text, size);
    case ROWID: return l->rowid.known = keep_integer(&l->rowid.value, text, size);
    case COLUMN_NAME: return keep(p, &l->columns[l->column_count - 1].name, text, size);
    case COLUMN_DECLTYPE: return keep(p, &l->columns[l->column_count - 1].decltype, text, size);
    case VALUE_TYPE: return keep_word(p->value_type, sizeof p->value_type, text, size);
    case VALUE_VALUE:
    case VALUE_BASE64:
        p->value_form = p->next;
        p->value.size = 0;
        return append(p, &p->value, text, size);
    case ERROR: return p->answer->names_refusal = true;
    case CODE: return keep(p, &l->error.code, text, size);
    case EXTENDED_CODE: return keep(p, &l->error.extended_code, text, size);
    case MESSAGE: return keep(p, &l->error.message, text, size);
    default: return false;
    }
}

static int on_string(void *context, const unsigned char *text, size_t size) {
    return on_text(context, (const char *)text, size);
}

static int on_boolean(void *context, int value) {
    struct parser *p = context;
    if (p->next == READ_ONLY) p->answer->read_only = value;
    return p->next == READ_ONLY || p->next == IGNORED;
}

static int on_null(void *context) {
    struct parser *p = context;
    p->answer->has_baton |= p->next == BATON;
    p->item += p->next == STEP_RESULT || p->next == ERROR;
    return p->next != VALUE && p->next != COLUMN;
}

static bool start(struct answer *a) {
    static const yajl_callbacks callbacks = {
        .yajl_null = on_null,
        .yajl_boolean = on_boolean,
        .yajl_number = on_text,
        .yajl_string = on_string,
        .yajl_start_map = on_open,
        .yajl_map_key = on_key,
        .yajl_end_map = on_close,
        .yajl_start_array = on_open,
        .yajl_end_array = on_close,
    };
    struct parser *p = a->parser = malloc(sizeof *p);
    if (!p) return cannot_keep(a);
    *p = (struct parser){.answer = a, .next = LINE, .step = -1, .line.step = -1};
    p->yajl = yajl_alloc(&callbacks, NULL, p);
    return p->yajl ? yajl_config(p->yajl, yajl_allow_multiple_values, 1) : cannot_keep(a);
}

static bool parse_unfed(struct parser *p) {
    size_t size = p->unfed.size;
    p->unfed.size = 0;
    p->stuck += size;
    return !size || yajl_parse(p->yajl, (unsigned char *)p->unfed.data, size) == yajl_status_ok;
}

static bool judge(struct answer *a, bool ok) {
    a->malformed |= !ok && !a->local_errno;
    return ok;
}

bool answer_feed(struct answer *a, const char *bytes, size_t size) {
    if (a->malformed || a->local_errno || (!a->parser && !start(a))) return false;
    struct parser *p = a->parser;
    return judge(a,
                 append(p, &p->unfed, bytes, size) && (p->unfed.size < p->stuck || parse_unfed(p)));
}

static void stop(struct answer *a) {
    struct parser *p = a->parser;
    if (!p) return;
    if (p->yajl) yajl_free(p->yajl);
    clear_line(&p->line);
    free(p->unfed.data);
    free(p->value.data);
    free(p);
    a->parser = NULL;
}

bool answer_end(struct answer *a) {
    bool ok = answer_feed(a, "\n", 1) && parse_unfed(a->parser) &&
              yajl_complete_parse(a->parser->yajl) == yajl_status_ok && a->parser->depth == 0;
    stop(a);
    return judge(a, ok);
}

void answer_free(struct answer *a) {
    stop(a);
    free(a->baton);
    free_error(&a->error);
    free_error(&a->refusal);
    columns_free(a->columns, a->column_count);
    spool_free(&a->rows);
    *a = (struct answer){0};
}
