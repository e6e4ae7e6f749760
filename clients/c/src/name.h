// The names by which a program opens a tenant: paddock://HOST[:PORT]/TENANT[?OPTIONS].
#pragma once

#include <stdbool.h>

#include "failure.h"

struct name {
    char *url;  // of the server
    char *host; // as that has it, with any port
    char *tenant;
    char *display; // the name without its options, so without its token
    char *token, *ca_file, *server_functions;
    long timeout_s;
    bool read_only;
    bool immediate; // a plain BEGIN stands for BEGIN IMMEDIATE
};

// Returns what follows "paddock:" in a name that is meant for Paddock, and otherwise NULL. Since
// frameworks make a name into an absolute path or a URI, a folder or "file:" may come first.
const char *name_find(const char *filename);

// Reads what name_find has returned. Call name_free even if it fails.
int name_parse(struct name *n, const char *rest, struct failure *f);
void name_free(struct name *n);

// Says whether the option server_functions has "django", which stands for all that Django defines.
bool name_is_djangos(const struct name *n);

// Says whether that option has this name.
bool name_leaves_to_server(const struct name *n, const char *function);
