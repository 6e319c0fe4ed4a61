import sys
import threading

import redis

host, port, p = sys.argv[1:]
r = redis.Redis(host, int(port), decode_responses=True)

[(start, _)] = r.xrevrange("postings", count=1)
assert r.xread({"postings": "$"}, block=10) == []
threading.Timer(0.05, r.execute_command, ["TRANSFER", p + "t", p + "ann", p + "shop", 70]).start()
[(stream, [(cursor, fields)])] = r.xread({"postings": start}, block=0)
print(stream, fields["id"], fields["amount"])

assert r.xrange("postings", "(" + start) == [(cursor, fields)]
print("statement", *(fields[fields.index("kind") + 1] for _, fields in r.execute_command("STATEMENT", p + "shop")))
info = r.xinfo_stream("postings")
assert info["last-entry"] == (cursor, fields) and info["length"] == r.xlen("postings") and r.xinfo_groups("postings") == []
