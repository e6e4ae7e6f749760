// The library holds a whole copy of SQLite. The Makefile renames each of its functions that we
// define again, so that SQLite's own calls never come back to us.
#pragma once

#include <sqlite3.h>

// ORIGINAL(sqlite3_step) is SQLite's own function of that name, and REAL(step) is short for it.
#define ORIGINAL(name)                                                                             \
    (__extension__({                                                                               \
        extern __typeof__(name) real_##name;                                                       \
        real_##name;                                                                               \
    }))
#define REAL(name) ORIGINAL(sqlite3_##name)
