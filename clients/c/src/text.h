// How values are spelt in JSON, whatever the program's locale is.
#pragma once

#include <stdbool.h>
#include <stddef.h>

bool is_utf8(const unsigned char *text, size_t size);

// Neither uses padding, nor ends its output with a NUL. Each returns the size of that output, for
// which the caller leaves size * 4 / 3 + 1 bytes, or size bytes. Bad input decodes to -1.
size_t base64_encode(unsigned char *to, const unsigned char *bytes, size_t size);
ptrdiff_t base64_decode(unsigned char *to, const unsigned char *text, size_t size);

enum { NUMBER_BYTES = 40 };

// These keep every bit, and spell infinity 1e999.
void format_float(char to[NUMBER_BYTES], double value);
bool parse_float(const char *text, double *value);
bool parse_integer(const char *text, long long *value);

// Returns a copy to free, in which each character beyond ASCII is \x7f. No valid name has that.
char *utf16_to_ascii(const void *text);
