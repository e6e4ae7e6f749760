// Reads as much of SQL as the library must know without asking the server: where a statement ends,
// what kind it is, and which parameters and functions it names.
#pragma once

#include <stdbool.h>
#include <stddef.h>

enum token_type { TOKEN_END, TOKEN_WORD, TOKEN_QUOTED, TOKEN_PARAMETER, TOKEN_OTHER };

struct token {
    enum token_type type;
    const char *text;
    size_t size;
};

// A scanner reads up to a NUL, and no more than left bytes.
struct scanner {
    const char *at;
    size_t left;
};

// Returns the next token that is neither space nor a comment.
struct token sql_next(struct scanner *s);

// These compare without regard to case. Only token_names looks inside quotes.
bool token_is(struct token t, const char *text);
bool token_names(struct token t, const char *name);

// For names that may have a quote inside. The caller leaves t.size + 1 bytes.
void token_unquote(struct token t, char *name);
bool token_spells(struct token t, const char *name);

// These read a PRAGMA's value as SQLite does.
int token_number(struct token t);
bool token_is_on(struct token t);

enum sql_kind {
    SQL_NONE,
    SQL_QUERY,
    SQL_EXPLAIN,
    SQL_EXPLAIN_PLAN,
    SQL_CHANGE, // INSERT, UPDATE or DELETE
    SQL_DEFINE, // CREATE, DROP, ALTER, or a BEGIN that takes the write turn
    SQL_OTHER,
};

// Moves the scanner past the first statement and its semicolon. Empty statements are skipped.
// Returns false if it had no memory.
bool sql_cut(struct scanner *s);
enum sql_kind sql_classify(struct scanner s);
bool sql_may_give_rows(struct scanner s, enum sql_kind kind);

// Says whether the statement is SELECT * FROM a table, and no more.
bool sql_selects_whole_table(struct scanner s);

// Says whether it has a * that may stand for a table's columns.
bool sql_may_select_all(struct scanner s);

enum verb {
    VERB_NONE,
    VERB_BEGIN,
    VERB_COMMIT,
    VERB_ROLLBACK,
    VERB_SAVEPOINT,
    VERB_RELEASE,
    VERB_ROLLBACK_TO,
};

// What a statement does to its transaction.
struct control {
    enum verb verb;
    struct token savepoint;
    const char *postponed; // for a BEGIN that needn't be sent at once: what to send later
};

struct control sql_control(struct scanner s);

// Both tokens are empty unless the statement is a PRAGMA, and the value is unless it has one.
struct pragma {
    struct token name, value;
};

struct pragma sql_pragma(struct scanner s);

// Says whether the statement turns foreign keys on, or stops deferring them.
bool sql_restores_keys(struct scanner s);

// Says whether the statement needs the write turn.
bool sql_writes(struct scanner s, enum sql_kind kind);

// Says whether the statement may call a function with so many arguments, or any number if that is
// -1.
bool sql_calls(struct scanner s, const char *name, int arguments);
bool sql_collates(struct scanner s, const char *name);

// Puts (?u) before the pattern of each REGEXP. That changes nothing in Python, and has the server
// read the pattern as Python does. A call of regexp() becomes an error. Free it with sqlite3_free.
char *sql_mark_patterns(struct scanner s);
