// Finds the status and the body in the bytes of an HTTP/1.1 response, as they arrive.
#pragma once

#include "answer.h"

enum response_part {
    PART_STATUS,
    PART_HEADER,
    PART_BODY,
    PART_CHUNK_SIZE,
    PART_CHUNK,
    PART_CHUNK_END,
    PART_TRAILER,
    PART_UNTIL_CLOSE,
    PART_END,
    PART_MALFORMED,
};

// Zeroed, it is ready for the first byte.
struct response {
    enum response_part part;
    long status;
    bool chunked, has_length;
    bool closes;             // the connection can't carry another request
    unsigned long long left; // of the body or the chunk
    char line[64];           // as much of the present one as fits
    size_t line_size;
};

// Gives the body to the answer. Returns false if that refuses it, or the response is malformed.
bool response_feed(struct response *r, const char *bytes, size_t size, struct answer *a);
