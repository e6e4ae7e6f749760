// An application on Knex, for e2e/knex_test.go. It runs each line of its input as SQL, and answers with a line.
// A line that begins with "transaction: " has a transaction of its own, whose COMMIT waits for one more line.
import { createInterface } from "node:readline";
import client from "@libsql/knex-libsql";
import knex from "knex";

const [filename, validates] = process.argv.slice(2);
const validate = (connection) => new Promise((done) => connection.get("SELECT 1", (error) => done(!error)));
const db = knex({ client, connection: { filename }, useNullAsDefault: true, pool: validates === "true" ? { validate } : {} });

const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const inTransaction = (sql) =>
  db.transaction(async (trx) => {
    await trx.raw(sql);
    console.log("open");
    await lines.next();
  });
for await (const line of lines) {
  const sql = line.replace(/^transaction: /, "");
  console.log(await (sql === line ? db.raw(sql) : inTransaction(sql)).then(() => "ok", (error) => error.message.replace(/\s+/g, " ")));
}
process.exit();
