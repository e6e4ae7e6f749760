// It takes a URL, a token, and "timeout" or "error". It books two entries in a transaction, and ignores such a failure between them.
const { connect } = require("node:module").createRequire(__dirname + "/../../clients/js/")("@tursodatabase/serverless");

const [url, authToken, failure] = process.argv.slice(2);
const endless = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n";
const ignore = () => {};

async function book(db) {
  await db.exec("BEGIN");
  await db.exec("INSERT INTO entries VALUES (-5)");
  await (failure === "timeout" ? db.exec(endless, { queryTimeout: 300 }) : db.exec("SELECT * FROM missing")).catch(ignore);
  await db.exec("INSERT INTO entries VALUES (5)").catch(ignore);
  await db.exec("COMMIT").catch(ignore);
}

book(connect({ url, authToken }));
