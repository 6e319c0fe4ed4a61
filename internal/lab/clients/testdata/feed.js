import assert from "node:assert";
import Redis from "ioredis";

const [host, port, p] = process.argv.slice(2);
const r = new Redis(Number(port), host);
const waiting = r.duplicate();
const field = (fields, name) => fields[fields.indexOf(name) + 1];

const [[start]] = await r.xrevrange("postings", "+", "-", "COUNT", 1);
assert.equal(await waiting.xread("BLOCK", 10, "STREAMS", "postings", "$"), null);
const next = waiting.xread("BLOCK", 0, "STREAMS", "postings", start);
await r.call("TRANSFER", p + "t", p + "ann", p + "shop", 70);
const [[stream, [[cursor, fields]]]] = await next;
console.log(stream, field(fields, "id"), field(fields, "amount"));

assert.deepEqual(await r.xrange("postings", "(" + start, "+"), [[cursor, fields]]);
// @ts-expect-error: ioredis cannot know that this reply is an array.
console.log("statement", ...(await r.call("STATEMENT", p + "shop")).map(([, fields]) => field(fields, "kind")));
assert.equal(field(await r.xinfo("STREAM", "postings"), "length"), await r.xlen("postings"));
await Promise.all([r.quit(), waiting.quit()]);
