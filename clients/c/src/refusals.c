// The entry points that a tenant can't serve. Each says so by name.

#include "connection.h"

// Defines an entry point that returns SQLITE_ERROR for a tenant, after it has cleared its outputs.
#define REFUSED(name, clear, parameters, arguments)                                                \
    int name parameters {                                                                          \
        struct connection *c = connection_of(db);                                                  \
        if (!c) return ORIGINAL(name) arguments; /* NOLINT(bugprone-macro-parentheses) */          \
        clear;                                                                                     \
        return connection_refuse(c, #name);                                                        \
    }

static void explain(char **message, const char *function) {
    if (message) *message = sqlite3_mprintf("paddock: %s doesn't work on a tenant", function);
}

typedef int table_filter(void *, const char *);
typedef int conflict_handler(void *, int, sqlite3_changeset_iter *);
typedef int reader(void *, void *, int *);

// clang-format off
REFUSED(sqlite3_blob_open, *blob = NULL,
    (sqlite3 *db, const char *schema, const char *table, const char *column, sqlite3_int64 row, int flags, sqlite3_blob **blob),
    (db, schema, table, column, row, flags, blob))
REFUSED(sqlite3_db_status, *now = *highest = 0,
    (sqlite3 *db, int op, int *now, int *highest, int reset), (db, op, now, highest, reset))
REFUSED(sqlite3_deserialize, if (flags & SQLITE_DESERIALIZE_FREEONCLOSE) sqlite3_free(data),
    (sqlite3 *db, const char *schema, unsigned char *data, sqlite3_int64 size, sqlite3_int64 room, unsigned flags),
    (db, schema, data, size, room, flags))
REFUSED(sqlite3_get_table, (*table = NULL, explain(message, __func__)),
    (sqlite3 *db, const char *sql, char ***table, int *rows, int *columns, char **message),
    (db, sql, table, rows, columns, message))
REFUSED(sqlite3_load_extension, explain(message, __func__),
    (sqlite3 *db, const char *file, const char *entry, char **message), (db, file, entry, message))
REFUSED(sqlite3_prepare16, *stmt = NULL,
    (sqlite3 *db, const void *sql, int size, sqlite3_stmt **stmt, const void **tail), (db, sql, size, stmt, tail))
REFUSED(sqlite3_prepare16_v2, *stmt = NULL,
    (sqlite3 *db, const void *sql, int size, sqlite3_stmt **stmt, const void **tail), (db, sql, size, stmt, tail))
REFUSED(sqlite3_prepare16_v3, *stmt = NULL,
    (sqlite3 *db, const void *sql, int size, unsigned flags, sqlite3_stmt **stmt, const void **tail),
    (db, sql, size, flags, stmt, tail))
// The sqlite3 program takes this error for "no such table", and then binds its parameters as NULL.
REFUSED(sqlite3_table_column_metadata, connection_refuse_twice(c, __func__),
    (sqlite3 *db, const char *schema, const char *table, const char *column, const char **type, const char **collation,
        int *not_null, int *key, int *autoincrement),
    (db, schema, table, column, type, collation, not_null, key, autoincrement))
REFUSED(sqlite3_wal_checkpoint, , (sqlite3 *db, const char *schema), (db, schema))
REFUSED(sqlite3_wal_checkpoint_v2, ,
    (sqlite3 *db, const char *schema, int mode, int *frames, int *done), (db, schema, mode, frames, done))
REFUSED(sqlite3session_create, *session = NULL,
    (sqlite3 *db, const char *schema, sqlite3_session **session), (db, schema, session))
REFUSED(sqlite3changeset_apply, ,
    (sqlite3 *db, int size, void *changes, table_filter *filter, conflict_handler *conflict, void *context),
    (db, size, changes, filter, conflict, context))
REFUSED(sqlite3changeset_apply_v2, ,
    (sqlite3 *db, int size, void *changes, table_filter *filter, conflict_handler *conflict, void *context,
        void **rebase, int *rebase_size, int flags),
    (db, size, changes, filter, conflict, context, rebase, rebase_size, flags))
REFUSED(sqlite3changeset_apply_strm, ,
    (sqlite3 *db, reader *read, void *input, table_filter *filter, conflict_handler *conflict, void *context),
    (db, read, input, filter, conflict, context))
REFUSED(sqlite3changeset_apply_v2_strm, ,
    (sqlite3 *db, reader *read, void *input, table_filter *filter, conflict_handler *conflict, void *context,
        void **rebase, int *rebase_size, int flags),
    (db, read, input, filter, conflict, context, rebase, rebase_size, flags))
// clang-format on

// This is the answer for a control that a file doesn't know, and it sets no error.
int sqlite3_file_control(sqlite3 *db, const char *schema, int op, void *argument) {
    return connection_of(db) ? SQLITE_NOTFOUND : REAL(file_control)(db, schema, op, argument);
}

unsigned char *sqlite3_serialize(sqlite3 *db, const char *schema, sqlite3_int64 *size,
                                 unsigned flags) {
    struct connection *c = connection_of(db);
    if (!c) return REAL(serialize)(db, schema, size, flags);
    if (size) *size = -1;
    connection_refuse(c, __func__);
    return NULL;
}

// On a local database, it takes a failing statement to leave a message.
static void refuse_backup(sqlite3 *db) {
    static const char sql[] =
        "SELECT * FROM [sqlite3_backup_init doesn't work on a tenant: use paddock tenant export]";
    struct connection *c = connection_of(db);
    if (c) {
        connection_refuse(c, "sqlite3_backup_init");
    } else {
        REAL(exec)(db, sql, NULL, NULL, NULL);
    }
}

// Drivers differ in which of the two connections they ask for the error.
sqlite3_backup *sqlite3_backup_init(sqlite3 *to, const char *to_schema, sqlite3 *from,
                                    const char *from_schema) {
    if (!connection_of(to) && !connection_of(from))
        return REAL(backup_init)(to, to_schema, from, from_schema);
    refuse_backup(from);
    refuse_backup(to);
    return NULL;
}

static bool changes_writes(int op) {
    return op == SQLITE_DBCONFIG_ENABLE_FKEY || op == SQLITE_DBCONFIG_ENABLE_TRIGGER ||
           op == SQLITE_DBCONFIG_RESET_DATABASE;
}

// Each option takes a name, or a buffer and two sizes, or a switch and a place for its state.
int sqlite3_db_config(sqlite3 *db, int op, ...) {
    struct connection *c = connection_of(db);
    int rc = SQLITE_OK;
    va_list args;
    va_start(args, op);
    if (op == SQLITE_DBCONFIG_LOOKASIDE) {
        void *buffer = va_arg(args, void *);
        int size = va_arg(args, int);
        rc = REAL(db_config)(db, op, buffer, size, va_arg(args, int));
    } else if (c && op != SQLITE_DBCONFIG_ENABLE_LOAD_EXTENSION &&
               op != SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE) {
        rc = changes_writes(op) ? connection_refuse_twice(c, __func__)
                                : connection_refuse(c, __func__);
    } else if (op == SQLITE_DBCONFIG_MAINDBNAME) {
        rc = REAL(db_config)(db, op, va_arg(args, const char *));
    } else {
        int on = va_arg(args, int);
        rc = REAL(db_config)(db, op, on, va_arg(args, int *));
    }
    va_end(args);
    return rc;
}

// Returns false for a local database.
static bool obstruct(sqlite3 *db, enum obstacle which, const char *function, bool in_force) {
    struct connection *c = connection_of(db);
    if (!c) return false;
    connection_lock(c);
    c->obstacles[which] = in_force ? function : NULL;
    connection_unlock(c);
    return true;
}

// NOLINTBEGIN(bugprone-macro-parentheses): result is a type
#define HOOK(name, which, result, ...)                                                             \
    void *sqlite3_##name(sqlite3 *db, result (*hook)(__VA_ARGS__), void *context) {                \
        return obstruct(db, which, __func__, hook != NULL) ? NULL : REAL(name)(db, hook, context); \
    }
