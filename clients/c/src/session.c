#include "session.h"

#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>
#include <sys/random.h>
#include <time.h>

enum {
    PATIENCE_MS = 15000, // from the first failure. A failover takes up to 10 s
    FIRST_PAUSE_MS = 10,
    LONGEST_PAUSE_MS = 500,
    CLOSE_TIMEOUT_S = 2,
    // A server gives up a cursor that isn't read. So a slow program takes its rows ahead of need.
    READ_AHEAD_EVERY_MS = 1000,
    READS_AHEAD = 256,
};

static unsigned forks;

static void count_fork(void) { forks++; }

__attribute__((constructor)) static void watch_forks(void) {
    pthread_atfork(NULL, NULL, count_fork);
}

// A baton's first byte says whether it is in a transaction, and whether the writer holds its
// stream.
static bool is_marked(const char *baton, const char *marks) {
    return baton && strchr(marks, *baton);
}
static bool is_inside(const char *baton) { return is_marked(baton, "+!"); }
static bool is_held(const char *baton) { return is_marked(baton, "+!~*?."); }

static void end(struct session *s, const char *because) {
    fail(&s->ended, SQLITE_IOERR, "paddock: this connection has ended, because %s. Open a new one",
         because);
}

// A stream that the writer doesn't hold is all in its baton, so a child may go on with a copy.
static void leave_parent(struct session *s) {
    if (s->forks == forks) return;
    s->forks = forks;
    http_abandon(&s->http);
    if (s->arriving) {
        fail(&s->arriving->late, SQLITE_IOERR,
             "paddock: the rest of the result goes to the parent of this process");
        s->arriving = NULL;
    }
    if (!is_held(s->baton)) return;
    end(s, "its transaction or temporary tables belong to the parent of this process");
    free(s->baton);
    s->baton = NULL;
}

void session_start(struct session *s, const struct name *name, bool (*cancelled)(void *),
                   void *context) {
    *s = (struct session){.http = {.name = name, .cancelled = cancelled, .context = context},
                          .forks = forks};
}

bool session_in_transaction(const struct session *s) {
    return s->ended.code || s->begun || is_inside(s->baton);
}

static bool has_code(const struct server_error *e, const char *code) {
    return e->code && strcmp(e->code, code) == 0;
}

static int report(struct failure *f, const struct server_error *e) {
    int code = result_code(e->extended_code);
    return fail(f, code == SQLITE_ERROR ? result_code(e->code) : code, "%s", e->message);
}

// What one send has shown.
struct verdict {
    bool answered; // the session goes on with the answer's baton
    bool arriving; // though that answer isn't whole yet
    bool doubtful; // otherwise, whether the request may have been applied
    bool retry;
};

static struct verdict judge_refusal(const struct delivery *d, const struct answer *a,
                                    struct failure *f) {
    const struct server_error *e = &a->refusal;
    bool unapplied = has_code(e, "UNAVAILABLE") || has_code(e, "OVERLOADED");
    fail(f, result_code(e->code), "paddock: %s: %s", e->code, e->message);
    // A cursor that fails after its start has run, at least in part.
    return (struct verdict){
        .doubtful = d->status == 200 || (d->status >= 500 && !unapplied),
        .retry = unapplied || has_code(e, "OUTCOME_UNKNOWN"),
    };
}

static bool may_pass(const struct session *s, const struct delivery *d) {
    switch (d->result) {
    case CURLE_COULDNT_RESOLVE_HOST:
    case CURLE_COULDNT_CONNECT:
    case CURLE_SSL_CONNECT_ERROR: return s->baton != NULL; // if it has never worked, say so at once
    case CURLE_OPERATION_TIMEDOUT: return s->baton && !d->sent;
    case CURLE_GOT_NOTHING:
    case CURLE_PARTIAL_FILE:
    case CURLE_RECV_ERROR: return true;
    default: return false;
    }
}

