#include "spool.h"

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <sqlite3.h>
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>
#include <unistd.h>

enum { FIRST_BYTES = 512, MEMORY_BYTES = 1 << 20 };

static bool open_file(struct spool *s) {
    char path[PATH_MAX];
    const char *folder = getenv("TMPDIR");
    sqlite3_snprintf(sizeof path, path, "%s/paddock-XXXXXX",
                     folder && *folder ? folder : "/var/tmp");
    s->file = mkostemp(path, O_CLOEXEC);
    s->has_file = s->file >= 0;
    return s->has_file && unlink(path) == 0;
}

static bool flush(struct spool *s) {
    if (!s->has_file && !open_file(s)) return false;
    for (size_t done = 0; done < s->size;) {
        ssize_t wrote = TEMP_FAILURE_RETRY(write(s->file, s->buffer + done, s->size - done));
        if (wrote < 0) return false;
        done += (size_t)wrote;
    }
    s->size = 0;
    return true;
}

static bool make_room(struct spool *s) {
    if (s->capacity == MEMORY_BYTES) return flush(s);
    size_t capacity = MAX(FIRST_BYTES, 2 * s->capacity);
    char *larger = realloc(s->buffer, capacity);
    if (!larger) return false;
    s->buffer = larger;
    s->capacity = capacity;
    return true;
}

bool spool_write(struct spool *s, const void *bytes, size_t size) {
    for (size_t done = 0; done < size;) {
        if (s->size == s->capacity && !make_room(s)) return false;
        size_t part = MIN(size - done, s->capacity - s->size);
        memcpy(s->buffer + s->size, (const char *)bytes + done, part);
        s->size += part;
        done += part;
    }
    return true;
}

bool spool_rewind(struct spool *s) { return !s->has_file || flush(s); }

static bool refill(struct spool *s) {
    errno = EIO;
    if (!s->has_file) return false;
    ssize_t got = TEMP_FAILURE_RETRY(pread(s->file, s->buffer, s->capacity, s->offset));
    if (got <= 0) return false;
    s->offset += got;
    s->size = (size_t)got;
    s->read = 0;
    return true;
}

bool spool_read(struct spool *s, void *bytes, size_t size) {
    for (size_t done = 0; done < size;) {
        if (s->read == s->size && !refill(s)) return false;
        size_t part = MIN(size - done, s->size - s->read);
        memcpy((char *)bytes + done, s->buffer + s->read, part);
        s->read += part;
        done += part;
    }
    return true;
}

void spool_free(struct spool *s) {
    if (s->has_file) close(s->file);
    free(s->buffer);
    *s = (struct spool){0};
}
