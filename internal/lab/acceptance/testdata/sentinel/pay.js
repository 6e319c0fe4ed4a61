// Pays through ioredis's Sentinel client until its input ends, then prints how many payments it made.
// It has no retry of its own: the library sends again what a dead gateway left unanswered.
import { readFileSync } from "node:fs";
import Redis from "ioredis";

const [name, ...addresses] = process.argv.slice(2);
const password = process.env.HOLDOUT_SECRET, tls = { ca: readFileSync(process.env.HOLDOUT_AUTHORITY) };
const client = new Redis({
  name: "holdout",
  sentinels: addresses.map((address) => ({ host: address.split(":")[0], port: Number(address.split(":")[1]) })),
  username: "app", password, tls, enableTLSForSentinelMode: true,
  sentinelUsername: "app", sentinelPassword: password, sentinelTLS: tls,
  failoverDetector: true,
}).on("error", (error) => console.error(error.message));

let made = 0, stop = false;
process.stdin.on("end", () => { stop = true; }).resume();
await Promise.all(Array.from({ length: 8 }, async () => {
  while (!stop) await client.call("TRANSFER", `${name}-${made++}`, "bank", name, 1);
}));
console.log(made);
process.exit();
