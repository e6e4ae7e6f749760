#include "transaction.h"

#include <sqlite3.h>
#include <stdlib.h>
#include <string.h>

struct savepoint {
    struct savepoint *outer;
    char name[];
};

static struct savepoint *find(const struct transaction *t, const struct control *c) {
    struct savepoint *s = t->savepoints;
    while (s && !token_spells(c->savepoint, s->name)) s = s->outer;
    return s;
}

static bool names_first(const struct transaction *t, const struct control *c) {
    const struct savepoint *s = find(t, c);
    return s && !s->outer;
}

static void pop_to(struct transaction *t, const struct savepoint *kept) {
    while (t->savepoints != kept) {
        struct savepoint *s = t->savepoints;
        t->savepoints = s->outer;
        free(s);
    }
}

static void push(struct transaction *t, struct token name) {
    struct savepoint *s = malloc(sizeof *s + name.size + 1);
    if (!s) {
        transaction_lose(t, SQLITE_NOMEM, "out of memory");
        return;
    }
    s->outer = t->savepoints;
    token_unquote(name, s->name);
    t->savepoints = s;
}

static void unwind(struct transaction *t, const struct control *c) {
    const struct savepoint *s = find(t, c);
    if (s && c->verb == VERB_ROLLBACK_TO) pop_to(t, s);
    if (s && c->verb == VERB_RELEASE) pop_to(t, s->outer);
}

void transaction_end(struct transaction *t) {
    pop_to(t, NULL);
    failure_clear(&t->loss);
    *t = (struct transaction){0};
}

bool transaction_commits(const struct transaction *t, const struct control *c) {
    return c->verb == VERB_COMMIT || (c->verb == VERB_RELEASE && names_first(t, c));
}

bool transaction_passes_over(const struct transaction *t, const struct control *c) {
    return t->phase >= PHASE_LOST &&
           (c->verb == VERB_ROLLBACK_TO || (c->verb == VERB_RELEASE && !names_first(t, c)));
}

static enum admission admit_lost(struct transaction *t, const struct control *c) {
    bool undone = t->undone;
    t->undone = c->verb == VERB_ROLLBACK_TO && names_first(t, c);
    if (transaction_passes_over(t, c)) {
        unwind(t, c);
        return ADMIT_SUCCEED;
    }
    if (!transaction_commits(t, c)) return ADMIT_FAIL;
    if (undone && c->verb == VERB_RELEASE) { // which is how a first savepoint is rolled back
        transaction_end(t);
        return ADMIT_SUCCEED;
    }
    t->phase = PHASE_REFUSED;
    return ADMIT_FAIL;
}

// A plain BEGIN does nothing until the next statement, so it can wait for one. JDBC follows each
// commit with an empty transaction, and if that could be lost, it would report the commit as
// failed.
enum admission transaction_admit(struct transaction *t, const struct control *c) {
    bool begins = c->verb == VERB_BEGIN || (c->verb == VERB_SAVEPOINT && t->savepoints);
    if (t->phase == PHASE_REFUSED && begins) transaction_end(t);
    if (t->phase == PHASE_OUTSIDE) {
        if (!c->postponed) return ADMIT_SEND;
        t->phase = PHASE_PENDING;
        t->begin = c->postponed;
        return ADMIT_SUCCEED;
    }
    if (c->verb == VERB_ROLLBACK || (c->verb == VERB_COMMIT && t->phase == PHASE_PENDING)) {
        transaction_end(t);
        return ADMIT_SUCCEED;
    }
    return t->phase >= PHASE_LOST ? admit_lost(t, c) : ADMIT_SEND;
}

void transaction_go_on(struct transaction *t, const struct control *c, bool succeeded) {
    bool tracked = t->phase == PHASE_OUTSIDE || t->savepoints;
    t->phase = PHASE_OPEN;
    t->begin = NULL;
    if (!succeeded || !tracked) return;
    if (c->verb == VERB_SAVEPOINT) push(t, c->savepoint);
    unwind(t, c);
}
