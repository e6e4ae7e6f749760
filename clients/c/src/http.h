// Sends one request once, on a connection that it keeps open. libcurl makes that, and does its TLS.
// A transfer of libcurl's own would take as long as all the rest of a short statement's time here.
#pragma once

#include <curl/curl.h>
#include <time.h>

#include "name.h"
#include "response.h"

// Set the first three fields, and zero the rest.
struct http {
    const struct name *name;
    bool (*cancelled)(void *context); // asked at least once a second
    void *context;

    CURL *curl; // NULL if there is no connection
    curl_socket_t socket;
    bool may_have_bytes; // TLS may hold some that the socket no longer shows
    struct response response;
    long timeout_s;
    unsigned long long clock; // names the one that it reads
    char problem[CURL_ERROR_SIZE];
};

struct post {
    const char *path;
    const unsigned char *body;
    size_t size;
    char key[33];
    long long stamp_ms;
    const struct request *request;
    int patience_ms; // for how long the server may keep it waiting, or 0 for the usual
};

struct delivery {
    CURLcode result;
    long status;
    bool sent; // some of the request may have arrived
};

long long now_ms(clockid_t clock);

struct delivery http_post(struct http *h, const struct post *p, long timeout_s, struct answer *a);

void http_close(struct http *h);

// For a child process. To close the connection would end its parent's TLS session, so it leaks.
void http_abandon(struct http *h);
