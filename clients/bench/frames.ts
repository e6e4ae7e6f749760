// Makes each kind of call with the real @libsql/client, so that a test can compare what the Go generator
// sends with it. Its arguments are a URL, a token, and some statements as JSON.

import type { InStatement } from "@libsql/client";

import { connect } from "./libsql.js";

const [url = "", token = "", text = ""] = process.argv.slice(2);
const statements = JSON.parse(text) as InStatement[];
const client = connect({ url, token, tenant: 0 });

for (const statement of statements) {
  await client.execute(statement);
}
await client.batch(statements, "write");
for (const end of ["commit", "rollback"] as const) {
  const tx = await client.transaction("write");
  for (const statement of statements) {
    await tx.execute(statement);
  }
  await tx[end]();
}
