// It takes the built package, a URL, a token, and "echo" or "none". With a clock that is two days ahead, it makes three inserts through a gateway.
const http = require("node:http");
const { once } = require("node:events");

const [built, worker, token, echo] = process.argv.slice(2);
const now = Date.now;
Date.now = () => now() + 48 * 3600_000;

const gateway = http.createServer((request, response) => {
  const onward = http.request(worker + request.url, { method: "POST", headers: request.headers }, (answer) => {
    for (const [name, value] of Object.entries(answer.headers)) if (name !== "paddock-writer-url") response.setHeader(name, value);
    if (echo === "echo") response.appendHeader("paddock-stamp", request.headers["paddock-stamp"]);
    answer.pipe(response.writeHead(answer.statusCode));
  });
  request.pipe(onward);
});

async function insert() {
  await once(gateway.listen(0, "127.0.0.1"), "listening");
  const send = (await import(built)).retryingFetch();
  const body = JSON.stringify({ requests: [{ type: "execute", stmt: { sql: "INSERT INTO t VALUES (1)" } }, { type: "close" }] });
  for (let i = 0; i < 3; i++) {
    const url = `http://127.0.0.1:${gateway.address().port}/db/acme/v2/pipeline`;
    console.log((await send(url, { method: "POST", headers: { Authorization: `Bearer ${token}` }, body })).status);
  }
  process.exit(0);
}

insert();
