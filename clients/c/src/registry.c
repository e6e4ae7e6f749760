#include "registry.h"

#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>

enum { BUCKET_BITS = 13 };

// Slots are used again but never freed, so a chain can be read while other threads change it.
struct slot {
    _Atomic(const void *) handle; // set after the entry, and cleared before it
    _Atomic(struct registered *) entry;
    struct slot *next;
};

static _Atomic(struct slot *) buckets[1 << BUCKET_BITS];

static _Atomic(struct slot *) *bucket_of(const void *handle) {
    return &buckets[(uint64_t)(uintptr_t)handle * 0x9e3779b97f4a7c15U >> (64 - BUCKET_BITS)];
}

static struct slot *slot_of(const void *handle) {
    struct slot *s = handle ? *bucket_of(handle) : NULL;
    while (s && s->handle != handle) s = s->next;
    return s;
}

bool registry_add(struct registered *e) {
    _Atomic(struct slot *) *bucket = bucket_of(e->handle);
    for (struct slot *s = *bucket; s; s = s->next) {
        struct registered *none = NULL;
        if (!atomic_compare_exchange_strong(&s->entry, &none, e)) continue;
        s->handle = e->handle;
        return true;
    }
    struct slot *s = malloc(sizeof *s);
    if (!s) return false;
    *s = (struct slot){e->handle, e, *bucket};
    while (!atomic_compare_exchange_weak(bucket, &s->next, s)) continue;
    return true;
}

void registry_remove(struct registered *e) {
    struct slot *s = slot_of(e->handle);
    if (!s) return;
    s->handle = NULL;
    s->entry = NULL;
}

void *registry_find(const void *handle) {
    struct slot *s = slot_of(handle);
    return s ? s->entry : NULL;
}
