#include "text.h"

#include <errno.h>
#include <locale.h>
#include <math.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

bool is_utf8(const unsigned char *text, size_t size) {
    static const unsigned least[] = {0, 0x80, 0x800, 0x10000};
    for (size_t i = 0; i < size;) {
        unsigned c = text[i++];
        if (c < 0x80) continue;
        size_t more = (size_t)(c >= 0xc0) + (c >= 0xe0) + (c >= 0xf0);
        if (more == 0 || c >= 0xf8 || more > size - i) return false;
        c &= 0x3fU >> more;
        for (size_t end = i + more; i < end; i++) {
            if ((text[i] & 0xc0) != 0x80) return false;
            c = c << 6 | (text[i] & 0x3fU);
        }
        if (c < least[more] || c > 0x10ffff || (c >= 0xd800 && c <= 0xdfff)) return false;
    }
    return true;
}

size_t base64_encode(unsigned char *to, const unsigned char *bytes, size_t size) {
    static const unsigned char digits[] =
        "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
    size_t n = 0;
    unsigned pending = 0, bits = 0;
    for (size_t i = 0; i < size; i++) {
        pending = (pending & 0xff) << 8 | bytes[i];
        for (bits += 8; bits >= 6; bits -= 6) to[n++] = digits[pending >> (bits - 6) & 63];
    }
    if (bits) to[n++] = digits[pending << (6 - bits) & 63];
    return n;
}

static int base64_digit(int c) {
    if (c >= 'A' && c <= 'Z') return c - 'A';
    if (c >= 'a' && c <= 'z') return c - 'a' + 26;
    if (c >= '0' && c <= '9') return c - '0' + 52;
    if (c == '+') return 62;
    return c == '/' ? 63 : -1;
}

ptrdiff_t base64_decode(unsigned char *to, const unsigned char *text, size_t size) {
    ptrdiff_t n = 0;
    unsigned pending = 0, bits = 0;
    for (size_t i = 0; i < size; i++) {
        int digit = base64_digit(text[i]);
        if (digit < 0) return -1;
        pending = (pending & 0xff) << 6 | (unsigned)digit;
        bits += 6;
        if (bits >= 8) {
            bits -= 8;
            to[n++] = (unsigned char)(pending >> bits);
        }
    }
    return bits == 6 ? -1 : n;
}

void format_float(char to[NUMBER_BYTES], double value) {
    if (isinf(value)) {
        (void)snprintf(to, NUMBER_BYTES, "%s1e999", value < 0 ? "-" : "");
        return;
    }
    locale_t plain = newlocale(LC_ALL_MASK, "C", NULL), own = uselocale(plain);
    (void)snprintf(to, NUMBER_BYTES, "%.17g", value);
    uselocale(own);
    freelocale(plain);
}

bool parse_float(const char *text, double *value) {
    char *end = NULL;
    locale_t plain = newlocale(LC_ALL_MASK, "C", NULL);
    *value = strtod_l(text, &end, plain);
    freelocale(plain);
    return end != text && !*end && !isnan(*value);
}

bool parse_integer(const char *text, long long *value) {
    char *end = NULL;
    errno = 0;
    *value = strtoll(text, &end, 10);
    return end != text && !*end && errno == 0;
}

char *utf16_to_ascii(const void *text) {
    const char *bytes = text;
    size_t size = 0;
    while (bytes[2 * size] || bytes[2 * size + 1]) size++;
    char *ascii = calloc(size + 1, 1);
    for (size_t i = 0; ascii && i < size; i++) {
        uint16_t unit = 0;
        memcpy(&unit, bytes + 2 * i, sizeof unit);
        ascii[i] = (char)(unit < 0x7f ? unit : 0x7f);
    }
    return ascii;
}
