local repeated = redis.call('LOOKUP', KEYS[2])
local balance = redis.call('TRANSFER', KEYS[2], KEYS[3], KEYS[4], ARGV[1])
if not repeated then redis.call('SET', KEYS[1], 'paid') end
return balance
