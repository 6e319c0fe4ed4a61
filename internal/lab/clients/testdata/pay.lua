local balance = redis.call('TRANSFER', KEYS[2], KEYS[3], KEYS[4], ARGV[1])
redis.call('SET', KEYS[1], 'paid')
return balance
