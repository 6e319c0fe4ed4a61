import Redis from "ioredis";

const [host, port, p, zone] = process.argv.slice(2);
const r = new Redis(Number(port), host);
const field = (fields, name) => fields.find((_, i) => i % 2 === 1 && fields[i - 1] === name);

await r.call("ALTER", p + "limit", p + "ann", "DAILY", 60, "ZONE", zone);
console.log("granted", field(await r.call("HOLD", p + "h", p + "ann", p + "shop", "UPTO", 80, "REF", p + "order"), "amount"));
await r.call("ADJUST", p + "less", p + "h", "BY", -10);
// @ts-expect-error: ioredis cannot know that this reply is an array.
const [[name, fields]] = await r.call("HOLDS", p + "ann");
console.log(name, field(fields, "held"));
await r.call("CAPTURE", p + "h");
await r.call("POST", p + "late", "HOLD", p + "h", "LATE", "LEGS", p + "ann", p + "shop", 10, p + "ann", p + "shop", 0);
await r.call("POST", p + "back", "REFUND", p + "h", "DRAWS", "LEGS", p + "shop", p + "ann", 55);
console.log("refundable", field(await r.call("LOOKUP", p + "h"), "refundable"), "spent", field(await r.call("ACCOUNT", p + "ann"), "spent_month"));
const found = /** @type {[string, string[]][]} */ (await r.call("FIND", p + "order", "ASC"));
console.log("found", ...found.map(([, fields]) => field(fields, "kind") + (field(fields, "part") ?? "")));
console.log("since", /** @type {unknown[]} */ (await r.call("STATEMENT", p + "shop", "AFTER", found[2][0])).length);
await r.call("TRANSFER", p + "t", p + "ann", p + "shop", 1).catch((refusal) => console.log(refusal.message.split(" ")[0]));
await r.quit();
