#include "http.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/random.h>
#include <time.h>

enum { CONNECT_TIMEOUT_S = 5, KEEPALIVE_S = 2, UNACKNOWLEDGED_MS = 10000 };

long long now_ms(clockid_t clock) {
    struct timespec t;
    clock_gettime(clock, &t);
    return t.tv_sec * 1000LL + t.tv_nsec / 1000000;
}

static size_t on_bytes(char *bytes, size_t one, size_t size, void *answer) {
    return answer_feed(answer, bytes, one * size) ? size : 0;
}

static int on_progress(void *context, curl_off_t down_total, curl_off_t down, curl_off_t up_total,
                       curl_off_t up) {
    (void)down_total, (void)down, (void)up_total, (void)up;
    struct http *h = context;
    return h->cancelled(h->context);
}

// NOLINTNEXTLINE(readability-non-const-parameter): the type is libcurl's
static int on_send(void *delivery, char *peer, char *own, int peer_port, int own_port) {
    (void)peer, (void)own, (void)peer_port, (void)own_port;
    ((struct delivery *)delivery)->sends++;
    return CURL_PREREQFUNC_OK;
}

// No program that this one starts inherits the socket, and a dead machine is noticed in seconds.
static curl_socket_t open_socket(void *context, curlsocktype purpose, struct curl_sockaddr *to) {
    (void)context, (void)purpose;
    int fd = socket(to->family, to->socktype | SOCK_CLOEXEC, to->protocol), ms = UNACKNOWLEDGED_MS;
    if (fd >= 0) setsockopt(fd, IPPROTO_TCP, TCP_USER_TIMEOUT, &ms, sizeof ms);
    return fd;
}

// This machine's name for the header Paddock-Clock, or nothing if it has none.
static char machine[17];

static void start_process(void) {
    curl_global_init(CURL_GLOBAL_DEFAULT);
    FILE *boot = fopen("/proc/sys/kernel/random/boot_id", "re");
    if (!boot) return;
    if (fscanf(boot, "%8[0-9a-f]-%4[0-9a-f]-%4[0-9a-f]", machine, machine + 8, machine + 12) != 3)
        *machine = 0;
    (void)fclose(boot);
}

static CURL *new_handle(struct http *h) {
    static pthread_once_t once = PTHREAD_ONCE_INIT;
    pthread_once(&once, start_process);
    if (getentropy(&h->clock, sizeof h->clock) != 0) return NULL;
    CURL *c = curl_easy_init();
    if (!c) return NULL;
    curl_easy_setopt(c, CURLOPT_ERRORBUFFER, h->problem);
    curl_easy_setopt(c, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(c, CURLOPT_PROXY, ""); // the name alone says where the token goes
    curl_easy_setopt(c, CURLOPT_HTTP_VERSION, (long)CURL_HTTP_VERSION_1_1);
    curl_easy_setopt(c, CURLOPT_USERAGENT, "paddock-sqlite");
    curl_easy_setopt(c, CURLOPT_OPENSOCKETFUNCTION, open_socket);
    curl_easy_setopt(c, CURLOPT_CONNECTTIMEOUT, (long)CONNECT_TIMEOUT_S);
    curl_easy_setopt(c, CURLOPT_TCP_KEEPALIVE, 1L);
    curl_easy_setopt(c, CURLOPT_TCP_KEEPINTVL, (long)KEEPALIVE_S);
    curl_easy_setopt(c, CURLOPT_PREREQFUNCTION, on_send);
    curl_easy_setopt(c, CURLOPT_WRITEFUNCTION, on_bytes);
    curl_easy_setopt(c, CURLOPT_XFERINFOFUNCTION, on_progress);
    curl_easy_setopt(c, CURLOPT_XFERINFODATA, h);
    curl_easy_setopt(c, CURLOPT_NOPROGRESS, 0L);
    curl_easy_setopt(c, CURLOPT_LOW_SPEED_LIMIT, 1L);
    if (h->name->ca_file) {
        curl_easy_setopt(c, CURLOPT_CAINFO, h->name->ca_file);
        curl_easy_setopt(c, CURLOPT_CAPATH, NULL);
    }
    return c;
}

static bool add_header(struct curl_slist **headers, const char *format, ...) {
    va_list args;
    va_start(args, format);
    char *line = sqlite3_vmprintf(format, args);
    va_end(args);
    struct curl_slist *longer = line ? curl_slist_append(*headers, line) : NULL;
    sqlite3_free(line);
    if (longer) *headers = longer;
    return longer != NULL;
}

// With a reading of this clock, the writer can answer a transaction's statements without asking a
// standby.
static bool add_clock(struct curl_slist **headers, const struct http *h) {
    return !*machine || add_header(headers, "Paddock-Clock: %s-%016llx-%lld", machine, h->clock,
                                   now_ms(CLOCK_BOOTTIME));
}

struct delivery http_post(struct http *h, const struct post *p, long timeout_s, struct answer *a) {
    struct delivery d = {.result = CURLE_OUT_OF_MEMORY};
    struct curl_slist *headers = NULL;
    char *url = sqlite3_mprintf("%s%s", h->name->url, p->path);
    h->problem[0] = 0;
    if (!h->curl) h->curl = new_handle(h);
    if (h->curl && url && curl_easy_setopt(h->curl, CURLOPT_URL, url) == CURLE_OK &&
        add_header(&headers, "Authorization: Bearer %s", h->name->token) &&
        add_header(&headers, "Idempotency-Key: %s", p->key) &&
        add_header(&headers, "Paddock-Stamp: %lld", p->stamp_ms) && add_clock(&headers, h) &&
        add_header(&headers, "Content-Type: application/json") && add_header(&headers, "Expect:")) {
        curl_easy_setopt(h->curl, CURLOPT_HTTPHEADER, headers);
        curl_easy_setopt(h->curl, CURLOPT_POSTFIELDSIZE_LARGE, (curl_off_t)p->size);
        curl_easy_setopt(h->curl, CURLOPT_POSTFIELDS, p->body);
        curl_easy_setopt(h->curl, CURLOPT_WRITEDATA, a);
        curl_easy_setopt(h->curl, CURLOPT_LOW_SPEED_TIME, timeout_s);
        curl_easy_setopt(h->curl, CURLOPT_PREREQDATA, &d);
        d.result = curl_easy_perform(h->curl);
        curl_easy_getinfo(h->curl, CURLINFO_RESPONSE_CODE, &d.status);
    }
    curl_slist_free_all(headers);
    sqlite3_free(url);
    return d;
}

void http_close(struct http *h) {
    curl_easy_cleanup(h->curl);
    h->curl = NULL;
}

void http_abandon(struct http *h) { h->curl = NULL; }
