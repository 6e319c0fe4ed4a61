import sys

import redis

host, port, p = sys.argv[1:]
r = redis.Redis(host, int(port), decode_responses=True)

r.setex(p + "session", 100, "open")
print("setex", r.get(p + "session"))
print("multi", *r.pipeline().incr(p + "n").incr(p + "n").execute())

pay = r.register_script(open("pay.lua").read())
print("paid", pay([p + "order", p + "t1", p + "ann", p + "shop"], [70]))
try:
    r.execute_command("TRANSFER", p + "t2", p + "ann", p + "shop", 70)
except redis.ResponseError as refusal:
    print("refused", refusal)

first, second = r.lock(p + "lock", timeout=100), r.lock(p + "lock", timeout=100)
assert first.acquire() and not second.acquire(blocking=False)
assert first.extend(100) and first.reacquire()
first.release()
with second:
    print("locked twice")

assert r.info()["redis_mode"] == "standalone" and r.client_info()["db"] == 0 and r.client_list()[0]["cmd"] == "client|list"
assert r.dbsize() > 0 and p + "session" in r.scan_iter(p + "*")
