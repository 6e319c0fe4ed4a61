// This client makes each payment on its input exactly once, whatever fails meanwhile.
// See ../README.md.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import Redis from "ioredis";

function connect(address) {
  const { HOLDOUT_USER, HOLDOUT_SECRET, HOLDOUT_AUTHORITY } = process.env;
  return new Redis(address, {
    username: HOLDOUT_USER,
    password: HOLDOUT_SECRET,
    tls: HOLDOUT_AUTHORITY && { ca: readFileSync(HOLDOUT_AUTHORITY) },
    stringNumbers: true, // amounts have 64 bits, and a JavaScript number 53
    commandTimeout: 12_000, // a gateway answers within 10 s
    maxRetriesPerRequest: 0, // the library's own would repeat an INCR too
    autoResendUnfulfilledCommands: false,
    lazyConnect: true,
  }).on("error", (error) => console.error(`${address}: ${error.message}`));
}

// The first is in use. When it fails, it goes to the back.
const gateways = process.argv.slice(2).map(connect);

// An outcome that is final: no money moved, and none will. UNKNOWN, UNAVAILABLE,
// a broken connection and a failed login say nothing of earlier attempts.
const refused = (error) => /^(NOACCOUNT|WRONGASSET|NOHOLD|SETTLED|NOORIGINAL|BLOCKED|EXCEEDS|NOFUNDS|LIMIT|CEILING|NOTEMPTY|IDCONFLICT)\b/.test(error.message);

// A command that is at fault itself, such as a payment to the payer or one that the user may not make, so that
// sending it again cannot help. A gateway also says ERR when it turns away a connection or a login, and another may not.
const invalid = (error) => /^NOPERM (the role payments|this user may not open,) |^ERR (?!max number of clients|this gateway|AUTH)/.test(error.message);

// In seconds. It applies however long the window is.
const longestRetry = 23 * 3600;
const tooOld = new Error("the cluster may have forgotten the id, so sending it again could pay twice");
const inFuture = new Error(`SINCE is in the future: ${tooOld.message}`);
const unresolved = (error) => error === tooOld || error === inFuture;

// Throws unless the cluster still remembers an id that was first sent at that time.
async function mayRetry(gateway, since) {
  const age = () => Date.now() / 1000 - Number(since);
  if (age() > longestRetry) throw tooOld;
  const window = Number((await gateway.call("CONFIG", "GET", "id_window"))[1]);
  if (!window) throw new Error("the gateway does not tell its id_window: it has not heard from a leader, or needs an upgrade");
  const margin = Math.min(3600, window / 2); // for wrong clocks and slow requests
  if (age() < -margin) throw inFuture;
  if (age() > window - margin) throw tooOld;
}

// Gives the payer's new balance. An id is decided once, so sending the very same command
// again is the way to learn a lost outcome, for as long as the cluster remembers the id.
async function transfer(id, from, to, amount, since) {
  for (const deadline = Date.now() + 60_000; ; await sleep(100)) {
    try {
      if (since) await mayRetry(gateways[0], since);
      since ??= String(Math.floor(Date.now() / 1000));
      return BigInt(String(await gateways[0].call("TRANSFER", id, from, to, amount)));
    } catch (error) {
      if (refused(error) || invalid(error) || unresolved(error)) throw error;
      if (error.message === "Command timed out") gateways[0].disconnect(true); // or the attempt could run much later
      if (Date.now() > deadline) throw new Error(`the outcome of ${id} is unknown; send it again with SINCE ${since}`, { cause: error });
      gateways.push(gateways.shift());
    }
  }
}

if (gateways.length === 0) throw new Error("give each gateway's HOST:PORT, the nearest first");
for await (const line of createInterface({ input: process.stdin })) {
  // Bytes that are no UTF-8 arrive as U+FFFD, so two ids could become one. A leading byte order mark is trimmed,
  // but only some languages take a later one, or U+0085, for a space.
  if (/[\uFFFD\u0085]|.\uFEFF/s.test(line)) throw new Error(`"${line}" is not ID FROM TO AMOUNT [SINCE] in plain UTF-8`);
  const [id, from, to, amount, since, extra] = line.trim().split(/\s+/);
  if (!/^[1-9]\d*$/.test(amount) || (since && !/^[1-9]\d*$/.test(since)) || extra) throw new Error(`"${line}" is not ID FROM TO AMOUNT [SINCE]`);
  try {
    console.log(`${id} posted ${await transfer(id, from, to, amount, since)}`);
  } catch (error) {
    if (refused(error)) console.log(`${id} refused ${error.message}`);
    else if (invalid(error)) console.log(`${id} invalid ${error.message}`);
    else if (unresolved(error)) console.log(`${id} unresolved ${error.message}`);
    else throw error;
  }
}
for (const gateway of gateways) gateway.disconnect();
