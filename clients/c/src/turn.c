#include "turn.h"

#include <limits.h>
#include <pthread.h>
#include <string.h>
#include <sys/param.h>

enum {
    SILENCE_MS = 60000, // after which the server has taken the turn back
    KEEPING_MS = 5000,  // after which it does if a writer waits there
    ASK_EVERY_MS = 500,
};

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t released = PTHREAD_COND_INITIALIZER;
static struct turn *holders;
static unsigned long long serials;

static void lock(void) { pthread_mutex_lock(&mutex); }
static void unlock(void) { pthread_mutex_unlock(&mutex); }

// Transactions stay with the parent.
static void start_child(void) {
    for (; holders; holders = holders->next) holders->tenant = NULL;
    pthread_cond_init(&released, NULL);
    unlock();
}

__attribute__((constructor)) static void watch_forks(void) {
    pthread_atfork(lock, unlock, start_child);
}

void turn_note(struct turn *t, const char *tenant) {
    if (tenant) t->used_ms = now_ms(CLOCK_MONOTONIC);
    if (t->tenant == tenant) return;
    lock();
    t->tenant = tenant;
    if (tenant) {
        t->serial = serials++;
        t->next = holders;
        holders = t;
    } else {
        struct turn **at = &holders;
        while (*at != t) at = &(*at)->next;
        *at = t->next;
        pthread_cond_broadcast(&released);
    }
    unlock();
}

// NULL stands for any tenant.
static bool is_held(const char *tenant, unsigned long long before) {
    for (const struct turn *t = holders; t; t = t->next) {
        if (t->serial < before && (!tenant || strcmp(t->tenant, tenant) == 0) &&
            now_ms(CLOCK_MONOTONIC) - t->used_ms < SILENCE_MS)
            return true;
    }
    return false;
}

// Once the present holder has ended, its thread has shown that it runs, and the server's queue is
// the fair place to wait. A handler may let other threads run only for as long as it does.
int turn_await(const struct turn *t, const struct http *h, bool begins) {
    if (t->tenant || (begins && t->timeout_ms >= KEEPING_MS)) return SQLITE_OK;
    long long deadline = now_ms(CLOCK_MONOTONIC) + t->timeout_ms;
    int rc = SQLITE_OK;
    lock();
    unsigned long long before = t->handler ? ULLONG_MAX : serials;
    for (int tries = 0; !rc && is_held(h->name->display, before); tries++) {
        long long now = now_ms(CLOCK_MONOTONIC), until = MIN(deadline, now + ASK_EVERY_MS);
        if (now < deadline) {
            pthread_cond_clockwait(&released, &mutex, CLOCK_MONOTONIC,
                                   &(struct timespec){until / 1000, until % 1000 * 1000000});
        }
        unlock();
        if (t->handler ? !t->handler(t->handler_context, tries) : now >= deadline) rc = SQLITE_BUSY;
        if (!rc && h->cancelled(h->context)) rc = SQLITE_INTERRUPT;
        lock();
    }
    unlock();
    return rc;
}

bool turn_may_block_holder(const struct turn *t) {
    if (t->timeout_ms > 0 || t->handler) return false;
    lock();
    bool held = is_held(NULL, ULLONG_MAX);
    unlock();
    return held;
}
