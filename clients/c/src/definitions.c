// The entry points that define functions, modules and collations. Frameworks call them on every
// connection, so they succeed. The connection notes each name, and refuses the SQL that uses it.

#include <stdlib.h>
#include <string.h>

#include "connection.h"
#include "text.h"

enum use { FUNCTION, COLLATION };

static int record(struct connection *c, enum use use, const char *name, int arguments,
                  bool defined) {
    for (struct definition **at = &c->definitions; *at; at = &(*at)->next) {
        struct definition *d = *at;
        if (d->collation == (use == COLLATION) && d->arguments == arguments &&
            sqlite3_stricmp(d->name, name) == 0) {
            *at = d->next;
            free(d);
            break;
        }
    }
    if (!defined || name_leaves_to_server(&c->name, name)) return SQLITE_OK;
    size_t size = strlen(name) + 1;
    struct definition *d = malloc(sizeof *d + size);
    if (!d) return SQLITE_NOMEM;
    *d = (struct definition){c->definitions, use == COLLATION, arguments};
    memcpy(d->name, name, size);
    c->definitions = d;
    return SQLITE_OK;
}

// The shadow has taken the definition, with the result rc, so it will call the destructor.
static int note(sqlite3 *db, int rc, enum use use, const char *name, int arguments, bool defined) {
    struct connection *c = connection_of(db);
    if (!c || rc) return rc;
    if (!name) return SQLITE_NOMEM;
    connection_lock(c);
    rc = record(c, use, name, arguments, defined);
    // A column may have one of SQLite's collations, and then no statement names it.
    if (use == COLLATION && (!sqlite3_stricmp(name, "binary") || !sqlite3_stricmp(name, "nocase") ||
                             !sqlite3_stricmp(name, "rtrim"))) {
        c->obstacles[OWN_COLLATION] = "sqlite3_create_collation for BINARY, NOCASE or RTRIM";
    }
    connection_unlock(c);
    return rc;
}

static int note16(sqlite3 *db, int rc, enum use use, const void *name, int arguments,
                  bool defined) {
    if (rc || !connection_of(db)) return rc;
    char *narrow = utf16_to_ascii(name);
    rc = note(db, rc, use, narrow, arguments, defined);
    free(narrow);
    return rc;
}

typedef void step_function(sqlite3_context *, int, sqlite3_value **);
typedef void final_function(sqlite3_context *);
typedef int compare_function(void *, int, const void *, int, const void *);
typedef void destructor(void *);

int sqlite3_create_function(sqlite3 *db, const char *name, int arguments, int flags, void *context,
                            step_function *scalar, step_function *step, final_function *final) {
    int rc = REAL(create_function)(db, name, arguments, flags, context, scalar, step, final);
    return note(db, rc, FUNCTION, name, arguments, scalar || step);
}

int sqlite3_create_function16(sqlite3 *db, const void *name, int arguments, int flags,
                              void *context, step_function *scalar, step_function *step,
                              final_function *final) {
    int rc = REAL(create_function16)(db, name, arguments, flags, context, scalar, step, final);
    return note16(db, rc, FUNCTION, name, arguments, scalar || step);
}

int sqlite3_create_function_v2(sqlite3 *db, const char *name, int arguments, int flags,
                               void *context, step_function *scalar, step_function *step,
                               final_function *final, destructor *destroy) {
    int rc =
        REAL(create_function_v2)(db, name, arguments, flags, context, scalar, step, final, destroy);
    return note(db, rc, FUNCTION, name, arguments, scalar || step);
}

int sqlite3_create_window_function(sqlite3 *db, const char *name, int arguments, int flags,
                                   void *context, step_function *step, final_function *final,
                                   final_function *value, step_function *inverse,
                                   destructor *destroy) {
    int rc = REAL(create_window_function)(db, name, arguments, flags, context, step, final, value,
                                          inverse, destroy);
    return note(db, rc, FUNCTION, name, arguments, step != NULL);
}

int sqlite3_create_module(sqlite3 *db, const char *name, const sqlite3_module *module,
                          void *context) {
    return note(db, REAL(create_module)(db, name, module, context), FUNCTION, name, -1,
                module != NULL);
}

int sqlite3_create_module_v2(sqlite3 *db, const char *name, const sqlite3_module *module,
                             void *context, destructor *destroy) {
    int rc = REAL(create_module_v2)(db, name, module, context, destroy);
    return note(db, rc, FUNCTION, name, -1, module != NULL);
}

int sqlite3_create_collation(sqlite3 *db, const char *name, int encoding, void *context,
                             compare_function *compare) {
    int rc = REAL(create_collation)(db, name, encoding, context, compare);
    return note(db, rc, COLLATION, name, 0, compare != NULL);
}

int sqlite3_create_collation16(sqlite3 *db, const void *name, int encoding, void *context,
                               compare_function *compare) {
    int rc = REAL(create_collation16)(db, name, encoding, context, compare);
    return note16(db, rc, COLLATION, name, 0, compare != NULL);
}

int sqlite3_create_collation_v2(sqlite3 *db, const char *name, int encoding, void *context,
                                compare_function *compare, destructor *destroy) {
    int rc = REAL(create_collation_v2)(db, name, encoding, context, compare, destroy);
    return note(db, rc, COLLATION, name, 0, compare != NULL);
}
