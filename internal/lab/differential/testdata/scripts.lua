-- Each line is a script, which gets two keys, and the arguments "10" and "two words".

-- Replies
return
return {1, 2.9, -2.9, 'x', true, false, {}, {{'deep'}}, nil, 3}
return {KEYS, ARGV, #KEYS, #ARGV}
return {ok = 'fine'}
return {err = 'WRONG it is'}
return {redis.status_reply('PONG'), redis.error_reply('boom'), redis.error_reply('MY error')}
return 1, 2
return 1e100
return function() end

-- Commands
return {redis.call('DEL', KEYS[1], KEYS[2]) >= 0, redis.call('GET', KEYS[1]) == false, redis.call('SET', KEYS[1], 5).ok}
return {redis.call('INCRBY', KEYS[1], ARGV[1]), redis.call('MGET', KEYS[1], KEYS[2]), type(redis.call('TTL', KEYS[1]))}
redis.call('SET', KEYS[2], 0.1) return redis.call('GET', KEYS[2])
redis.call('SET', KEYS[2], 10 / 2) return redis.call('GET', KEYS[2])
redis.call('SET', KEYS[2], 'x') return redis.pcall('INCR', KEYS[2])
return {pcall(redis.call, 'INCR', KEYS[2])}
return redis.call('INCR', KEYS[2])
return redis.call()
return redis.call('GET')
return redis.call('GET', nil)
return #redis.call('TIME')
redis.log(redis.LOG_DEBUG, 'x') return {redis.replicate_commands(), redis.sha1hex(''), redis.sha1hex(ARGV[2])}

-- Expressions
return {ARGV[1] + 1, '0x10' * 1, ' 010 ' + 0, 010, -ARGV[1], '1e2' / 4, 2 ^ 10, 7 % 3, -7 % 3, 7 % -3, tostring(5.5 % 2)}
return {1 .. 2, 1.5 .. '', 1 / 3 .. '', 0.1 + 0.2 .. '', 1e100 .. '', 1 / 0 .. '', -1 / 0 .. '', 'a' .. 'b' .. 'c' .. 1 + 2}
return {'a' < 'b', 'b' <= 'a', ARGV[1] == '10', ARGV[1] == 10, 1 < 2, KEYS[1] ~= KEYS[2], not nil, nil and 1 or 2}
return {#ARGV[2], #{1, 2, 3}, #'', ({10, 20})[2], ({a = {b = 7}}).a.b, ({[1] = 'x', [2] = 'y', [1000000] = 'z'})[1000000]}
return 'a' .. {}
return 'a' + 1
return 1 < 'a'
return #5
return ARGV.x.y
return missing
missing = 1

-- Statements
local a, b = 1, 2 a, b = b, a return {a, b}
local a, b, c = 1, 2, 3 a, b, c = c, a, b return {a, b, c}
local a, b = 1, 1 for i = 1, 10 do a, b = b, a + b end return {a, b}
local t = {1, 2} t[1], t[2] = t[2], t[1] return t
local t, i = {}, 1 i, t[i] = i + 1, 20 return {i, t[1]}
local t, a = {}, 1 t.x, a, t.y = a, 5, a return {t.x, a, t.y}
local a, b = 1, 2 local function f() return 7, 8 end a, b = f() local c, d, e = f() return {a, b, c, d, e == nil}
local a, b = 1, 2 local function f() a, b = b, a end f() return {a, b}
local a = 1 local a, b = 2, a return {a, b}
local a = 5 a = {a} a = a[1] + 1 a = (a > 3 and a or 0) .. a return a
local n = 0 for i = 10, 1, -3 do n = n + i end for i = 1, ARGV[1] do n = n + 1 end return n
local n = 0 repeat local m = n + 1 n = m until m > 3 while true do n = n * 2 if n > 50 then break end end return n
local function fib(n) if n < 2 then return n end return fib(n - 1) + fib(n - 2) end return fib(10)
local t = {n = 1} function t:add(m) self.n = self.n + m return self end function t.get(u) return u.n end return t:add(2):add(3):get()
local fs = {} for i = 1, 3 do fs[i] = function() i = i + 1 return i end end return {fs[1](), fs[1](), fs[3]()}
local fs = {} for i = 1, 3 do local j = i fs[i] = function() return j end if i == 2 then break end end local x, y, z = 7, 8, 9 return {fs[1](), fs[2]()}
local function f(...) return select('#', ...), ... end return {f(), f(1, 2), (f(1, 2)), f(3, 4)}
local function f(...) local a, b = ... return {a, b, (...), select(2, ...)} end return f(1, 2, 3)
local function f() return 1, 2 end local function g() return (f()) end local function h() return f() end return {{g()}, {h()}, f() .. f(), -f()}
local function f() end return {f() == nil, select(-1, 1, 2, 3), select('#', f())}
local t = {} t[nil] = 1
return (function(n) if n == 1 then return 'a' elseif n == 2 then return 'b' else return 'c' end end)(2)
goto done ::done::

-- What the Lua library's compiler gets wrong by itself, besides the swaps above
local tonumber = function(s) return tonumber(s) or 0 end return {tonumber('7'), tonumber('x')}
local a, x = 1, 2 a = (x or 3) and a return a
local n = 0 for _ in ipairs({1, 2}) do n = (nil and nil) or n + 1 end return n
local n = 0 for i = 1, 2 do for _ in pairs({1}) do break end n = n + 1 end return n
local f while true do do local y = 1 f = function() return y end break end end local z, w = 2, 3 return f()
do local a, b, c = 1, 2, 3 end local function once(s, i) if not s and not i then return 7 end end for i in once do return i end
do local a, b, c, d, e = 1, 2, 3, 4, 5 end return #{1, 2, x = tostring(1)}
local t = {1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31,32,33,34,35,36,37,38,39,40,41,42,43,44,45,46,47,48,49,50, x = tostring(7)} return t
local t = {1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31,32,33,34,35,36,37,38,39,40,41,42,43,44,45,46,47,48,49, unpack({7, 8})} return t
local t = {1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31,32,33,34,35,36,37,38,39,40,41,42,43,44,45,46,47,48,49,50, 51, 52} return t

-- Errors
return {pcall(error, 'plain', 0)}
return {pcall(function() error('placed') end)}
return {select(2, pcall(error, {code = 7})).code, pcall(math.max, 1, 2)}
return {xpcall(function() error('x', 0) end, function(e) return e .. '!' end)}
return {(pcall(nil)), (pcall(assert, false)), assert(1, 2)}
local n = 0 local function count() n = n + 1 end pcall(function() count() error() end) count() return n
local keep pcall(function() local v = 5 keep = function() return v end error() end) local a, b, c = 1, 2, 3 return keep()
return {pcall(pcall, error, 'inner', 0)}
error('no')

-- Tables
local t = {} table.insert(t, 'a') table.insert(t, 1, 'b') table.insert(t, 2, 'c') table.insert(t, 4, 'd') return t
local t = {1, 2, 3, 4} return {table.remove(t), table.remove(t, 1), t, table.getn(t), table.remove({})}
local t = {1, 2, 3} t[3] = nil table.remove(t) table.insert(t, 9) return t
return {table.concat({1, 'b', 2.5}, ', '), table.concat({}), table.concat({1, 2, 3}, '', 2, 3)}
local t = {3, 1, 2, 1} table.sort(t) local u = {'b', 'c', 'a'} table.sort(u, function(a, b) return a > b end) return {t, u}
local n, t = 0, {5, 6, x = 7, [0] = 8, [2.5] = 9} for k, v in pairs(t) do n = n + v t[k] = nil end return {n, next(t) == nil}
local r = {} for i, v in ipairs({'a', 'b', nil, 'c'}) do r[i] = i .. v end return {r, unpack({1, 2, 3}, 2)}
local t = {} for i = 1, 2000 do t[#t + 1] = i end return #t

-- Strings and numbers
return {('Hi\200'):upper(), ('Hi\200'):lower(), ('abc'):reverse(), ('ab'):rep(3), ('ab'):rep(-1), string.len(123)}
return {ARGV[2]:sub(2), ARGV[2]:sub(-3), ARGV[2]:sub(0, 2), ARGV[2]:sub(5, 100), ARGV[2]:sub(3, 2), ARGV[2]:sub(-100, -8), ARGV[2]:sub('2', '3')}
return {{('abc'):byte()}, {('abc'):byte(-2, 9)}, {('abc'):byte(7)}, string.char(72, 105, 255)}
return string.format('%d %5d %-5d| %05d %x %X %o %c %s %5s %.2s %% %i', 1, 2, 3, 4, 255, 255, 8, 65, 1.5, 'ab', 'abc', '7')
return string.format('%f %.2f %10.3f %e %g %g %g %.17g', 1.5, 2.345, 3, 12345.678, 0.1, 1e20, 1 / 3, 0.1)
return string.format('%y', 1)
return string.format('%d')
return {{ARGV[2]:find('wo')}, {ARGV[2]:find('wo', 3)}, {ARGV[2]:find('(o) (w)')}, {('a.b'):find('.', 1, true)}, {('ab'):find('', 9)}, ARGV[2]:find('x') == nil}
return {{('k=v, l=w'):gsub('(%w)=(%w)', '%2=%1')}, {('$a $b'):gsub('%$(%w)', {a = 1})}, {('abc'):gsub('', '-')}}
return {tonumber('12'), tonumber('1e2'), tonumber('0x1F'), tonumber('z', 36), tonumber('101', 2), tonumber('x') == nil, tonumber('') == nil, tonumber(false) == nil}
return {tostring(nil), tostring(true), tostring(12), tostring(-0.5), type({}), type(nil), type(type), type('')}
return {math.floor(-1.5), math.ceil(1.2), math.abs(-3), math.max(1, '5', 3), math.min(2, 1), math.fmod(-7, 3), math.pow(2, 5), math.sqrt(16), math.huge > 1e308, math.modf(3.5)}
local n = math.random(3, 5) return {n >= 3 and n <= 5, math.random() < 1, math.random(1)}

-- JSON
return {cjson.encode({1, 'a"\n', true, {}, {x = 1.5}, cjson.null}), cjson.encode('é<')}
local t = cjson.decode('{"a": [1, 2.5, "x", null, true], "b": {"c": "\\u00e9"}}') return {t.a[1], tostring(t.a[2]), t.a[3], t.a[4] == cjson.null, t.a[5], t.b.c}
return cjson.decode('{')
return cjson.encode(type)

-- Where Lua follows C
return {tostring(tonumber('1.' .. string.rep('0', 70))), tonumber(string.format('%-70d', 5)), string.rep('0', 100) .. '7' + 1, tonumber(string.rep('ab', 900)) == nil}
return {tonumber('5\0x'), tonumber('\0005') == nil, tonumber('-nan') ~= nil, tonumber('+-1') == nil, tonumber('1\194\160', 16) == nil}
return string.format('%.0f %.0f %d %d', tonumber('-ff', 16), tonumber(string.rep('f', 30), 16), tonumber('+0x1f', 16), tonumber('7\0z', 8))
return {tonumber(string.rep('f', 30) .. 'g', 16) == nil, tonumber('0x', 16) == nil, tonumber('8', 8) == nil, tonumber('@', 36) == nil, tonumber('-', 2) == nil}
local t = {} return {tostring({}) == tostring({}), tostring(t) == tostring(t), tostring(t):match('^table: 0x%x+$') ~= nil, tostring(type):sub(1, 12), tostring(cjson.null)}
return {type(cjson), type(redis), type(string), type(cjson.null), math.nosuch == nil}
return {{pcall(assert, false, 'm')}, {pcall(assert, false, 12)}, {pcall(error, 'm')}, {pcall(function() assert(nil, '100%') end)}, {pcall(function() error(12) end)}, {pcall(error, 12, 0)}}
local function f() error('m', 2) end return {{pcall(f)}, {pcall(function() f() end)}, {pcall(function() error('%d') end)}}
return string.format('%x %u %#010x %#x %+u %#o %#.0o %.0d|', 2^63 + 2^20, -1, 255, 0, 5, 8, 0, 0)
return {string.format('%s|%5s|%c|%3c|', 'a\0b', 'a\0b', 0, 0), #string.format('%s', string.rep('\0', 100))}
return string.format('%5%')
return {{('a\0b'):find('\0b')}, {('a\0b'):find('a.\0c')}, {('a\0b'):match('a\0b')}, {('a\0b'):gsub('\0', '-')}, {('a)'):find(')')}, {('ab'):gsub('a', '%')}}
return {('abc'):sub(2, 2^40), ('abc'):byte(-2^40, 1), ('abc'):find('c', -2^40)}
local t = {1, 2, 3} table.insert(t, 2, 9, 8) return t
local t, r = {}, {} for i = 1, 200 do t[i] = {i, i * 7 % 5} end table.sort(t, function(a, b) return a[2] < b[2] end) for i, v in ipairs(t) do r[i] = v[1] end return r
local t = {1, 1, 1, 1, 1, 1} table.sort(t, function(a, b) return true end) return t
table.sort({}, 1)
math.randomseed(42) local r = {math.random(1000), math.random(-5, 2^30), tostring(math.random())} math.randomseed(-7) return {r, math.random(2^31 - 1)}
return math.random(1, 2, 3)
local function f(...) return {arg.n, arg[1], arg[3], #arg >= 1} end local function g(...) local a = ... return arg == nil end return {f(4, nil, 6), g(1)}
return {cjson.encode('\127\226\128\168\\u2028\8\12\1'), cjson.decode('"\\ud83d\\ude00\\\\ud800"')}
return cjson.decode('"\\ud800"')
return cjson.decode('"\\ud800x\\udc00"')
return cjson.decode('"\\udc00"')
return cjson.encode(1, 2)
return {redis.error_reply('x y\n').err, redis.error_reply('-x\0 y').err, {ok = 'a\0b'}, {double = 'x'}, {map = 1}}
return redis.sha1hex('a', 'b')
redis.log(9, 'x')
redis.log(redis.LOG_DEBUG)
return {'\255\\300\2555', [=[]]'\300']=], "'"} --[[ '\300' ]] -- '\300'
return {[[']], '\256'}
local t = {a = 1, b = 2, c = 3} local k = next(t) t[k] = nil return next(t, k) ~= nil
return {cjson.encode({['a/b'] = '/\\/'}), string.format('%+f|% g|%6E|%-+6G|%05f', 1/0, 1/0, -1/0, 1/0, 1/0)}
return {(pcall(cjson.decode, '2027-01-05')), (pcall(cjson.decode, 'name')), (pcall(redis.call, 'GET'))}
local n = 0 return {tostring(-n), n * -1 .. '', -n + -n .. '', -n - n .. '', 1 / -n .. '', math.ceil(n - 0.5) .. '', (-n) ^ 3 .. '', string.format('%.2f', -n), cjson.encode(-n)}
local n, inf = 0, math.huge return {n ^ n .. '', n ^ -1 .. '', 2 ^ 1024 .. '', 2 ^ -1075 .. '', (-2) ^ 1025 .. '', inf ^ -1 .. '', 1 ^ inf .. '', math.log(n) .. '', math.exp(-inf) .. '', math.exp(710) .. '', 2 ^ -1074 > 0}
local all = {} for c in ('ab'):gmatch('.\0x') do all[#all + 1] = c end return all
