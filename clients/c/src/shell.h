// The sqlite3 program ignores the errors of statements that can't fail on a file, such as the
// COMMIT of .import, and .dump writes its own into the dump. So in that program, such a failure
// goes to the standard error, and makes it exit with 1. In any other, these do nothing.
#pragma once

#include "failure.h"

// Follows each failure of a statement.
void shell_note(const struct failure *f);

// Comes before the next statement, by which time the program has had its chance.
void shell_report(void);
