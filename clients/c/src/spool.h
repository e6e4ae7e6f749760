// A spool is a queue of bytes. It keeps a MiB at each end in memory, and the rest in a file with no
// name. The rows may be an encrypted tenant's, so that is encrypted, with a key that only the spool
// has.
#pragma once

#include <openssl/evp.h>
#include <stdbool.h>
#include <stddef.h>
#include <sys/types.h>

struct spool_buffer {
    char *bytes;
    size_t capacity, size;
};

// Zeroed, it is empty. Bytes go from newest, perhaps through the file, to oldest.
struct spool {
    struct spool_buffer newest, oldest;
    size_t read; // of oldest
    bool has_file;
    int file;     // it only grows, since a child process may be reading it too
    off_t offset; // of the next read. The file's own would be shared with that child
    off_t file_size;
    EVP_CIPHER_CTX *writing, *reading; // each goes once through the file's key stream
};

// These set errno if they return false. After that, a spool can only be freed.
bool spool_write(struct spool *s, const void *bytes, size_t size);
bool spool_read(struct spool *s, void *bytes, size_t size);
void spool_free(struct spool *s);
