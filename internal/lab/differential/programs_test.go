package differential

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/keyhash"
	"holdout/internal/lab/demotest"
	"holdout/internal/script"
)

var programs = flag.Int("programs", 1000, "how many random Lua programs of each kind to compare")

// A grammar maps a word that starts with $ to its alternatives, of which the first ends soonest.
type grammar map[string][]string

func (gr grammar) derive(g *generator, symbol string, depth int) string {
	alternatives := gr[symbol]
	if alternatives == nil {
		return symbol
	}
	if depth <= 0 && strings.Contains(alternatives[len(alternatives)-1], "$") {
		alternatives = alternatives[:1]
	}
	words := strings.Split(g.pick(alternatives...), " ")
	for i, word := range words {
		words[i] = gr.derive(g, word, depth-1)
	}
	return strings.Join(words, " ")
}

// prelude gives every program log, which records its arguments and returns them, and tick, which ends loops and recursion.
const prelude = `local out, ticks, tries = {}, 0, 0
local function log(...)
  for i = 1, select('#', ...) do
    local v = select(i, ...)
    out[#out + 1] = v ~= v and 'nan' or v == 0 and '0' or type(v) == 'number' and string.format('%.17g', v) or type(v) == 'string' and '"' .. v or type(v) == 'boolean' and tostring(v) or type(v)
  end
  out[#out + 1] = ';'
  return ...
end
local function tick() ticks = ticks + 1 if ticks > 40 then error() end end
local function checked(ok, ...) if ok then return log(ok, ...) end return log(ok) end
local function try(...) tries = tries + 1 if tries <= 7 then return checked(pcall(...)) end end
local function id(...) return ... end
`

