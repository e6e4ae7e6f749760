#include "session.h"

#include <dlfcn.h>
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
    BRIEF_MS = 250,
    HASTY_TIMEOUT_S = 2, // for a request whose answer isn't needed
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

static bool is_open(const char *baton) { return is_marked(baton, "+"); }
static bool has_turn(const char *baton) { return is_open(baton) && baton[1] != '.'; }

static const char unknown[] = "OUTCOME_UNKNOWN: the statement may or may not have been applied";

static void end(struct session *s, const char *because) {
    fail(&s->ended, SQLITE_IOERR, "paddock: this connection has ended, because %s. Open a new one",
         because);
    if (s->transaction.phase)
        transaction_lose(&s->transaction, s->ended.code, "%s", s->ended.message);
}

// A stream that the writer doesn't hold is all in its baton, so a child may go on with a copy.
static void leave_parent(struct session *s) {
    if (s->forks == forks) return;
    s->forks = forks;
    http_abandon(&s->http);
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
    return s->ended.code || s->transaction.phase != PHASE_OUTSIDE;
}

static bool has_code(const struct server_error *e, const char *code) {
    return e->code && strcmp(e->code, code) == 0;
}

static bool is_busy(int code) { return (code & 0xff) == SQLITE_BUSY; }

static int report(struct failure *f, const struct server_error *e) {
    int code = result_code(e->extended_code);
    return fail(f, code == SQLITE_ERROR ? result_code(e->code) : code, "%s", e->message);
}

// What one send has shown.
struct verdict {
    bool answered; // the session goes on with the answer's baton
    bool doubtful; // a send that had no such answer may have been applied
    bool retry;    // the failure may pass
};

