// A session is one stream of a tenant, which is never replaced. It sends a request again, with the
// same idempotency key, until it knows the outcome. If it can't learn one that matters, it ends.
#pragma once

#include "http.h"

struct session {
    struct http http;
    char *baton;
    bool begun;           // the program has run a plain BEGIN, which the server has yet to be sent
    struct failure ended; // what every later request gets
    unsigned forks;       // tells the process that last used it from that one's children
};

void session_start(struct session *s, const struct name *name, bool (*cancelled)(void *),
                   void *context);

// Returns the code of f. The caller frees the answer, whose counters hold even after an error.
int session_send(struct session *s, const struct request *r, struct answer *a, struct failure *f);

// A session that has ended counts as inside a transaction. So a program's COMMIT or ROLLBACK isn't
// skipped but fails, and its pool drops the connection.
bool session_in_transaction(const struct session *s);

// Rolls back any transaction. If that fails, the writer's timeout does it.
void session_close(struct session *s);