// language draws statements. a, b and c hold numbers, u and v anything, and f and g functions of numbers.
// Lua leaves open when a variable is read beside a call that changes it, so the left of an operator is
// a bare variable only if the right is calm.
var language = grammar{
	"$program": {"local a, b, c, u, v, t = 1, 2, 3, nil, false, {4, 5, x = 6} local function f(x, y) return y or 7, x or 8 end local g = f " +
		"try(function(...) $crowd $block $block end, 9, nil, 10) log(a, b, c, u, v, t[1], t[2], t.x) try(f, 1, 2) try(g, 3, 4)"},
	"$crowd":   {"", "", "", "", "", "", "log(#{" + strings.Repeat("1,", 310) + "});", "local z" + strings.Repeat(",z", 120) + ";"}, // more constants than an instruction can name, or many registers
	"$n":       {"a", "b", "c"},
	"$w":       {"u", "v"},
	"$f":       {"f", "g"},
	"$field":   {"t.x", "t[1]", "t[2]"},
	"$literal": {"1", "2", "0", "2.5", "3", "0x10", "1e3", ".5", "0.1"},
	"$op":      {"+", "-", "*", "/ 4 +", "% 3 -", "+", "-"},
	"$order":   {"<", "<=", ">", ">=", "==", "~="},
	"$const":   {"nil", "true", "false", "1", "''"},
	"$calm":    {"$n", "$n", "$literal", "$field", "- $n", "( $calm $op $calm )", "$literal ^ 2"},
	"$left":    {"$field", "$literal", "id( $number )", "log( $number )", "(- id( $number ))", "( $calm $op $calm )"},
	"$number": {"$calm", "$calm", "( $left $op $number )", "(( $any ) and $number or $number )", "#(( $left ) % 7 .. ( $number ) % 7)", "$f ( $number , $number )", "( $f ( $number , $number ))",
		"({ $number , $list })[1]", "select('#', $list )", "log( $number )", "( $function )( $number , $number )", "(0 + tostring(( $number ) % 7):len())", "(( $any ) and 1 or $number )"},
	"$any": {"$w", "$w", "$const", "$number", "$any and $any", "$any or $any", "( $any and $any )", "( $any or $any )", "not $w", "not ( $any )", "( $left $order $number )", "$calm $order $calm",
		"(id( $any ) == ( $any ))", "( $w ~= $const )", "(...)", "(log( $any ))", "t.none", "({ x = $any }).x"},
	"$list":     {"$any", "$any , $list", "...", "$f ( $number , $number )", "id()", "log( $list )", "unpack({ $list }, 1, 3)", "select(2, 0, $list )"},
	"$function": {"function(a, ...) tick() return a or 1, b end", "function(a, b, ...) tick() $block return $number , $number end", "function(...) tick() $block return $f ( $number , $number ) end", "function(c, ...) tick() $step $step return $calm , $calm end"},
	"$step":     {"$n = $calm ;", "$n = $n + 1 ;", "log( $n );", "$w = $n ;"},
	"$block":    {"$statement", "$statement $statement", "$statement $statement $statement"},
	"$exit":     {"", "", "if $any then break end", "if $any then $statement break end", "do $statement break end", "if $any then return $number , $number end"},
	"$body":     {"$exit tick();", "$block $exit tick();", "$exit $block tick();", "local $n = $number ; $f = $function ; $exit $statement tick();"},
	"$statement": {"$step", "log( $list );", "log( $list );", "$n = $number ;", "$w = $any ;", "$field = $number ;", "$n , $n = $number , $number ;", "$w , $field , $w = $any , $number , $list ;",
		"$field , $n = $f ( $number , $number );", "$w = $any , $list ;", "local $n = $number ;", "local $w = $any ;", "local u, v = $list ;", "local u, v ;", "local a, $w = $number , $list ;",
		"$f = $function ;", "local $f = $function ;", "local function f(a, ...) tick() $block return $number , $number end", "function g(b, ...) tick() $block return $number , b end",
		"function t:m(a, ...) $block return self.x, $list end log(t:m( $number , $list ));", "do $block end", "if $any then $block end", "if $any then $block else $block end",
		"if $any then elseif $any then $block else end", "while $any do $body end", "while tick() or $any do $block $exit end", "repeat $exit $block until tick() or $any ;", "for _ in pairs({1}) do $exit $block $exit end",
		"repeat $body until $any ;", "repeat local $w = $any ; $f = $function ; tick() until $w or $any ;",
		"for $n = 1, 2 do $body end", "for $n = $number , $number , $calm do $body end", "for _, $n in ipairs({ $number , $number }) do $body end",
		"for u, v in function(s, i, ...) tick() log(s, i) return $list end, $any , $any do $body end", "try(function(...) $block error() end, $list );", "try(function(...) $block return $list end);",
		"log(unpack({ $any , x = $any , $any , [ $literal + 9 ] = $any ; $list }, 1, 6));", "log(select('#', $list ), $list );", "$f ( $number , $number );"},
}

