// A spool keeps bytes until they are read: the first MiB in memory, and more in a file with no
// name.
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <sys/types.h>

// Zeroed, it is empty. All writes come before spool_rewind, and all reads after.
struct spool {
    char *buffer;
    size_t capacity, size, read;
    bool has_file;
    int file;
    off_t offset; // of the next read. The file's own would be shared with a child process
};

// These set errno if they return false.
bool spool_write(struct spool *s, const void *bytes, size_t size);
bool spool_rewind(struct spool *s);
bool spool_read(struct spool *s, void *bytes, size_t size);
void spool_free(struct spool *s);