static struct verdict judge(const struct session *s, const struct delivery *d, struct answer *a,
                            struct failure *f) {
    const char *name = s->http.name->display;
    struct verdict v = {.doubtful = d->sent};
    if (d->arriving) return (struct verdict){.answered = true, .arriving = true};
    bool whole = d->result == CURLE_OK && answer_end(a);
    if (whole && a->refusal.message && (d->status == 200 || a->names_refusal))
        return judge_refusal(d, a, f);
    if (whole && d->status == 200 && a->has_baton && a->finished)
        return (struct verdict){.answered = true};
    if (a->local_errno) {
        fail(f, SQLITE_FULL, "paddock: can't keep the result in memory or in TMPDIR: %s",
             strerror(a->local_errno));
    } else if (d->result == CURLE_ABORTED_BY_CALLBACK) {
        fail(f, SQLITE_INTERRUPT, "interrupted");
    } else if (d->result == CURLE_OK || a->malformed) {
        fail(f, SQLITE_IOERR,
             "paddock: the answer from %s, with HTTP status %ld, is cut short or not Paddock's",
             name, d->status);
        v.retry = d->status >= 500 || d->status == 429;
    } else {
        const char *problem = *s->http.problem ? s->http.problem : curl_easy_strerror(d->result);
        fail(f, d->sent ? SQLITE_IOERR : SQLITE_CANTOPEN, "paddock: no answer from %s: %s", name,
             problem);
        v.retry = may_pass(s, d);
    }
    return v;
}

static struct verdict send_until_known(struct session *s, const struct post *p, struct answer *a,
                                       struct failure *f) {
    bool doubtful = false;
    long long deadline = 0;
    for (int pause = FIRST_PAUSE_MS;; pause = MIN(2 * pause, LONGEST_PAUSE_MS)) {
        a->begins = p->begins;
        struct delivery d = http_post(&s->http, p, s->http.name->timeout_s, a);
        struct verdict v = judge(s, &d, a, f);
        if (v.answered) return v;
        answer_free(a);
        doubtful |= v.doubtful;
        if (!deadline) deadline = now_ms(CLOCK_MONOTONIC) + PATIENCE_MS;
        if (!v.retry || now_ms(CLOCK_MONOTONIC) >= deadline || s->http.cancelled(s->http.context)) {
            return (struct verdict){.doubtful = doubtful};
        }
        sqlite3_sleep(pause);
    }
}

// The key comes from the kernel, since SQLite's generator would give a child its parent's numbers.
static yajl_gen make_post(const struct session *s, const struct request *r, struct post *p) {
    unsigned long long key[2];
    if (getentropy(key, sizeof key) != 0) return NULL;
    sqlite3_snprintf(sizeof p->key, p->key, "%016llx%016llx", key[0], key[1]);
    p->path = r->type == REQUEST_CURSOR ? "v3/cursor" : "v2/pipeline";
    p->begins = r->begins;
    p->streams = r->type == REQUEST_CURSOR;
    p->stamp_ms = now_ms(CLOCK_REALTIME);
    yajl_gen body = request_encode(r, s->baton);
    if (body) yajl_gen_get_buf(body, &p->body, &p->size);
    return body;
}

// The cause goes only to the log: Laravel runs a statement again if its error has words such as
// "reset by peer".
static int end_in_doubt(struct session *s, struct failure *f) {
    sqlite3_log(f->code, "%s", f->message);
    end(s, "the outcome of an earlier statement is unknown");
    return fail(f, SQLITE_IOERR, "OUTCOME_UNKNOWN: the statement may or may not have been applied");
}

static int accept_answer(struct session *s, struct answer *a, struct failure *f) {
    failure_clear(f);
    free(s->baton);
    s->baton = a->baton;
    a->baton = NULL;
    if (a->error.message) report(f, &a->error);
    if (has_code(&a->error, "OUTCOME_UNKNOWN")) return end_in_doubt(s, f);
    if (!s->baton) end(s, "the server has lost its session");
    return f->code;
}

static int exchange(struct session *s, const struct request *r, struct answer *a,
                    struct failure *f) {
    struct post p;
    yajl_gen body = make_post(s, r, &p);
    if (!body) return fail(f, SQLITE_NOMEM, "out of memory");
    struct verdict v = send_until_known(s, &p, a, f);
    yajl_gen_free(body);
    s->arriving = v.arriving ? a : NULL;
    s->received_ms = now_ms(CLOCK_MONOTONIC_COARSE);
    if (v.answered) return accept_answer(s, a, f);

    bool only_reads = r->type == REQUEST_DESCRIBE || r->kind == SQL_QUERY;
    // A write can't commit the transaction that it is in, so whichever send ran, it is undone.
    bool undone = r->begins || (f->code == SQLITE_ABORT_ROLLBACK && is_inside(s->baton) &&
                                (r->kind == SQL_CHANGE || r->kind == SQL_DEFINE));
    if (v.doubtful && !only_reads && !undone) return end_in_doubt(s, f);
    if (is_inside(s->baton) || (r->begins && v.doubtful)) {
        end(s, "a request of its transaction failed, and so that will never commit");
        if (f->code == SQLITE_BUSY) f->code = SQLITE_ABORT_ROLLBACK;
    }
    return f->code;
}