// library draws calls of built-in functions, with arguments that are odd or wrong. It leaves out the differences that docs/scripts.md lists.
var library = grammar{
	"$program": {"$try $try $try"},
	"$try":     {"try(function() return $call end)"},
	"$i":       {"1", "2", "0", "-1", "3", "-2", "7", "-9", "1.5", "'2'", "nil"},
	"$n": {"0", "1", "-1", "2", "0.5", "-2.5", "3.7", "10", "255", "12345678901234", "2^31", "2^53", "-2^53", "1e-5", "1/3", "0.1+0.2",
		"19.99*100", "'12'", "'0x1p4'", "' 5 '", "'1e1'", "'x'", "nil"},
	"$real":  {"$n", "$n", "1/0", "-1/0", "tonumber('nan')", "2^63", "1e100"},
	"$digit": {"0", "1", "2", "3", "4", "5", "6", "7", "8", "9"},
	"$s": {"''", "'a'", "'abc'", "'Hello, World'", "'é'", `'\t"'`, "12", "1.5", "'10'", "'+7'", "'0x1F'", "'1e'", "'.5'", "'5.'", "'inf'", "'nan'", "'1 2'", "'ff'", "'0x'", "'007'",
		"'9007199254740993'", "[[\nx]]", "nil"},
	"$table": {"{}", "{1, 2, 3}", "{3, 1, 2, 1}", "{'b', 'a', 'c'}", "{1, 'a'}", "{x = 1}", "{[1] = 1, [2] = 2}", "{{}, {1}}", "{true}", "{1.5}"},
	"$format": {"'%d'", "'%5d'", "'%-5d|'", "'%05d'", "'%+d'", "'% d'", "'%.3d'", "'%x'", "'%X'", "'%o'", "'%u'", "'%.2f'", "'%.0f'", "'%f'", "'%08.3f'", "'%+.1e'", "'%g'", "'%G'", "'%10.4g'", "'%#g'", "'%.14g'",
		"'%s'"},
	"$pad":   {"'%s'", "'%5s'", "'%-5s|'", "'%.1s'", "'%05s'"},
	"$json":  {"'1'", "'1.0'", "'1e2'", "'12345678901234'", "'[1,[2]]'", "'{\"a\":null}'", "'{\"a\":1,\"a\":2}'", `'"\\u00e9\\n"'`, `'"\\ud83d\\ude00"'`, "'[1,]'", "'tru'", "''", "'[]'", "'[null,1]'"},
	"$value": {"$n", "$s", "$table", "{[2] = 1}", "{1, nil, 3}", "{[1] = 1, [20] = 2}", "{[1.5] = 1}", "{[0] = 1}", "{ x = $n }", "{ $s }", "{[10] = 1}", "{[11] = 1}"},
	"$math":  {"abs", "ceil", "floor", "sqrt", "modf"},
	"$op":    {"+", "-", "*", "/", "%", "<", "<=", "==", ".."},
	"$call": {"tostring( $real )", "tonumber( $s )", "tonumber( $n )", "tonumber( $s , 16)", "tonumber( $s , $i )", "( $real ) $op ( $real )", "string.format('%5.1f %g', $real , $real )", "math.floor(math.log10(10 ^ ( $digit + $digit )))", "10 ^ ( $digit - $digit )", "( $s ) $op ( $s )", "-( $s )", "#( $s )",
		"math. $math ( $real )", "math.max( $real , $real )", "math.min( $real , $real )", "math.fmod( $n , $n )", "string.format( $format , $n )", "string.format( $format , $n )", "string.format( $pad , $s )",
		"string.sub( $s , $i , $i )", "string.byte( $s , $i , $i )", "string.rep( $s , $i )", "string.char( $i )", "string.upper( $s )", `string.upper('a\0\200')`, "string.len( $s )", "string.reverse( $s )",
		"string.find( $s , $s , $i )", "string.find( $s , $s , $i , true)", "string.gsub( $s , '.', $s , $i )", "select( $i , 'a', 'b', 'c')", "unpack( $table , $i , $i )",
		"table.concat( $table , $s , $i , $i )", "table.concat( $table , $s )", "(function(t) table.insert(t, $digit + 1, 'x') return unpack(t, -2, 8) end)( $table )",
		"(function(t) return (table.remove(t, $i )), unpack(t, 0, 5) end)( $table )", "(function(t) table.sort(t) return unpack(t) end)( $table )",
		"cjson.encode( $value )", "cjson.encode(cjson.decode( $json ))", "assert( $i , $s )", "xpcall(function() error( $s , 0) end, id)", "next( $table )"},
}

// formats draws directives with every flag, and sorts whose order function has ties.
var formats = grammar{
	"$program":   {"$try $try $try $try"},
	"$try":       {"try(string.format, '%' .. $flag .. $flag .. $width .. $precision .. $verb , $n )", "try(string.format, '%' .. $flag .. $verb , $n )", "$sort"},
	"$flag":      {"''", "'-'", "'+'", "'\\32'", "'#'", "'0'"},
	"$width":     {"''", "'1'", "'6'", "'30'"},
	"$precision": {"''", "''", "'.'", "'.0'", "'.1'", "'.4'", "'.25'"},
	"$verb":      {"'d'", "'i'", "'u'", "'o'", "'x'", "'X'", "'e'", "'E'", "'f'", "'g'", "'G'", "'s'"},
	"$n":         {"0", "1", "-1", "-0.5", "0.5", "2.5", "8", "255", "-255", "100000", "1000000", "999999.25", "0.0001", "0.00001234", "1/3", "123456.789", "2^62", "-2^63"},
	"$d":         {"1", "2", "3", "5", "8"},
	"$sort":      {"try(function() local t = {} for i = 1, $d * $d do t[i] = i * $d % 41 end table.sort(t, function(a, b) return a % $d < b % $d end) return unpack(t) end)"},
}

