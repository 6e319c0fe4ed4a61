import sys

import redis

host, port, p, zone = sys.argv[1:]
r = redis.Redis(host, int(port), decode_responses=True)


def pairs(reply):
    return dict(zip(reply[::2], reply[1::2]))


r.execute_command("ALTER", p + "limit", p + "ann", "DAILY", 60, "ZONE", zone)
print("granted", pairs(r.execute_command("HOLD", p + "h", p + "ann", p + "shop", "UPTO", 80, "REF", p + "order"))["amount"])
r.execute_command("ADJUST", p + "less", p + "h", "BY", -10)
[(name, fields)] = r.execute_command("HOLDS", p + "ann")
print(name, pairs(fields)["held"])
r.execute_command("CAPTURE", p + "h")
r.execute_command("POST", p + "late", "HOLD", p + "h", "LATE", "LEGS", p + "ann", p + "shop", 10, p + "ann", p + "shop", 0)
r.execute_command("POST", p + "back", "REFUND", p + "h", "DRAWS", "LEGS", p + "shop", p + "ann", 55)
print("refundable", pairs(r.execute_command("LOOKUP", p + "h"))["refundable"], "spent", pairs(r.execute_command("ACCOUNT", p + "ann"))["spent_month"])
found = r.execute_command("FIND", p + "order", "ASC")
print("found", *(pairs(fields)["kind"] + pairs(fields).get("part", "") for _, fields in found))
print("since", len(r.execute_command("STATEMENT", p + "shop", "AFTER", found[2][0])))
try:
    r.execute_command("TRANSFER", p + "t", p + "ann", p + "shop", 1)
except redis.ResponseError as refusal:
    print(str(refusal).split()[0])
