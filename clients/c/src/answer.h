// Reads the body of an answer as it arrives: a cursor's lines, a pipeline's result, or a refusal.
#pragma once

#include <sqlite3.h>

#include "request.h"
#include "spool.h"

struct column {
    char *name, *decltype;
};

void columns_free(struct column *columns, int count);

struct server_error {
    char *code, *extended_code, *message;
};

struct counter {
    bool known;
    long long value;
};

// In a spool, each value of a row is a cell, and then size bytes.
struct cell {
    int type;
    int size;
    union {
        long long integer;
        double real;
    };
};

// Zeroed, an answer is ready for its first bytes.
struct answer {
    int preludes; // as its request has
    bool counts_first;

    bool has_baton; // which may be NULL, if the stream has ended
    char *baton;

    bool finished; // the statement has ended, well or with error
    struct server_error error;
    struct server_error refusal; // of the whole request
    bool names_refusal;          // it has the field that tells Paddock's refusals from a gateway's

    struct column *columns; // whoever takes them leaves their count
    int column_count;
    bool read_only;
    struct spool rows;
    long long row_count;
    struct counter counters[STEP_COUNT];
    long long total_added; // by its statement. The connection works that out

    bool malformed;
    int local_errno; // why this process couldn't keep the answer
    struct parser *parser;
};

// Each returns false once the answer is malformed, or can't be kept.
bool answer_feed(struct answer *a, const char *bytes, size_t size);
bool answer_end(struct answer *a);

void answer_free(struct answer *a);