// tables draws changes to a list without gaps that has other keys too, and sums it up in a way that no order affects.
var tables = grammar{
	"$program": {"local t = $start local function sum() local n = 0 for k, v in pairs(t) do n = n + v + #tostring(k) end log(n, #t, next(t) == nil, unpack(t)) end try(function() $many $many $many end)"},
	"$start":   {"{}", "{1, 2, 3}", "{x = 1}", "{1, 2, x = 3, [0] = 4}", "{[1] = 1, [2] = 2}", "cjson.decode('[1,2]')", "{unpack({1, 2}, 1, 4)}"},
	"$many":    {"$change $change $change sum()"},
	"$key":     {"'x'", "'y'", "0", "-1", "1.5", "true", "'1'", "100000", "2^40"},
	"$v":       {"1", "2", "7"},
	"$change": {"t[#t + 1] = $v", "t[#t] = nil", "t[ $key ] = $v", "t[ $key ] = nil", "table.insert(t, $v )", "table.insert(t, 1, $v )", "table.insert(t, #t + 1, $v )", "log(table.remove(t))", "log(table.remove(t, 1))",
		"table.sort(t)", "table.sort(t, function(a, b) return a > b end)", "for k in pairs(t) do t[k] = nil end", "for k, v in pairs(t) do t[k] = v + 1 end",
		"local last = #t for k in pairs(t) do log(0) if k == last and k > 0 then table.remove(t) end end", "for i = #t, 1, -1 do if t[i] == $v then table.remove(t, i) end end", "for i, v in ipairs(t) do if v == $v then table.remove(t, i) end end"},
}

// order draws tables of every shape, and shows all that depends on where Lua keeps their keys.
var order = grammar{
	"$program": {"local t local function show() local s = #t .. ':' for k in pairs(t) do s = s .. tostring(k) .. ',' end log(s) end " +
		"local function arguments(...) return arg end try(function() t = $start show() $many $many $many end) try(function() return cjson.encode(t) end)"},
	"$start": {"{}", "{ $fields }", "{ $fields , $fields , $fields , $fields }", "{ $fields , unpack({1, nil, 3}, 1, $d ) }", "{ $fields , " + strings.Repeat("1, nil, ", 24) + "$fields , $fields , id(1, 2) }",
		"{ " + strings.Repeat("1, ", 17) + "$fields }", "arguments( $v , $v , $v )", "cjson.decode('[1,2,null]')", `cjson.decode('{"to":1,"from":2,"amount":3,"id":4,"to":5}')`,
		"redis.status_reply('a')", "redis.error_reply('a')", "redis.pcall('MGET', unpack(KEYS))", "redis.pcall('INCRBY', KEYS[1], 'x')", "redis.pcall('GET')", "KEYS", "ARGV"},
	"$fields": {"$field , $field , $field", "$field"},
	"$field":  {"$v", "[ $key ] = $v", "[ $key ] = $v"},
	"$many":   {"$change $change $change $change show()"},
	"$d":      {"1", "2", "3", "4", "5", "6", "7", "8", "9"},
	"$key":    {"$d", "$d * $d", "$d - 9", "$d / 4", "'k' .. $d", "'account:' .. $d .. $d", "string.rep('ab', 30 * $d ) .. $d", "'a'", "'amount'", "''", "true", "false", "100000", "cjson.null"},
	"$v":      {"1", "2", "nil"},
	"$change": {"t[ $key ] = $v", "t[ $key ] = $v", "t[ $key ] = 1", "t[#t + 1] = $v", "t[#t] = nil", "table.insert(t, $v )", "table.insert(t, $d , $v )", "log(table.remove(t))", "log(table.remove(t, $d ))",
		"for i = $d * 2, 1, -1 do t[i] = $v end", "for i = 1, $d do t['k' .. i] = $v end", "for k, v in pairs(t) do if v == 1 then t[k] = nil end end", "t[ $key ], t[ $key ] = $v , $v", "log(pcall(next, t, $d ) and 1)"},
}

