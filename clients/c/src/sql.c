#include "sql.h"

#include <limits.h>
#include <sqlite3.h>
#include <stdlib.h>
#include <string.h>

static char peek(const struct scanner *s, size_t i) {
    if (i >= s->left) return 0;
    return s->at[i];
}

static bool is_digit(char c) { return c >= '0' && c <= '9'; }
static bool is_space(char c) { return c == ' ' || (c >= '\t' && c <= '\r'); }

static bool in_word(char c) {
    return is_digit(c) || (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_' ||
           c == '$' || (unsigned char)c >= 0x80;
}

static void advance(struct scanner *s, size_t size) {
    s->at += size;
    s->left -= size;
}

// Returns the size of the space or comment that comes next, if one does.
static size_t blank_size(const struct scanner *s) {
    char c = peek(s, 0);
    size_t i = 2;
    if (is_space(c)) return 1;
    if (c == '\xef' && peek(s, 1) == '\xbb' && peek(s, 2) == '\xbf') return 3;
    if (c == '-' && peek(s, 1) == '-') {
        while (peek(s, i) && peek(s, i) != '\n') i++;
        return i;
    }
    if (c == '/' && peek(s, 1) == '*') {
        while (peek(s, i) && !(peek(s, i) == '*' && peek(s, i + 1) == '/')) i++;
        return peek(s, i) ? i + 2 : i;
    }
    return 0;
}

static size_t quoted_size(const struct scanner *s, char closer) {
    size_t i = 1;
    for (; peek(s, i); i++) {
        if (peek(s, i) != closer) continue;
        if (closer == ']' || peek(s, i + 1) != closer) return i + 1;
        i++;
    }
    return i;
}

// A parameter's name may be one of Tcl's, such as $a::b(c).
static size_t named_size(const struct scanner *s) {
    size_t i = 1;
    for (bool named = false;;) {
        if (in_word(peek(s, i))) {
            named = true;
            i++;
        } else if (peek(s, i) == ':' && peek(s, i + 1) == ':') {
            i += 2;
        } else if (peek(s, i) == '(' && named) {
            while (peek(s, i) && !is_space(peek(s, i)) && peek(s, i) != ')') i++;
            return peek(s, i) == ')' ? i + 1 : i;
        } else {
            return i;
        }
    }
}

struct token sql_next(struct scanner *s) {
    for (size_t blank = blank_size(s); blank; blank = blank_size(s)) advance(s, blank);
    struct token t = {TOKEN_OTHER, s->at, 1};
    char c = peek(s, 0);
    if (!c) {
        t = (struct token){TOKEN_END, s->at, 0};
    } else if (c == '\'') {
        t.size = quoted_size(s, c);
    } else if (c == '"' || c == '`' || c == '[') {
        t = (struct token){TOKEN_QUOTED, s->at, quoted_size(s, (char)(c == '[' ? ']' : c))};
    } else if (c == '?') {
        t.type = TOKEN_PARAMETER;
        while (is_digit(peek(s, t.size))) t.size++;
    } else if (strchr(":@$#", c)) {
        t = (struct token){TOKEN_PARAMETER, s->at, named_size(s)};
    } else if (in_word(c)) {
        t.type = TOKEN_WORD;
        while (in_word(peek(s, t.size))) t.size++;
    } else if (c == '-' && peek(s, 1) == '>') {
        t.size = peek(s, 2) == '>' ? 3 : 2;
    }
    advance(s, t.size);
    return t;
}

bool token_is(struct token t, const char *text) {
    return t.size == strlen(text) && sqlite3_strnicmp(t.text, text, (int)t.size) == 0;
}

bool token_names(struct token t, const char *name) {
    if (t.size >= 2 && (t.type == TOKEN_QUOTED || *t.text == '\'')) {
        t.text++;
        t.size -= 2;
    }
    return token_is(t, name);
}

// Takes the next byte of the name that a token spells, or 0. at starts as 0.
static char take_letter(struct token t, size_t *at) {
    bool quoted = t.size >= 2 && (t.type == TOKEN_QUOTED || *t.text == '\'');
    size_t i = *at + quoted;
    if (i + quoted >= t.size) return 0;
    *at += quoted && *t.text != '[' && t.text[i] == *t.text ? 2 : 1;
    return t.text[i];
}

void token_unquote(struct token t, char *name) {
    for (size_t at = 0; (*name = take_letter(t, &at));) name++;
}

bool token_spells(struct token t, const char *name) {
    for (size_t at = 0;; name++) {
        char letter = take_letter(t, &at);
        if (sqlite3_strnicmp(&letter, name, 1) != 0) return false;
        if (!letter) return true;
    }
}

int token_number(struct token t) {
    int number = 0;
    size_t at = 0;
    for (char c = take_letter(t, &at); is_digit(c); c = take_letter(t, &at)) {
        if (number > (INT_MAX - 9) / 10) return INT_MAX;
        number = number * 10 + (c - '0');
    }
    return number;
}

bool token_is_on(struct token t) {
    return token_number(t) || token_names(t, "on") || token_names(t, "yes") ||
           token_names(t, "true");
}

static bool is_any(struct token t, const char *const *words) {
    while (*words && !token_is(t, *words)) words++;
    return *words != NULL;
}

#define IS_ANY(t, ...) is_any(t, (const char *const[]){__VA_ARGS__, NULL})

static struct token first_token(struct scanner *s) {
    struct token t = sql_next(s);
    while (token_is(t, ";")) t = sql_next(s);
    return t;
}

bool sql_cut(struct scanner *s) {
    struct token t = first_token(s);
    const char *start = t.text;
    bool may_be_trigger = IS_ANY(t, "create", "explain"), inside = false, after_end = false;
    for (; t.type != TOKEN_END; after_end = token_is(t, "end"), t = sql_next(s)) {
        if (!token_is(t, ";") || (inside && !after_end)) continue;
        if (!may_be_trigger) break;
        char *so_far = strndup(start, (size_t)(s->at - start));
        if (!so_far) return false;
        inside = !sqlite3_complete(so_far);
        free(so_far);
        if (!inside) break;
    }
    return true;
}

// Returns the verb of a statement that begins with WITH. It is the first to follow a table's body.
static struct token verb_after_with(struct scanner *s) {
    long depth = 0;
    bool closed = false;
    for (;;) {
        struct token t = sql_next(s);
        if (t.type == TOKEN_END || (closed && !IS_ANY(t, "as", ","))) return t;
        depth += token_is(t, "(") - token_is(t, ")");
        closed = depth == 0 && token_is(t, ")");
    }
}

enum sql_kind sql_classify(struct scanner s) {
    struct token t = first_token(&s);
    if (t.type == TOKEN_END) return SQL_NONE;
    if (token_is(t, "with")) t = verb_after_with(&s);
    if (IS_ANY(t, "select", "values")) return SQL_QUERY;
    if (IS_ANY(t, "insert", "replace", "update", "delete")) return SQL_CHANGE;
    if (IS_ANY(t, "create", "drop", "alter")) return SQL_DEFINE;
    struct token second = sql_next(&s);
    if (token_is(t, "explain")) return token_is(second, "query") ? SQL_EXPLAIN_PLAN : SQL_EXPLAIN;
    return token_is(t, "begin") && IS_ANY(second, "immediate", "exclusive") ? SQL_DEFINE
                                                                            : SQL_OTHER;
}

bool sql_may_give_rows(struct scanner s, enum sql_kind kind) {
    if (sql_restores_keys(s)) return false;
    struct token t = first_token(&s);
    if (kind == SQL_CHANGE) {
        while (t.type != TOKEN_END && !token_is(t, "returning")) t = sql_next(&s);
        return t.type != TOKEN_END;
    }
    return kind != SQL_DEFINE &&
           !IS_ANY(t, "begin", "commit", "end", "rollback", "savepoint", "release");
}

static bool is_end(struct token t) { return t.type == TOKEN_END || token_is(t, ";"); }

static struct control savepoint_control(enum verb verb, struct token t, struct scanner *s) {
    struct scanner rest = *s;
    if (verb != VERB_SAVEPOINT && token_is(t, "savepoint") && !is_end(sql_next(&rest)))
        t = sql_next(s);
    return (struct control){.verb = !is_end(t) && is_end(sql_next(s)) ? verb : VERB_NONE,
                            .savepoint = t};
}

struct control sql_control(struct scanner s) {
    struct token verb = first_token(&s), t = sql_next(&s);
    if (token_is(verb, "savepoint")) return savepoint_control(VERB_SAVEPOINT, t, &s);
    if (token_is(verb, "release")) return savepoint_control(VERB_RELEASE, t, &s);
    if (token_is(verb, "begin")) {
        if (token_is(t, "deferred")) t = sql_next(&s);
        if (token_is(t, "transaction")) t = sql_next(&s);
        return (struct control){.verb = VERB_BEGIN, .postponed = is_end(t) ? "BEGIN" : NULL};
    }
    if (token_is(t, "transaction")) {
        t = sql_next(&s);
        if (!is_end(t) && !token_is(t, "to")) t = sql_next(&s); // a name, which means nothing
    }
    bool rolls_back = token_is(verb, "rollback");
    if (rolls_back && token_is(t, "to"))
        return savepoint_control(VERB_ROLLBACK_TO, sql_next(&s), &s);
    if (!is_end(t) || !IS_ANY(verb, "commit", "end", "rollback")) return (struct control){0};
    return (struct control){.verb = rolls_back ? VERB_ROLLBACK : VERB_COMMIT};
}

struct pragma sql_pragma(struct scanner s) {
    struct pragma p = {.name.text = "", .value.text = ""};
    if (!token_is(first_token(&s), "pragma")) return p;
    struct token t;
    do {
        p.name = sql_next(&s);
        t = sql_next(&s);
    } while (token_is(t, "."));
    if (IS_ANY(t, "=", "(")) p.value = sql_next(&s);
    if (token_is(p.value, "+")) p.value = sql_next(&s);
    return p;
}

bool sql_restores_keys(struct scanner s) {
    struct pragma p = sql_pragma(s);
    return p.value.size &&
           token_names(p.name, token_is_on(p.value) ? "foreign_keys" : "defer_foreign_keys");
}

bool sql_writes(struct scanner s, enum sql_kind kind) {
    if (kind != SQL_OTHER) return kind == SQL_CHANGE || kind == SQL_DEFINE;
    struct pragma p = sql_pragma(s);
    if (token_names(p.name, "optimize") || token_names(p.name, "incremental_vacuum")) return true;
    if (p.value.size)
        return token_names(p.name, "user_version") || token_names(p.name, "application_id");
    return IS_ANY(first_token(&s), "vacuum", "analyze", "reindex");
}

bool sql_selects_whole_table(struct scanner s) {
    if (!token_is(first_token(&s), "select") || !token_is(sql_next(&s), "*") ||
        !token_is(sql_next(&s), "from"))
        return false;
    struct token t;
    do {
        sql_next(&s);
        t = sql_next(&s);
    } while (token_is(t, "."));
    return t.type == TOKEN_END || token_is(t, ";");
}

bool sql_may_select_all(struct scanner s) {
    for (struct token last = {0}, t = sql_next(&s); t.size; last = t, t = sql_next(&s)) {
        if (token_is(t, "*") && !token_is(last, "(")) return true;
    }
    return false;
}

// Counts the arguments that follow an opening parenthesis. As in SQLite, f(*) has none.
static int count_arguments(struct scanner s) {
    struct token t = sql_next(&s);
    if (IS_ANY(t, ")", "*")) return 0;
    int count = 1;
    for (long depth = 0; t.type != TOKEN_END && depth >= 0; t = sql_next(&s)) {
        if (depth == 0 && token_is(t, "order")) break; // an aggregate's own
        depth += token_is(t, "(") - token_is(t, ")");
        count += depth == 0 && token_is(t, ",");
    }
    return count;
}

bool sql_calls(struct scanner s, const char *name, int arguments) {
    struct token before = {0};
    for (struct token t = sql_next(&s); t.type != TOKEN_END; before = t, t = sql_next(&s)) {
        if (!token_names(t, name)) continue;
        if (IS_ANY(t, "like", "glob", "regexp", "match", "->", "->>", "current_date",
                   "current_time", "current_timestamp")) {
            return true;
        }
        struct scanner rest = s;
        bool table = IS_ANY(before, "into", "table", "exists", "references", "view");
        if (table || !token_is(sql_next(&rest), "(")) continue;
        if (arguments < 0 || count_arguments(rest) == arguments) return true;
    }
    return false;
}

bool sql_collates(struct scanner s, const char *name) {
    struct token before = {0};
    for (struct token t = sql_next(&s); t.type != TOKEN_END; before = t, t = sql_next(&s)) {
        if (token_is(before, "collate") && token_names(t, name)) return true;
    }
    return false;
}

char *sql_mark_patterns(struct scanner s) {
    sqlite3_str *out = sqlite3_str_new(NULL);
    const char *copied = s.at;
    for (struct token t = sql_next(&s); t.type != TOKEN_END; t = sql_next(&s)) {
        struct scanner rest = s;
        bool called = t.type == TOKEN_QUOTED && token_names(t, "regexp") &&
                      token_is(sql_next(&rest), "(") && count_arguments(rest) == 2;
        if (!called && !token_is(t, "regexp")) continue;
        sqlite3_str_appendf(out, "%.*s '(?u)' ||", (int)(s.at - copied), copied);
        copied = s.at;
    }
    sqlite3_str_append(out, copied, (int)(s.at - copied));
    return sqlite3_str_finish(out);
}
