// A full-text index of every tenant's text, in one local file. Run it with a token that has the scope `changes`:
//
//   PADDOCK_URL=http://127.0.0.1:7400 PADDOCK_TOKEN=... npm run search            keeps the index up to date
//   PADDOCK_URL=http://127.0.0.1:7400 PADDOCK_TOKEN=... npm run search -- WORD    catches up, and prints the rows with that word
//
// Each cursor is stored in the same transaction as the rows that it stands for, so the program can be killed at any moment.
import Database from "libsql";
import { type Change, changedTenants, changes, FeedError, type Row } from "../src/index.js";

const url = process.env.PADDOCK_URL ?? "http://127.0.0.1:7400";
const authToken = process.env.PADDOCK_TOKEN ?? "";
const word = process.argv[2];

const index = new Database(process.env.INDEX_FILE ?? "search.db");
index.exec(`
  PRAGMA journal_mode = WAL;
  CREATE TABLE IF NOT EXISTS cursors(feed TEXT PRIMARY KEY, cursor TEXT NOT NULL);
  CREATE TABLE IF NOT EXISTS sources(id INTEGER PRIMARY KEY, tenant TEXT, tbl TEXT, row INTEGER, UNIQUE (tenant, tbl, row));
  CREATE VIRTUAL TABLE IF NOT EXISTS texts USING fts5(text);
  CREATE TRIGGER IF NOT EXISTS forget AFTER DELETE ON sources BEGIN DELETE FROM texts WHERE rowid = old.id; END;
`);

const allTenants = "*";
const run = (sql: string, ...args: unknown[]) => index.prepare(sql).run(args);
const cursorOf = (feed: string) => (index.prepare("SELECT cursor FROM cursors WHERE feed = ?").get([feed]) as { cursor: string } | undefined)?.cursor;
const keep = (feed: string, cursor: string) => run("REPLACE INTO cursors VALUES (?, ?)", feed, cursor);
const textOf = (row: Row) => Object.values(row).filter((value) => typeof value === "string").join(" ");
const hasCode = (error: unknown, code: string) => error instanceof FeedError && error.code === code;

function forget(tenant: string) {
  run("DELETE FROM sources WHERE tenant = ?", tenant);
  run("DELETE FROM cursors WHERE feed = ?", tenant);
}

/** Indexes the tables that have rowids. */
function apply(tenant: string, change: Change) {
  if (change.type === "begin" && change.snapshot) forget(tenant);
  if (change.type === "drop" && change.kind === "table") run("DELETE FROM sources WHERE tenant = ? AND tbl = ?", tenant, change.name);
  if ("cursor" in change) keep(tenant, change.cursor);
  if (!("rowid" in change)) return;
  run("DELETE FROM sources WHERE tenant = ? AND tbl = ? AND row = ?", tenant, change.table, change.rowid);
  if (change.type !== "delete" && textOf(change.after)) {
    run("INSERT INTO sources(tenant, tbl, row) VALUES (?, ?, ?)", tenant, change.table, change.rowid);
    run("INSERT INTO texts(rowid, text) VALUES (last_insert_rowid(), ?)", textOf(change.after));
  }
}

/** A notice only says where to look. The tenant's own feed says what has happened, even if that is a deletion. */
async function catchUp(tenant: string): Promise<void> {
  try {
    for await (const change of changes({ url: `${url}/db/${tenant}/`, authToken, after: cursorOf(tenant) })) apply(tenant, change);
  } catch (error) {
    if (!hasCode(error, "TENANT_NOT_FOUND") && !hasCode(error, "START_AFRESH")) throw error;
    forget(tenant);
    if (hasCode(error, "START_AFRESH")) await catchUp(tenant);
  }
}

async function follow(): Promise<void> {
  try {
    for await (const notice of changedTenants({ url, authToken, after: cursorOf(allTenants), follow: word === undefined })) {
      index.exec("BEGIN");
      if (notice.type === "position") keep(allTenants, notice.cursor);
      else await catchUp(notice.tenant);
      index.exec("COMMIT");
    }
  } catch (error) {
    if (!hasCode(error, "START_AFRESH")) throw error;
    index.exec("BEGIN; DELETE FROM sources; DELETE FROM cursors; COMMIT");
    await follow();
  }
}

await follow();
const found = "SELECT printf('%s %s %d: %s', tenant, tbl, row, text) AS line FROM texts JOIN sources ON id = texts.rowid WHERE texts MATCH ? ORDER BY 1";
for (const { line } of index.prepare(found).all([`"${(word ?? "").replaceAll('"', '""')}"`]) as { line: string }[]) console.log(line);
