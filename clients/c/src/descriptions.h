// The columns of a connection's latest queries, for a driver that asks for them before each first
// step. A query with a * is left out, so a change of the schema seldom outdates one.
#pragma once

#include "answer.h"

struct description {
    char *sql;
    struct column *columns;
    int column_count;
};

// Zeroed, it has none.
struct descriptions {
    struct description by_hash[256];
};

// Gives a zeroed answer a copy of the query's columns, if they are known.
bool descriptions_find(const struct descriptions *all, const char *sql, struct answer *a);
void descriptions_add(struct descriptions *all, const char *sql, const struct answer *a);
void descriptions_clear(struct descriptions *all);
