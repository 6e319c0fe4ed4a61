import assert from "node:assert";
import { readFileSync } from "node:fs";
import { createClient, defineScript } from "redis";

const [host, port, p] = process.argv.slice(2);
// @ts-expect-error: the types demand transformReply, but the library works without it.
const pay = defineScript({
  NUMBER_OF_KEYS: 4,
  SCRIPT: readFileSync("pay.lua", "utf8"),
  parseCommand: (parser, keys, amount) => {
    parser.pushKeys(keys);
    parser.push(amount);
  },
});
const r = await createClient({ url: `redis://${host}:${port}`, scripts: { pay } }).connect();

await r.setEx(p + "session", 100, "open");
console.log("setex", await r.get(p + "session"));
console.log("multi", ...(await r.multi().incr(p + "n").incr(p + "n").exec()));

console.log("paid", await r.pay([p + "order", p + "t1", p + "ann", p + "shop"], "70"));
await r.sendCommand(["TRANSFER", p + "t2", p + "ann", p + "shop", "70"]).catch((refusal) => console.log("refused", refusal.message));

// It has no lock helper, so this is the usual recipe.
const lock = (token) => r.set(p + "lock", token, { condition: "NX", expiration: { type: "EX", value: 100 } });
const unlock = (token) => r.eval("return redis.call('GET', KEYS[1]) == ARGV[1] and redis.call('DEL', KEYS[1])", { keys: [p + "lock"], arguments: [token] });
assert((await lock("first")) && !(await lock("second")) && !(await unlock("second")));
assert((await unlock("first")) && (await lock("second")) && (await unlock("second")));
console.log("locked twice");

// Its cache could hide a write of another client, so it is refused.
const caching = createClient({ url: `redis://${host}:${port}`, RESP: 3, clientSideCache: {} });
await assert.rejects(caching.connect(), /leave out clientSideCache/);
if (caching.isOpen) caching.destroy();
await r.close();
