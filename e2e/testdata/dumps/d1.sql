PRAGMA defer_foreign_keys=TRUE;
CREATE TABLE entry(id INTEGER PRIMARY KEY AUTOINCREMENT, owner REFERENCES person(id), note TEXT);
INSERT INTO "entry" VALUES(3,1,'rent');
INSERT INTO "entry" VALUES(7,1,'tea');
CREATE TABLE person(id INTEGER PRIMARY KEY, name);
INSERT INTO "person" VALUES(1,'one');
DELETE FROM sqlite_sequence;
INSERT INTO "sqlite_sequence" VALUES('entry',7);
CREATE INDEX by_owner ON entry(owner);
