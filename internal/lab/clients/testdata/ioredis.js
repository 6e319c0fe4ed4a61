import assert from "node:assert";
import { readFileSync } from "node:fs";
import Redis from "ioredis";
import Redlock from "redlock";

const [host, port, p] = process.argv.slice(2);
const r = new Redis(Number(port), host);

await r.setex(p + "session", 100, "open");
console.log("setex", await r.get(p + "session"));
const replies = await r.multi().incr(p + "n").incr(p + "n").exec();
console.log("multi", ...replies.map(([, reply]) => reply));

r.defineCommand("pay", { numberOfKeys: 4, lua: readFileSync("pay.lua", "utf8") });
// @ts-expect-error: defineCommand has added the method pay.
console.log("paid", await r.pay(p + "order", p + "t1", p + "ann", p + "shop", 70));
await r.call("TRANSFER", p + "t2", p + "ann", p + "shop", 70).catch((refusal) => console.log("refused", refusal.message));

const redlock = new Redlock([r], { retryCount: 0 });
const first = await redlock.lock(p + "lock", 100_000);
await assert.rejects(redlock.lock(p + "lock", 100_000));
await (await first.extend(100_000)).unlock();
await (await redlock.lock(p + "lock", 100_000)).unlock();
console.log("locked twice");
await r.quit();
