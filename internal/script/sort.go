package script

import lua "github.com/yuin/gopher-lua"

// sorter is the quicksort of Lua 5.1, step for step. No sort is bound to keep equal elements in order,
// so any other would put them elsewhere, and a script that pays the first would pay another.
type sorter struct {
	*sandbox
	L     *lua.LState
	list  *lua.LTable
	order lua.LValue
}

func (s *sandbox) sort(L *lua.LState) int {
	q := sorter{s, L, s.firstTable(L), L.Get(2)}
	if q.order != lua.LNil {
		L.CheckFunction(2)
	}
	q.sortRange(1, s.length(q.list))
	return 0
}

func (q sorter) at(i int) lua.LValue { return q.list.RawGet(lua.LNumber(i)) }

func (q sorter) less(a, b lua.LValue) bool {
	q.spend(callWork, 0)
	if q.weigh(a); q.order == lua.LNil {
		q.refuseUnworded(b)
		return q.L.LessThan(a, b)
	}
	return lua.LVAsBool(call(q.L, q.order, a, b))
}

func (q sorter) swap(i, j int) {
	a, b := q.at(i), q.at(j)
	q.spend(stepWork, 0)
	q.store(q.list, lua.LNumber(i), b)
	q.store(q.list, lua.LNumber(j), a)
}

// arrange reports whether it had to swap.
func (q sorter) arrange(i, j int) bool {
	wrong := q.less(q.at(j), q.at(i))
	if wrong {
		q.swap(i, j)
	}
	return wrong
}

func (q sorter) sortRange(first, last int) {
	for first < last {
		if q.arrange(first, last); last-first == 1 {
			return
		}
		middle := (first + last) / 2
		if !q.arrange(first, middle) {
			q.arrange(middle, last)
		}
		if last-first == 2 {
			return
		}
		if place := q.partition(first, middle, last); place-first < last-place { // the smaller part first
			q.sortRange(first, place-1)
			first = place + 1
		} else {
			q.sortRange(place+1, last)
			last = place - 1
		}
	}
}

// partition gives the final place of the middle element.
func (q sorter) partition(first, middle, last int) int {
	pivot := q.at(middle)
	q.swap(middle, last-1)
	for i, j := first, last-1; ; q.swap(i, j) {
		for i++; q.less(q.at(i), pivot); i++ {
			if i > last {
				q.raise("invalid order function for sorting")
			}
		}
		for j--; q.less(pivot, q.at(j)); j-- {
			if j < first {
				q.raise("invalid order function for sorting")
			}
		}
		if j < i {
			q.swap(last-1, i)
			return i
		}
	}
}
