// The registry tells a tenant's handles from those of local databases. It takes no lock, since
// a signal's handler may call sqlite3_interrupt.
#pragma once

#include <stdbool.h>

// This is the first field of what it stands for.
struct registered {
    const void *handle;
};

bool registry_add(struct registered *e);

// Call this before SQLite frees the handle, whose address another thread may then get.
void registry_remove(struct registered *e);

// Returns NULL for a local handle.
void *registry_find(const void *handle);
