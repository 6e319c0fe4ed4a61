-- Each gives what Redis gives, or an error. One to a line.
return {double = 3.5}
return {map = {a = 1}}
return {set = {a = true}}
return {1, {big_number = '123'}}
return {verbatim_string = {format = 'txt', string = 'a'}}
return redis
return math.random(2^40) and 'a number'
return {type(math.sin), type(table.maxn)}
return redis.REDIS_VERSION == nil
return {pcall(function() return bit.band(1, 3) end)}
local t = {1, 2, 3} table.insert(t, 0, 9) return t
local t = {1, 2, 3} table.insert(t, -1, 9) return t
return ('abc'):sub(1, math.huge)
return ('abc'):sub(0/0, 2)
return ('ab'):rep(-2^32 + 2)
return {unpack({1, 2}, 2^32 + 1, 2^32 + 2)}
return {select(2^32 + 1, 'a', 'b')}
return {('aaa'):gsub('a', 'b', 2^32 + 1)}
return {table.remove({1, 2}, 2^32 + 1)}
return string.format('%d %x', 2^63, 2^64)
return tostring(tonumber('1' .. string.rep('0', 20000) .. 'e-20000'))
return {pcall(cjson.encode, {[1] = 'a', ['1'] = 'a'})}
return {pcall(cjson.encode, '\200')}
return {pcall(cjson.decode, '"\200"')}
return {pcall(redis.status_reply, 1)}
return {pcall(string.format, '%q', 'a')}
return '\x41\q\z'
return '\300'
return [[a[[b]]
return {next({1}, 'nosuch')}
return {[0/0] = 1}
return {[nil] = 1}
return select('#x', 1)
for i = 1, 2, 0 do return 1 end return 2
for i = 2, 1, 0 do return 1 end return 2
for i = 1, 0/0 do return 1 end return 2
for i = 0/0, 1 do return 1 end return 2
for i = 2, 1, 0/0 do return 1 end return 2
return {0/0 < 1, 0/0 >= 1, not (0/0 > 1), 'a\0b' < 'a\0c', 'a' < 'a\0', '\200' > 'a'}
local t = {} t[-0] = 1 t[0] = 2 t[2^53] = 3 return {t[-0], t[2^53], #t}
return #cjson.null
return #redis
return tostring(tonumber('nan(1)') ~= nil)
return (pcall(cjson.decode, string.rep('[', 100) .. string.rep(']', 100)))
local t = {} for i = 1, 100 do t = {t} end return (pcall(cjson.encode, t))
local function f(n) if n == 0 then return 0 end return 1 + f(n - 1) end return {pcall(f, 200)}
return (pcall(string.match, string.rep('a', 300), string.rep('a?', 300)))
return {pcall(redis.call, 'GET', 'corner:undeclared')}
return {redis.pcall('HGET', 'corner:hash', 'f')}
return {(pcall(unpack, {}, 1, 5000))}
return {(pcall(pairs, math)), pcall(function() return #redis end)}
return {tostring(1e14), 100000000000001 .. ''}
return cjson.encode({100000000000001})
return {pcall(cjson.decode, '0x10')}
return {pcall(cjson.decode, '[+1, 007, 1., -.5]')}
return {(pcall(cjson.decode, '[-inf, NaN, Infinity]'))}
return {pcall(cjson.decode, '"a\nb"')}
return {pcall(cjson.decode, '[1]\0x')}
return {pcall(function() local t return t.x end)}
return {pcall(cjson.decode, '{')}
return {pcall(string.rep)}
return cjson.encode({redis.pcall(), redis.pcall('GET'), redis.pcall('GET', {})})
return cjson.encode({pcall(error, {err = 5})})
return {pcall(xpcall, function() error('a') end, function() error('b', 0) end)}
return {(pcall(xpcall, function() end, 5))}
local function f() error('m', 2) end local function g() return f() end return {pcall(g)}
local function f() error('m', 3) end return {pcall(f)}
return {pcall(error, 'm', 2)}
return {(pcall(redis.sha1hex, nil)), (pcall(select, '#x', 1))}
return {(pcall(cjson.encode, {[2^40] = 1}))}
return {(pcall(string.gsub, 'x', '.', math))}
return {{err = 'a b\n'}}
return tostring(0) .. tostring(-0)
return tostring(0 * -1) .. tostring(1 - 1)
return string.format('%#g', 999999.5)
return string.format('%#.3g', 999.75)
; return 1
do ; end return 1
