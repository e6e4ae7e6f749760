#include "http.h"

#include <limits.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/param.h>
#include <sys/random.h>
#include <time.h>
#include <unistd.h>

enum { CONNECT_TIMEOUT_S = 5, KEEPALIVE_S = 2, UNACKNOWLEDGED_MS = 10000, ASK_EVERY_MS = 500 };

long long now_ms(clockid_t clock) {
    struct timespec t;
    clock_gettime(clock, &t);
    return t.tv_sec * 1000LL + t.tv_nsec / 1000000;
}

static int on_progress(void *context, curl_off_t down_total, curl_off_t down, curl_off_t up_total,
                       curl_off_t up) {
    (void)down_total, (void)down, (void)up_total, (void)up;
    struct http *h = context;
    return h->cancelled(h->context);
}

// No program that this one starts inherits the socket, and a dead machine is noticed in seconds.
static curl_socket_t open_socket(void *context, curlsocktype purpose, struct curl_sockaddr *to) {
    (void)context, (void)purpose;
    int fd = socket(to->family, to->socktype | SOCK_CLOEXEC, to->protocol), ms = UNACKNOWLEDGED_MS;
    if (fd >= 0) setsockopt(fd, IPPROTO_TCP, TCP_USER_TIMEOUT, &ms, sizeof ms);
    return fd;
}

// A forked child may have the socket too, and then a mere close wouldn't tell the server to stop.
static int close_socket(void *context, curl_socket_t fd) {
    const struct http *h = context;
    struct sockaddr nobody = {.sa_family = AF_UNSPEC};
    if (h->response.part != PART_END) (void)connect(fd, &nobody, sizeof nobody); // sends a reset
    return close(fd);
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
    curl_easy_setopt(c, CURLOPT_CONNECT_ONLY, 1L);
    curl_easy_setopt(c, CURLOPT_OPENSOCKETFUNCTION, open_socket);
    curl_easy_setopt(c, CURLOPT_CLOSESOCKETFUNCTION, close_socket);
    curl_easy_setopt(c, CURLOPT_CLOSESOCKETDATA, h);
    curl_easy_setopt(c, CURLOPT_CONNECTTIMEOUT, (long)CONNECT_TIMEOUT_S);
    curl_easy_setopt(c, CURLOPT_TCP_KEEPALIVE, 1L);
    curl_easy_setopt(c, CURLOPT_TCP_KEEPINTVL, (long)KEEPALIVE_S);
    curl_easy_setopt(c, CURLOPT_XFERINFOFUNCTION, on_progress);
    curl_easy_setopt(c, CURLOPT_XFERINFODATA, h);
    curl_easy_setopt(c, CURLOPT_NOPROGRESS, 0L);
    if (h->name->ca_file) {
        curl_easy_setopt(c, CURLOPT_CAINFO, h->name->ca_file);
        curl_easy_setopt(c, CURLOPT_CAPATH, NULL);
    }
    return c;
}

static bool is_ready(const struct http *h, short events, int ms) {
    return poll(&(struct pollfd){.fd = h->socket, .events = events}, 1, ms) > 0;
}

// An idle connection has something to read only if the server has closed it.
static CURLcode connect_if_needed(struct http *h) {
    if (h->curl && !is_ready(h, POLLIN, 0)) return CURLE_OK;
    http_close(h);
    h->curl = new_handle(h);
    if (!h->curl) return CURLE_OUT_OF_MEMORY;
    CURLcode rc = curl_easy_setopt(h->curl, CURLOPT_URL, h->name->url);
    if (!rc) rc = curl_easy_perform(h->curl);
    return rc ? rc : curl_easy_getinfo(h->curl, CURLINFO_ACTIVESOCKET, &h->socket);
}

static CURLcode await(const struct http *h, short events) {
    long long deadline = now_ms(CLOCK_MONOTONIC) + h->timeout_s * 1000;
    while (!is_ready(h, events, ASK_EVERY_MS)) {
        if (h->cancelled(h->context)) return CURLE_ABORTED_BY_CALLBACK;
        if (now_ms(CLOCK_MONOTONIC) >= deadline) return CURLE_OPERATION_TIMEDOUT;
    }
    return CURLE_OK;
}

