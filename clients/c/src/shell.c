#include "shell.h"

#include <errno.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "real.h"

// That program has one thread. No other sets these.
static struct failure unheard; // the latest, until the program asks for its message
static struct failure first;   // that should change the exit status, heard or not
static bool reported;

void shell_report(void) {
    if (!unheard.code) return;
    (void)fprintf(stderr, "Error: %s\n", unheard.message);
    failure_clear(&unheard);
    reported = true;
}

static void fail_at_exit(int status, void *unused) {
    (void)unused;
    shell_report();
    if (status || !(reported || first.code)) return;
    if (!reported) (void)fprintf(stderr, "Error: %s\n", first.message);
    (void)fflush(NULL);
    _exit(EXIT_FAILURE);
}

// A plain error is one that a file would give too, as when the program looks for a table.
void shell_note(const struct failure *f) {
    static bool watching;
    if (strcmp(program_invocation_short_name, "sqlite3") != 0 || !f->message) return;
    if (f->code == SQLITE_ERROR && sqlite3_strglob("paddock: *", f->message) != 0) return;
    if (!watching) watching = on_exit(fail_at_exit, NULL) == 0;
    shell_report();
    fail(&unheard, f->code, "%s", f->message);
    bool skips_a_row = (f->code & 0xff) == SQLITE_CONSTRAINT || f->code == SQLITE_MISMATCH;
    if (!first.code && !skips_a_row) fail(&first, f->code, "%s", f->message);
}

const char *sqlite3_errmsg(sqlite3 *db) {
    if (unheard.code) failure_clear(&unheard);
    return REAL(errmsg)(db);
}
