// It takes a URL, a token, and the days by which its clock is ahead. It tries a nested transaction three times, and prints how each ended.
const client = require("node:module").createRequire(__dirname + "/../../clients/js/")("@libsql/client");

const [url, authToken, days] = process.argv.slice(2);
const now = Date.now;
Date.now = () => now() + days * 86_400_000;

async function book(db) {
  const tx = await db.transaction("deferred");
  try {
    for (const sql of ["SAVEPOINT inner", "INSERT INTO entries VALUES (5)", "RELEASE inner"]) await tx.execute(sql);
    await tx.commit();
  } finally {
    tx.close();
  }
}

import("../../clients/js/dist/src/index.js").then(async ({ retryingFetch }) => {
  const db = client.createClient({ url, authToken, fetch: retryingFetch() });
  for (let i = 0; i < 3; i++) console.log(await book(db).then(() => "committed", (error) => error.code));
});
