// A session is one stream of a tenant, which is never replaced. It sends a request again, with the
// same idempotency key, until it knows the outcome. A request that fails even so loses its
// transaction. Outside one, a write whose outcome stays unknown ends the session.
#pragma once

#include "http.h"
#include "transaction.h"
#include "turn.h"

struct session {
    struct http http;
    char *baton; // it may still be inside a transaction that the program has left
    struct transaction transaction;
    struct turn turn;
    bool defers_keys;     // the program has asked for that, for the transaction that comes next
    bool owes_keys;       // it has turned foreign keys on, and the server is yet to hear of that
    bool in_doubt;        // the last statement got OUTCOME_UNKNOWN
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
