package script

import (
	"math"
	"math/bits"

	lua "github.com/yuin/gopher-lua"

	"holdout/internal/engine"
)

const (
	tableWork = 64
	fieldWork = 256 // a new key that is not in the array
	nodeWork  = 4   // looking at one node of a layout
	nodeBytes = 32
)

// The library keeps a table's positive integer keys in an array, and fills any gap. From
// here on it uses a map instead. No budget is enough to fill so long an array: the cheapest way is ARGV, at callWork each.
func init() { lua.MaxArrayIndex = engine.MaxScriptWork / callWork }

// layout is where Lua 5.1 would keep the keys of a table, step for step as in its ltable.c. The order of pairs
// and of JSON, and the length of a list with gaps, follow from that, and a script that pays the first would otherwise pay another.
//
// The library's table holds the values. Every change goes through store, which keeps the two in step.
type layout struct {
	array    int    // keys from 1 to this have places of their own
	nodes    []node // for all other keys: none, or a power of two
	lastFree int    // no node from here on is unused
	filled   int    // the length of the library's array
}

// node keeps its key when the value is deleted, so that next can go on from there.
type node struct {
	key  lua.LValue // nil if unused
	hash uint32
	next int32 // one more than the index of the next in its chain
	full bool
}

// A layout sits in the place of its table's metatable, where the library ignores all but tables.
func (*layout) String() string       { return "layout" }
func (*layout) Type() lua.LValueType { return lua.LTUserData }
func layoutOf(t *lua.LTable) *layout { return t.Metatable.(*layout) }

// makeTable has room for so many items of a list, and so many other keys.
func (s *sandbox) makeTable(items, keys int) *lua.LTable {
	s.spend(tableWork+callWork*items, 0)
	t, l := s.stacks[0].CreateTable(items, keys), &layout{}
	t.Metatable = l
	s.resize(t, items, keys)
	return t
}

// listOf is as if Lua had appended the values one by one, which must not be nil.
func (s *sandbox) listOf(length int, value func(i int) lua.LValue) *lua.LTable {
	t := s.makeTable(length, 0)
	for i := range length {
		t.RawSetInt(i+1, value(i))
	}
	*layoutOf(t) = layout{array: powerOfTwo(length), filled: length}
	return t
}

// powerOfTwo rounds up, but keeps zero.
func powerOfTwo(n int) int {
	if n == 0 {
		return 0
	}
	return 1 << bits.Len(uint(n-1))
}

// indexOf is zero for a key that is no positive integer of C's.
func indexOf(key lua.LValue) int {
	if n, ok := key.(lua.LNumber); ok && n >= 1 && n <= math.MaxInt32 && n == lua.LNumber(int(n)) {
		return int(n)
	}
	return 0
}

func (l *layout) inArray(key lua.LValue) bool { i := indexOf(key); return i > 0 && i <= l.array }

func item(t *lua.LTable, i int) lua.LValue {
	if i >= 1 && i < lua.MaxArrayIndex {
		return t.RawGetInt(i)
	}
	return t.RawGet(lua.LNumber(i))
}

// hash is Redis's on a processor of 64 bits. Where that takes an address, which differs from run to run, this takes a number.
func (s *sandbox) hash(key lua.LValue) uint32 {
	switch key := key.(type) {
	case lua.LString:
		s.weigh(key)
		h := uint32(len(key))
		for i := len(key) - 1; i >= 0; i-- {
			h ^= h<<5 + h>>2 + uint32(key[i])
		}
		return h
	case lua.LNumber:
		if word := math.Float64bits(float64(key)); key != 0 {
			return uint32(word) + uint32(word>>32)
		}
	case lua.LBool:
		if key {
			return 1
		}
	default:
		if key != s.null {
			return uint32(s.address(key))
		}
	}
	return 0
}

// home is the node at which a key's chain begins.
func (l *layout) home(n node) int {
	mask := uint32(len(l.nodes) - 1)
	switch n.key.(type) {
	case lua.LString, lua.LBool:
		return int(n.hash & mask)
	}
	return int(n.hash % (mask | 1))
}

