#include "failure.h"

#include <sqlite3.h>
#include <string.h>

int fail(struct failure *f, int code, const char *format, ...) {
    va_list args;
    va_start(args, format);
    char *message = sqlite3_vmprintf(format, args);
    va_end(args);
    sqlite3_free(f->message);
    *f = (struct failure){code, message};
    return code;
}

void failure_clear(struct failure *f) {
    sqlite3_free(f->message);
    *f = (struct failure){0};
}

#define SAME(code)                                                                                 \
    { #code, code }

// Only a refusal that has changed nothing may be SQLITE_BUSY, since programs then step again.
static const struct {
    const char *name;
    int code;
} codes[] = {
    SAME(SQLITE_ABORT),
    SAME(SQLITE_AUTH),
    SAME(SQLITE_BUSY),
    SAME(SQLITE_BUSY_SNAPSHOT),
    SAME(SQLITE_CONSTRAINT),
    SAME(SQLITE_CONSTRAINT_CHECK),
    SAME(SQLITE_CONSTRAINT_DATATYPE),
    SAME(SQLITE_CONSTRAINT_FOREIGNKEY),
    SAME(SQLITE_CONSTRAINT_FUNCTION),
    SAME(SQLITE_CONSTRAINT_NOTNULL),
    SAME(SQLITE_CONSTRAINT_PRIMARYKEY),
    SAME(SQLITE_CONSTRAINT_ROWID),
    SAME(SQLITE_CONSTRAINT_TRIGGER),
    SAME(SQLITE_CONSTRAINT_UNIQUE),
    SAME(SQLITE_CONSTRAINT_VTAB),
    SAME(SQLITE_CORRUPT),
    SAME(SQLITE_FULL),
    SAME(SQLITE_INTERRUPT),
    SAME(SQLITE_IOERR),
    SAME(SQLITE_LOCKED),
    SAME(SQLITE_MISMATCH),
    SAME(SQLITE_MISUSE),
    SAME(SQLITE_RANGE),
    SAME(SQLITE_READONLY),
    SAME(SQLITE_TOOBIG),
    {"SQLITE_NOMEM", SQLITE_FULL}, // a tenant's limit, and not this process's memory
    {"ANSWER_LOST", SQLITE_IOERR},
    {"FORBIDDEN", SQLITE_AUTH},
    {"KEY_EXPIRED", SQLITE_IOERR},
    {"OUTCOME_UNKNOWN", SQLITE_IOERR},
    {"OVERLOADED", SQLITE_BUSY},
    {"RESPONSE_TOO_LARGE", SQLITE_TOOBIG},
    {"SQL_TIMEOUT", SQLITE_INTERRUPT},
    {"STREAM_EXPIRED", SQLITE_ABORT_ROLLBACK},
    {"TENANT_NOT_FOUND", SQLITE_CANTOPEN},
    {"TOO_LARGE", SQLITE_TOOBIG},
    {"TRANSACTION_TOO_LARGE", SQLITE_FULL},
    {"UNAUTHORIZED", SQLITE_AUTH},
    {"UNAVAILABLE", SQLITE_BUSY},
};

int result_code(const char *name) {
    for (size_t i = 0; name && i < sizeof codes / sizeof *codes; i++) {
        if (strcmp(name, codes[i].name) == 0) return codes[i].code;
    }
    return SQLITE_ERROR;
}
