#pragma once

// A failure is one of SQLite's extended result codes, with a message. Zeroed, it means success.
struct failure {
    int code;
    char *message;
};

// Replaces the failure, and returns code. The format is that of sqlite3_mprintf.
int fail(struct failure *f, int code, const char *format, ...);
void failure_clear(struct failure *f);

// Returns SQLite's result code for one of the server's error codes.
int result_code(const char *name);
