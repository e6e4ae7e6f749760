// This application is given a worker's URL and a token.
import { retryingFetch } from "paddock-fetch";

const [url, token] = process.argv.slice(2);
const response = await retryingFetch()(`${url}/db/acme/v2/pipeline`, {
  method: "POST",
  headers: { authorization: `Bearer ${token}` },
  body: JSON.stringify({ requests: [{ type: "execute", stmt: { sql: "SELECT 6 * 7" } }, { type: "close" }] }),
});
const { results } = await response.json();
console.log(results[0].response.result.rows[0][0].value);
