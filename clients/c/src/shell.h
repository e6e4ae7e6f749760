// The sqlite3 program ignores the errors of statements that can't fail on a file, such as the
// COMMIT of .import. So in that program, a failure whose message nobody has asked for goes to the
// standard error, and the program exits with 1. In any other, these do nothing.
#pragma once

#include "failure.h"

// Follows each failure of a statement.
void shell_note(const struct failure *f);

// Comes before the next statement, by which time the program has had its chance.
void shell_report(void);