// A cursor only reads, and its baton stays good however it ends. Rows that have been handed over
// can't be taken back, so it is never sent again.
static void receive(struct session *s, bool wait) {
    struct answer *a = s->arriving;
    s->http.problem[0] = 0;
    struct delivery d = http_receive(&s->http, wait, a);
    s->received_ms = now_ms(CLOCK_MONOTONIC_COARSE);
    if (d.arriving) return;
    s->arriving = NULL;
    struct failure cause = {0};
    if (judge(s, &d, a, &cause).answered) {
        if (a->error.message) report(&a->late, &a->error);
    } else {
        fail(&a->late, cause.code, "%s (the result is cut short after %lld rows)", cause.message,
             a->row_count);
    }
    failure_clear(&cause);
}

void session_await_row(struct session *s, struct answer *a, long long row) {
    leave_parent(s);
    if (s->arriving != a) return;
    if (now_ms(CLOCK_MONOTONIC_COARSE) - s->received_ms >= READ_AHEAD_EVERY_MS) {
        s->http.may_have_bytes = true;
        for (int i = 0; i < READS_AHEAD && s->arriving && s->http.may_have_bytes; i++)
            receive(s, false);
    }
    while (s->arriving && a->row_count <= row) receive(s, true);
}

void session_drop(struct session *s, struct answer *a) {
    leave_parent(s);
    if (s->arriving == a) {
        http_close(&s->http);
        s->arriving = NULL;
    }
    answer_free(a);
}

// A plain BEGIN does nothing until the next statement, so it travels with one. JDBC follows each
// commit with an empty transaction, and if that could be lost, it would report the commit as
// failed.
int session_send(struct session *s, const struct request *r, struct answer *a, struct failure *f) {
    leave_parent(s);
    while (s->arriving) receive(s, true);
    if (s->ended.code) return fail(f, s->ended.code, "%s", s->ended.message);
    if (r->type != REQUEST_RUN) return exchange(s, r, a, f);
    struct scanner sql = {r->sql, strlen(r->sql)};
    if (s->begun ? sql_ends_transaction(sql) : !is_inside(s->baton) && sql_begins_deferred(sql)) {
        s->begun = !s->begun;
        return SQLITE_OK;
    }
    struct request run = *r;
    if (s->begun &&
        r->kind == SQL_OTHER) { // it may end the transaction, and must not hide that this began
        exchange(s, &(struct request){.type = REQUEST_RUN, .sql = "BEGIN", .kind = SQL_OTHER}, a,
                 f);
        answer_free(a);
        s->begun = !is_inside(s->baton);
        if (f->code) return f->code;
        if (s->ended.code) return fail(f, s->ended.code, "%s", s->ended.message);
    }
    run.begins = s->begun;
    exchange(s, &run, a, f);
    s->begun &= !is_inside(s->baton);
    bool too_large =
        r->kind == SQL_QUERY && !r->after_write && has_code(&a->error, "RESPONSE_TOO_LARGE");
    if (!too_large || s->begun || s->ended.code) return f->code;
    answer_free(a);
    run.type = REQUEST_CURSOR;
    run.begins = false;
    return exchange(s, &run, a, f);
}

void session_close(struct session *s) {
    leave_parent(s);
    struct post p;
    yajl_gen body =
        is_held(s->baton) ? make_post(s, &(struct request){.type = REQUEST_CLOSE}, &p) : NULL;
    if (body) {
        struct answer ignored = {0};
        http_post(&s->http, &p, CLOSE_TIMEOUT_S, &ignored);
        answer_free(&ignored);
        yajl_gen_free(body);
    }
    http_close(&s->http);
    failure_clear(&s->ended);
    free(s->baton);
}
