#include "name.h"

#include <arpa/inet.h>
#include <curl/curl.h>
#include <sqlite3.h>
#include <stdlib.h>
#include <string.h>

#define SCHEME "paddock:"
#define DIGITS "0123456789"
#define ALPHANUMERIC "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ" DIGITS
#define HEXADECIMAL DIGITS "abcdefABCDEF"

enum { DEFAULT_TIMEOUT_S = 60, MAX_TIMEOUT_S = 7 * 24 * 3600 };

// Takes one byte of a name. In a URI, SQLite reads %HH as one.
static char take_byte(const char **at, bool uri) {
    const char *text = (*at)++;
    if (!uri || *text != '%' || strspn(text + 1, HEXADECIMAL) < 2) return *text;
    const char digits[] = {text[1], text[2], 0};
    *at += 2;
    return (char)strtol(digits, NULL, 16);
}

const char *name_find(const char *filename) {
    if (!filename) return NULL;
    bool uri = strncmp(filename, "file:", strlen("file:")) == 0;
    if (uri) filename += strlen("file:");
    const char *lacking = SCHEME; // of this part of the path, or NULL if that begins otherwise
    while (*filename) {
        char byte = take_byte(&filename, uri);
        lacking = lacking && sqlite3_strnicmp(&byte, lacking, 1) == 0 ? lacking + 1 : NULL;
        if (lacking && !*lacking) return filename;
        if (byte == '/') lacking = SCHEME;
    }
    return NULL;
}

static bool made_of(const char *text, const char *letters) {
    return *text && !text[strspn(text, letters)];
}

static bool is_loopback(const char *authority) {
    char host[INET_ADDRSTRLEN + 1];
    struct in_addr address;
    sqlite3_snprintf(sizeof host, host, "%.*s", (int)strcspn(authority, ":"), authority);
    if (inet_pton(AF_INET, host, &address) == 1)
        return ntohl(address.s_addr) >> 24 == IN_LOOPBACKNET;
    return strcmp(host, "localhost") == 0 || strncmp(authority, "[::1]", strlen("[::1]")) == 0;
}

static bool replace(char **field, const char *value) {
    sqlite3_free(*field);
    *field = sqlite3_mprintf("%s", value);
    return *field != NULL;
}

static bool set_switch(bool *on, const char *value) {
    *on = strcmp(value, "0") != 0;
    return !*on || strcmp(value, "1") == 0;
}

static bool set_option(struct name *n, bool *tls, const char *key, const char *value) {
    if (strcmp(key, "token") == 0) return replace(&n->token, value);
    if (strcmp(key, "ca_file") == 0) return replace(&n->ca_file, value);
    if (strcmp(key, "server_functions") == 0) return replace(&n->server_functions, value);
    if (strcmp(key, "tls") == 0) return set_switch(tls, value);
    if (strcmp(key, "mode") == 0) {
        n->read_only = strcmp(value, "ro") == 0;
        return n->read_only || strcmp(value, "rw") == 0 || strcmp(value, "rwc") == 0;
    }
    if (strcmp(key, "begin") == 0) {
        n->immediate = strcmp(value, "immediate") == 0;
        return n->immediate || strcmp(value, "deferred") == 0;
    }
    if (strcmp(key, "request_timeout") == 0) {
        n->timeout_s = made_of(value, DIGITS) ? strtol(value, NULL, 10) : 0;
        return n->timeout_s > 0 && n->timeout_s <= MAX_TIMEOUT_S;
    }
    return false;
}

// No message here may quote a value, since that may be a token.
static int parse_options(struct name *n, bool *tls, char *options, struct failure *f) {
    while (options && *options) {
        char *value = strsep(&options, "&");
        const char *key = strsep(&value, "=");
        char *plain = value ? curl_easy_unescape(NULL, value, 0, NULL) : NULL;
        bool known = plain && set_option(n, tls, key, plain);
        curl_free(plain);
        if (!known) {
            return fail(f, SQLITE_CANTOPEN,
                        "paddock: the option \"%.16s\" is unknown or has a wrong value. There are "
                        "token, tls=0|1, ca_file, mode=ro|rw, begin=deferred|immediate, "
                        "request_timeout and server_functions",
                        key);
        }
    }
    return SQLITE_OK;
}

