#include "registry.h"

#include <pthread.h>
#include <search.h>
#include <stdatomic.h>
#include <stdint.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static void *tree;
static atomic_long count; // with no tenant open, a program takes no lock

static void lock(void) { pthread_mutex_lock(&mutex); }
static void unlock(void) { pthread_mutex_unlock(&mutex); }

__attribute__((constructor)) static void lock_during_forks(void) {
    pthread_atfork(lock, unlock, unlock);
}

static int compare(const void *a, const void *b) {
    uintptr_t x = (uintptr_t)((const struct registered *)a)->handle;
    uintptr_t y = (uintptr_t)((const struct registered *)b)->handle;
    return (x > y) - (x < y);
}

bool registry_add(struct registered *e) {
    lock();
    bool added = tsearch(e, &tree, compare) != NULL;
    count += added;
    unlock();
    return added;
}

void registry_remove(struct registered *e) {
    lock();
    count -= tdelete(e, &tree, compare) != NULL;
    unlock();
}

void *registry_find(const void *handle) {
    if (!count || !handle) return NULL;
    lock();
    void **node = tfind(&(struct registered){handle}, &tree, compare);
    void *found = node ? *node : NULL;
    unlock();
    return found;
}
