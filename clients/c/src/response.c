#include "response.h"

#include <stdlib.h>
#include <string.h>
#include <sys/param.h>

enum { MAX_DIGITS = 15 };

// Returns what follows a number, or NULL if there is none or it is too long.
static const char *take_number(const char *text, int base, unsigned long long *number) {
    size_t digits = strspn(text, base == 10 ? "0123456789" : "0123456789abcdefABCDEF");
    char *end = NULL;
    *number = strtoull(text, &end, base);
    return digits && digits <= MAX_DIGITS && end == text + digits ? end + strspn(end, " \t") : NULL;
}

static const char *value_of(const char *line, const char *name) {
    size_t size = strlen(name);
    if (sqlite3_strnicmp(line, name, (int)size) != 0) return NULL;
    return line + size + strspn(line + size, " \t");
}

static enum response_part take_status(struct response *r) {
    const char *minor = value_of(r->line, "HTTP/1.");
    unsigned long long status = 0;
    if (!minor || !*minor || minor[1] != ' ' || !take_number(minor + 2, 10, &status))
        return PART_MALFORMED;
    *r = (struct response){.status = (long)status, .closes = *minor == '0'};
    return PART_HEADER;
}

static enum response_part begin_body(struct response *r) {
    if (r->status < 200) return PART_STATUS; // another response follows
    if (r->status == 204 || r->status == 304) return PART_END;
    if (r->chunked) return PART_CHUNK_SIZE;
    if (r->has_length) return r->left ? PART_BODY : PART_END;
    r->closes = true;
    return PART_UNTIL_CLOSE;
}

static enum response_part take_header(struct response *r, bool whole) {
    const char *length = value_of(r->line, "Content-Length:");
    const char *coding = value_of(r->line, "Transfer-Encoding:");
    const char *connection = value_of(r->line, "Connection:");
    if (length) {
        const char *rest = take_number(length, 10, &r->left);
        if (r->has_length || !whole || !rest || *rest) return PART_MALFORMED;
        r->has_length = true;
    } else if (coding) {
        const char *rest = value_of(coding, "chunked");
        if (!whole || !rest || *rest) return PART_MALFORMED;
        r->chunked = true;
    } else if (connection) {
        r->closes |= !whole || sqlite3_strlike("%close%", connection, 0) == 0;
    }
    return PART_HEADER;
}

static enum response_part take_chunk_size(struct response *r, bool whole) {
    const char *rest = take_number(r->line, 16, &r->left);
    if (!rest || (*rest != ';' && (*rest || !whole))) return PART_MALFORMED;
    return r->left ? PART_CHUNK : PART_TRAILER;
}

static enum response_part take_line(struct response *r) {
    bool whole = r->line_size < sizeof r->line;
    size_t size = MIN(r->line_size, sizeof r->line - 1);
    size -= size && r->line[size - 1] == '\r';
    r->line[size] = 0;
    r->line_size = 0;
    switch (r->part) {
    case PART_STATUS: return take_status(r);
    case PART_HEADER: return size ? take_header(r, whole) : begin_body(r);
    case PART_CHUNK_SIZE: return take_chunk_size(r, whole);
    case PART_CHUNK_END: return size ? PART_MALFORMED : PART_CHUNK_SIZE;
    default: return size ? PART_TRAILER : PART_END;
    }
}

// Returns how many bytes belong to the present line.
static size_t feed_line(struct response *r, const char *bytes, size_t size) {
    const char *end = memchr(bytes, '\n', size);
    size_t length = end ? (size_t)(end - bytes) : size;
    size_t kept = MIN(length, sizeof r->line - r->line_size);
    memcpy(r->line + r->line_size, bytes, kept);
    r->line_size += kept;
    if (end) r->part = take_line(r);
    return length + (end != NULL);
}

bool response_feed(struct response *r, const char *bytes, size_t size, struct answer *a) {
    for (size_t taken = 0; size; bytes += taken, size -= taken) {
        switch (r->part) {
        case PART_MALFORMED: return false;
        case PART_END: r->closes = true; return true; // nothing asked for these bytes
        case PART_UNTIL_CLOSE: return answer_feed(a, bytes, size);
        case PART_BODY:
        case PART_CHUNK:
            taken = MIN(size, r->left);
            if (!answer_feed(a, bytes, taken)) return false;
            r->left -= taken;
            if (!r->left) r->part = r->part == PART_BODY ? PART_END : PART_CHUNK_END;
            break;
        default: taken = feed_line(r, bytes, size);
        }
    }
    return r->part != PART_MALFORMED;
}
