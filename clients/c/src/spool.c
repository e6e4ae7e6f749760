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

static bool draw_key(struct spool *s) {
    unsigned char key[32], counter[16] = {0};
    s->writing = EVP_CIPHER_CTX_new();
    s->reading = EVP_CIPHER_CTX_new();
    errno = ENOMEM;
    bool drawn = s->writing && s->reading && getentropy(key, sizeof key) == 0 &&
                 EVP_EncryptInit_ex(s->writing, EVP_aes_256_ctr(), NULL, key, counter) &&
                 EVP_EncryptInit_ex(s->reading, EVP_aes_256_ctr(), NULL, key, counter);
    explicit_bzero(key, sizeof key);
    return drawn;
}

// In this mode, encrypting and decrypting are the same.
static bool apply_key(EVP_CIPHER_CTX *cipher, struct spool_buffer *b) {
    unsigned char *bytes = (unsigned char *)b->bytes;
    errno = EIO;
    return EVP_EncryptUpdate(cipher, bytes, &(int){0}, bytes, (int)b->size);
}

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
    struct spool_buffer *b = &s->newest;
    if (!s->has_file && (!draw_key(s) || !open_file(s))) return false;
    if (!apply_key(s->writing, b)) return false;
    for (size_t done = 0; done < b->size;) {
        ssize_t wrote = TEMP_FAILURE_RETRY(write(s->file, b->bytes + done, b->size - done));
        if (wrote < 0) return false;
        done += (size_t)wrote;
    }
    s->file_size += (off_t)b->size;
    b->size = 0;
    return true;
}

static bool resize(struct spool_buffer *b, size_t capacity) {
    char *bytes = realloc(b->bytes, capacity);
    if (!bytes) return false;
    b->bytes = bytes;
    b->capacity = capacity;
    return true;
}

static bool make_room(struct spool *s) {
    size_t capacity = s->newest.capacity;
    return capacity == MEMORY_BYTES ? flush(s) : resize(&s->newest, MAX(FIRST_BYTES, 2 * capacity));
}

bool spool_write(struct spool *s, const void *bytes, size_t size) {
    struct spool_buffer *b = &s->newest;
    for (size_t done = 0; done < size;) {
        if (b->size == b->capacity && !make_room(s)) return false;
        size_t part = MIN(size - done, b->capacity - b->size);
        memcpy(b->bytes + b->size, (const char *)bytes + done, part);
        b->size += part;
        done += part;
    }
    return true;
}

static bool refill(struct spool *s) {
    struct spool_buffer *b = &s->oldest;
    s->read = b->size = 0;
    errno = EIO;
    if (s->offset == s->file_size) {
        struct spool_buffer empty = *b;
        *b = s->newest;
        s->newest = empty;
        return b->size > 0;
    }
    if (!resize(b, MEMORY_BYTES)) return false;
    size_t wanted = (size_t)MIN(MEMORY_BYTES, s->file_size - s->offset);
    ssize_t got = TEMP_FAILURE_RETRY(pread(s->file, b->bytes, wanted, s->offset));
    if (got <= 0) return false;
    s->offset += got;
    b->size = (size_t)got;
    return apply_key(s->reading, b);
}

bool spool_read(struct spool *s, void *bytes, size_t size) {
    for (size_t done = 0; done < size;) {
        if (s->read == s->oldest.size && !refill(s)) return false;
        size_t part = MIN(size - done, s->oldest.size - s->read);
        memcpy((char *)bytes + done, s->oldest.bytes + s->read, part);
        s->read += part;
        done += part;
    }
    return true;
}

void spool_free(struct spool *s) {
    if (s->has_file) close(s->file);
    EVP_CIPHER_CTX_free(s->writing);
    EVP_CIPHER_CTX_free(s->reading);
    free(s->newest.bytes);
    free(s->oldest.bytes);
    *s = (struct spool){0};
}