// NOLINTEND(bugprone-macro-parentheses)

HOOK(commit_hook, COMMIT_HOOK, int, void *)
HOOK(rollback_hook, ROLLBACK_HOOK, void, void *)
HOOK(update_hook, UPDATE_HOOK, void, void *, int, const char *, const char *, sqlite3_int64)
HOOK(preupdate_hook, PREUPDATE_HOOK, void, void *, sqlite3 *, int, const char *, const char *,
     sqlite3_int64, sqlite3_int64)
HOOK(wal_hook, WAL_HOOK, int, void *, sqlite3 *, const char *, int)
HOOK(trace, OLD_TRACE, void, void *, const char *)
HOOK(profile, OLD_PROFILE, void, void *, const char *, sqlite3_uint64)

int sqlite3_set_authorizer(sqlite3 *db,
                           int (*hook)(void *, int, const char *, const char *, const char *,
                                       const char *),
                           void *context) {
    return obstruct(db, AUTHORIZER, __func__, hook != NULL)
               ? SQLITE_OK
               : REAL(set_authorizer)(db, hook, context);
}

void sqlite3_set_last_insert_rowid(sqlite3 *db, sqlite3_int64 rowid) {
    if (!obstruct(db, SET_ROWID, __func__, true)) REAL(set_last_insert_rowid)(db, rowid);
}
