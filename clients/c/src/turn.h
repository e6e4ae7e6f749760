// Tells a connection whether another of its process has the tenant's write turn. It then waits
// here, as it would for a file's lock, and not at the server. The other's thread may be unable to
// run meanwhile, as in Ruby, and the server would roll its transaction back for keeping a writer
// waiting.
#pragma once

#include <stdatomic.h>
#include <stdbool.h>

#include "http.h"

// Zeroed, it is neither held nor waited for.
struct turn {
    int timeout_ms; // of sqlite3_busy_timeout. It has this or a handler
    int (*handler)(void *, int);
    void *handler_context;

    const char *tenant; // NULL unless it is held
    unsigned long long serial;
    atomic_llong used_ms;
    struct turn *next;
};

// Follows each request. The tenant is NULL unless the connection then has the turn.
void turn_note(struct turn *t, const char *tenant);

// Returns SQLITE_OK if a request may go to the server, or else SQLITE_BUSY or SQLITE_INTERRUPT.
// A BEGIN that would wait out a silent holder goes at once, and so doesn't fail behind a long
// transaction. Some programs go on with no transaction after a failed one.
int turn_await(const struct turn *t, const struct http *h, bool begins);

// Says whether the connection has asked for no waiting, while its process has any tenant's turn. If
// it queued at the server, two such processes could each wait for a holder that the other stops.
bool turn_may_block_holder(const struct turn *t);