// operands draws statements in which a call changes a variable that is read beside it.
var operands = grammar{
	"$program": {"local up, t, other = 1, {1, 2, 3}, {4, 5, 6} try(function(a) local b, u = 2, t local function f() a, b, up, u = a % 3 + 1, b % 3 + 1, up % 3 + 1, u == t and other or t return a end " +
		"$statement $statement $statement log(a, b, up, u == t) log(unpack(t, 1, 3)) log(unpack(other, 1, 3)) end, 3)"},
	"$n":      {"a", "b", "up", "(a)", "(true and a)", "(not 1 or b)", "(up and a)"},
	"$target": {"a", "b", "up", "u[a]", "u[up]", "t[b]", "u[f()]", "u[1]"},
	"$small":  {"$n", "f()", "(f())", "( $number ) % 3 + 1", "u[f()]"},
	"$number": {"$n", "f()", "$n + $number", "$n * ( $number )", "$number - $n", "u[ $small ]", "( $n $order $number and 1 or 2)", "#( $n .. $small )", "- $n + f()", "id( $n , f())", "next({[ $n ] = f()})", "({ $n , f()})[1]"},
	"$order":  {"<", "<=", ">", ">=", "==", "~="},
	"$statement": {"log( $number );", "$target = $small ;", "$target , $target = $small , $small ;", "$target , u, $target = $small , other, $small ;", "for b = 1, 1 do log(b + f()) end",
		"do local up = 2 local function g() up = 3 return 1 end log(up + g()) end log(up + f());", "repeat local up = 1 until log(up + (function() up = 2 return 1 end)());", "(function() log( $number ) end)();"},
}

// TestRandomLuaAgainstRedis needs no cluster, so a long run is cheap: -programs 1000000.
func TestRandomLuaAgainstRedis(t *testing.T) {
	demotest.Require(t, "redis-server")
	server := startRedis(t)
	for name, gr := range map[string]grammar{"language": language, "library": library, "tables": tables, "formats": formats, "order": order, "operands": operands} {
		t.Run(name, func(t *testing.T) {
			redis, g := dial(t, server, 2), &generator{Rand: rand.New(rand.NewPCG(3, 3))}
			fetched := engine.Records{}
			x := engine.NewExecutor(fetched, engine.Entry{}, time.Hour, keyhash.Secret{})
			x.Interpret(script.NewInterpreter())
			var differences []string
			compared := 0
			for i := range *programs {
				body := gr.derive(g, "$program", 4+g.IntN(5))
				source := prelude + body + " return table.concat(out, ' ')"
				c, err := engine.Script([]byte(source), bytes.Fields([]byte("a b c")), bytes.Fields([]byte("1 2 3 4 5")), false)
				if err != nil {
					continue
				}
				for _, key := range engine.Missing([]engine.Command{c}, x) {
					fetched[string(key)] = nil
				}
				got := string(x.Run(c).Text)
				if x.Finish(); strings.Contains(got, "more than") || strings.Contains(got, "over its budget") {
					continue
				}
				if want := redis.do("EVAL", source, "3", "a", "b", "c", "1", "2", "3", "4", "5"); got != want.Bulk {
					differences = append(differences, fmt.Sprintf("%s\n got %q\nwant %v", body, got, want))
				}
				if compared++; i%1000 == 0 {
					redis.do("SCRIPT", "FLUSH")
				}
			}
			slices.SortFunc(differences, func(a, b string) int { return len(a) - len(b) })
			if len(differences) > 0 || compared < *programs*9/10 {
				t.Errorf("%d of %d differ. The shortest:\n%s", len(differences), compared, strings.Join(differences[:min(len(differences), 12)], "\n"))
			}
		})
	}
}