// nodeOf gives the index of the node with the same key, or -1.
func (s *sandbox) nodeOf(l *layout, n node) int {
	if len(l.nodes) == 0 {
		return -1
	}
	i := l.home(n)
	for ; i >= 0; i = int(l.nodes[i].next) - 1 {
		if s.spend(nodeWork, 0); l.nodes[i].hash == n.hash {
			if s.weigh(n.key); l.nodes[i].key == n.key {
				break
			}
		}
	}
	return i
}

// store gives a key its place even if the value is nil, as Lua does.
func (s *sandbox) store(t *lua.LTable, key, value lua.LValue) {
	if n, isNumber := key.(lua.LNumber); key == lua.LNil || isNumber && n != n {
		s.raise("table index is nil or NaN")
	}
	l, had := layoutOf(t), t.RawGet(key) != lua.LNil
	if (!had || value == lua.LNil) && !l.inArray(key) {
		n := node{key: key, hash: s.hash(key), full: value != lua.LNil}
		if i := s.nodeOf(l, n); i >= 0 {
			l.nodes[i].full = n.full
		} else {
			s.place(t, n)
		}
	}
	switch index := indexOf(key); {
	case had:
	case value == lua.LNil:
		return
	case index > 0 && index < lua.MaxArrayIndex:
		gap := max(index-1-l.filled, 0)
		s.spend(elementWork+stepWork*gap, elementWork*gap)
		l.filled = max(l.filled, index)
	default:
		s.spend(fieldWork, 0)
	}
	t.RawSet(key, value)
}

// place finds room for a key that has no node. One that is away from its home makes way for one that belongs there.
func (s *sandbox) place(t *lua.LTable, n node) {
	l := layoutOf(t)
	if l.inArray(n.key) {
		return
	}
	s.spend(nodeWork, 0)
	home := -1
	if len(l.nodes) > 0 {
		if home = l.home(n); !l.nodes[home].full {
			n.next = l.nodes[home].next
			l.nodes[home] = n
			return
		}
	}
	for l.lastFree--; l.lastFree >= 0 && l.nodes[l.lastFree].key != nil; l.lastFree-- {
	}
	if l.lastFree < 0 {
		s.rehash(t, n.key)
		s.place(t, n)
		return
	}
	free, other := l.lastFree, l.home(l.nodes[home])
	if other == home {
		n.next, l.nodes[home].next = l.nodes[home].next, int32(free+1)
		l.nodes[free] = n
		return
	}
	for ; int(l.nodes[other].next) != home+1; other = int(l.nodes[other].next) - 1 {
		s.spend(nodeWork, 0)
	}
	n.next, l.nodes[other].next = 0, int32(free+1)
	l.nodes[free], l.nodes[home] = l.nodes[home], n
}

// rehash makes room for one more key. The array gets the largest power of two that would be more than half full.
func (s *sandbox) rehash(t *lua.LTable, extra lua.LValue) {
	l := layoutOf(t)
	s.spend(callWork+l.array+nodeWork*len(l.nodes), 0)
	var upTo [32]int // how many indexes need an array of 2^i, and no less
	keys := 0
	count := func(index int) {
		if keys++; index > 0 {
			upTo[bits.Len(uint(index-1))]++
		}
	}
	count(indexOf(extra))
	for i := 1; i <= l.array; i++ {
		if item(t, i) != lua.LNil {
			count(i)
		}
	}
	for _, n := range l.nodes {
		if n.full {
			count(indexOf(n.key))
		}
	}
	array, inArray, sum := 0, 0, 0
	for i, more := range upTo {
		if sum += more; more > 0 && sum > 1<<i/2 {
			array, inArray = 1<<i, sum
		}
	}
	s.resize(t, array, keys-inArray)
}

