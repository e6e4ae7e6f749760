// Sends one request once, with libcurl, on a connection that it keeps open.
#pragma once

#include <curl/curl.h>
#include <time.h>

#include "answer.h"
#include "name.h"

// Set the first three fields, and zero the rest.
struct http {
    const struct name *name;
    bool (*cancelled)(void *context); // asked at least once a second
    void *context;

    CURL *curl;
    unsigned long long clock; // names the one that it reads
    char problem[CURL_ERROR_SIZE];
};

struct post {
    const char *path;
    const unsigned char *body;
    size_t size;
    char key[33];
    long long stamp_ms;
    bool begins; // for its answer
};

struct delivery {
    CURLcode result;
    long status;
    int sends; // libcurl itself sends again if a connection that it reused was dead
};

long long now_ms(clockid_t clock);

struct delivery http_post(struct http *h, const struct post *p, long timeout_s, struct answer *a);
void http_close(struct http *h);

// For a child process. To close the connection would end its parent's TLS session, so it leaks.
void http_abandon(struct http *h);
