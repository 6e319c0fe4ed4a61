# Pays through redis-py's Sentinel client until its input ends, then prints how many payments it made.
import itertools, os, sys, threading, time
import redis

name, *addresses = sys.argv[1:]
login: dict = dict(username="app", password=os.environ["HOLDOUT_SECRET"], ssl=True, ssl_ca_certs=os.environ["HOLDOUT_AUTHORITY"], socket_timeout=12)
ids, stop = itertools.count(), threading.Event()

def pay():
    # Each thread has its own Sentinel: two that fail over at once in a shared one overwrite an address in its list.
    sentinel = redis.Sentinel([(a.split(":")[0], int(a.split(":")[1])) for a in addresses], sentinel_kwargs=login, **login)
    client = sentinel.master_for("holdout")
    while not stop.is_set():
        payment = f"{name}-{next(ids)}"
        while True:
            try:
                client.execute_command("TRANSFER", payment, "bank", name, 1)
                break
            except (redis.RedisError, OSError) as error:
                print(payment, error, file=sys.stderr)
                time.sleep(0.05)

workers = [threading.Thread(target=pay) for _ in range(8)]
for worker in workers:
    worker.start()
sys.stdin.read()
stop.set()
for worker in workers:
    worker.join()
print(next(ids))