static struct verdict judge_refusal(const struct delivery *d, const struct answer *a,
                                    struct failure *f) {
    const struct server_error *e = &a->refusal;
    bool unapplied = has_code(e, "UNAVAILABLE") || has_code(e, "OVERLOADED");
    fail(f, result_code(e->code), "paddock: %s: %s", e->code, e->message);
    bool stamped_wrongly = has_code(e, "KEY_EXPIRED"); // only an earlier send can have run
    // A cursor that fails after its start has run, at least in part.
    return (struct verdict){
        .doubtful = d->status == 200 || (d->status >= 500 && !unapplied && !stamped_wrongly),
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

// Only a first send is brief, and its refusal is final. Any doubt is worth the usual wait.
static struct verdict send_until_known(struct session *s, struct post *p, int patience_ms,
                                       struct answer *a, struct failure *f) {
    bool doubtful = false;
    long long deadline = 0;
    long timeout_s = patience_ms ? s->http.name->timeout_s : HASTY_TIMEOUT_S;
    for (int pause = FIRST_PAUSE_MS;; pause = MIN(2 * pause, LONGEST_PAUSE_MS)) {
        a->preludes = request_preludes(p->request);
        a->counts_first = p->request->counts_first;
        struct delivery d = http_post(&s->http, p, timeout_s, a);
        struct verdict v = judge(s, &d, a, f);
        v.doubtful = doubtful |= v.doubtful;
        if (v.answered) return v;
        answer_free(a);
        if (p->patience_ms && !doubtful && is_busy(f->code)) return (struct verdict){0};
        p->patience_ms = 0;
        if (!deadline) deadline = now_ms(CLOCK_MONOTONIC) + patience_ms;
        if (!v.retry || now_ms(CLOCK_MONOTONIC) >= deadline || s->http.cancelled(s->http.context))
            return v;
        sqlite3_sleep(pause);
    }
}

// The key comes from the kernel, since SQLite's generator would give a child its parent's numbers.
static yajl_gen make_post(const struct session *s, const struct request *r, struct post *p) {
    unsigned long long key[2];
    if (getentropy(key, sizeof key) != 0) return NULL;
    sqlite3_snprintf(sizeof p->key, p->key, "%016llx%016llx", key[0], key[1]);
    p->path = r->type == REQUEST_CURSOR ? "v3/cursor" : "v2/pipeline";
    p->request = r;
    p->patience_ms = r->brief ? BRIEF_MS : 0;
    p->stamp_ms = now_ms(CLOCK_REALTIME);
    yajl_gen body = request_encode(r, s->baton);
    if (body) yajl_gen_get_buf(body, &p->body, &p->size);
    return body;
}

static struct verdict exchange(struct session *s, const struct request *r, int patience_ms,
                               struct answer *a, struct failure *f) {
    struct post p;
    yajl_gen body = make_post(s, r, &p);
    if (!body) {
        fail(f, SQLITE_NOMEM, "out of memory");
        return (struct verdict){0};
    }
    struct verdict v = send_until_known(s, &p, patience_ms, a, f);
    yajl_gen_free(body);
    if (!v.answered) return v;

    failure_clear(f);
    free(s->baton);
    s->baton = a->baton;
    a->baton = NULL;
    if (a->error.message) report(f, &a->error);
    // Whoever refuses a request in the writer's place can't speak for an earlier send.
    bool refused = a->error.message && strstr(a->error.message, " was refused with ");
    v.doubtful = has_code(&a->error, "OUTCOME_UNKNOWN") || (v.doubtful && refused);
    return v;
}

static struct verdict send_owed(struct session *s, const char *sql, int patience_ms,
                                struct failure *f) {
    struct request r = {.type = REQUEST_RUN, .sql = sql, .kind = SQL_OTHER};
    struct answer a = {0};
    struct verdict v = exchange(s, &r, patience_ms, &a, f);
    answer_free(&a);
    if (!s->baton) {
        end(s, "the server has lost its session");
        fail(f, s->ended.code, "%s", s->ended.message);
    }
    return v;
}

// Tells the server what the program counts as done: that its transaction has ended, and that
// foreign keys are on. Nothing else is sent until then.
static struct verdict catch_up(struct session *s, int patience_ms, struct failure *f) {
    if (s->transaction.phase > PHASE_PENDING) return (struct verdict){.answered = true};
    struct verdict v = {0};
    failure_clear(f);
    if (is_inside(s->baton)) {
        v = send_owed(s, "ROLLBACK", patience_ms, f);
        if (s->baton && !is_inside(s->baton)) {
            failure_clear(f);
        } else if (!f->code) {
            fail(f, SQLITE_IOERR, "paddock: the server hasn't rolled back the last transaction");
        }
    }
    if (s->owes_keys && !f->code) {
        v = send_owed(s, "PRAGMA foreign_keys=ON", patience_ms, f);
        s->owes_keys = f->code != SQLITE_OK;
    }
    return (struct verdict){.answered = !f->code, .retry = v.retry};
}

// The cause goes only to the log: Laravel runs a statement again if its error has words such as
// "reset by peer".
static void report_doubt(struct session *s, struct failure *f) {
    sqlite3_log(f->code, "%s", f->message);
    fail(f, SQLITE_IOERR, "%s", unknown);
    s->in_doubt = true;
    if (s->transaction.phase) {
        transaction_lose(&s->transaction, f->code, "%s", f->message);
    } else {
        end(s, "the outcome of an earlier statement is unknown");
    }
}

// A failure that would meet the next run too keeps its own code, as does a statement's own error.
static void report_loss(struct session *s, struct verdict v, struct failure *f) {
    struct transaction *t = &s->transaction;
    bool passes = v.answered ? v.doubtful : v.retry || f->code == SQLITE_IOERR;
    if (f->code == SQLITE_ABORT_ROLLBACK) {
        transaction_lose(t, f->code, "%s", f->message);
    } else if (!f->code || (v.answered && v.doubtful)) { // that doubt isn't the program's
        transaction_lose(t, SQLITE_ABORT_ROLLBACK,
                         "STREAM_EXPIRED: the transaction is lost, and will never commit. Send "
                         "ROLLBACK, then run it again");
    } else {
        transaction_lose(t, SQLITE_ABORT_ROLLBACK,
                         "STREAM_EXPIRED: the transaction has failed (%s), and will never commit. "
                         "Send ROLLBACK",
                         f->message);
    }
    if (f->code && passes) fail(f, t->loss.code, "%s", t->loss.message);
}

static bool may_commit(const struct session *s, const struct request *r, const struct control *c) {
    if (s->transaction.phase) return transaction_commits(&s->transaction, c);
    if (r->type != REQUEST_RUN || c->verb) return false;
    struct scanner sql = {r->sql, strlen(r->sql)};
    struct pragma p = sql_pragma(sql);
    bool only_asks = p.name.size && !p.value.size;
    return sql_writes(sql, r->kind) || (r->kind == SQL_OTHER && !only_asks);
}

// A writer's baton doesn't say that its transaction is lost. Only a broken foreign key leaves one
// open after its COMMIT. On a file, a transaction that has written is never busy before that, and
// Eloquent counts on it: it doesn't roll a busy nested transaction back.
static bool shows_loss(const struct transaction *t, const struct control *c, struct verdict v,
                       const struct failure *f) {
    return f->code == SQLITE_ABORT_ROLLBACK || v.doubtful || (t->wrote && is_busy(f->code)) ||
           (f->code && (f->code & 0xff) != SQLITE_CONSTRAINT && transaction_commits(t, c));
}

// Tells the transaction what a request has left of it.
static void settle(struct session *s, const struct request *r, const struct control *c,
                   struct verdict v, struct failure *f) {
    struct transaction *t = &s->transaction;
    bool opens = r->begin || (!t->phase && c->verb), described = r->type == REQUEST_DESCRIBE;
    if (v.doubtful && may_commit(s, r, c)) {
        report_doubt(s, f);
    } else if (v.answered && is_open(s->baton) && !shows_loss(t, c, v, f)) {
        transaction_go_on(t, c, !f->code);
    } else if (v.answered && described && t->phase <= PHASE_PENDING) {
        // Its BEGIN is yet to be sent.
    } else if (!f->code && !is_inside(s->baton) && (s->baton || may_commit(s, r, c))) {
        transaction_end(t);
    } else if (t->phase || (!f->code && c->verb)) {
        report_loss(s, v, f);
    }
    if (t->phase == PHASE_LOST && transaction_admit(t, c) == ADMIT_SUCCEED) failure_clear(f);
    if (s->ended.code) return;
    if (v.answered && !s->baton) end(s, "the server has lost its session");
    // The stream that the writer holds may now have a transaction, whose baton we lack.
    if (!v.answered && v.doubtful && opens && is_held(s->baton))
        end(s, "a transaction failed as it began, and so that will never commit");
}

static int deliver(struct session *s, const struct request *r, const struct control *c,
                   struct answer *a, struct failure *f) {
    struct verdict v = catch_up(s, PATIENCE_MS, f);
    if (v.answered) v = exchange(s, r, PATIENCE_MS, a, f);
    settle(s, r, c, v, f);
    return f->code;
}

static int run(struct session *s, const struct request *r, const struct control *c,
               struct answer *a, struct failure *f) {
    struct transaction *t = &s->transaction;
    struct scanner sql = {r->sql, strlen(r->sql)};
    bool takes_turn = t->begin && strcmp(t->begin, "BEGIN") != 0;
    bool writes = takes_turn || sql_writes(sql, r->kind);
    bool needs_turn = writes || (t->wrote && transaction_commits(t, c));
    bool begins = takes_turn || c->verb == VERB_BEGIN;
    int rc = needs_turn ? turn_await(&s->turn, &s->http, begins) : SQLITE_OK;
    if (rc) {
        fail(f, rc, "%s", sqlite3_errstr(rc));
        if (t->wrote || takes_turn) settle(s, r, c, (struct verdict){0}, f);
        return f->code;
    }

    struct request sent = *r;
    sent.defers_keys = s->defers_keys;
    sent.begin = t->begin;
    sent.brief = writes && !t->wrote && turn_may_block_holder(&s->turn);
    deliver(s, &sent, c, a, f);
    t->wrote |= writes && t->phase && !is_busy(f->code);

    // Outside a transaction, the server keeps this PRAGMA only for its request.
    struct pragma p = sql_pragma(sql);
    if (t->phase || (!p.name.size && !is_busy(f->code))) {
        s->defers_keys = false;
    } else if (!f->code && p.value.size && token_names(p.name, "defer_foreign_keys")) {
        s->defers_keys = token_is_on(p.value);
    }

    // No cursor streams in a transaction that has written.
    if (r->kind != SQL_QUERY || !has_code(&a->error, "RESPONSE_TOO_LARGE") || t->wrote ||
        t->phase >= PHASE_LOST || s->ended.code)
        return f->code;
    answer_free(a);
    sent = *r;
    sent.type = REQUEST_CURSOR;
    return deliver(s, &sent, c, a, f);
}

// JDBC's driver begins the next transaction inside commit(), in just these words. If that could
// fail, it would report the commit as failed, and go on with no transaction.
static struct control control_of(const struct session *s, const struct request *r) {
    if (r->type != REQUEST_RUN) return (struct control){0};
    struct control c = sql_control((struct scanner){r->sql, strlen(r->sql)});
    if (c.postponed && s->http.name->immediate) c.postponed = "BEGIN IMMEDIATE";
    bool immediate = strcmp(r->sql, "begin immediate;") == 0;
    if ((immediate || strcmp(r->sql, "begin exclusive;") == 0) &&
        dlsym(RTLD_DEFAULT, "JNI_GetCreatedJavaVMs"))
        c.postponed = immediate ? "BEGIN IMMEDIATE" : "BEGIN EXCLUSIVE";
    return c;
}

// Frameworks do this as they clean up after a failure, and never again. If it could fail too,
// they would go on with keys off.
static int restore_keys(struct session *s, struct scanner sql, struct failure *f) {
    if (token_names(sql_pragma(sql).name, "foreign_keys")) {
        s->owes_keys = true;
        catch_up(s, PATIENCE_MS, f);
        failure_clear(f);
    } else {
        s->defers_keys = false;
    }
    return SQLITE_OK;
}

// A ROLLBACK doesn't fail for want of a server, since its error would replace the one that the
// program must act on. A postponed BEGIN doesn't fail even once the session has ended, since the
// program might run the rest of its transaction on another connection.
static int serve(struct session *s, const struct request *r, struct answer *a, struct failure *f) {
    struct transaction *t = &s->transaction;
    struct control c = control_of(s, r);
    struct scanner sql = {r->sql, strlen(r->sql)};
    bool restores = r->type == REQUEST_RUN && sql_restores_keys(sql);
    bool in_doubt = s->in_doubt, was_open = t->phase == PHASE_OPEN;
    s->in_doubt = false;
    if (s->ended.code && (c.postponed || restores)) return SQLITE_OK;
    if (s->ended.code && !transaction_passes_over(t, &c)) {
        return fail(f, s->ended.code, "%s",
                    in_doubt && c.verb == VERB_ROLLBACK ? unknown : s->ended.message);
    }
    if (restores && s->baton && (!t->phase || t->phase == PHASE_REFUSED))
        return restore_keys(s, sql, f);
    switch (transaction_admit(t, &c)) {
    case ADMIT_FAIL: return fail(f, t->loss.code, "%s", t->loss.message);
    case ADMIT_SEND: return r->type == REQUEST_RUN ? run(s, r, &c, a, f) : deliver(s, r, &c, a, f);
    case ADMIT_SUCCEED: break;
    }
    if (t->phase) return SQLITE_OK;
    s->defers_keys = false;
    if (c.verb != VERB_COMMIT) catch_up(s, was_open ? PATIENCE_MS : 0, f);
    failure_clear(f);
    return SQLITE_OK;
}

int session_send(struct session *s, const struct request *r, struct answer *a, struct failure *f) {
    leave_parent(s);
    serve(s, r, a, f);
    const struct transaction *t = &s->transaction;
    bool holds = t->phase == PHASE_OPEN && t->wrote && has_turn(s->baton);
    turn_note(&s->turn, holds ? s->http.name->display : NULL);
    return f->code;
}

void session_close(struct session *s) {
    leave_parent(s);
    transaction_end(&s->transaction);
    if (s->owes_keys && !s->ended.code) { // or the tenant would go on refusing cascades
        struct failure ignored = {0};
        catch_up(s, 0, &ignored);
        failure_clear(&ignored);
    }
    struct post p;
    yajl_gen body =
        is_held(s->baton) ? make_post(s, &(struct request){.type = REQUEST_CLOSE}, &p) : NULL;
    if (body) {
        struct answer ignored = {0};
        http_post(&s->http, &p, HASTY_TIMEOUT_S, &ignored);
        answer_free(&ignored);
        yajl_gen_free(body);
    }
    http_close(&s->http);
    turn_note(&s->turn, NULL);
    failure_clear(&s->ended);
    free(s->baton);
}
