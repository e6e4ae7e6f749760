// The program's transaction, as the program has been told of it. This decides, and does no I/O.
//
// A lost transaction stays lost until its outermost end. Its inner ROLLBACK TO and RELEASE succeed,
// since a framework whose savepoint fails loses count of its depth, or drops the connection, and
// then never comes to the COMMIT that would tell it.
#pragma once

#include "failure.h"
#include "sql.h"

enum phase {
    PHASE_OUTSIDE,
    PHASE_PENDING, // its BEGIN has succeeded, and travels with the next statement
    PHASE_OPEN,
    PHASE_LOST,
    PHASE_REFUSED, // lost, and its COMMIT has failed. Some frameworks send no ROLLBACK then
};

// Zeroed, it is outside.
struct transaction {
    enum phase phase;
    const char *begin; // the statement that is pending
    bool wrote;
    struct failure loss; // what its statements get once it is lost

    struct savepoint *savepoints; // latest first, and only if the first has begun the transaction
    bool undone;                  // the last statement has rolled back to that first one
};

enum admission {
    ADMIT_SEND,
    ADMIT_SUCCEED, // with no word to the server
    ADMIT_FAIL,    // with the loss
};

// Comes before each statement, and again after one that has lost the transaction.
enum admission transaction_admit(struct transaction *t, const struct control *c);

// Follows a statement after which the server has the transaction open.
void transaction_go_on(struct transaction *t, const struct control *c, bool succeeded);

// The arguments are those of fail.
#define transaction_lose(t, ...) ((t)->phase = PHASE_LOST, fail(&(t)->loss, __VA_ARGS__))

void transaction_end(struct transaction *t);

// Says whether the statement would commit the transaction.
bool transaction_commits(const struct transaction *t, const struct control *c);

// Says whether it ends a nested transaction of a lost one.
bool transaction_passes_over(const struct transaction *t, const struct control *c);
