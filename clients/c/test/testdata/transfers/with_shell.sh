#!/bin/sh
# transfers_test.go says what this does. The sqlite3 program carries on after any error, so only its last word counts.
while read -r number style; do
	end=COMMIT word=ok
	[ "$style" = abandoned ] && end=ROLLBACK word=abandoned
	errors=$(printf '%s;\n' BEGIN "INSERT INTO entries VALUES (NULL, $number, 1, -$number)" \
		"INSERT INTO entries VALUES (NULL, $number, 2, $number)" $end | /usr/bin/sqlite3 "$NAME" 2>&1) || word=$errors
	printf '%s\n' "$word" | tail -n 1
done