// Reads once. To find nothing is no failure.
static CURLcode read_some(struct http *h, struct answer *a) {
    char bytes[CURL_MAX_WRITE_SIZE];
    size_t size = 0;
    struct response *r = &h->response;
    CURLcode rc = curl_easy_recv(h->curl, bytes, sizeof bytes, &size);
    h->may_have_bytes = rc != CURLE_AGAIN;
    if (rc) return rc == CURLE_AGAIN ? CURLE_OK : CURLE_RECV_ERROR;
    if (size) {
        if (response_feed(r, bytes, size, a)) return CURLE_OK;
        return r->part == PART_MALFORMED ? CURLE_WEIRD_SERVER_REPLY : CURLE_WRITE_ERROR;
    }
    if (r->part != PART_UNTIL_CLOSE) return r->status ? CURLE_PARTIAL_FILE : CURLE_GOT_NOTHING;
    r->part = PART_END;
    return CURLE_OK;
}

// A server may refuse a large request before it has read it, and hang up. Its answer then counts.
static CURLcode send_all(struct http *h, const char *bytes, size_t size, struct answer *a,
                         bool *whole) {
    CURLcode rc = CURLE_OK;
    while (!rc && size && h->response.part != PART_END) {
        size_t sent = 0;
        rc = curl_easy_send(h->curl, bytes, size, &sent);
        bytes += sent;
        size -= sent;
        if (rc && rc != CURLE_AGAIN) return CURLE_OK;
        if (!rc) continue;
        rc = h->may_have_bytes ? CURLE_OK : await(h, POLLIN | POLLOUT);
        if (!rc) rc = read_some(h, a);
    }
    *whole = !size;
    return rc;
}

// The type of the content tells the server of the key, in case a gateway drops that header.
// With a reading of the clock, the writer can answer a transaction's statements without asking a
// standby.
static char *encode(const struct http *h, const struct post *p, size_t *size) {
    sqlite3_str *s = sqlite3_str_new(NULL);
    sqlite3_str_appendf(s,
                        "POST /db/%s/%s HTTP/1.1\r\nHost: %s\r\nUser-Agent: paddock-sqlite\r\n"
                        "Authorization: Bearer %s\r\nIdempotency-Key: %s\r\nPaddock-Stamp: %lld\r\n"
                        "Content-Type: application/json; paddock=keyed\r\nContent-Length: %llu\r\n",
                        h->name->tenant, p->path, h->name->host, h->name->token, p->key,
                        p->stamp_ms, (unsigned long long)p->size);
    if (p->patience_ms) sqlite3_str_appendf(s, "Paddock-Patience: %d\r\n", p->patience_ms);
    if (*machine) {
        sqlite3_str_appendf(s, "Paddock-Clock: %s-%016llx-%lld\r\n", machine, h->clock,
                            now_ms(CLOCK_BOOTTIME));
    }
    sqlite3_str_appendall(s, "\r\n");
    sqlite3_str_append(s, (const char *)p->body,
                       (int)MIN(p->size, INT_MAX / 2)); // which is too much
    *size = (size_t)sqlite3_str_length(s);
    return sqlite3_str_finish(s);
}

static CURLcode receive_all(struct http *h, struct answer *a) {
    CURLcode rc = CURLE_OK;
    while (!rc && h->response.part != PART_END) {
        if (h->response.status && h->cancelled(h->context)) return CURLE_ABORTED_BY_CALLBACK;
        if (!h->may_have_bytes) rc = await(h, POLLIN);
        if (!rc) rc = read_some(h, a);
    }
    return rc;
}

struct delivery http_post(struct http *h, const struct post *p, long timeout_s, struct answer *a) {
    size_t size = 0;
    h->problem[0] = 0;
    CURLcode rc = h->cancelled(h->context) ? CURLE_ABORTED_BY_CALLBACK : connect_if_needed(h);
    char *request = rc ? NULL : encode(h, p, &size);
    if (!request) {
        http_close(h);
        return (struct delivery){.result = rc ? rc : CURLE_OUT_OF_MEMORY};
    }
    h->response = (struct response){0};
    h->timeout_s = timeout_s;
    h->may_have_bytes = false;
    bool whole = false;
    rc = send_all(h, request, size, a, &whole);
    sqlite3_free(request);
    if (!rc) rc = receive_all(h, a);
    if (rc || !whole || h->response.closes) http_close(h);
    return (struct delivery){rc, h->response.status, .sent = true};
}

void http_close(struct http *h) {
    curl_easy_cleanup(h->curl);
    h->curl = NULL;
}

void http_abandon(struct http *h) { h->curl = NULL; }
