#pragma once

#include <sqlite3.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static const char *checking = "";

static inline void check(int holds, const char *what, int line) {
    if (holds) return;
    (void)fprintf(stderr, "line %d: not true: %s\n%.300s\n", line, what, checking);
    abort();
}

#define CHECK(condition) check(!!(condition), #condition, __LINE__)

static inline int same_text(const char *a, const char *b) {
    return a && b ? !strcmp(a, b) : a == b;
}
