# Builds $(OUT)/libsqlite3.so.0. On Debian it needs make, gcc, libsqlite3-dev, libcurl4-openssl-dev, libssl-dev and libyajl-dev.
OUT ?= build
CFLAGS ?= -O2 -D_FORTIFY_SOURCE=2 -fstack-protector-strong
OBJCOPY ?= $(shell $(CC) -print-prog-name=objcopy)
SQLITE ?= $(shell $(CC) -print-file-name=libsqlite3.a)

language = -std=gnu11 -D_GNU_SOURCE -DSQLITE_ENABLE_SESSION -DSQLITE_ENABLE_PREUPDATE_HOOK
warnings = -Wall -Wextra -Wshadow -Wconversion -Wstrict-prototypes -Wmissing-prototypes
libraries = -lcurl -lcrypto -lyajl -ldl -lm -pthread
sources = $(wildcard src/*.c)
objects = $(sources:src/%.c=$(OUT)/%.o)
checked = $(sources) $(wildcard test/testdata/*.c)

.DELETE_ON_ERROR:
.PHONY: lint

$(OUT)/libsqlite3.so.0: $(objects) $(OUT)/real.a $(OUT)/exports.map
	$(CC) $(CFLAGS) $(LDFLAGS) -shared -o $@ $(objects) -Wl,--whole-archive $(OUT)/real.a -Wl,--no-whole-archive \
		-Wl,-soname,libsqlite3.so.0,--version-script,$(OUT)/exports.map,-Bsymbolic,-z,relro,-z,now,-z,nodelete $(libraries)

$(OUT)/%.o: src/%.c $(wildcard src/*.h)
	@mkdir -p $(OUT)
	$(CC) $(language) $(warnings) $(CFLAGS) -fPIC -c -o $@ $<

$(OUT)/ours.txt: $(objects)
	nm --defined-only --extern-only --format=just-symbols $^ | grep ^sqlite3 >$@

# SQLite, with real_ before each name that src/ defines.
$(OUT)/real.a: $(OUT)/ours.txt
	$(OBJCOPY) $$(sed 's/.*/--redefine-sym &=real_&/' $<) $(SQLITE) $@

$(OUT)/exports.map: exports shadowed.txt $(OUT)/ours.txt
	echo '#include <sqlite3.h>' | $(CC) $(language) -E -P -o $(OUT)/sqlite3.i -
	./exports $(OUT)/sqlite3.i $(SQLITE) $(OUT)/ours.txt >$@

# The fuzzer, which needs CC=clang and CFLAGS=-fsanitize=address,fuzzer-no-link.
$(OUT)/fuzz: test/testdata/fuzz.c $(objects) $(OUT)/real.a
	$(CC) $(language) $(CFLAGS) -fsanitize=fuzzer -Isrc -o $@ $^ $(libraries)

lint:
	clang-format --dry-run --Werror $(checked) src/*.h
	printf '%s\n' $(checked) | xargs -P4 -I{} clang-tidy --quiet {} -- $(language) $(warnings) -fno-caret-diagnostics -Isrc
