// Pays through ioredis's Sentinel client until its input ends, then prints how many payments it made.
// The library sends again what a dead gateway left unanswered, so no death may show as an error.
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

// When a change is announced, the library closes its connection to a gateway that may still run.
// That gateway then gives up the commands under way, and says so. Only those are sent again here.
const pay = (id) => client.call("TRANSFER", id, "bank", name, 1).catch((error) => {
  if (!error.message.endsWith("the client closed the connection while the command waited")) throw error;
  return pay(id);
});

let made = 0, stop = false;
process.stdin.on("end", () => { stop = true; }).resume();
await Promise.all(Array.from({ length: 8 }, async () => {
  while (!stop) await pay(`${name}-${made++}`);
}));
console.log(made);
process.exit();
