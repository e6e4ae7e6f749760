#include "descriptions.h"

#include <stdlib.h>
#include <string.h>

enum { MAX_SQL_BYTES = 8 << 10 };

static size_t place_of(const struct descriptions *all, const char *sql) {
    size_t hash = 0;
    for (; *sql; sql++) hash = hash * 33 + (unsigned char)*sql;
    return hash % (sizeof all->by_hash / sizeof *all->by_hash);
}

static bool copy_text(char **to, const char *text) { return !text || (*to = strdup(text)); }

// Returns NULL if it has no memory.
static struct column *copy(const struct column *columns, int count) {
    struct column *to = calloc((size_t)count + 1, sizeof *to);
    for (int i = 0; to && i < count; i++) {
        if (copy_text(&to[i].name, columns[i].name) &&
            copy_text(&to[i].decltype, columns[i].decltype))
            continue;
        columns_free(to, count);
        to = NULL;
    }
    return to;
}

static void clear(struct description *d) {
    free(d->sql);
    columns_free(d->columns, d->column_count);
    *d = (struct description){0};
}

bool descriptions_find(const struct descriptions *all, const char *sql, struct answer *a) {
    const struct description *d = &all->by_hash[place_of(all, sql)];
    if (!d->sql || strcmp(d->sql, sql) != 0) return false;
    a->columns = copy(d->columns, d->column_count);
    if (!a->columns) return false;
    a->column_count = d->column_count;
    a->read_only = true;
    return true;
}

void descriptions_add(struct descriptions *all, const char *sql, const struct answer *a) {
    size_t size = strlen(sql);
    if (size > MAX_SQL_BYTES || sql_may_select_all((struct scanner){sql, size})) return;
    struct description *d = &all->by_hash[place_of(all, sql)];
    clear(d);
    *d = (struct description){strdup(sql), copy(a->columns, a->column_count), a->column_count};
    if (!d->sql || !d->columns) clear(d);
}

void descriptions_clear(struct descriptions *all) {
    for (size_t i = 0; i < sizeof all->by_hash / sizeof *all->by_hash; i++) clear(&all->by_hash[i]);
}