static int parse(struct name *n, char *options, struct failure *f) {
    char *tenant = strsep(&options, "?");
    size_t slashes = strspn(tenant, "/"); // a path that was made absolute has only one
    tenant += slashes;
    const char *host = strsep(&tenant, "/");
    if (slashes < 1 || slashes > 2 || !made_of(host, ALPHANUMERIC ".-_:[]") || !tenant ||
        !made_of(tenant, ALPHANUMERIC ".-_@:+") || *tenant == '.') {
        return fail(f, SQLITE_CANTOPEN, "paddock: a tenant's name is paddock://HOST:PORT/TENANT");
    }
    const char *moment = strchr(tenant, '@');
    if (moment && made_of(moment + 1, DIGITS)) { // the server would take those for a lease's number
        return fail(f, SQLITE_CANTOPEN, "paddock: to read txid %s, open %.*s@txid-%s", moment + 1,
                    (int)(moment - tenant), tenant, moment + 1);
    }
    bool tls = !is_loopback(host);
    if (parse_options(n, &tls, options, f)) return f->code;
    const char *usual = getenv("PADDOCK_TOKEN");
    if (!n->token && usual) replace(&n->token, usual);
    if (!n->token || !made_of(n->token, ALPHANUMERIC ".-_~+/=")) {
        return fail(f, SQLITE_CANTOPEN,
                    "paddock: no valid token: add ?token=TOKEN to the name, or set PADDOCK_TOKEN");
    }
    if (n->ca_file && !tls) return fail(f, SQLITE_CANTOPEN, "paddock: ca_file needs tls=1");
    n->url = sqlite3_mprintf("%s://%s/", tls ? "https" : "http", host);
    n->display = sqlite3_mprintf(SCHEME "//%s/%s", host, tenant);
    bool made = n->url && n->display && replace(&n->host, host) && replace(&n->tenant, tenant);
    return made ? SQLITE_OK : fail(f, SQLITE_NOMEM, "out of memory");
}

int name_parse(struct name *n, const char *rest, struct failure *f) {
    *n = (struct name){.timeout_s = DEFAULT_TIMEOUT_S};
    char *copy = strdup(rest);
    int rc = copy ? parse(n, copy, f) : fail(f, SQLITE_NOMEM, "out of memory");
    free(copy);
    return rc;
}

void name_free(struct name *n) {
    sqlite3_free(n->url);
    sqlite3_free(n->host);
    sqlite3_free(n->tenant);
    sqlite3_free(n->display);
    sqlite3_free(n->token);
    sqlite3_free(n->ca_file);
    sqlite3_free(n->server_functions);
}

static bool lists(const char *list, const char *function) {
    for (const char *at = list; at && *at; at += strspn(at, ",")) {
        size_t size = strcspn(at, ",");
        if (size == strlen(function) && sqlite3_strnicmp(at, function, (int)size) == 0) return true;
        at += size;
    }
    return false;
}

bool name_is_djangos(const struct name *n) { return lists(n->server_functions, "django"); }

bool name_leaves_to_server(const struct name *n, const char *function) {
    static const char djangos[] =
        "django_date_extract,django_date_trunc,django_datetime_cast_date,django_datetime_cast_time,"
        "django_datetime_extract,django_datetime_trunc,django_format_dtdelta,django_time_diff,"
        "django_time_extract,django_time_trunc,django_timestamp_diff,any_value,bitxor,cot,lpad,md5,"
        "rand,regexp,repeat,reverse,rpad,sha1,sha224,sha256,sha384,sha512,sign,stddev_pop,"
        "stddev_samp,var_pop,var_samp";
    return lists(n->server_functions, function) || (name_is_djangos(n) && lists(djangos, function));
}