func (s *sandbox) resize(t *lua.LTable, array, keys int) {
	l, size := layoutOf(t), powerOfTwo(keys)
	s.spend(size, nodeBytes*size)
	old := *l
	l.array, l.nodes, l.lastFree = array, make([]node, size), size
	for i := array + 1; i <= old.array; i++ {
		if item(t, i) != lua.LNil {
			s.place(t, node{key: lua.LNumber(i), hash: s.hash(lua.LNumber(i)), full: true})
		}
	}
	for i := len(old.nodes) - 1; i >= 0; i-- {
		if old.nodes[i].full {
			s.place(t, old.nodes[i])
		}
	}
}

// after gives the entry of a table that follows a key, or nil at the end.
func (s *sandbox) after(t *lua.LTable, previous lua.LValue) (key, value lua.LValue) {
	l, i := layoutOf(t), indexOf(previous)
	if previous != lua.LNil && !l.inArray(previous) {
		if i = l.array + 1 + s.nodeOf(l, node{key: previous, hash: s.hash(previous)}); i == l.array {
			s.raise("invalid key to 'next'")
		}
	}
	for ; i < l.array+len(l.nodes); i++ {
		if s.spend(2, 0); i < l.array {
			if value := item(t, i+1); value != lua.LNil {
				return lua.LNumber(i + 1), value
			}
		} else if n := l.nodes[i-l.array]; n.full {
			s.weigh(n.key)
			return n.key, t.RawGet(n.key)
		}
	}
	return lua.LNil, lua.LNil
}

// length searches for a key that has a value while the next has none.
func (s *sandbox) length(t *lua.LTable) int {
	l := layoutOf(t)
	has := func(i int) bool { s.spend(2, 0); return item(t, i) != lua.LNil }
	low, high := 0, l.array
	if l.array == 0 || has(l.array) {
		for low, high = l.array, l.array+1; has(high); low, high = high, 2*high {
			if s.spend(stepWork, 0); high > math.MaxInt32/2 {
				s.refuse("the gaps of a list are too wide for its length to be found")
			}
		}
	}
	for high-low > 1 {
		if middle := (low + high) / 2; has(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// move copies an item of a list to another place.
func (s *sandbox) move(t *lua.LTable, from, to int) {
	if v := item(t, from); v != lua.LNil && to < lua.MaxArrayIndex && t.RawGetInt(to) != lua.LNil {
		t.RawSetInt(to, v) // no key comes or goes
	} else {
		s.spend(callWork, 0)
		s.store(t, lua.LNumber(to), v)
	}
}

// listBatch is how many items of a constructor Lua stores at a time.
const listBatch = 50

// guardTable begins a constructor, and is told the numbers of its items and of its keys. It gives a function that
// takes true, a key and a value, or false and some items, and then gives itself. Without arguments that gives the table.
func (s *sandbox) guardTable(L *lua.LState) int {
	if L.GetTop() == 0 {
		return push(L, s.makeTable(0, 0))
	}
	s.spend(tableWork, 0)
	t, add := s.makeTable(roundedSize(L.CheckInt(1)), roundedSize(L.CheckInt(2))), &lua.LFunction{IsG: true}
	var items []lua.LValue
	stored := 0
	add.GFunction = func(L *lua.LState) int {
		if L.GetTop() == 0 || len(items) == listBatch {
			if l := layoutOf(t); stored+len(items) > l.array {
				s.resize(t, stored+len(items), len(l.nodes))
			}
			for _, v := range items {
				stored++
				s.store(t, lua.LNumber(stored), v)
			}
			items = items[:0]
		}
		switch L.Get(1) {
		case lua.LNil:
			return push(L, t)
		case lua.LTrue:
			s.weigh(L.Get(2))
			s.store(t, L.Get(2), L.Get(3))
		default:
			s.spend(stepWork*L.GetTop(), 0)
			items = append(items, arguments(L, 2)...)
		}
		return push(L, add)
	}
	return push(L, add)
}

// roundedSize is what is left of a size in an instruction of Lua's, which has four bits for its digits.
func roundedSize(n int) int {
	shift := max(bits.Len(uint(n))-4, 0)
	return (n + 1<<shift - 1) >> shift << shift
}
